package faults

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"os/exec"
	"slices"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/lab/faults/schedule"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
)

// Scenario names a fixed sequence of faults that the random schedule does not produce. The seed
// selects its targets. The clients, the cheaters and all checks of the random schedule apply.
type Scenario string

// phase is one part of a run.
type phase func(*run, context.Context) error

// plan has the parts of a run that depend on its options. A nil phase is omitted.
type plan struct {
	// settings replace those of clusterSettings.
	settings map[string]string
	// minNodeCount raises Options.NodeCount.
	minNodeCount int
	// adjustShape, unless it is nil, replaces counts of Options.Shape.
	adjustShape func(*devcluster.Shape)
	// usesSchedule is set if the run includes the lanes and the restore of the random schedule.
	usesSchedule bool
	// beforePreload runs on the empty cluster, without clients or observers.
	beforePreload phase
	// duringWorkload runs with the clients and the observers, and returns with every fault ended.
	duringWorkload phase
	// afterHealing runs without clients or observers, so it may start another history.
	afterHealing phase
}

var scenarioPlans = map[Scenario]plan{
	"log-lag":         {duringWorkload: (*run).failOverToLaggingReplica},
	"quorum-override": {afterHealing: (*run).overrideWithStaleQuorum},
	"second-override": {afterHealing: (*run).overrideTwice},
	"six-holders": {
		usesSchedule:   true,
		beforePreload:  (*run).damageSixHolders,
		duringWorkload: (*run).injectFaults,
		afterHealing:   (*run).checkMinimalKeys,
	},
	"slow-exit": {
		minNodeCount:   regionalOutageFleetSize,
		duringWorkload: (*run).failRegionsDuringSlowExit,
	},
	"slow-worker": {
		settings: map[string]string{
			// The outage, which can exceed slowWorkerRepairTimeout, must not reach the deadline.
			"containment.deadline": "50s",
		},
		minNodeCount:   regionalOutageFleetSize,
		duringWorkload: (*run).failRegionsWithSlowWorker,
	},
	"zone-distance":     newDistancePlan(),
	"zone-loss":         newZonePlan((*run).destroyZone),
	"zone-partition":    newZonePlan((*run).partitionZone),
	"zone-stale-return": newZonePlan((*run).returnStaleZone),
}

func listScenarios() []Scenario { return slices.Sorted(maps.Keys(scenarioPlans)) }

func (options Options) getPlan() plan {
	switch {
	case options.Scenario != "":
		return scenarioPlans[options.Scenario]
	case options.IsPartial:
		return plan{duringWorkload: (*run).injectPartialFaults}
	default:
		return plan{usesSchedule: true, duringWorkload: (*run).injectFaults}
	}
}

func (options Options) validateScenario() error {
	selected, found := scenarioPlans[options.Scenario]
	switch {
	case options.Scenario == "":
		return nil
	case !found:
		return fmt.Errorf("scenario is %q, expected one of %v", options.Scenario, listScenarios())
	case options.IsPartial:
		return fmt.Errorf("scenario %s cannot be combined with partial faults", options.Scenario)
	case len(options.Kinds) > 0 && !selected.usesSchedule:
		return fmt.Errorf("scenario %s has no random faults to restrict to %v", options.Scenario, options.Kinds)
	default:
		return nil
	}
}

func (r *run) runPhase(ctx context.Context, selected phase) error {
	if selected == nil {
		return nil
	}
	return selected(r, ctx)
}

// shuffleNames returns names in an order that depends only on the seed.
func (r *run) shuffleNames(names []string) (shuffled []string) {
	for _, index := range rand.New(rand.NewPCG(r.options.Seed, 0)).Perm(len(names)) {
		shuffled = append(shuffled, names[index])
	}
	return shuffled
}

// listRegions returns the node names of each region. The seed decides both orders.
func (r *run) listRegions() (regions [][]string) {
	namesByRegion := map[string][]string{}
	for _, name := range r.shuffleNames(r.listNames(devcluster.RoleNode)) {
		region := r.environment.processes[name].Region
		namesByRegion[region] = append(namesByRegion[region], name)
	}
	for _, region := range r.shuffleNames(slices.Sorted(maps.Keys(namesByRegion))) {
		regions = append(regions, namesByRegion[region])
	}
	return regions
}

func excludeNames(names, excludedNames []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		return slices.Contains(excludedNames, name)
	})
}

// recordNodeFault adds a scenario's fault to the schedule, from which the checks derive what they expect of a node.
func (r *run) recordNodeFault(kind schedule.Kind, names ...string) {
	fault := schedule.Fault{Kind: kind, Role: devcluster.RoleNode, Targets: names}
	r.schedule.ScenarioFaults = append(r.schedule.ScenarioFaults, fault)
	r.report.countFault(fault)
}

// stopNodes kills the named nodes, which must be the only stopped ones, and waits until they are offline.
func (r *run) stopNodes(ctx context.Context, names []string) error {
	r.Logf("Killing %d nodes", len(names))
	r.recordNodeFault(schedule.KindKill, names...)
	if err := r.killProcesses(names...); err != nil {
		return err
	}
	return r.waitForOfflineNodes(ctx, names)
}

// waitForOfflineNodes waits until, of the nodes that have not left the fleet, exactly expectedNames are offline.
func (r *run) waitForOfflineNodes(ctx context.Context, expectedNames []string) error {
	ctx, cancel := context.WithTimeout(ctx, r.options.HealTimeout)
	defer cancel()
	return poll.WaitUntil(ctx, observationInterval, func() error {
		view, _ := r.Fleet.GetView()
		for node := range view.Nodes.AllNodes() {
			name := r.nodes[node.Alias].Name
			hasLeft := node.Facts.HasAny(fleet.Disqualified | fleet.Exited)
			if !hasLeft && node.Facts.HasAny(fleet.Offline) != slices.Contains(expectedNames, name) {
				return fmt.Errorf("%s is still %s", name, node.Facts.Summarize())
			}
		}
		return nil
	})
}

// runAdminCommand runs "nimbara admin" with arguments.
func (r *run) runAdminCommand(ctx context.Context, arguments ...string) error {
	arguments = append([]string{"admin"}, arguments...)
	r.Logf("Running %v", arguments)
	command := exec.CommandContext(ctx, r.GetProgramPath("nimbara"), arguments...)
	command.Args = append(command.Args, "--timeout", r.options.HealTimeout.String())
	variables, err := r.ListEnvironment()
	if err != nil {
		return err
	}
	command.Env = append(command.Environ(), variables...)
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%v: %w: %s", arguments, err, output)
	}
	return nil
}

func (r *run) waitForReplicas(ctx context.Context) error {
	return r.runAdminCommand(ctx, "coordinator", "wait")
}
