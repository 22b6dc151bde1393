package rebuild

import (
	"bytes"
	"slices"
	"sync"
	"time"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/placement"
	"github.com/nimbara/nimbara/internal/model/ranking"
	"github.com/nimbara/nimbara/internal/model/settings"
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
	for index, number := range job.plan.Slots {
		slot := job.record.GetSlot(number)
		switch {
		case job.plan.Targets != nil:
			job.outputs = append(job.outputs, output{number: number, target: job.plan.Targets[index]})
		case isRebuildable && (slot.Lost || !nodes.GetFacts(slot.Alias).IsRetrievable()):
			job.uncopiedSlots = append(job.uncopiedSlots, number)
		default:
			job.outputs = append(job.outputs, output{number: number})
		}
	}
	if len(job.outputs) == 0 {
		job.switchToRebuild()
	}
}

func (job *job) isRebuildable() bool {
	return ranking.IsRebuildable(job.plan.Counts, job.record.GetFlags())
}

// hasFallback reports whether a finished job continues in another way: a move rebuilds the pieces that it could not
// copy, and a failed salvage attempt copies those of the exiting holders.
func (job *job) hasFallback() bool {
	return len(job.uncopiedSlots) > 0 || (len(job.plan.FallbackSlots) > 0 && len(job.storedTargets) == 0)
}

// switchToFallback requires hasFallback.
func (job *job) switchToFallback() {
	if len(job.uncopiedSlots) > 0 {
		job.switchToRebuild()
		return
	}
	job.phase = phaseCopying
	job.class = classMove
	job.plan.Purpose = placement.ForExit
	job.setOutputs(job.plan.FallbackSlots)
	job.plan.FallbackSlots = nil
	job.writes = nil
}

// switchToRebuild prepares a move, which has no copy in progress, for the rebuild of its other slots.
func (job *job) switchToRebuild() {
	job.phase = phaseRebuilding
	job.setOutputs(job.uncopiedSlots)
	job.uncopiedSlots = nil
	job.writes = nil
}

// handleCopiedRange applies a read from one exiting holder. Its failure affects no other piece.
func (group *jobGroup) handleCopiedRange(job *job, read *transfer.Read) {
	holder := read.Holders[0]
	output := job.findOutput(holder.Number)
	if output.state != outputReading {
		return
	}
	if !read.IsComplete() {
		job.failure = classifyFailedRead(read)
		output.state = outputFailed
		output.releaseBlocks()
		if job.isRebuildable() && group.worker.mayRebuildFailedCopy(job, holder) {
			job.uncopiedSlots = append(job.uncopiedSlots, holder.Number)
		}
		return
	}
	copy(job.allocateBlock(output, read.Stripes), read.Ranges[0].Data)
	if !slices.Contains(output.blocks, nil) {
		output.path = bytes.Clone(read.Ranges[0].Path)
		output.state = outputUnsent
		group.worker.copyFailures.recordSuccess(holder.Node.Alias)
	}
}

// mayRebuildFailedCopy reports whether a piece is rebuilt now, instead of copied later. A holder
// that neither served it nor admitted its loss has been reported for a challenge. Replacing all its
// pieces first would void that, and a rebuild reads 29 times as much.
func (worker *Worker) mayRebuildFailedCopy(job *job, holder transfer.Holder) bool {
	view, _ := worker.Fleet.GetView()
	facts := view.Nodes.GetFacts(holder.Node.Alias)
	switch {
	case job.isFoundLost[holder.Number]:
		return true
	case facts.HasAny(fleet.Offline):
		return false // The next plan applies the offline grace.
	case facts.HasAny(settledFacts):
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
