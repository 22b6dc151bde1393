package fleetbench

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"net"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/base/tomlfile"
	"github.com/nimbara/nimbara/internal/operator/clustersetup"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
	"github.com/nimbara/nimbara/internal/replication"
)

const roleObserver devcluster.Role = "observer"

const planFileName = "plan.toml"

// plan describes one run. A host is given as ADDRESS:PORT. It uses that port and the next, or one port for each node.
type plan struct {
	Observer     string              `toml:"observer"`
	Coordinators []string            `toml:"coordinators"`
	Workers      []string            `toml:"workers"`
	Gateways     []string            `toml:"gateways"`
	Regions      map[string][]string `toml:"regions"`
	LostRegion   string              `toml:"lost_region"`
	NodesPerHost int                 `toml:"nodes_per_host"`
	// Each faulty node is an additional node of a host outside LostRegion.
	CheaterCount   int `toml:"cheaters"`
	AuditOnlyCount int `toml:"audit_only_nodes"`
	ShardCount     int `toml:"shards"`
	// SegmentCount and the rates are totals, which the gateways divide.
	SegmentCount int     `toml:"segments"`
	WriteRate    float64 `toml:"uploads"`
	ReadRate     float64 `toml:"downloads"`
	KillsLeader  bool    `toml:"kill_leader"`
	CalmSeconds  int     `toml:"calm_seconds"`
	// ProfileSeconds is the duration of the CPU profiles, which start at the detection.
	ProfileSeconds int `toml:"profile_seconds"`
	// VerifiedFraction is the part of the segments whose pieces are all read. Every key is read regardless.
	VerifiedFraction float64           `toml:"verified_fraction"`
	Settings         map[string]string `toml:"settings"`

	hosts []host
}

// host is one process of "fleet run".
type host struct {
	name    string
	role    devcluster.Role
	address string
	port    int
	// The remaining fields apply to devcluster.RoleNode.
	region                       string
	hasCheater, hasAuditOnlyNode bool
}

func (host host) getAddress() string { return net.JoinHostPort(host.address, strconv.Itoa(host.port)) }

// getMetricsAddress is on loopback, where the programs also serve profiles.
func (host host) getMetricsAddress() string {
	return net.JoinHostPort("127.0.0.1", strconv.Itoa(host.port+1))
}

func loadPlan(path string) (*plan, error) {
	plan := &plan{ShardCount: replication.DefaultShardCount, CalmSeconds: 15, ProfileSeconds: 20, VerifiedFraction: 1}
	if err := tomlfile.Load(path, plan); err != nil {
		return nil, err
	}
	if err := errors.Join(plan.checkCounts(), plan.parseHosts()); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return plan, nil
}

func (plan *plan) checkCounts() error {
	switch {
	case min(len(plan.Coordinators), len(plan.Workers), len(plan.Gateways), len(plan.Regions[plan.LostRegion])) == 0:
		return fmt.Errorf("expected a host in each of coordinators, workers, gateways and lost_region %q", plan.LostRegion)
	case min(plan.NodesPerHost, plan.CalmSeconds, plan.ProfileSeconds) < 1 || plan.SegmentCount < len(plan.Gateways):
		return errors.New("expected nodes_per_host, calm_seconds and profile_seconds of at least 1, and a segment for each gateway")
	case min(plan.CheaterCount, plan.AuditOnlyCount) < 0 || !(min(plan.WriteRate, plan.ReadRate) > 0):
		return errors.New("expected positive uploads and downloads, and no negative cheaters or audit_only_nodes")
	case !(plan.VerifiedFraction > 0 && plan.VerifiedFraction <= 1):
		return fmt.Errorf("verified_fraction is %v, expected above 0 and at most 1", plan.VerifiedFraction)
	}
	return nil
}

