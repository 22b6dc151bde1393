package config

import (
	"cmp"
	"crypto/x509"
	"errors"
	"fmt"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"

	"github.com/nimbara/nimbara/internal/auth/masterkey"
	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/model/settings"
)

// ClientVariable is the environment variable that names the Client file.
const ClientVariable = "NIMBARA_CONFIG"

// Client configures the object commands, which need an access key, and the admin
// commands, which need an admin certificate.
type Client struct {
	Connection
	AccessKey string `toml:"access_key,omitempty"`
	SecretKey string `toml:"secret_key,omitempty"`
}

// LoadClient reads the file that ClientVariable names.
func LoadClient() (*Client, error) {
	path := os.Getenv(ClientVariable)
	if path == "" {
		return nil, fmt.Errorf(
			"%s is not set, expected the path of a client configuration file (for a local cluster: source DIR/env)",
			ClientVariable,
		)
	}
	client, err := LoadClientFile(path)
	if err != nil {
		return nil, fmt.Errorf("%s must name the TOML file of a customer or an admin bundle: %w", ClientVariable, err)
	}
	return client, nil
}

// LoadClientFile reads a Client file.
func LoadClientFile(path string) (*Client, error) {
	client := &Client{}
	return client, load(path, client, client.loadFiles)
}

// LoadAdmin is LoadClient for a command that needs the admin or the viewer role. The
// coordinators decide what a viewer may call.
func LoadAdmin() (*Client, error) {
	client, err := LoadClient()
	if err != nil {
		return nil, err
	}
	if err := client.CheckRole(pki.RoleAdmin); err != nil && client.CheckRole(pki.RoleViewer) != nil {
		return nil, fmt.Errorf("%s: %w", os.Getenv(ClientVariable), err)
	}
	return client, nil
}

// Service is the part that the files of all long-running roles share.
type Service struct {
	Connection
	MetricsListen string `toml:"metrics_listen,omitempty" comment:"HOST:PORT for /metrics and /ready, without authentication."`
}

// GetCertificate returns the role certificate of a loaded file.
func (service *Service) GetCertificate() *x509.Certificate { return service.Certificate.Leaf }

// Coordinator configures a coordinator. Its name is that in its certificate.
type Coordinator struct {
	Service
	Listen        string `toml:"listen" comment:"HOST:PORT for clients, nodes and the other coordinators."`
	DataDirectory string `toml:"data_dir" comment:"Directory of the Raft log and the metadata."`
	MasterKeyFile string `toml:"master_key_file" comment:"The cluster's master keys. No object can be decrypted without them."`
	ShardCount    int    `toml:"shard_count" comment:"Fixed at cluster creation."`
	// Members replaces Connection.Coordinators.
	Members map[string]string `toml:"members" comment:"Name and HOST:PORT of the coordinators to contact, this one included."`

	Name string `toml:"-"`
	// MasterKeys and Authorities have the same length.
	MasterKeys  masterkey.Keys  `toml:"-"`
	Authorities pki.Authorities `toml:"-"`
}

// LoadCoordinator reads a Coordinator file.
func LoadCoordinator(path string) (*Coordinator, error) {
	coordinator := &Coordinator{}
	return coordinator, load(path, coordinator, func(directory string) error {
		if len(coordinator.Members) == 0 || coordinator.ShardCount < 1 {
			return errors.New("members or shard_count is missing: \"nimbara cluster join\" writes both")
		}
		coordinator.Coordinators = append(coordinator.Coordinators, slices.Collect(maps.Values(coordinator.Members))...)
		if err := coordinator.loadFiles(directory); err != nil {
			return err
		}
		err := errors.Join(coordinator.CheckRole(pki.RoleCoordinator), CheckAddress("listen", coordinator.Listen),
			resolvePath("data_dir", directory, &coordinator.DataDirectory))
		if err != nil {
			return err
		}
		coordinator.Name = coordinator.Certificate.Leaf.Subject.CommonName
		return coordinator.loadSecrets(directory)
	})
}

func (coordinator *Coordinator) loadSecrets(directory string) error {
	content, err := readFile("master_key_file", directory, &coordinator.MasterKeyFile)
	if err != nil {
		return err
	}
	if coordinator.MasterKeys, err = masterkey.ParseKeys(string(content)); err != nil {
		return fmt.Errorf("master_key_file %s: %w", coordinator.MasterKeyFile, err)
	}
	if coordinator.Authorities, err = pki.ParseAuthorities(coordinator.AuthorityPEM); err != nil {
		return fmt.Errorf("authority_file %s: %w", coordinator.AuthorityFile, err)
	}
	chain, err := pki.ParseChain(coordinator.Certificate.Certificate)
	if err != nil {
		return fmt.Errorf("certificate_file %s: %w", coordinator.CertificateFile, err)
	}
	keyGeneration := coordinator.MasterKeys.GetNewestGeneration()
	authorityGeneration := coordinator.Authorities.GetNewestGeneration()
	certificateGeneration := coordinator.Authorities.FindGeneration(chain)
	if keyGeneration != authorityGeneration || certificateGeneration != authorityGeneration {
		return fmt.Errorf("master_key_file, authority_file and certificate_file have the generations %d, %d and %d, "+
			"expected one; install all files of \"nimbara cluster renew --output DIR\"",
			keyGeneration, authorityGeneration, certificateGeneration)
	}
	return nil
}

