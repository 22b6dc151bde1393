package rebuild

import (
	"context"
	"sync"
	"time"

	"github.com/nimbara/nimbara/internal/coding/merkle"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
	"github.com/nimbara/nimbara/internal/rpc/transfer"
)

const (
	// A holder is responsive for probeLifetime after it has served a probe. That spans several decisions, which are
	// partialCommitInterval apart. It gets no other probe for minHolderProbeInterval.
	probeLifetime          = 3 * time.Second
	minHolderProbeInterval = time.Second
	// The delay between the probes of one job doubles between these bounds.
	minJobProbeDelay = 2 * time.Second
	maxJobProbeDelay = 16 * time.Second
)

// updatePreemptibility sets job.isPreemptible. A job without a receipt loses that state with its first one. If all links
// are slow, each job would otherwise be preempted after one piece, by a segment of its previous health.
func (group *jobGroup) updatePreemptibility(job *job, now time.Time) {
	isUnanswered := job.isInjured() && job.phase == phaseWriting && now.Sub(job.writingSince) >= minReleaseAge &&
		job.countOutputs(outputStored) == 0
	if job.isPreemptible {
		group.worker.stragglerMemory.Add(-job.accountedMemory)
	}
	job.isPreemptible = job.isStraggling || isUnanswered
	if job.isPreemptible {
		group.worker.stragglerMemory.Add(job.accountedMemory)
	}
}

// needsPreemption reports whether a preemptible job whose segment has reached health must free its memory for an
// urgent segment of lower health. Such jobs may always keep half of MemoryBudget, because the largest job fits the
// other half. The memory goes to the waiter of the lowest health, so preemption cannot repeat without progress.
// The pending pieces may be the last ones of the segment, so it must keep the health that commits an upload. A waiter's
// lower health does not imply that, because health omits the readable pieces of exiting nodes.
func (worker *Worker) needsPreemption(health int) bool {
	return health >= ids.MinimumCommitPieces && worker.stragglerMemory.Load() > worker.MemoryBudget/2 &&
		worker.memory.getLowestWaiterHealth() < health
}

// confirmPreemption reports whether job, whose segment has reached health, must cancel its writes now. A failed holder
// counts in health until it is offline, so ids.MinimumCommitPieces holders must also be responsive. If fewer are, it
// starts probes for a later call.
func (group *jobGroup) confirmPreemption(job *job, health int, nodes *fleet.Table, now time.Time) bool {
	if !job.isPreemptible || !group.worker.needsPreemption(health) {
		return false
	}
	var holders []transfer.Holder
	for number, slot := range job.getCurrentSlots() {
		if slot.IsOnHealthyNode(nodes) {
			holders = append(holders, transfer.Holder{Node: nodes.GetNode(slot.Alias), Number: ids.PieceNumber(number)})
		}
	}
	if group.worker.holderProbes.countResponsiveHolders(holders, now) >= ids.MinimumCommitPieces {
		return true
	}
	if now.Sub(job.probedAt) < job.probeDelay {
		return false
	}
	job.probedAt = now
	job.probeDelay = min(max(2*job.probeDelay, minJobProbeDelay), maxJobProbeDelay)
	for _, holder := range holders {
		if group.worker.holderProbes.claimProbe(holder.Node.Alias, now) {
			group.watchers.Go(func() { group.probeHolder(job, holder) })
		}
	}
	return false
}

// probeHolder reads one share from holder, within the bandwidth limit.
func (group *jobGroup) probeHolder(job *job, holder transfer.Holder) {
	worker := group.worker
	config := transfer.SessionConfig{
		Priority: piecerpc.Foreground,
		Admit: func(ctx context.Context, byteCount int64) error {
			return worker.pacer.WaitForLease(ctx, byteCount, func() bool { return true })
		},
	}
	probe := &transfer.Read{
		Segment:       &job.segment,
		Stripes:       merkle.StripeRange{Count: 1},
		Holders:       []transfer.Holder{holder},
		RequiredCount: 1,
		Traffic:       &job.lease.bytesRead,
	}
	isServed := false
	for _, read := range worker.Transfers.RunReads(group.watcherContext, config, probe) {
		isServed = read.IsComplete()
		read.Release()
	}
	worker.holderProbes.recordResult(holder.Node.Alias, isServed, time.Now())
}

// holderProbeTracker shares the probes of each node among all jobs. It is safe for concurrent use. The zero value is
// empty.
type holderProbeTracker struct {
	mutex  sync.Mutex
	states map[ids.NodeAlias]holderProbeState
}

type holderProbeState struct {
	isPending bool
	// servedAt is zero if the last probe that has ended was not served.
	servedAt time.Time
}

func (tracker *holderProbeTracker) countResponsiveHolders(holders []transfer.Holder, now time.Time) (count int) {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	for _, holder := range holders {
		if now.Sub(tracker.states[holder.Node.Alias].servedAt) < probeLifetime {
			count++
		}
	}
	return count
}

// claimProbe reports whether the caller must probe alias and then call recordResult.
func (tracker *holderProbeTracker) claimProbe(alias ids.NodeAlias, now time.Time) bool {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	state := tracker.states[alias]
	if state.isPending || now.Sub(state.servedAt) < minHolderProbeInterval {
		return false
	}
	if tracker.states == nil {
		tracker.states = map[ids.NodeAlias]holderProbeState{}
	}
	state.isPending = true
	tracker.states[alias] = state
	return true
}

func (tracker *holderProbeTracker) recordResult(alias ids.NodeAlias, isServed bool, now time.Time) {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	if isServed {
		tracker.states[alias] = holderProbeState{servedAt: now}
	} else {
		delete(tracker.states, alias)
	}
}
