package storm

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/lab/faults/host"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
)

// ZoneOptions divides the coordinators, workers and gateways between data centres.
type ZoneOptions struct {
	// Count is 0 for a cluster without zones.
	Count int
	// IsUndeclared hides the zones from the cluster, as a release without zones requires.
	IsUndeclared bool
	// RoundTrips is dealt to the pairs of zones in turn.
	RoundTrips []time.Duration
	// LostName, if not empty, is the zone that is lost together with the region.
	LostName string
	// IsDestroyed kills its processes and deletes their data. Otherwise they are frozen.
	IsDestroyed bool
}

// ZoneFigures describes the loss of a zone.
type ZoneFigures struct {
	GroupsWithoutQuorum int `json:"groups_without_quorum"`
	// SecondsToFullReplication counts from the loss until every group has all its voters again.
	// It is 0 if the run ended earlier, or if too few coordinators remain.
	SecondsToFullReplication float64 `json:"seconds_to_full_replication"`
}

func formatZoneName(zoneIndex int) string { return fmt.Sprint("zone-", zoneIndex) }

func (zones ZoneOptions) validateShape(shape devcluster.Shape) error {
	if zones.Count < 0 || min(shape.CoordinatorCount, shape.WorkerCount, shape.GatewayCount) < zones.Count {
		return fmt.Errorf("--zones is %d, expected at least 0, and a coordinator, a worker and a gateway for each",
			zones.Count)
	}
	if slices.ContainsFunc(zones.RoundTrips, func(roundTrip time.Duration) bool { return roundTrip < 0 }) {
		return fmt.Errorf("--zone-round-trips is %v, expected no negative duration", zones.RoundTrips)
	}
	var validNames []string
	if !zones.IsDestroyed {
		validNames = append(validNames, "")
	}
	for zoneIndex := range zones.Count {
		validNames = append(validNames, formatZoneName(zoneIndex))
	}
	if !slices.Contains(validNames, zones.LostName) || zones.LostName != "" && zones.Count < 2 {
		return fmt.Errorf("--lose-zone is %q with %d zones, expected one of at least 2, such as zone-0",
			zones.LostName, zones.Count)
	}
	return nil
}

func (zones ZoneOptions) hasDelays() bool {
	return zones.Count > 1 && len(zones.RoundTrips) > 0 && slices.Max(zones.RoundTrips) > 0
}

// getRoundTrip orders the pairs of zones as 0 and 1, 0 and 2, 1 and 2, 0 and 3, and so on.
func (zones ZoneOptions) getRoundTrip(firstIndex, secondIndex int) time.Duration {
	lower, higher := min(firstIndex, secondIndex), max(firstIndex, secondIndex)
	if lower == higher {
		return 0
	}
	return zones.RoundTrips[(higher*(higher-1)/2+lower)%len(zones.RoundTrips)]
}

// newDelayedLauncher runs every process except the nodes behind the proxies of the fault tests.
func newDelayedLauncher(labProgram string) func(devcluster.Process) []string {
	return func(process devcluster.Process) []string {
		if process.Role == devcluster.RoleNode {
			return nil
		}
		commandLine := host.GetCommandLine(".", process)
		commandLine[0] = labProgram
		return commandLine
	}
}

// separateZones starts the delays, and selects the processes of the zone that will be lost.
func (storm *run) separateZones(context.Context) error {
	zones := storm.options.Zones
	if zones.Count == 0 {
		return nil
	}
	processes, err := storm.ListProcesses(devcluster.RoleCoordinator, devcluster.RoleWorker, devcluster.RoleGateway)
	// An undeclared zone is not in Process.Zone, so this repeats the assignment of devcluster.
	zoneIndexes, countsByRole := map[string]int{}, map[devcluster.Role]int{}
	for _, process := range processes {
		zoneIndexes[process.Name] = countsByRole[process.Role] % zones.Count
		countsByRole[process.Role]++
		if formatZoneName(zoneIndexes[process.Name]) == zones.LostName {
			storm.lostZone = append(storm.lostZone, process)
		}
	}
	if err != nil || !zones.hasDelays() {
		return err
	}
	for _, caller := range processes {
		conditions := host.Conditions{Links: map[string]host.Link{}}
		for _, callee := range processes[:countsByRole[devcluster.RoleCoordinator]] {
			oneWay := host.Impairment{Delay: zones.getRoundTrip(zoneIndexes[caller.Name], zoneIndexes[callee.Name]) / 2}
			conditions.Links[callee.Address] = host.Link{SentImpairment: oneWay, ReceivedImpairment: oneWay}
		}
		if err := host.SaveConditions(storm.Directory, caller.Name, conditions); err != nil {
			return err
		}
	}
	return storm.Signal(host.ReloadSignal, listNames(processes)...)
}

func (storm *run) loseZone(ctx context.Context) error {
	if len(storm.lostZone) == 0 {
		return nil
	}
	storm.Logf("Losing %v", listNames(storm.lostZone))
	err := storm.freezeProcesses(storm.lostZone)
	if storm.options.Zones.IsDestroyed {
		err = errors.Join(err, storm.Kill(listNames(storm.lostZone)...))
		for _, process := range storm.lostZone {
			err = errors.Join(err, os.RemoveAll(process.DataDirectory))
		}
	}
	sample := storm.monitor.fetchReplication(ctx)
	storm.result.Zone = &ZoneFigures{
		GroupsWithoutQuorum: sample.countGroupsBelow(sample.replicaCount/2+1, storm.options.ShardCount+1),
	}
	return err
}

// waitForFullReplication returns once the replicas of the lost zone have been replaced.
func (storm *run) waitForFullReplication(ctx context.Context) error {
	if len(storm.lostZone) == 0 {
		return nil
	}
	storm.Logf("Waiting for the replacement of the lost replicas, which follows coordinator.replace_after")
	monitor := storm.monitor
	return poll.WaitUntil(ctx, observationInterval, func() error {
		monitor.mutex.Lock()
		defer monitor.mutex.Unlock()
		incompleteCount := 0
		for _, sample := range monitor.samples {
			voterCount := sample.replication.replicaCount
			if voterCount > len(monitor.coordinators) {
				return nil
			}
			incompleteCount = sample.replication.countGroupsBelow(voterCount, storm.options.ShardCount+1)
			if incompleteCount == 0 && sample.time.After(storm.lostAt) {
				storm.result.Zone.SecondsToFullReplication = sample.time.Sub(storm.lostAt).Seconds()
				return nil
			}
		}
		return fmt.Errorf("%d groups lack an active voter, expected 0", incompleteCount)
	})
}
