package faults

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/lab/faults/host"
	"github.com/nimbara/nimbara/internal/lab/faults/schedule"
	"github.com/nimbara/nimbara/internal/lab/faults/trace"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/node/storagenode"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
)

const (
	// During KindLoseReplies a connection has replyPassTime to reconnect and begin
	// requests, and other clients have replyHoldTime to overwrite their keys.
	replyPassTime, replyHoldTime = 300 * time.Millisecond, 500 * time.Millisecond
	leaderLookupTimeout          = time.Second
)

// step is one action of a fault.
type step func() error

// runSteps stops at the first error.
func runSteps(steps ...step) error {
	for _, next := range steps {
		if err := next(); err != nil {
			return err
		}
	}
	return nil
}

// injectFaults runs the schedule, and returns with every fault ended.
func (r *run) injectFaults(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, lane := range r.schedule.Lanes {
		group.Go(func() error {
			for _, fault := range lane {
				if err := poll.SleepFor(ctx, fault.Gap); err != nil {
					return err
				}
				if fault.TargetsLeader {
					r.targetLeader(ctx, &fault)
				}
				r.Logf("%s", fault)
				if err := r.injectFault(ctx, fault); err != nil {
					return fmt.Errorf("%s: %w", fault, err)
				}
				r.report.countFault(fault)
			}
			return nil
		})
	}
	return group.Wait()
}

// targetLeader leaves fault unchanged if the control group has no known leader.
func (r *run) targetLeader(ctx context.Context, fault *schedule.Fault) {
	ctx, cancel := context.WithTimeout(ctx, leaderLookupTimeout)
	defer cancel()
	topology, err := r.Router.GetTopology(ctx)
	if err != nil {
		return
	}
	if index := slices.Index(fault.Peers, topology.Leaders[ids.ControlGroup]); index >= 0 {
		fault.Targets = slices.Clone(fault.Targets)
		fault.Peers = slices.Clone(fault.Peers)
		fault.Targets[0], fault.Peers[index] = fault.Peers[index], fault.Targets[0]
	}
}

func (r *run) injectFault(ctx context.Context, fault schedule.Fault) error {
	wait := func() error { return poll.SleepFor(ctx, fault.Duration) }
	onTargets := func(action func(...string) error) step { return func() error { return action(fault.Targets...) } }
	update := func(change func(*host.Conditions)) step {
		return func() error { return r.environment.updateConditions(fault.Targets, change) }
	}
	kill := onTargets(r.killProcesses)
	start := onTargets(r.Start)
	switch fault.Kind {
	case schedule.KindKill, schedule.KindKillAll:
		return runSteps(kill, wait, start)
	case schedule.KindRestart:
		return runSteps(onTargets(r.checkRunning), onTargets(r.Terminate), start, wait)
	case schedule.KindPause:
		defer r.recordRelease(fault)
		if fault.Role == devcluster.RoleGateway {
			return r.pauseGatewayWithAbandonedWrites(ctx, fault)
		}
		return runSteps(onTargets(r.Pause), wait, onTargets(r.Resume))
	case schedule.KindPartition, schedule.KindOneWay:
		defer r.recordRelease(fault)
		return r.partitionTargets(ctx, fault)
	case schedule.KindLoseReplies:
		return r.loseReplies(ctx, fault)
	case schedule.KindWipe:
		return runSteps(kill, onTargets(r.wipeDisks), start, wait)
	case schedule.KindRollBack:
		return runSteps(onTargets(r.saveDisks), wait, kill, onTargets(r.restoreDisks), start)
	case schedule.KindStaleQuorum:
		return r.offerStaleQuorum(ctx, fault)
	case schedule.KindFullDisk:
		return runSteps(update(func(conditions *host.Conditions) { conditions.WriteError = syscall.ENOSPC }), wait,
			update(func(conditions *host.Conditions) { conditions.WriteError = 0 }),
			func() error {
				// A coordinator stops when it cannot write its log. A node must keep running.
				if fault.Role != devcluster.RoleCoordinator {
					return nil
				}
				return runSteps(onTargets(r.Kill), start)
			})
	case schedule.KindReadOnlyDisk:
		return runSteps(update(func(conditions *host.Conditions) { conditions.WriteError = syscall.EROFS }), wait,
			update(func(conditions *host.Conditions) { conditions.WriteError = 0 }))
	case schedule.KindUnreadableDisk:
		return runSteps(update(func(conditions *host.Conditions) { conditions.ReadError = syscall.EUCLEAN }), wait,
			update(func(conditions *host.Conditions) { conditions.ReadError = 0 }))
	case schedule.KindMissingMount:
		return errors.Join(r.startWithoutMount(ctx, fault.Targets[0]), wait())
	case schedule.KindClockJump:
		for _, name := range fault.Targets {
			r.jumpedEndpoints.Store("http://"+r.environment.processes[name].Address, true)
		}
		return runSteps(update(func(conditions *host.Conditions) { conditions.ClockOffset = fault.ClockOffset }), wait,
			update(func(conditions *host.Conditions) { conditions.ClockOffset = 0 }))
	case schedule.KindMembership:
		return r.cycleMembership(ctx, fault)
	case schedule.KindExit:
		exitContext, cancel := context.WithTimeout(ctx, r.options.HealTimeout)
		defer cancel()
		return poll.WaitUntil(exitContext, pollInterval, func() error {
			return storagenode.RequestExit(exitContext, r.environment.processes[fault.Targets[0]].DataDirectory)
		})
	default:
		return errors.New("unknown kind of fault")
	}
}

