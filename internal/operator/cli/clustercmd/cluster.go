// Package clustercmd defines "nimbara cluster", which creates a cluster's secrets
// and the configuration of its processes. It needs no running cluster.
package clustercmd

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/base/atomicfile"
	"github.com/nimbara/nimbara/internal/model/config"
	"github.com/nimbara/nimbara/internal/operator/clustersetup"
	"github.com/nimbara/nimbara/internal/replication"
)

// defaultMetricsListen gives each role its own port, so that roles can share a host.
var defaultMetricsListen = map[pki.Role]string{
	pki.RoleCoordinator: "127.0.0.1:7110",
	pki.RoleWorker:      "127.0.0.1:7111",
	pki.RoleGateway:     "127.0.0.1:7112",
}

// A gateway listens on other interfaces than loopback by default only with HTTPS.
const (
	defaultGatewayListen = "127.0.0.1:7180"
	defaultHTTPSListen   = ":7180"
)

const metricsListenHelp = "HOST:PORT for /metrics and /ready (default: loopback, port 7110 for a coordinator, 7111 for a worker, 7112 for a gateway)"

// NewCommand returns the "cluster" command.
func NewCommand() *cobra.Command {
	var directory string
	command := &cobra.Command{Use: "cluster", Short: "Create a cluster's secrets, configuration files and certificates"}
	command.PersistentFlags().StringVar(&directory, "dir", "", "directory of the cluster's secrets and bundles")
	cobra.CheckErr(command.MarkPersistentFlagRequired("dir"))
	command.AddCommand(
		newInitCommand(&directory),
		newJoinCommand(&directory),
		newRenewCommand(&directory),
		newRotateCommand(&directory),
		newRestoreCommand(&directory),
	)
	return command
}

// newBundle listens on every interface at the port of a coordinator's advertised address.
func newBundle(authority *clustersetup.Authority, role pki.Role, name string) clustersetup.Bundle {
	bundle := clustersetup.Bundle{
		Role:          role,
		Name:          name,
		MetricsListen: defaultMetricsListen[role],
		Listen:        defaultGatewayListen,
	}
	if _, port, err := net.SplitHostPort(authority.Members[name]); err == nil && role == pki.RoleCoordinator {
		bundle.Listen = ":" + port
	}
	return bundle
}

func newInitCommand(directory *string) *cobra.Command {
	var assignments []string
	var zones map[string]string
	var metricsListen string
	var shardCount, replicaCount int
	command := &cobra.Command{
		Use:     "init",
		Short:   "Generate the secrets, an admin bundle and a bundle for each founding coordinator",
		Example: "  nimbara cluster init --dir cluster --coordinator a=host-a:7100 --coordinator b=host-b:7100 --coordinator c=host-c:7100",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			members, err := parseMembers(assignments)
			if err = errors.Join(err, checkOptionalAddress("--metrics-listen", metricsListen)); err != nil {
				return err
			}
			authority, err := clustersetup.NewAuthority(members, shardCount, replicaCount)
			if err != nil {
				return err
			}
			if err := authority.SetZones(zones); err != nil {
				return fmt.Errorf("--zone: %w", err)
			}
			printZoneWarning(command, authority)
			if _, isReserved := members[string(pki.RoleAdmin)]; isReserved {
				return fmt.Errorf("the coordinator name %q is reserved for the operator's bundle", pki.RoleAdmin)
			}
			if err := clustersetup.CreateEmptyDirectory(*directory); err != nil {
				return err
			}
			adminDirectory := filepath.Join(*directory, string(pki.RoleAdmin))
			err = errors.Join(authority.Save(*directory),
				authority.WriteBundle(adminDirectory, newBundle(authority, pki.RoleAdmin, string(pki.RoleAdmin))))
			if err != nil {
				return err
			}
			for _, member := range replication.ListMembers(members) {
				bundleDirectory := filepath.Join(*directory, member.Name)
				bundle := newBundle(authority, pki.RoleCoordinator, member.Name)
				bundle.MetricsListen = cmp.Or(metricsListen, bundle.MetricsListen)
				if err := authority.WriteFounderBundle(bundleDirectory, bundle); err != nil {
					return err
				}
				command.Printf("Move %s to the host of %s.\n", bundleDirectory, member.Address)
			}
			absoluteDirectory, err := filepath.Abs(adminDirectory)
			if err != nil {
				return err
			}
			command.Printf(
				"For admin commands: export NIMBARA_CONFIG=%s\nKeep an offline copy of %s: no object can be decrypted without it.\n",
				filepath.Join(absoluteDirectory, clustersetup.ConfigFileName),
				filepath.Join(*directory, clustersetup.AuthorityFileName),
			)
			return nil
		},
	}
	command.Flags().StringSliceVar(
		&assignments, "coordinator", nil, "NAME=HOST:PORT of a founding coordinator (repeat; production runs 5 or more)",
	)
	command.Flags().StringToStringVar(&zones, "zone", nil, "NAME=ZONE, the data centre of a coordinator (repeat for each)")
	command.Flags().StringVar(&metricsListen, "metrics-listen", "", metricsListenHelp)
	command.Flags().IntVar(
		&shardCount,
		"shards",
		replication.DefaultShardCount,
		"number of metadata shards, fixed for the life of the cluster",
	)
	command.Flags().IntVar(
		&replicaCount, "replicas", 0, "voters per group (default: 5, or 3 with fewer than 5 coordinators)",
	)
	cobra.CheckErr(command.MarkFlagRequired("coordinator"))
	return command
}

