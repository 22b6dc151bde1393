package clustercmd

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/operator/clustersetup"
)

type joinOptions struct {
	role                         pki.Role
	name, address, metricsListen string
	listen, domain               string
	certificateFile, keyFile     string
}

func newJoinCommand(directory *string) *cobra.Command {
	var options joinOptions
	command := &cobra.Command{
		Use:   "join",
		Short: "Write the bundle of an additional coordinator, worker, gateway or operator to DIR/NAME",
		Example: `  nimbara cluster join --dir cluster --role worker --name worker-a
  nimbara cluster join --dir cluster --role gateway --name gateway-a --tls-certificate chain.pem --tls-key key.pem
  nimbara cluster join --dir cluster --role coordinator --name d --address host-d:7100`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			authority, err := clustersetup.LoadAuthority(*directory)
			if err != nil {
				return err
			}
			bundle, err := options.planBundle(authority)
			if err != nil {
				return err
			}
			bundleDirectory := filepath.Join(*directory, options.name)
			if err := authority.WriteBundle(bundleDirectory, bundle); err != nil {
				return err
			}
			command.Printf("Move %s to its host.\n", bundleDirectory)
			if options.role == pki.RoleCoordinator {
				command.Printf("If it is not a member yet, start it and run: nimbara admin coordinator add %s %s [--zone ZONE]\n",
					options.name, options.address)
			}
			return authority.Save(*directory)
		},
	}
	addIdentityFlags(command, &options.role, &options.name)
	flags := command.Flags()
	flags.StringVar(&options.address, "address", "", "HOST:PORT of a coordinator")
	flags.StringVar(&options.metricsListen, "metrics-listen", "", metricsListenHelp)
	flags.StringVar(
		&options.listen,
		"listen",
		"",
		"HOST:PORT of a gateway (default: "+defaultHTTPSListen+" with HTTPS, otherwise "+defaultGatewayListen+")",
	)
	flags.StringVar(&options.domain, "domain", "", "makes a gateway accept virtual-hosted requests to BUCKET.DOMAIN")
	flags.StringVar(
		&options.certificateFile,
		"tls-certificate",
		"",
		"PEM certificate chain for a gateway's HTTPS, copied into the bundle",
	)
	flags.StringVar(&options.keyFile, "tls-key", "", "PEM private key for a gateway's HTTPS, copied into the bundle")
	command.MarkFlagsRequiredTogether("tls-certificate", "tls-key")
	return command
}

// planBundle checks the options, and records a coordinator in authority.
func (options joinOptions) planBundle(authority *clustersetup.Authority) (clustersetup.Bundle, error) {
	err := errors.Join(
		checkOptionalAddress("--listen", options.listen),
		checkOptionalAddress("--metrics-listen", options.metricsListen),
	)
	switch {
	case options.role != pki.RoleGateway && cmp.Or(options.listen, options.domain, options.certificateFile) != "":
		err = fmt.Errorf("--listen, --domain and --tls-certificate apply only to a gateway, and --role is %q",
			options.role)
	case options.role == pki.RoleCoordinator:
		// A new coordinator may take the host of one that it replaces.
		maps.DeleteFunc(authority.Members, func(_, address string) bool { return address == options.address })
		if memberErr := authority.SetMember(options.name, options.address); memberErr != nil {
			err = fmt.Errorf("--address: %w", memberErr)
		}
	case options.address != "":
		err = fmt.Errorf("--address applies only to a coordinator, and --role is %q", options.role)
	}
	bundle := newBundle(authority, options.role, options.name)
	if err == nil && options.certificateFile != "" {
		bundle.Listen = defaultHTTPSListen
		bundle.HTTPS, err = readKeyPair(options.certificateFile, options.keyFile)
	}
	bundle.Listen = cmp.Or(options.listen, bundle.Listen)
	bundle.MetricsListen = cmp.Or(options.metricsListen, bundle.MetricsListen)
	bundle.Domain = options.domain
	return bundle, err
}

func readKeyPair(certificateFile, keyFile string) (*pki.KeyPair, error) {
	certificate, certificateErr := os.ReadFile(certificateFile)
	key, keyErr := os.ReadFile(keyFile)
	pair := &pki.KeyPair{CertificatePEM: certificate, KeyPEM: key}
	_, parseErr := pair.Parse()
	if err := cmp.Or(certificateErr, keyErr, parseErr); err != nil {
		return nil, fmt.Errorf("--tls-certificate %s and --tls-key %s: %w", certificateFile, keyFile, err)
	}
	return pair, nil
}