// checkRunning reports the processes that have exited by themselves.
func (r *run) checkRunning(names ...string) error {
	for _, name := range names {
		isRunning, err := r.IsRunning(name)
		if err != nil {
			return err
		}
		if isRunning {
			r.report.countCases(CheckNoCrash, 1)
			continue
		}
		processes, err := r.ListProcesses()
		if err != nil {
			return err
		}
		pid := processes[slices.IndexFunc(processes, func(process devcluster.Process) bool {
			return process.Name == name
		})].PID
		r.report.expect(
			CheckNoCrash, false, "%s (pid %d) ended outside the schedule, with %s", name, pid, describeExitStatus(pid),
		)
	}
	return nil
}

func (r *run) killProcesses(names ...string) error {
	return errors.Join(r.checkRunning(names...), r.Kill(names...))
}

func (r *run) partitionTargets(ctx context.Context, fault schedule.Fault) error {
	flows := listFlowsBothWays(fault.Targets, fault.Peers)
	if fault.Kind == schedule.KindOneWay && fault.IsInbound {
		flows = listFlows(fault.Peers, fault.Targets)
	} else if fault.Kind == schedule.KindOneWay {
		flows = listFlows(fault.Targets, fault.Peers)
	}
	return errors.Join(
		r.environment.holdFlows(flows),
		poll.SleepFor(ctx, fault.Duration),
		r.environment.releaseFlows(flows, fault.Resets),
	)
}

func (r *run) loseReplies(ctx context.Context, fault schedule.Fault) error {
	fault.Kind = schedule.KindOneWay
	fault.IsInbound = true
	fault.Resets = true
	cycleCount := fault.Duration / (replyPassTime + replyHoldTime)
	fault.Duration = replyHoldTime
	for range cycleCount {
		if err := errors.Join(r.partitionTargets(ctx, fault), poll.SleepFor(ctx, replyPassTime)); err != nil {
			return err
		}
	}
	return nil
}

// offerStaleQuorum connects a majority in which no member has the latest writes. Only
// the passivity of the restarted member keeps it from electing a leader.
func (r *run) offerStaleQuorum(ctx context.Context, fault schedule.Fault) error {
	current, err := r.ListNames(func(process devcluster.Process) bool {
		return process.Role == devcluster.RoleCoordinator && !slices.Contains(fault.Targets, process.Name) &&
			!slices.Contains(fault.Peers, process.Name)
	})
	if err != nil {
		return err
	}
	peersToCurrent := listFlowsBothWays(fault.Peers, current)
	targetsToPeers := listFlowsBothWays(fault.Targets, fault.Peers)
	targetsToCurrent := listFlowsBothWays(fault.Targets, current)
	wait := func() error { return poll.SleepFor(ctx, fault.Duration/2) }
	return runSteps(
		func() error { return r.saveDisks(fault.Targets...) },
		func() error { return r.environment.holdFlows(slices.Concat(peersToCurrent, targetsToPeers)) },
		wait,
		func() error { return r.killProcesses(fault.Targets...) },
		func() error { return r.restoreDisks(fault.Targets...) },
		func() error { return r.environment.holdFlows(targetsToCurrent) },
		func() error { return r.environment.releaseFlows(targetsToPeers, true) },
		func() error { return r.Start(fault.Targets...) },
		wait,
		func() error {
			return r.environment.releaseFlows(slices.Concat(peersToCurrent, targetsToCurrent), fault.Resets)
		},
	)
}

// recordRelease records that the piece requests which fault delayed arrive now.
func (r *run) recordRelease(fault schedule.Fault) {
	released := release{at: trace.GetTime()}
	switch isPause := fault.Kind == schedule.KindPause; {
	case fault.Role == devcluster.RoleNode && isPause:
		released.nodes = fault.Targets
	case fault.Role == devcluster.RoleWorker && !isPause:
		released.nodes = fault.Peers
	default:
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.releases = append(r.releases, released)
}
