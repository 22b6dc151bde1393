package tails

import (
	"context"
	"errors"
	"time"

	"github.com/nimbara/nimbara/internal/lab/testbed"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
)

const (
	calm         = "calm"
	hotKey       = "hot-key"
	frozenRegion = "frozen-region"
	slowNodes    = "slow-nodes"
	deadLeader   = "dead-leader"

	// One node in slowNodeInterval answers every request after 500 ms.
	slowNodeInterval = 20
	// restartDuration lets restarted nodes listen and send a heartbeat.
	restartDuration = time.Second
)

var scenarioNames = []string{calm, hotKey, frozenRegion, slowNodes, deadLeader}

// disturbance is applied by begin, during traffic, and undone by end.
type disturbance struct{ begin, end func() error }

func skipStep() error { return nil }

func prepareDisturbance(ctx context.Context, bed *testbed.Testbed, name string) (disturbance, error) {
	switch name {
	case frozenRegion:
		names, err := bed.ListRegion("region-0")
		return disturbance{func() error {
			return bed.Pause(names...)
		}, func() error {
			return bed.Resume(names...)
		}}, err
	case slowNodes:
		return startSlowNodes(bed)
	case deadLeader:
		return prepareLeaderKill(ctx, bed)
	default:
		return disturbance{skipStep, skipStep}, nil
	}
}

func startSlowNodes(bed *testbed.Testbed) (disturbance, error) {
	nodes, err := bed.ListProcesses(devcluster.RoleNode)
	var names []string
	for index := 0; index < len(nodes) && err == nil; index += slowNodeInterval {
		node := nodes[index]
		names = append(names, node.Name)
		err = errors.Join(
			bed.Terminate(node.Name),
			bed.StartWith(node.Name, "nimbara-lab", "node", "--data-dir", node.DataDirectory, "--behavior", "slow"),
		)
	}
	time.Sleep(restartDuration)
	return disturbance{skipStep, func() error {
		defer time.Sleep(restartDuration)
		return errors.Join(bed.Terminate(names...), bed.Start(names...))
	}}, err
}

// prepareLeaderKill selects the leader of the control group, which also leads some shards.
func prepareLeaderKill(ctx context.Context, bed *testbed.Testbed) (disturbance, error) {
	topology, err := bed.Router.GetTopology(ctx)
	if err != nil {
		return disturbance{}, err
	}
	for _, coordinator := range topology.Coordinators {
		if coordinator.LeadsControl {
			return disturbance{func() error {
				return bed.Kill(coordinator.Name)
			}, func() error {
				return bed.Start(coordinator.Name)
			}}, nil
		}
	}
	return disturbance{}, errors.New("no coordinator leads the control group")
}