// Worker configures a repair and audit worker.
type Worker struct {
	Service
	MemoryBudget string `toml:"memory_budget,omitempty" comment:"Memory for pieces under repair, such as 4GiB."`
	// MemoryBudgetBytes is the parsed MemoryBudget, or 0 for the default.
	MemoryBudgetBytes int64 `toml:"-"`
	// Directory contains the configuration file.
	Directory string `toml:"-"`
}

// MinWorkerMemoryBudget is twice the memory of the largest rebuild.
const MinWorkerMemoryBudget = 256 << 20

func (worker *Worker) parseMemoryBudget() (err error) {
	worker.MemoryBudgetBytes, err = parseMemorySize("memory_budget", worker.MemoryBudget, MinWorkerMemoryBudget)
	return err
}

// parseMemorySize returns the bytes that the value of key names, or 0 if it is empty.
func parseMemorySize(key, value string, minSize int64) (int64, error) {
	if value == "" {
		return 0, nil
	}
	size, err := settings.ParseStoredBytes(value)
	if err != nil {
		return 0, fmt.Errorf("%s: %w", key, err)
	}
	if size < minSize {
		return 0, fmt.Errorf("%s is %q, expected at least %dMiB", key, value, minSize>>20)
	}
	return size, nil
}

// LoadWorker reads a Worker file.
func LoadWorker(path string) (*Worker, error) {
	worker := &Worker{}
	return worker, load(path, worker, func(directory string) error {
		worker.Directory = directory
		if err := worker.loadFiles(directory); err != nil {
			return err
		}
		return errors.Join(worker.parseMemoryBudget(), worker.CheckRole(pki.RoleWorker))
	})
}

// Gateway configures an S3 gateway.
type Gateway struct {
	Service
	Listen             string `toml:"listen" comment:"HOST:PORT for S3 clients."`
	Region             string `toml:"region" comment:"Region name in SigV4 signatures."`
	Domain             string `toml:"domain,omitempty" comment:"Enables virtual-hosted requests to BUCKET.domain."`
	TLSCertificateFile string `toml:"tls_certificate_file,omitempty" comment:"Certificate chain for HTTPS."`
	TLSKeyFile         string `toml:"tls_key_file,omitempty"`
	MemoryLimit        string `toml:"memory_limit,omitempty" comment:"Intended memory of the process, such as 8GiB."`
	// MemoryLimitBytes is the parsed MemoryLimit, or 0 for the default.
	MemoryLimitBytes int64 `toml:"-"`
	// AccessLog is AccessLogOff, AccessLogStandardOutput or, once loaded, the path of a file.
	AccessLog     string `toml:"access_log,omitempty" comment:"File of the access log, or stdout or off."`
	AccessLogSize string `toml:"access_log_size,omitempty" comment:"Limit of the access log with its rotated files."`
	// AccessLogBytes is the parsed AccessLogSize.
	AccessLogBytes int64 `toml:"-"`
}

// The values of Gateway.AccessLog that name no file.
const (
	AccessLogOff            = "off"
	AccessLogStandardOutput = "stdout"
)

// minAccessLogSize makes each rotated file larger than one write.
const minAccessLogSize = 64 << 20

func (gateway *Gateway) resolveAccessLog(directory string) (err error) {
	gateway.AccessLog = cmp.Or(gateway.AccessLog, "access.log")
	gateway.AccessLogBytes, err = parseMemorySize("access_log_size", cmp.Or(gateway.AccessLogSize, "2GB"), minAccessLogSize)
	if err != nil || gateway.AccessLog == AccessLogOff || gateway.AccessLog == AccessLogStandardOutput {
		return err
	}
	return resolvePath("access_log", directory, &gateway.AccessLog)
}

// minGatewayMemoryLimit is the lowest limit at which uploads have segments of the largest size.
const minGatewayMemoryLimit = 512 << 20

// DefaultRegion is the S3 region that clients use unless configured otherwise.
const DefaultRegion = "us-east-1"

// LoadGateway reads a Gateway file.
func LoadGateway(path string) (*Gateway, error) {
	gateway := &Gateway{Region: DefaultRegion}
	return gateway, load(path, gateway, func(directory string) error {
		if err := gateway.loadFiles(directory); err != nil {
			return err
		}
		var err error
		gateway.MemoryLimitBytes, err = parseMemorySize("memory_limit", gateway.MemoryLimit, minGatewayMemoryLimit)
		err = errors.Join(err, gateway.CheckRole(pki.RoleGateway), CheckAddress("listen", gateway.Listen),
			gateway.normalizeDomain(), gateway.resolveAccessLog(directory))
		if gateway.TLSCertificateFile != "" || gateway.TLSKeyFile != "" {
			err = errors.Join(err, resolvePath("tls_certificate_file", directory, &gateway.TLSCertificateFile),
				resolvePath("tls_key_file", directory, &gateway.TLSKeyFile))
		}
		return err
	})
}

// domainPattern matches a host name, and then an optional final dot and port.
var domainPattern = regexp.MustCompile(`^((?:[a-z0-9_-]+\.)*[a-z0-9_-]+)\.?(?::[0-9]+)?$`)

// normalizeDomain refuses a domain that no host can end with. The gateway would take each
// virtual-hosted request for one in path style, and so write to another bucket.
func (gateway *Gateway) normalizeDomain() error {
	if gateway.Domain == "" {
		return nil
	}
	match := domainPattern.FindStringSubmatch(strings.ToLower(gateway.Domain))
	if match == nil {
		return fmt.Errorf("domain is %q, expected a host name such as s3.example.com", gateway.Domain)
	}
	gateway.Domain = match[1]
	return nil
}
