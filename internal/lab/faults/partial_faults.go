package faults

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/lab/faults/host"
	"github.com/nimbara/nimbara/internal/lab/faults/schedule"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
)

// The partial faults. Each degrades one process or one link, and no other fault runs meanwhile.
const (
	KindControlLink   schedule.Kind = "cut-control-link"
	KindPeerLink      schedule.Kind = "cut-coordinator-link"
	KindGatewayLink   schedule.Kind = "cut-gateway-coordinator"
	KindWorkerLink    schedule.Kind = "cut-worker-coordinator"
	KindOneWorkerLink schedule.Kind = "cut-one-worker-coordinator"
	KindNodeLinks     schedule.Kind = "cut-nodes-coordinator"
	KindWorkerNodes   schedule.Kind = "cut-worker-nodes"
	KindWorkerRegion  schedule.Kind = "cut-worker-regions"
	KindGatewayNodes  schedule.Kind = "cut-gateway-nodes"
	KindPacketLoss    schedule.Kind = "packet-loss"
	KindDelay         schedule.Kind = "delay"
	KindSlowDisk      schedule.Kind = "slow-disk"
	KindSlowRejoin    schedule.Kind = "slow-rejoin"
	KindWrongClock    schedule.Kind = "wrong-clock"
)

const rejoinBytesPerSecond = 4e6 / 8

// A coordinator must be demoted only if one in so many callers cannot reach it.
const (
	gatewaysPerCutLink = 8
	workersPerCutLink  = 2
)

// partialFault describes one kind of partial fault, and what the cluster must do about it.
type partialFault struct {
	role devcluster.Role
	// sparesControlLeader excludes the control leader from the targets.
	sparesControlLeader bool
	// begin returns the step that ends the fault.
	begin func(r *run, targets partialTargets) (end step, err error)
	// alertPattern matches the name of an alert whose message must name the target. It is empty if none is due.
	alertPattern string
	// demotesTarget requires that the target leads no group.
	demotesTarget bool
	// makesTargetUnready requires that /ready fails on the target.
	makesTargetUnready bool
	// cutsFirstWorker requires that this worker repairs both during the fault and after it.
	cutsFirstWorker bool
}

// partialTargets names the processes of one partial fault.
type partialTargets struct {
	target        string
	controlLeader string
	// otherFollower is a coordinator that is neither of the above.
	otherFollower string
}

var partialFaults = map[schedule.Kind]partialFault{
	KindControlLink: {
		role: devcluster.RoleCoordinator, sparesControlLeader: true,
		begin:        newCut(func(_ *run, targets partialTargets) []string { return []string{targets.controlLeader} }),
		alertPattern: "coordinator_control_lag", demotesTarget: true, makesTargetUnready: true,
	},
	KindPeerLink: {
		role: devcluster.RoleCoordinator, sparesControlLeader: true,
		begin:        newCut(func(_ *run, targets partialTargets) []string { return []string{targets.otherFollower} }),
		alertPattern: "coordinator_broken_link",
	},
	KindGatewayLink: {
		role: devcluster.RoleCoordinator, begin: newCallerCut(devcluster.RoleGateway, gatewaysPerCutLink),
		alertPattern: "coordinator_caller_link", demotesTarget: true, makesTargetUnready: true,
	},
	KindWorkerLink: {
		role: devcluster.RoleCoordinator, begin: newCallerCut(devcluster.RoleWorker, workersPerCutLink),
		alertPattern: "coordinator_caller_link", demotesTarget: true, makesTargetUnready: true, cutsFirstWorker: true,
	},
	// With three or more workers, the target keeps its groups.
	KindOneWorkerLink: {
		role: devcluster.RoleCoordinator, cutsFirstWorker: true,
		begin: newCut(func(r *run, _ partialTargets) []string { return r.listNames(devcluster.RoleWorker)[:1] }),
	},
	KindNodeLinks:    {role: devcluster.RoleCoordinator, begin: newCut(listAllNodes)},
	KindWorkerNodes:  {role: devcluster.RoleWorker, begin: newCut(listAllNodes), alertPattern: "."},
	KindWorkerRegion: {role: devcluster.RoleWorker, begin: newCut(listNodesOfTwoRegions), alertPattern: "."},
	KindGatewayNodes: {
		role: devcluster.RoleGateway, begin: newCut(listAllNodes), alertPattern: ".", makesTargetUnready: true,
	},
	KindPacketLoss: {
		role: devcluster.RoleCoordinator, begin: newSendImpairment(host.Impairment{PacketLoss: 0.2}),
		alertPattern: "coordinator_slow_network", demotesTarget: true, makesTargetUnready: true,
	},
	KindDelay: {
		role: devcluster.RoleCoordinator, begin: newSendImpairment(host.Impairment{Delay: 300 * time.Millisecond}),
		alertPattern: "coordinator_slow_network", demotesTarget: true, makesTargetUnready: true,
	},
	KindSlowDisk: {
		role: devcluster.RoleCoordinator, begin: (*run).slowDisk,
		alertPattern: "coordinator_slow_disk", demotesTarget: true, makesTargetUnready: true,
	},
	KindSlowRejoin: {role: devcluster.RoleCoordinator, begin: (*run).rejoinSlowly},
	KindWrongClock: {
		role: devcluster.RoleCoordinator, begin: (*run).advanceClock, alertPattern: "coordinator_clock_skew",
	},
}

