package rebuild

import (
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/coding/merkle"
	"github.com/nimbara/nimbara/internal/coding/segment"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/ranking"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/rpc/transfer"
)

// pieceOverhead is the memory of one piece of a job besides its data: its path, its order and the structures that
// refer to it.
const pieceOverhead = merkle.PathSize + 512

// jobPhase is the progress of a job.
type jobPhase uint8

const (
	// phaseCopying reads each output from its holder.
	phaseCopying jobPhase = iota
	// phaseProbing reads one share of each unconfirmed piece of an unrecoverable segment.
	phaseProbing
	// phaseRebuilding reads any 29 pieces.
	phaseRebuilding
	// phaseEnded has only complete and verified outputs.
	phaseEnded
)

// job reads a segment and produces pieces for its task. One goroutine uses it at a time.
type job struct {
	*leasedSegment
	// task receives the outputs. The job does not access it.
	task *segmentTask
	// slotState has the pending pieces of the task on their targets. pendingSlots has the slots that those replace.
	slotState
	pendingSlots map[ids.PieceNumber]record.Slot
	// failedTargets is a copy of that of the task.
	failedTargets []ids.NodeAlias
	plan          ranking.Plan
	// assessor has produced plan. It is nil unless the job is a repair.
	assessor *ranking.Assessor
	class    workClass
	// isFirst is set for the result of newFirstJob.
	isFirst bool

	// targets is nil if the job is alone in its group.
	targets *targetSubset
	phase   jobPhase
	// isProbeOverdue is set if phaseProbing continues with only the memory of the probe.
	isProbeOverdue bool
	outputs        []*piece
	// sources are the ranges that phaseRebuilding has read.
	sources []sourceRange
	// readStartedAt is zero if sources are from the cache.
	readStartedAt time.Time
	losses        []foundLoss
	// uncopiedSlots are the slots of a move that must be rebuilt after the copies.
	uncopiedSlots []ids.PieceNumber
	// failure is the cause of missing outputs.
	failure jobResult
	// unansweredNode is a holder that did not answer, if failure is resultUnanswered.
	unansweredNode ids.NodeAlias
	// transferBytes is the job's part of its backlog.
	transferBytes int64
}

// newFirstJob creates the task of a leased segment, and returns its first job. A job without outputs only ends its lease.
func newFirstJob(lease *lease, indexInLease int, stored record.View, assessor *ranking.Assessor) *job {
	task := &segmentTask{leasedSegment: leasedSegment{lease: lease, indexInLease: indexInLease, flags: stored.GetFlags()}}
	task.segment.ID = stored.GetID()
	job := task.newJob(phaseRebuilding)
	job.isFirst = true
	for number := range job.slots {
		job.slots[number] = stored.GetSlot(ids.PieceNumber(number))
	}
	job.setPlan(assessor.PlanSlots(&job.slots, job.flags), assessor)
	if job.plan.Action == ranking.ActionSalvage && lease.maxRank == ranking.RankSalvage {
		job.plan.Priority = ranking.PriorityNormal // The shard has demoted the attempt.
	}
	job.class = classifyWork(&job.plan.Assessment)
	layout, err := segment.NewLayout(int(stored.GetPlaintextSize()))
	if err != nil || layout.PieceLength != int(stored.GetPieceSize()) ||
		layout.ShareSize != int(stored.GetShareSize()) {
		// Reading with a wrong geometry would blame every holder.
		job.plan.FallbackSlots = nil
		return job
	}
	task.layout = layout
	task.pieceMemory = computePieceMemory(layout.PieceLength)
	task.segment = transfer.Segment{ID: stored.GetID(), Root: stored.GetRoot(), Geometry: layout.Geometry}
	if job.plan.Action == ranking.ActionMove {
		job.planCopies(assessor.GetView().Nodes)
		return job
	}
	if job.plan.Action == ranking.ActionSalvage {
		job.phase = phaseProbing
	}
	job.outputs = job.newOutputs(job.plan.Slots)
	return job
}

// newJob returns a job without a plan.
func (task *segmentTask) newJob(phase jobPhase) *job {
	return &job{leasedSegment: &task.leasedSegment, task: task, slotState: task.slotState, phase: phase}
}

// newAdditionalJob returns nil unless the segment will be injured and repairable although the pending pieces that have a
// target are stored.
func (task *segmentTask) newAdditionalJob(assessor *ranking.Assessor) *job {
	slots := task.slots
	for _, piece := range task.pieces {
		if !piece.needsTarget() {
			slots[piece.number] = record.Slot{Alias: piece.target.Alias}
		}
	}
	plan := assessor.PlanSlots(&slots, task.flags)
	if plan.Action != ranking.ActionRepair || plan.Priority < ranking.PriorityNormal {
		return nil
	}
	job := task.newJob(phaseRebuilding)
	job.slots = slots
	job.failedTargets = slices.Clone(task.failedTargets)
	job.pendingSlots = map[ids.PieceNumber]record.Slot{}
	for _, piece := range task.pieces {
		job.pendingSlots[piece.number] = task.slots[piece.number]
	}
	job.setPlan(plan, assessor)
	job.class = classifyWork(&plan.Assessment)
	job.outputs = job.newOutputs(plan.Slots)
	return job
}

// getHeldSlot returns a slot without regard to the pending pieces.
func (job *job) getHeldSlot(number ids.PieceNumber) record.Slot {
	slot, isPending := job.pendingSlots[number]
	if !isPending {
		slot = job.slots[number]
	}
	slot.Lost = slot.Lost || (isPending && job.isFoundLost[number])
	return slot
}

func (job *job) setPlan(plan ranking.Plan, assessor *ranking.Assessor) {
	job.plan = plan
	job.purpose = plan.Purpose
	if plan.Action == ranking.ActionRepair {
		job.assessor = assessor
	}
}

func (job *job) newOutputs(numbers []ids.PieceNumber) []*piece {
	outputs := make([]*piece, 0, len(numbers))
	for _, number := range numbers {
		if _, isPending := job.pendingSlots[number]; !isPending {
			outputs = append(outputs, &piece{task: job.task, number: number})
		}
	}
	return outputs
}

// endWithFailure keeps only the outputs that have been copied completely.
func (job *job) endWithFailure(failure jobResult) {
	var copied []*piece
	for _, output := range job.outputs {
		if job.phase == phaseCopying && output.isCopied() {
			copied = append(copied, output)
		} else {
			output.releaseBlocks()
		}
	}
	releaseSources(job.sources)
	job.sources = nil
	job.outputs = copied
	job.failure = failure
	job.phase = phaseEnded
}

// discardReads returns a job to the start of its phase.
func (job *job) discardReads() {
	for _, output := range job.outputs {
		output.releaseBlocks()
	}
	releaseSources(job.sources)
	job.sources = nil
}

// countInputs returns the number of whole pieces that the job reads.
func (job *job) countInputs() int {
	if job.phase == phaseCopying || len(job.outputs) == 0 {
		return len(job.outputs)
	}
	return ids.RequiredPieces
}

// getMemorySize returns the most memory that the job needs. The outputs of a range replace its inputs, so the two do
// not add up.
func (job *job) getMemorySize() int64 {
	if job.phase == phaseProbing && job.isProbeOverdue {
		return ids.RequiredPieces * (min(job.pieceMemory, segment.ShareSize) + pieceOverhead)
	}
	return job.getMemoryOfPieces(max(job.countInputs(), len(job.outputs)))
}

func (job *job) getMemoryOfPieces(pieceCount int) int64 {
	return int64(pieceCount) * (job.pieceMemory + pieceOverhead)
}
