package faults

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/lab/measure"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/replicationpb"
)

const (
	// CheckZoneService requires that no request to a gateway of another zone fails, from zoneFailoverTimeout
	// after the loss of a zone, and after the loss of one more coordinator once the zone has been replaced.
	CheckZoneService Check = "zone_service"
	// CheckZoneReplacement requires that every group gets all its voters outside a lost zone without an operator,
	// and survives the loss of each zone again after that one's return.
	CheckZoneReplacement Check = "zone_replacement"
)

const (
	zoneFailoverTimeout = 3 * time.Second
	zoneProbeDuration   = 3 * time.Second
	// staleDiskAge is the age of the disks with which a zone returns.
	staleDiskAge = 4 * time.Second
)

func newZonePlan(duringWorkload phase) plan {
	return plan{
		// The timeout exceeds the duration of checkZoneService.
		settings: map[string]string{"coordinator.replace_after": "10s"},
		adjustShape: func(shape *devcluster.Shape) {
			shape.ZoneCount = zoneCount
			shape.GatewayCount = zoneCount
			shape.WorkerCount = zoneCount
			shape.CoordinatorCount = 3 * zoneCount
			shape.ReplicaCount = 5
			// Every coordinator leads a group.
			shape.ShardCount = max(shape.ShardCount, shape.CoordinatorCount-1)
		},
		beforePreload:  (*run).separateZones,
		duringWorkload: duringWorkload,
	}
}

// zoneOutage has the steps of a fault of one zone.
type zoneOutage struct {
	*run
	// The names of all processes of the zone, of its coordinators, and of the other zones' coordinators.
	names, coordinators, survivors []string
	gateway                        string
}

// selectZone returns the outage of the zone that the seed selects.
func (r *run) selectZone() zoneOutage {
	zoneIndex := int(r.options.Seed % zoneCount)
	outage := zoneOutage{run: r, names: r.listZoneNames(zoneIndex), gateway: r.listNames(devcluster.RoleGateway)[zoneIndex]}
	coordinators := r.shuffleNames(r.listNames(devcluster.RoleCoordinator))
	outage.survivors = excludeNames(coordinators, outage.names)
	outage.coordinators = excludeNames(coordinators, outage.survivors)
	r.Logf("The zone of %v fails", outage.names)
	return outage
}

// destroyZone kills a zone, which returns with empty disks after its replacement.
func (r *run) destroyZone(ctx context.Context) error {
	outage := r.selectZone()
	return runSteps(
		func() error { return r.killProcesses(outage.names...) },
		func() error { return r.wipeDisks(outage.coordinators...) },
		func() error { return outage.checkReplacement(ctx) },
		func() error { return r.Start(outage.names...) },
		func() error { return r.checkZoneSurvival(ctx) },
	)
}

// partitionZone separates a zone from the others. The clients and the nodes reach both sides.
func (r *run) partitionZone(ctx context.Context) error {
	outage := r.selectZone()
	var otherNames []string
	for zoneIndex := range zoneCount {
		otherNames = append(otherNames, excludeNames(r.listZoneNames(zoneIndex), outage.names)...)
	}
	flows := listFlowsBothWays(outage.names, otherNames)
	return runSteps(
		func() error { return r.environment.holdFlows(flows) },
		func() error { return outage.checkReplacement(ctx) },
		func() error { return r.environment.releaseFlows(flows, r.options.Seed%2 == 0) },
		func() error { return r.checkZoneSurvival(ctx) },
	)
}

// returnStaleZone restarts a zone from old disks before its replacement. It then freezes the zone
// until it has been replaced, so that its leaders resume with configurations that no longer exist.
func (r *run) returnStaleZone(ctx context.Context) error {
	outage := r.selectZone()
	return runSteps(
		func() error { return r.saveDisks(outage.coordinators...) },
		func() error { return poll.SleepFor(ctx, staleDiskAge) },
		func() error { return r.killProcesses(outage.names...) },
		func() error { return r.restoreDisks(outage.coordinators...) },
		func() error { return r.Start(outage.names...) },
		func() error { return r.checkZoneSurvival(ctx) },
		func() error { return outage.checkZoneService(ctx) },
		func() error { return r.Pause(outage.names...) },
		func() error { return outage.checkReplacement(ctx) },
		func() error { return r.Resume(outage.names...) },
		func() error { return r.checkZoneSurvival(ctx) },
	)
}

// checkReplacement follows the start of the outage. It returns with every survivor running.
func (outage zoneOutage) checkReplacement(ctx context.Context) error {
	return runSteps(
		func() error { return outage.checkZoneService(ctx) },
		func() error { return outage.waitForReplacement(ctx) },
		func() error { return outage.killProcesses(outage.survivors[0]) },
		func() error { return outage.checkZoneService(ctx) },
		func() error { return outage.Start(outage.survivors[0]) },
	)
}

func (outage zoneOutage) checkZoneService(ctx context.Context) error {
	if err := poll.SleepFor(ctx, zoneFailoverTimeout); err != nil {
		return err
	}
	var probes measure.Recorder
	outage.sendProbes(ctx, zoneProbeDuration, outage.gateway, &probes)
	samples := probes.GetSamples()
	outage.Logf("%d requests outside the zone took up to %.0f ms", len(samples), samples.GetQuantileMilliseconds(1))
	outage.report.expect(CheckZoneService, len(samples) > 0 && samples.CountFailures() == 0,
		"%d of %d requests failed", samples.CountFailures(), len(samples))
	return ctx.Err()
}

func (r *run) fetchCoordinatorStatuses(ctx context.Context, names []string) ([]*replicationpb.ReplicationStatus, error) {
	var members []router.Coordinator
	for _, name := range names {
		members = append(members, router.Coordinator{Name: name})
	}
	return admin.FetchCoordinatorStatuses(ctx, r.Router, members)
}

func (outage zoneOutage) waitForReplacement(ctx context.Context) error {
	waitContext, cancel := context.WithTimeout(ctx, outage.options.HealTimeout)
	defer cancel()
	err := poll.WaitUntil(waitContext, pollInterval, func() error {
		statuses, err := outage.fetchCoordinatorStatuses(waitContext, outage.survivors)
		for _, status := range statuses {
			for id, group := range status.Groups {
				survivingVoters := excludeNames(group.Voters, outage.coordinators)
				if len(group.Voters) != outage.options.ReplicaCount || len(survivingVoters) != len(group.Voters) {
					return fmt.Errorf("group %s has the voters %v", ids.GroupID(id), group.Voters)
				}
			}
		}
		return err
	})
	outage.report.expect(CheckZoneReplacement, err == nil, "the zone was not replaced: %v", err)
	outage.Logf("The wait for the zone's replacement has ended")
	return ctx.Err()
}

func (r *run) checkZoneSurvival(ctx context.Context) error {
	waitErr := r.waitForReplicas(ctx)
	waitContext, cancel := context.WithTimeout(ctx, adaptationTimeout)
	defer cancel()
	// The status follows the leaders' configurations by one period of gossip.
	err := errors.Join(waitErr, poll.WaitUntil(waitContext, pollInterval, func() error {
		status, err := r.Admin.GetStatus(waitContext)
		if err == nil && (status.Zones == nil || !status.Zones.SurvivesZoneLoss) {
			return errors.New(status.Zones.DescribeSurvival())
		}
		return err
	}))
	r.report.expect(CheckZoneReplacement, err == nil, "the zone's return did not restore the placement: %v", err)
	return ctx.Err()
}
