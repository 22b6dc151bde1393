package faults

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/lab/faults/schedule"
	"github.com/nimbara/nimbara/internal/lab/faults/trace"
	"github.com/nimbara/nimbara/internal/lab/measure"
	"github.com/nimbara/nimbara/internal/lab/testbed"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
)

const (
	// baselineDuration precedes each partial fault, and gives its earlier latency.
	baselineDuration = 8 * time.Second
	// probeInterval is the period of the open loop that measures latency through each gateway.
	probeInterval = 50 * time.Millisecond
	probeKeyCount = 64
	// probeSize is below smallSize, so no check mistakes a probe for a write of the history.
	probeSize = 100
	// backlogSize is the size of the segments that keep repair at its cap. Each costs over twice that.
	backlogSize = 240 << 10
	// targetTimeout bounds the wait for a coordinator that leads a group and is eligible as a target.
	targetTimeout = time.Minute
)

// injectPartialFaults runs each selected partial fault in turn, in an order that the seed decides.
func (r *run) injectPartialFaults(ctx context.Context) error {
	kinds := slices.Clone(r.options.Kinds)
	if len(kinds) == 0 {
		kinds = ListPartialKinds()
	}
	random := rand.New(rand.NewPCG(r.options.Seed, 0))
	for _, index := range random.Perm(len(kinds)) {
		if err := r.injectPartialFault(ctx, kinds[index], random); err != nil {
			return fmt.Errorf("%s: %w", kinds[index], err)
		}
	}
	return nil
}

func (r *run) injectPartialFault(ctx context.Context, kind schedule.Kind, random *rand.Rand) error {
	fault := partialFaults[kind]
	if err := r.refillBacklog(ctx); err != nil {
		return err
	}
	var baseline measure.Recorder
	r.sendProbes(ctx, baselineDuration, "", &baseline)
	targets, err := r.chooseTargets(ctx, fault, random)
	if err != nil {
		return err
	}
	r.Logf("%s %s for %s (control leader %s)", kind, targets.target, r.options.Duration, targets.controlLeader)
	end, err := fault.begin(r, targets)
	if err != nil {
		return err
	}
	outcome := &PartialOutcome{Kind: kind, Target: targets.target}
	outcome.EarlierP99Milliseconds = baseline.GetSamples().GetQuantileMilliseconds(0.99)
	r.observePartialFault(ctx, outcome)
	r.report.PartialOutcomes = append(r.report.PartialOutcomes, outcome)
	r.report.countFault(schedule.Fault{Kind: kind, Role: fault.role})
	if fault.cutsFirstWorker {
		r.checkFirstWorkerRepairs(ctx, fmt.Sprint("during ", kind))
	}
	if err := end(); err != nil || fault.role != devcluster.RoleCoordinator {
		return errors.Join(err, r.waitForRecovery(ctx, targets.target))
	}
	if fault.cutsFirstWorker {
		r.checkFirstWorkerRepairs(ctx, fmt.Sprint("after ", kind))
		r.checkFirstWorkerReachesAllShards(ctx, kind)
	}
	// A restart ends the hold-down, which would grow with each fault.
	return errors.Join(r.Terminate(targets.target), r.Start(targets.target), r.waitForRecovery(ctx, targets.target))
}

// waitForRecovery waits until the process name is ready, and no alert names it.
func (r *run) waitForRecovery(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, r.options.HealTimeout)
	defer cancel()
	start := time.Now()
	err := poll.WaitUntil(ctx, pollInterval, func() error {
		_, err := r.environment.processes[name].FetchPage(ctx, "/ready")
		return err
	})
	if err != nil {
		return err
	}
	r.Logf("%s is ready %s after the fault", name, time.Since(start).Round(time.Second))
	return poll.WaitUntil(ctx, pollInterval, func() error {
		if alert := r.findAlert(ctx, ".", name); alert != "" {
			return fmt.Errorf("the fault has ended, but this alert has not: %s", alert)
		}
		return nil
	})
}

// refillBacklog stores injured segments until repair has work at its cap throughout the next fault.
func (r *run) refillBacklog(ctx context.Context) error {
	status, err := r.Admin.GetStatus(ctx)
	if err != nil || !status.IsComplete() {
		return errors.Join(err, fmt.Errorf("the repair queue is unknown: %v", status.Alerts))
	}
	requiredBytes := int(2 * repairCap * (baselineDuration + r.options.Duration).Seconds())
	var puts errgroup.Group
	puts.SetLimit(bulkConcurrency)
	for range (requiredBytes - int(status.Repair.QueuedBytes)) / (2 * backlogSize) {
		size := r.allocateSize(backlogSize)
		puts.Go(func() error {
			return r.preloadSegment(ctx, fmt.Sprintf("backlog/%d", size), size, lowHealth)
		})
	}
	return puts.Wait()
}

