package devcluster

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/base/localport"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/node/storagenode"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/operator/clustersetup"
)

const (
	// AccountName is the customer account of a local cluster.
	AccountName = "dev"
	// nodeAllocation is a limit only: a node allocates disk space as it needs it.
	nodeAllocation = "100GB"
	// nodeInitConcurrency overlaps the fsync calls of node initialization.
	nodeInitConcurrency = 32
	// startTimeout allows for thousands of processes on a small machine.
	startTimeout = 10 * time.Minute
)

// Shape is the size of a new cluster.
type Shape struct {
	NodeCount, RegionCount                      int
	CoordinatorCount, WorkerCount, GatewayCount int
	ShardCount                                  int
	// ReplicaCount is the number of voters per group, or 0 for the default.
	ReplicaCount int
	// ZoneCount is the number of zones that the processes of each role except the nodes join in turn, or 0.
	ZoneCount int
	// NegotiatesVersion lets the programs be those of an earlier release.
	NegotiatesVersion bool
	// NodesPerProcess, if above 1, makes that many consecutive nodes share the process of the first.
	// Launch.GetCommandLine must then run its Process.GuestNames too.
	NodesPerProcess int
	// GetRegionIndex assigns a node to a region. By default nodes are assigned round-robin.
	GetRegionIndex func(nodeIndex int) int
}

// DefaultShape is the cluster of "nimbara dev up" without flags.
var DefaultShape = Shape{
	NodeCount: 140, RegionCount: 7, CoordinatorCount: 3, WorkerCount: 1, GatewayCount: 1,
	ShardCount: 16,
}

// Options configures Up.
type Options struct {
	Directory string
	Launch
	// Shape applies only to a new cluster.
	Shape
	// Settings are set in addition to the development values.
	Settings map[string]string
	// AddNodeProxy, if set, is called for each node of a new cluster in turn. It returns the
	// address that the node advertises in place of listenAddress.
	AddNodeProxy func(listenAddress string) (publicAddress string, err error)
}

// Up creates the cluster in options.Directory, or restarts the stopped processes of
// the one that is there, and returns once uploads work.
func Up(ctx context.Context, options Options) (*Cluster, error) {
	development, err := settings.Values{}.WithOverrides(settings.GetDevelopmentOverrides())
	if err == nil {
		_, err = development.WithOverrides(options.Settings)
	}
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()

	cluster, err := Open(options.Directory, options.Launch)
	if errors.Is(err, ErrNoCluster) {
		return createCluster(ctx, options)
	}
	if err != nil {
		return nil, err
	}
	if err := cluster.restartAll(ctx, options.Settings); err != nil {
		return nil, errors.Join(err, cluster.Down(), cluster.Close())
	}
	return cluster, nil
}

func createCluster(ctx context.Context, options Options) (*Cluster, error) {
	shape := options.Shape
	if shape.NodeCount < 0 || shape.WorkerCount < 0 ||
		min(shape.RegionCount, shape.CoordinatorCount, shape.GatewayCount) < 1 {
		return nil, fmt.Errorf(
			"%d nodes, %d regions, %d coordinators, %d workers and %d gateways: expected no negative count, and at least 1 region, coordinator and gateway",
			shape.NodeCount, shape.RegionCount, shape.CoordinatorCount, shape.WorkerCount, shape.GatewayCount,
		)
	}
	if shape.ZoneCount < 0 || shape.ZoneCount > shape.CoordinatorCount {
		return nil, fmt.Errorf("zone count is %d, expected 0 to the number of coordinators, %d",
			shape.ZoneCount, shape.CoordinatorCount)
	}
	cluster, err := newHandle(options.Directory, options.Launch)
	if err != nil {
		return nil, err
	}
	cluster.negotiatesVersion = shape.NegotiatesVersion
	if err := cluster.writeBundles(shape); err != nil {
		return nil, errors.Join(err, cluster.Close())
	}
	if err = cluster.populate(ctx, options); err == nil {
		err = cluster.startWithFleet(ctx, nil, RoleWorker, RoleGateway)
	}
	if err == nil {
		err = cluster.waitForLeaseFleet(ctx, shape.NodeCount)
	}
	if err != nil {
		return nil, errors.Join(err, cluster.Down(), cluster.Close())
	}
	return cluster, nil
}

// planProcesses assigns names, directories and ports.
func (cluster *Cluster) planProcesses(shape Shape) ([]Process, error) {
	var err error
	portCount := shape.NodeCount + 2*shape.CoordinatorCount + 2*shape.GatewayCount + shape.WorkerCount
	if cluster.state.Ports, err = localport.Allocate(cluster.portLock, portCount); err != nil {
		return nil, err
	}
	portIndex := -1
	takeAddress := func() string { portIndex++; return cluster.state.Ports.GetAddress(portIndex) }
	if shape.GetRegionIndex == nil {
		shape.GetRegionIndex = func(nodeIndex int) int { return nodeIndex % shape.RegionCount }
	}
	var processes []Process
	addProcesses := func(role Role, count int) {
		for index := range count {
			process := Process{Name: fmt.Sprintf("%s-%d", role, index), Role: role}
			process.DataDirectory = filepath.Join(cluster.Directory, process.Name)
			if role != RoleWorker {
				process.Address = takeAddress()
			}
			if role == RoleNode {
				process.Region = fmt.Sprintf("region-%d", shape.GetRegionIndex(index))
				if offset := index % max(shape.NodesPerProcess, 1); offset > 0 {
					host := &processes[len(processes)-offset]
					host.GuestNames = append(host.GuestNames, process.Name)
					process.IsGuest = true
				}
			} else {
				process.MetricsAddress = takeAddress()
				process.Zone = shape.getZone(index)
			}
			processes = append(processes, process)
		}
	}
	addProcesses(RoleCoordinator, shape.CoordinatorCount)
	addProcesses(RoleWorker, shape.WorkerCount)
	addProcesses(RoleGateway, shape.GatewayCount)
	addProcesses(RoleNode, shape.NodeCount)
	return processes, nil
}

