package clustersetup

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/base/atomicfile"
	"github.com/nimbara/nimbara/internal/base/tomlfile"
	"github.com/nimbara/nimbara/internal/model/config"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/replication"
)

// The entries of a bundle directory.
const (
	ConfigFileName      = "nimbara.toml"
	CertificateFileName = "certificate.pem"
	DataDirectoryName   = "data"
	authorityFileName   = "authority.pem"
	masterKeyFileName   = "master.key"
	httpsChainFileName  = "https-certificate.pem"
	httpsKeyFileName    = "https-key.pem"
)

// Bundle describes the self-contained directory of one process or operator.
type Bundle struct {
	// NegotiatesVersion makes a founder start at feature.Minimum, so that every supported release can run it.
	NegotiatesVersion bool

	Role pki.Role
	Name string
	// Listen is the service address of a coordinator or gateway.
	Listen        string
	MetricsListen string
	// Domain enables a gateway's virtual-hosted requests.
	Domain string
	// HTTPS is the certificate chain and key of a gateway, or nil for plain HTTP.
	HTTPS *pki.KeyPair
}

// WriteBundle creates directory. A coordinator starts from it without replicas.
func (authority *Authority) WriteBundle(directory string, bundle Bundle) error {
	err := pki.CheckIdentity(bundle.Role, bundle.Name)
	if err != nil {
		return err
	}
	if err := CreateEmptyDirectory(directory); err != nil {
		return err
	}
	service := config.Service{MetricsListen: bundle.MetricsListen, Connection: config.Connection{
		Coordinators:  slices.Sorted(maps.Values(authority.Members)),
		AuthorityFile: authorityFileName, CertificateFile: CertificateFileName,
	}}
	var content any
	switch bundle.Role {
	case pki.RoleCoordinator:
		service.Coordinators = nil
		content = config.Coordinator{
			Service: service, Listen: bundle.Listen, DataDirectory: DataDirectoryName, MasterKeyFile: masterKeyFileName,
			ShardCount: authority.ShardCount, Members: authority.Members,
		}
	case pki.RoleWorker:
		content = config.Worker{Service: service}
	case pki.RoleGateway:
		gateway := config.Gateway{
			Service: service,
			Listen:  bundle.Listen,
			Region:  config.DefaultRegion,
			Domain:  bundle.Domain,
		}
		if bundle.HTTPS != nil {
			gateway.TLSCertificateFile = httpsChainFileName
			gateway.TLSKeyFile = httpsKeyFileName
			err = errors.Join(
				atomicfile.Write(filepath.Join(directory, httpsChainFileName), bundle.HTTPS.CertificatePEM),
				atomicfile.Write(filepath.Join(directory, httpsKeyFileName), bundle.HTTPS.KeyPEM),
			)
		}
		content = gateway
	case pki.RoleAdmin, pki.RoleViewer:
		content = config.Client{Connection: service.Connection}
	}
	return errors.Join(err,
		authority.WriteCredentials(directory, bundle.Role, bundle.Name),
		tomlfile.Save(filepath.Join(directory, ConfigFileName), content))
}

// WriteFounderBundle is WriteBundle for a founding coordinator, whose data
// directory holds the initial state of the cluster.
func (authority *Authority) WriteFounderBundle(directory string, bundle Bundle) error {
	if err := authority.WriteBundle(directory, bundle); err != nil {
		return err
	}
	dataDirectory := filepath.Join(directory, DataDirectoryName)
	if err := os.Mkdir(dataDirectory, 0o700); err != nil {
		return err
	}
	bootstrapConfig := authority.GetBootstrapConfig()
	if bundle.NegotiatesVersion {
		bootstrapConfig.FeatureVersion = feature.Minimum
	}
	if err := replication.Bootstrap(dataDirectory, bundle.Name, bootstrapConfig); err != nil {
		return fmt.Errorf("bootstrap coordinator %s: %w", bundle.Name, err)
	}
	return nil
}

// IssueCertificate returns the content of a certificate file: a new certificate
// followed by its endorsements and its private key.
func (authority *Authority) IssueCertificate(role pki.Role, name string) ([]byte, error) {
	pair, err := pki.IssueEndorsedCertificate(authority.ListKeyPairs(), role, name, time.Now())
	return append(pair.CertificatePEM, pair.KeyPEM...), err
}
