package faults

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/lab/faults/host"
	"github.com/nimbara/nimbara/internal/lab/testbed"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
	"github.com/nimbara/nimbara/internal/replication/fitness"
)

// CheckZoneDistance requires that the delays between zones make no coordinator unfit, and change no group's leader twice.
const CheckZoneDistance Check = "zone_distance"

const (
	zoneCount = 3
	// latencySampleCount is the number of sequential requests of each method through each gateway.
	latencySampleCount = 24
)

// zoneRoundTrips has the round trip between each zone and the next.
var zoneRoundTrips = [zoneCount]time.Duration{30 * time.Millisecond, 50 * time.Millisecond, 70 * time.Millisecond}

func (r *run) listZoneNames(zoneIndex int) []string {
	processes := r.environment.processes
	return slices.DeleteFunc(slices.Sorted(maps.Keys(processes)), func(name string) bool {
		return processes[name].Zone != fmt.Sprintf("zone-%d", zoneIndex)
	})
}

// separateZones delays the links between zones. It restarts their processes, because a delay
// that begins after a process has measured its link is a fault and no distance.
func (r *run) separateZones(ctx context.Context) error {
	var names []string
	for zoneIndex, roundTrip := range zoneRoundTrips {
		names = append(names, r.listZoneNames(zoneIndex)...)
		flows := listFlowsBothWays(r.listZoneNames(zoneIndex), r.listZoneNames((zoneIndex+1)%zoneCount))
		if err := r.environment.setImpairment(flows, host.Impairment{Delay: roundTrip / 2}); err != nil {
			return err
		}
	}
	if err := errors.Join(r.killProcesses(names...), r.Start(names...), r.waitForReplicas(ctx)); err != nil {
		return err
	}
	for _, name := range names {
		if err := r.waitForRecovery(ctx, name); err != nil {
			return err
		}
	}
	return nil
}

func newDistancePlan() plan {
	distancePlan := newZonePlan((*run).checkDistance)
	distancePlan.beforePreload = func(r *run, ctx context.Context) error {
		return runSteps(
			func() error { return r.measureLatencies(ctx, "without delay") },
			func() error { return r.separateZones(ctx) },
			func() error { return r.measureLatencies(ctx, "with delay") },
		)
	}
	return distancePlan
}

// checkDistance observes the cluster for Options.Duration without a fault.
func (r *run) checkDistance(ctx context.Context) error {
	observationContext, cancel := context.WithTimeout(ctx, r.options.Duration)
	defer cancel()
	var outcome PartialOutcome
	stopWatching := startTasks(ctx, func(ctx context.Context) { r.watchLeaders(ctx, &outcome) })
	poll.RunAtEachTick(observationContext, pollInterval, func() {
		statuses, err := r.fetchCoordinatorStatuses(ctx, r.listNames(devcluster.RoleCoordinator))
		r.report.expect(CheckZoneDistance, err == nil, "a coordinator did not answer: %v", err)
		for _, status := range statuses {
			r.report.expect(CheckZoneDistance, !fitness.IsDemoted(status.Fitness),
				"%s is %s: %v", status.Name, status.Fitness, status.Problems)
		}
	})
	stopWatching()
	r.Logf("No group changed its leader more than %d times", outcome.MaxLeaderChanges)
	r.report.expect(CheckZoneDistance, outcome.MaxLeaderChanges <= maxLeaderChanges,
		"a group changed its leader %d times", outcome.MaxLeaderChanges)
	return ctx.Err()
}

// measureLatencies logs the mean latency of each method on an idle cluster.
func (r *run) measureLatencies(ctx context.Context, description string) error {
	ctx, cancel := context.WithTimeout(ctx, r.options.HealTimeout)
	defer cancel()
	var measurements errgroup.Group
	for gatewayIndex, gateway := range r.Gateways {
		lister := newS3Store(r.gateways[gatewayIndex], r.GetCredentials())
		measurements.Go(func() error {
			putLatency, putErr := measureMeanLatency(func(key string) error {
				return gateway.Put(ctx, testbed.Bucket, key, make([]byte, probeSize))
			})
			getLatency, getErr := measureMeanLatency(func(key string) error {
				return gateway.Get(ctx, testbed.Bucket, key, io.Discard)
			})
			listLatency, listErr := measureMeanLatency(func(key string) error {
				_, err := lister.listObjects(ctx, key)
				return err
			})
			r.Logf("gateway-%d %s: PUT %s, GET %s, LIST %s", gatewayIndex, description, putLatency, getLatency, listLatency)
			return errors.Join(putErr, getErr, listErr)
		})
	}
	return measurements.Wait()
}

// measureMeanLatency omits the first request, which opens connections.
func measureMeanLatency(sendRequest func(key string) error) (time.Duration, error) {
	var startedAt time.Time
	for index := range 1 + latencySampleCount {
		if err := sendRequest(fmt.Sprintf("latency/%02d", index)); err != nil {
			return 0, err
		}
		if index == 0 {
			startedAt = time.Now()
		}
	}
	return (time.Since(startedAt) / latencySampleCount).Round(time.Millisecond), nil
}