// ListPartialKinds returns the values that Options.Kinds accepts with Options.IsPartial.
func ListPartialKinds() []schedule.Kind { return slices.Sorted(maps.Keys(partialFaults)) }

// listNames returns the processes of role in order.
func (r *run) listNames(role devcluster.Role) []string {
	return slices.DeleteFunc(r.listAllNames(), func(name string) bool {
		return r.environment.processes[name].Role != role
	})
}

func (r *run) listAllNames() []string { return slices.Sorted(maps.Keys(r.environment.processes)) }

func listAllNodes(r *run, _ partialTargets) []string { return r.listNames(devcluster.RoleNode) }

func listNodesOfTwoRegions(r *run, _ partialTargets) []string {
	return slices.DeleteFunc(r.listNames(devcluster.RoleNode), func(name string) bool {
		region := r.environment.processes[name].Region
		return region != "region-0" && region != "region-1"
	})
}

func newCut(listPeers func(*run, partialTargets) []string) func(*run, partialTargets) (step, error) {
	return func(r *run, targets partialTargets) (step, error) {
		peers := listPeers(r, targets)
		flows := listFlowsBothWays([]string{targets.target}, peers)
		end := func() error {
			r.recordRelease(schedule.Fault{Role: r.environment.processes[targets.target].Role, Peers: peers})
			return r.environment.releaseFlows(flows, true)
		}
		return end, r.environment.holdFlows(flows)
	}
}

// newCallerCut cuts the target off from one in callersPerCutLink processes of role, rounded up.
func newCallerCut(role devcluster.Role, callersPerCutLink int) func(*run, partialTargets) (step, error) {
	return newCut(func(r *run, _ partialTargets) []string {
		callers := r.listNames(role)
		return callers[:(len(callers)+callersPerCutLink-1)/callersPerCutLink]
	})
}

func newSendImpairment(impairment host.Impairment) func(*run, partialTargets) (step, error) {
	return func(r *run, targets partialTargets) (step, error) {
		return r.impairFlows(listFlows([]string{targets.target}, r.listAllNames()), impairment)
	}
}

func (r *run) impairFlows(flows []flow, impairment host.Impairment) (end step, err error) {
	flows = slices.DeleteFunc(flows, func(candidate flow) bool { return candidate.source == candidate.destination })
	end = func() error { return r.environment.setImpairment(flows, host.Impairment{}) }
	return end, r.environment.setImpairment(flows, impairment)
}

func (r *run) slowDisk(targets partialTargets) (step, error) {
	setDelay := func(delay time.Duration) error {
		return r.environment.updateConditions([]string{targets.target}, func(conditions *host.Conditions) {
			conditions.SyncDelay = delay
		})
	}
	return func() error { return setDelay(0) }, setDelay(400 * time.Millisecond)
}

func (r *run) advanceClock(targets partialTargets) (step, error) {
	setOffset := func(offset time.Duration) error {
		return r.environment.updateConditions([]string{targets.target}, func(conditions *host.Conditions) {
			conditions.ClockOffset = offset
		})
	}
	return func() error { return setOffset(0) }, setOffset(35 * 24 * time.Hour)
}

func (r *run) rejoinSlowly(targets partialTargets) (step, error) {
	name := targets.target
	share := host.Impairment{BytesPerSecond: rejoinBytesPerSecond / float64(r.options.CoordinatorCount-1)}
	end, err := r.impairFlows(listFlows(r.listNames(devcluster.RoleCoordinator), []string{name}), share)
	if err := errors.Join(err, r.killProcesses(name), r.wipeDisks(name), r.Start(name)); err != nil {
		return nil, fmt.Errorf("wipe %s: %w", name, err)
	}
	return end, nil
}