// chooseTargets selects only a coordinator that leads a group, so that its fault matters.
func (r *run) chooseTargets(ctx context.Context, fault partialFault, random *rand.Rand) (partialTargets, error) {
	ctx, cancel := context.WithTimeout(ctx, targetTimeout)
	defer cancel()
	var targets partialTargets
	err := poll.WaitUntil(ctx, pollInterval, func() error {
		topology, err := r.Router.GetTopology(ctx)
		if err != nil {
			return err
		}
		targets.controlLeader = topology.Leaders[ids.ControlGroup]
		candidates := slices.DeleteFunc(r.listNames(fault.role), func(name string) bool {
			isIdle := fault.role == devcluster.RoleCoordinator && !slices.Contains(topology.Leaders, name)
			return isIdle || fault.sparesControlLeader && name == targets.controlLeader
		})
		if len(candidates) == 0 || targets.controlLeader == "" {
			return fmt.Errorf("the leaders %q include no possible target", topology.Leaders)
		}
		targets.target = candidates[random.IntN(len(candidates))]
		return nil
	})
	for _, name := range r.listNames(devcluster.RoleCoordinator) {
		if name != targets.target && name != targets.controlLeader {
			targets.otherFollower = name
		}
	}
	return targets, err
}

// observePartialFault fills in outcome for a fault that has just begun, and returns at its end.
func (r *run) observePartialFault(ctx context.Context, outcome *PartialOutcome) {
	fault := partialFaults[outcome.Kind]
	var observers sync.WaitGroup
	if fault.alertPattern != "" {
		observers.Go(func() { r.awaitAlert(ctx, outcome) })
	}
	_ = poll.SleepFor(ctx, adaptationTimeout) // The caller checks ctx.
	outcome.windowStart = trace.GetTime()
	stopWatching := startTasks(ctx, func(ctx context.Context) { r.watchLeaders(ctx, outcome) })
	var probes measure.Recorder
	r.sendProbes(ctx, r.options.Duration-adaptationTimeout, outcome.Target, &probes)
	stopWatching()
	outcome.windowEnd = trace.GetTime()

	samples := probes.GetSamples()
	outcome.RequestCount = len(samples)
	outcome.FailedRequestCount = samples.CountFailures()
	outcome.P99Milliseconds = samples.GetQuantileMilliseconds(0.99)
	observers.Wait()
	if _, err := r.environment.processes[outcome.Target].FetchPage(ctx, "/ready"); err != nil {
		outcome.UnreadyReason = err.Error()
	}
	r.checkModificationTimes(ctx)
}

// sendProbes writes and reads in an open loop for duration. As a load balancer would, it omits the gateway
// excludedName.
func (r *run) sendProbes(ctx context.Context, duration time.Duration, excludedName string, recorder *measure.Recorder) {
	loopContext, cancel := context.WithTimeout(ctx, duration)
	defer cancel()
	var probes sync.WaitGroup
	defer probes.Wait()
	poll.RunAtEachTick(loopContext, probeInterval, func() {
		for index, gateway := range r.Gateways {
			if r.gateways[index] == "http://"+r.environment.processes[excludedName].Address {
				continue
			}
			probes.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, operationTimeout)
				defer cancel()
				key := fmt.Sprintf("probe/%d", rand.IntN(probeKeyCount))
				startedAt := time.Now()
				err := gateway.Put(ctx, testbed.Bucket, key, make([]byte, probeSize))
				recorder.Record(startedAt, true, err)
				if err == nil {
					startedAt = time.Now()
					err = gateway.Get(ctx, testbed.Bucket, key, io.Discard)
					recorder.Record(startedAt, false, err)
				}
				if err != nil {
					r.Logf("a probe failed: %.300v", err)
				}
			})
		}
	})
}

// findAlert returns an alert whose name matches namePattern and whose message names processName, or "".
func (r *run) findAlert(ctx context.Context, namePattern, processName string) string {
	status, _ := r.Admin.GetStatus(ctx) // After a failure it has no alerts.
	pattern := regexp.MustCompile(namePattern)
	for _, alert := range status.Alerts {
		if pattern.MatchString(alert.Name) && strings.Contains(alert.Message, processName) {
			return alert.Name + ": " + alert.Message
		}
	}
	return ""
}

func (r *run) awaitAlert(ctx context.Context, outcome *PartialOutcome) {
	startedAt := time.Now()
	ctx, cancel := context.WithTimeout(ctx, alertTimeout)
	defer cancel()
	for outcome.Alert == "" && poll.SleepFor(ctx, pollInterval) == nil {
		outcome.Alert = r.findAlert(ctx, partialFaults[outcome.Kind].alertPattern, outcome.Target)
	}
	outcome.AlertSeconds = time.Since(startedAt).Seconds()
}

// watchLeaders counts the changes of each group's leader until ctx ends.
func (r *run) watchLeaders(ctx context.Context, outcome *PartialOutcome) {
	leaders := map[int]string{}
	changeCounts := map[int]int{}
	poll.RunNowAndAtEachTick(ctx, pollInterval, func() {
		topology, _ := r.Router.GetTopology(ctx) // After a failure it has no leaders.
		for group, leader := range topology.Leaders {
			if leader == "" {
				continue
			}
			if leaders[group] != "" && leaders[group] != leader {
				changeCounts[group]++
			}
			leaders[group] = leader
			outcome.MaxLeaderChanges = max(outcome.MaxLeaderChanges, changeCounts[group])
			outcome.HasTargetLed = outcome.HasTargetLed || leader == outcome.Target
		}
	})
}
