package faults

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/lab/faults/history"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
	"github.com/nimbara/nimbara/internal/rpc/router"
)

// CheckDiscardedHistory requires that no write that an override discarded returns with its coordinator.
const CheckDiscardedHistory Check = "discarded_history"

// electionDuration lets every group notice the loss of its leader, and elect another if it can.
const electionDuration = 4 * time.Second

// discardedKeys are the only writes that an override of these scenarios may lose. They are outside the history,
// which must therefore stay linearizable.
var discardedKeys = keyGroup{prefix: "discarded/", keyCount: 40}

// overrideTwice continues with a minority of the coordinators, and then with the others instead.
func (r *run) overrideTwice(ctx context.Context) error {
	coordinators := r.shuffleNames(r.listNames(devcluster.RoleCoordinator))
	minority := coordinators[:(len(coordinators)-1)/2]
	majority := coordinators[len(minority):]
	return runSteps(
		func() error { return r.waitForReplicas(ctx) },
		func() error { return r.killProcesses(majority...) },
		func() error { return r.overrideRecovery(ctx, majority) },
		func() error { return r.putDiscardedKeys(ctx) },
		func() error { return r.killProcesses(minority...) },
		func() error { return r.Start(majority...) },
		func() error { return r.overrideAndRejoin(ctx, minority) },
	)
}

// overrideWithStaleQuorum continues with a majority that lacks committed entries: one of its members
// has an old disk, and the others were stopped.
func (r *run) overrideWithStaleQuorum(ctx context.Context) error {
	coordinators := r.shuffleNames(r.listNames(devcluster.RoleCoordinator))
	rolledBackName := coordinators[0]
	laggingNames := coordinators[1 : 1+(len(coordinators)-1)/2]
	excludedNames := coordinators[1+len(laggingNames):]
	return runSteps(
		func() error { return r.waitForReplicas(ctx) },
		func() error { return r.saveDisks(rolledBackName) },
		func() error { return r.killProcesses(laggingNames...) },
		func() error { return r.putDiscardedKeys(ctx) },
		func() error { return r.killProcesses(excludeNames(coordinators, laggingNames)...) },
		func() error { return r.restoreDisks(rolledBackName) },
		func() error { return r.Start(excludeNames(coordinators, excludedNames)...) },
		func() error { return r.overrideAndRejoin(ctx, excludedNames) },
	)
}

// overrideRecovery continues without the stopped coordinators excludedNames, and unlocks access.
func (r *run) overrideRecovery(ctx context.Context, excludedNames []string) error {
	arguments := slices.Concat([]string{"coordinator", "override-recovery", "--accept-data-loss"}, excludedNames)
	return runSteps(
		func() error { return poll.SleepFor(ctx, electionDuration) },
		func() error { return r.runAdminCommand(ctx, arguments...) },
		func() error { return r.runAdminCommand(ctx, "access", "unlock", "--yes") },
	)
}

func (r *run) overrideAndRejoin(ctx context.Context, excludedNames []string) error {
	rejoin := func() error { return r.rejoinCoordinators(ctx, excludedNames) }
	return runSteps(
		// The cheaters that drop, stall and corrupt pieces take part in the reconciliation.
		func() error { return r.killProcesses(r.schedule.Cheaters[len(r.schedule.Cheaters)-1]) },
		func() error { return r.overrideRecovery(ctx, excludedNames) },
		func() error { return r.checkRestoredCluster(ctx, rejoin) },
	)
}

// rejoinCoordinators starts excludedNames, and pauses each other coordinator in turn so that they can become leaders.
func (r *run) rejoinCoordinators(ctx context.Context, excludedNames []string) error {
	steps := []step{
		func() error { return poll.SleepFor(ctx, restoreStepDuration) },
		func() error { return r.Start(excludedNames...) },
		func() error { return r.waitForReplicas(ctx) },
	}
	hasLed := false
	recordLeaders := func() error {
		topology, err := r.Router.GetTopology(ctx)
		hasLed = hasLed || slices.ContainsFunc(topology.Coordinators, func(coordinator router.Coordinator) bool {
			return coordinator.ShardsLed > 0 && slices.Contains(excludedNames, coordinator.Name)
		})
		return err
	}
	for _, name := range excludeNames(r.listNames(devcluster.RoleCoordinator), excludedNames) {
		steps = append(steps,
			func() error { return r.Pause(name) },
			func() error { return poll.SleepFor(ctx, electionDuration) },
			func() error { return r.checkDiscardedKeys(ctx) },
			recordLeaders,
			func() error { return r.Resume(name) },
		)
	}
	if err := runSteps(steps...); err != nil {
		return err
	}
	r.report.expect(CheckDiscardedHistory, hasLed, "none of %v led a shard, so no read tested its state", excludedNames)
	return nil
}

func (r *run) putDiscardedKeys(ctx context.Context) error {
	return r.requestDiscardedKeys(ctx, func(ctx context.Context, key string) error {
		return goStore{r.Client}.putObject(ctx, key, generateContent(r.allocateSize(smallSize)))
	})
}

func (r *run) checkDiscardedKeys(ctx context.Context) error {
	return r.requestDiscardedKeys(ctx, func(ctx context.Context, key string) error {
		size, err := goStore{r.Client}.headObject(ctx, key)
		if err == nil {
			r.report.expect(CheckDiscardedHistory, size == history.Absent, "key %s exists with size %d", key, size)
		}
		return err
	})
}

// requestDiscardedKeys repeats sendRequest for each of discardedKeys until it succeeds.
func (r *run) requestDiscardedKeys(ctx context.Context, sendRequest keyRequest) error {
	ctx, cancel := context.WithTimeout(ctx, r.options.HealTimeout)
	defer cancel()
	for index := range discardedKeys.keyCount {
		key := discardedKeys.getKey(index)
		if err := poll.WaitUntil(ctx, pollInterval, func() error { return sendRequest(ctx, key) }); err != nil {
			return fmt.Errorf("request for key %s: %w", key, err)
		}
	}
	return nil
}