func addIdentityFlags(command *cobra.Command, role *pki.Role, name *string) {
	command.Flags().StringVar((*string)(role), "role", "", "coordinator, worker, gateway, admin or viewer")
	command.Flags().StringVar(name, "name", "", "name of the process or operator")
	var roleNames []string
	for _, role := range pki.Roles {
		roleNames = append(roleNames, string(role))
	}
	cobra.CheckErr(errors.Join(
		command.MarkFlagRequired("role"),
		command.MarkFlagRequired("name"),
		command.RegisterFlagCompletionFunc("role",
			cobra.FixedCompletions(roleNames, cobra.ShellCompDirectiveNoFileComp)),
	))
}

func parseMembers(assignments []string) (map[string]string, error) {
	members := map[string]string{}
	for _, assignment := range assignments {
		name, address, found := strings.Cut(assignment, "=")
		if _, isDuplicate := members[name]; isDuplicate || !found {
			return nil, fmt.Errorf("--coordinator is %q, expected NAME=HOST:PORT with a unique NAME", assignment)
		}
		members[name] = address
	}
	return members, nil
}

func checkOptionalAddress(flagName, address string) error {
	if address == "" {
		return nil
	}
	return config.CheckAddress(flagName, address)
}

func newRenewCommand(directory *string) *cobra.Command {
	var role pki.Role
	var name, outputDirectory string
	command := &cobra.Command{
		Use:   "renew",
		Short: "Write a new certificate to DIR/NAME.pem; install it as certificate_file and restart the process",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			authority, err := clustersetup.LoadAuthority(*directory)
			if err != nil {
				return err
			}
			if _, isMember := authority.Members[name]; role == pki.RoleCoordinator && !isMember {
				return fmt.Errorf("--name is %q, expected one of the coordinators %v",
					name, slices.Sorted(maps.Keys(authority.Members)))
			}
			if outputDirectory != "" {
				if err := authority.WriteCredentials(outputDirectory, role, name); err != nil {
					return err
				}
				command.Printf("Install the files of %s in the bundle of %s, and restart it.\n", outputDirectory, name)
				return nil
			}
			certificate, err := authority.IssueCertificate(role, name)
			if err != nil {
				return err
			}
			path := filepath.Join(*directory, name+".pem")
			if err := atomicfile.Write(path, certificate); err != nil {
				return err
			}
			command.Printf("Install %s as the certificate_file of %s, and restart it.\n", path, name)
			return nil
		},
	}
	addIdentityFlags(command, &role, &name)
	command.Flags().StringVar(&outputDirectory, "output", "",
		"write every file that a rotation changes to this directory instead, which may be the bundle itself")
	return command
}
