package rebuild

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/placement"
	"github.com/nimbara/nimbara/internal/model/ranking"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
	"github.com/nimbara/nimbara/internal/rpc/transfer"
)

const (
	// settledFacts are those of a node that already has a pending challenge or a verdict.
	settledFacts = fleet.Contained | fleet.ContainmentOverdue | fleet.Suspended | fleet.Disqualified
	// challengeWaitFactor times node.offline_timeout is the time that the auditor gets to challenge
	// a holder whose copies fail. A node that has only stopped is marked offline before it ends.
	challengeWaitFactor = 2
)

// planCopies divides the slots of a move into those that their holders can supply, and the others.
func (job *job) planCopies(nodes *fleet.Table) {
	job.phase = phaseCopying
	isRebuildable := job.isRebuildable()
	for _, number := range job.plan.Slots {
		slot := job.slots[number]
		if isRebuildable && (slot.Lost || !nodes.GetFacts(slot.Alias).IsRetrievable()) {
			job.uncopiedSlots = append(job.uncopiedSlots, number)
		} else {
			job.outputs = append(job.outputs, &piece{task: job.task, number: number})
		}
	}
	if len(job.outputs) == 0 {
		job.phase = phaseRebuilding
		job.outputs = job.newOutputs(job.uncopiedSlots)
		job.uncopiedSlots = nil
	}
}

func (job *job) isRebuildable() bool {
	return ranking.IsRebuildable(job.plan.Counts, job.flags)
}

// newFallbackJob returns nil unless a task without pending pieces continues in another way: a move rebuilds the pieces
// that it could not copy, and a failed salvage attempt copies those of the exiting holders.
func (task *segmentTask) newFallbackJob() *job {
	var fallback *job
	switch {
	case len(task.uncopiedSlots) > 0:
		fallback = task.newJob(phaseRebuilding)
		fallback.outputs = fallback.newOutputs(task.uncopiedSlots)
	case len(task.fallbackSlots) > 0 && task.storedCount == 0:
		fallback = task.newJob(phaseCopying)
		fallback.purpose = placement.ForExit
		fallback.outputs = fallback.newOutputs(task.fallbackSlots)
	default:
		return nil
	}
	fallback.class = classMove
	return fallback
}

func (piece *piece) isCopied() bool {
	return piece.blocks != nil && !slices.Contains(piece.blocks, nil)
}

// handleCopiedRange applies a read from one exiting holder. Its failure affects no other piece.
func (group *jobGroup) handleCopiedRange(job *job, read *transfer.Read) {
	holder := read.Holders[0]
	index := slices.IndexFunc(job.outputs, func(output *piece) bool { return output.number == holder.Number })
	if index < 0 {
		return // Another range has failed.
	}
	output := job.outputs[index]
	if read.IsComplete() {
		copy(output.allocateBlock(read.Stripes), read.Ranges[0].Data)
		copy(output.path[:], read.Ranges[0].Path)
	} else {
		job.failure = job.classifyFailedRead(read)
		output.releaseBlocks()
		job.outputs = slices.Delete(job.outputs, index, index+1)
		if job.isRebuildable() && group.worker.mayRebuildFailedCopy(job, read) {
			job.uncopiedSlots = append(job.uncopiedSlots, holder.Number)
		}
	}
	if output.isCopied() {
		group.worker.copyFailures.recordSuccess(holder.Node.Alias)
	}
	if !slices.ContainsFunc(job.outputs, func(output *piece) bool { return !output.isCopied() }) {
		job.phase = phaseEnded
	}
}

// mayRebuildFailedCopy reports whether a piece is rebuilt now, instead of copied later. A holder
// that neither served it nor admitted its loss has been reported for a challenge. Replacing all its
// pieces first would void that, and a rebuild reads 29 times as much.
func (worker *Worker) mayRebuildFailedCopy(job *job, read *transfer.Read) bool {
	holder := read.Holders[0]
	// The pool repeats a refusal for a while after the node's restart, when the node is still contained for its outage.
	isRefused := len(read.Failures) > 0 && errors.Is(read.Failures[0].Err, piecerpc.ErrRefused)
	view, _ := worker.Fleet.GetView()
	facts := view.Nodes.GetFacts(holder.Node.Alias)
	switch {
	case job.isFoundLost[holder.Number]:
		return true
	case facts.HasAny(fleet.Offline):
		return false // The next plan applies the offline grace.
	case facts.HasAny(settledFacts) && !isRefused:
		return true
	default:
		maxWait := challengeWaitFactor * settings.NodeOfflineTimeout.Get(view.Settings)
		return worker.copyFailures.recordFailure(holder.Node.Alias, time.Now()) >= maxWait
	}
}

// copyFailureTracker records since when each exiting node has supplied no piece. It is safe for
// concurrent use.
type copyFailureTracker struct {
	// firstFailureTimes maps ids.NodeAlias to time.Time.
	firstFailureTimes sync.Map
}

func (tracker *copyFailureTracker) recordSuccess(alias ids.NodeAlias) {
	tracker.firstFailureTimes.Delete(alias)
}

// recordFailure returns the time since the first failure after the node's last success.
func (tracker *copyFailureTracker) recordFailure(alias ids.NodeAlias, now time.Time) time.Duration {
	firstFailureTime, _ := tracker.firstFailureTimes.LoadOrStore(alias, now)
	return now.Sub(firstFailureTime.(time.Time))
}