// writeBundles creates the secrets and the configuration of every process but the nodes.
// A coordinator's data_dir in processes.json holds only its replicated state.
func (cluster *Cluster) writeBundles(shape Shape) error {
	processes, err := cluster.planProcesses(shape)
	if err != nil {
		return err
	}
	members := map[string]string{}
	zones := map[string]string{}
	for _, process := range processes[:shape.CoordinatorCount] {
		members[process.Name] = process.Address
		if process.Zone != "" {
			zones[process.Name] = process.Zone
		}
	}
	authority, err := clustersetup.NewAuthority(members, shape.ShardCount, shape.ReplicaCount)
	if err != nil {
		return err
	}
	if err := authority.SetZones(zones); err != nil {
		return err
	}
	if err := clustersetup.CreateEmptyDirectory(cluster.Directory); err != nil {
		return err
	}
	err = errors.Join(
		authority.Save(cluster.Directory),
		os.Mkdir(filepath.Join(cluster.Directory, "logs"), 0o700),
		authority.WriteBundle(
			filepath.Dir(cluster.GetClientConfigPath()), clustersetup.Bundle{Role: pki.RoleAdmin, Name: "admin"},
		),
	)
	for index, process := range processes {
		bundle := clustersetup.Bundle{
			Role:          pki.Role(process.Role),
			Name:          process.Name,
			Listen:        process.Address,
			MetricsListen: process.MetricsAddress,
		}
		switch process.Role {
		case RoleCoordinator:
			bundle.NegotiatesVersion = shape.NegotiatesVersion
			err = errors.Join(err, authority.WriteFounderBundle(process.DataDirectory, bundle))
			processes[index].DataDirectory = filepath.Join(process.DataDirectory, clustersetup.DataDirectoryName)
		case RoleWorker, RoleGateway:
			err = errors.Join(err, authority.WriteBundle(process.DataDirectory, bundle))
		case RoleNode:
		}
	}
	return errors.Join(err, cluster.writeJSON(processesFileName, processes))
}

// populate starts the coordinators and creates the settings, the account and the nodes.
func (cluster *Cluster) populate(ctx context.Context, options Options) error {
	overrides := settings.GetDevelopmentOverrides()
	if options.NegotiatesVersion {
		// An earlier release refuses the settings that it lacks.
		maps.DeleteFunc(overrides, func(name, _ string) bool { return feature.GetSettingVersion(name) > feature.Minimum })
	}
	maps.Copy(overrides, options.Settings)
	clients, err := cluster.Connect()
	if err != nil {
		return err
	}
	defer clients.Close()
	if err := cluster.startCoordinators(ctx, clients, overrides); err != nil {
		return err
	}
	if _, err := clients.Admin.CreateAccount(ctx, AccountName, admin.AccountLimits{}); err != nil {
		return err
	}
	key, err := clients.Admin.CreateKey(ctx, AccountName, admin.KeyScope{})
	if err != nil {
		return err
	}
	cluster.state.AccessKey = key.AccessKey
	cluster.state.SecretKey = key.SecretKey
	if err := cluster.initNodes(ctx, clients, options); err != nil {
		return err
	}
	if err := cluster.writeClientFiles(); err != nil {
		return err
	}
	return cluster.writeJSON(stateFileName, cluster.state)
}

func (cluster *Cluster) initNodes(ctx context.Context, clients *Clients, options Options) error {
	processes, err := cluster.ListProcesses()
	if err != nil {
		return err
	}
	tokens := map[string]string{}
	var group errgroup.Group
	group.SetLimit(nodeInitConcurrency)
	for index, process := range processes {
		if process.Role != RoleNode {
			continue
		}
		if tokens[process.Region] == "" {
			token, err := clients.Admin.CreateJoinToken(
				ctx, admin.JoinTokenOptions{AuthorityPEM: clients.Config.AuthorityPEM, Region: process.Region},
			)
			if err != nil {
				return errors.Join(err, group.Wait())
			}
			tokens[process.Region] = token.Token
		}
		nodeConfig := storagenode.Config{
			JoinToken:  tokens[process.Region],
			Address:    process.Address,
			Allocation: nodeAllocation,
		}
		if options.AddNodeProxy != nil {
			nodeConfig.ListenAddress = process.Address
			if nodeConfig.Address, err = options.AddNodeProxy(process.Address); err != nil {
				return errors.Join(err, group.Wait())
			}
			processes[index].Address = nodeConfig.Address
		}
		group.Go(func() error {
			id, err := storagenode.Init(process.DataDirectory, nodeConfig)
			processes[index].NodeID = id.String()
			return err
		})
	}
	return errors.Join(group.Wait(), cluster.writeJSON(processesFileName, processes))
}