func (plan *plan) parseHosts() error {
	var failures []error
	addHosts := func(role devcluster.Role, region string, addresses ...string) {
		for _, address := range addresses {
			name, portText, splitError := net.SplitHostPort(address)
			port, err := strconv.Atoi(portText)
			if cmp.Or(splitError, err) != nil || port < 1 || port+plan.NodesPerHost > math.MaxUint16 {
				failures = append(failures, fmt.Errorf("%s is %q, expected ADDRESS:PORT with room for its ports", role, address))
			} else if _, err := plan.findHost(address); err == nil {
				failures = append(failures, fmt.Errorf("host %s is listed twice", address))
			}
			plan.hosts = append(plan.hosts, host{
				name: fmt.Sprintf("%s-%d", role, len(plan.listHosts(role))), role: role, address: name, port: port, region: region,
			})
		}
	}
	addHosts(roleObserver, "", plan.Observer)
	addHosts(devcluster.RoleCoordinator, "", plan.Coordinators...)
	addHosts(devcluster.RoleWorker, "", plan.Workers...)
	addHosts(devcluster.RoleGateway, "", plan.Gateways...)
	for _, region := range slices.Sorted(maps.Keys(plan.Regions)) {
		addHosts(devcluster.RoleNode, region, plan.Regions[region]...)
	}
	faultyCount := 0
	for index := range plan.hosts {
		host := &plan.hosts[index]
		if host.role == devcluster.RoleNode && host.region != plan.LostRegion && faultyCount < plan.CheaterCount+plan.AuditOnlyCount {
			host.hasCheater = faultyCount < plan.CheaterCount
			host.hasAuditOnlyNode = !host.hasCheater
			faultyCount++
		}
	}
	if faultyCount < plan.CheaterCount+plan.AuditOnlyCount {
		failures = append(failures, fmt.Errorf("%d hosts are outside lost_region, expected one for each faulty node", faultyCount))
	}
	return errors.Join(failures...)
}

func (plan *plan) findHost(address string) (host, error) {
	index := slices.IndexFunc(plan.hosts, func(host host) bool { return host.getAddress() == address })
	if index < 0 {
		return host{}, fmt.Errorf("the plan has no host %q", address)
	}
	return plan.hosts[index], nil
}

func (plan *plan) selectHosts(matches func(host) bool) []host {
	return slices.DeleteFunc(slices.Clone(plan.hosts), func(host host) bool { return !matches(host) })
}

func (plan *plan) listHosts(roles ...devcluster.Role) []host {
	return plan.selectHosts(func(host host) bool { return slices.Contains(roles, host.role) })
}

func (plan *plan) countNodes() int {
	return len(plan.listHosts(devcluster.RoleNode))*plan.NodesPerHost + plan.CheaterCount + plan.AuditOnlyCount
}

func (plan *plan) getCalmDuration() time.Duration {
	return time.Duration(plan.CalmSeconds) * time.Second
}

func newPrepareCommand() *cobra.Command {
	var planPath, directory string
	command := &cobra.Command{
		Use:   "prepare",
		Short: `Check a plan, and write the bundles that "fleet run" needs on every host`,
		Args:  cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			plan, err := loadPlan(planPath)
			if err != nil {
				return err
			}
			return plan.writeBundles(directory)
		},
	}
	command.Flags().StringVar(&planPath, "plan", "", "TOML file with the hosts and sizes")
	command.Flags().StringVar(&directory, "bundles", "", "directory to create")
	return requireFlags(command, "plan", "bundles")
}

func (plan *plan) writeBundles(directory string) error {
	members := map[string]string{}
	for _, host := range plan.listHosts(devcluster.RoleCoordinator) {
		members[host.name] = host.getAddress()
	}
	authority, err := clustersetup.NewAuthority(members, plan.ShardCount, 0)
	if err != nil {
		return err
	}
	if err := clustersetup.CreateEmptyDirectory(directory); err != nil {
		return err
	}
	for _, host := range plan.listHosts(devcluster.RoleCoordinator, devcluster.RoleWorker, devcluster.RoleGateway) {
		writeBundle := authority.WriteBundle
		if host.role == devcluster.RoleCoordinator {
			writeBundle = authority.WriteFounderBundle
		}
		err := writeBundle(filepath.Join(directory, host.name), clustersetup.Bundle{
			Role: pki.Role(host.role), Name: host.name, Listen: ":" + strconv.Itoa(host.port), MetricsListen: host.getMetricsAddress(),
		})
		if err != nil {
			return err
		}
	}
	adminBundle := clustersetup.Bundle{Role: pki.RoleAdmin, Name: string(pki.RoleAdmin)}
	return errors.Join(authority.WriteBundle(filepath.Join(directory, adminBundle.Name), adminBundle),
		tomlfile.Save(filepath.Join(directory, planFileName), plan))
}
