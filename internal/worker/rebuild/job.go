package rebuild

import (
	"time"

	"github.com/nimbara/nimbara/internal/base/bufferpool"
	"github.com/nimbara/nimbara/internal/coding/merkle"
	"github.com/nimbara/nimbara/internal/coding/segment"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/ranking"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/rpc/transfer"
	"github.com/nimbara/nimbara/internal/rpc/workwire"
)

// pieceOverhead is the memory of one piece besides its data: its path, its order and
// the structures that refer to it.
const pieceOverhead = merkle.PathSize + 512

// jobPhase is the progress of a job's reads.
type jobPhase uint8

const (
	// phaseCopying reads each output from its holder.
	phaseCopying jobPhase = iota
	// phaseProbing reads one share of each doubtful piece of an unrecoverable segment.
	phaseProbing
	// phaseRebuilding reads any 29 pieces.
	phaseRebuilding
	// phaseWriting needs no further read.
	phaseWriting
	// phaseFinished has only stored and failed outputs.
	phaseFinished
)

// outputState is the progress of one piece.
type outputState uint8

const (
	outputReading outputState = iota
	// outputUnsent is complete and needs a write, or another one after a failure or a straggler.
	outputUnsent
	outputSent
	outputStored
	outputFailed
)

// output is one slot to replace.
type output struct {
	number ids.PieceNumber
	state  outputState
	// writeCount counts all writes of the piece, and activeWriteCount those that have not ended.
	writeCount, activeWriteCount uint8
	// target is the node of the next or the latest write, and then the new holder. It is nil
	// while one must be selected.
	target *fleet.Node
	// blocks has the data of each range of the piece, or nil for a range that is not complete.
	blocks []*bufferpool.Buffer
	path   []byte
}

func (output *output) hasEnded() bool {
	return output.state == outputStored || output.state == outputFailed
}

// releaseBlocks recycles the data, which no write may reference any longer.
func (output *output) releaseBlocks() {
	for _, block := range output.blocks {
		block.Release()
	}
	output.blocks = nil
}

// job is the work on one segment. One goroutine uses it at a time, except for record, which is constant.
type job struct {
	lease   *lease
	record  record.View
	layout  segment.Layout
	segment transfer.Segment
	plan    ranking.Plan
	class   workClass
	// indexInLease is the index of the segment in lease.isCommitted.
	indexInLease int

	phase   jobPhase
	outputs []output
	// writingSince is the start of phaseWriting.
	writingSince time.Time
	// isReleased is set once an unfinished job has left its lease and its backlog.
	isReleased bool
	// receiptDelaySum adds the time from writingSince to the receipt of each stored output.
	receiptDelaySum time.Duration
	// isStraggling is set once the job's ended transfers have left the backlog.
	isStraggling bool
	// isPreemptible is set while the job waits for slow targets. Its accountedMemory is then part of
	// Worker.stragglerMemory.
	isPreemptible bool
	// The job starts no probe of its holders for probeDelay after probedAt.
	probedAt   time.Time
	probeDelay time.Duration
	// requestedTargetCount is the number of gained targets that requestGainedTargets has handled.
	requestedTargetCount int
	// endedReads have not been processed. They own the memory of the inputs.
	endedReads []*transfer.Read
	// rebuilder is set from the first range of phaseRebuilding to the last.
	rebuilder         *segment.Rebuilder
	rebuiltRangeCount int
	// isFoundLost is set for each piece that its holder lacks or has corrupted.
	isFoundLost [ids.TotalPieces]bool
	// writes holds every write that was started, and storedTargets the nodes whose receipts count.
	writes        []*transfer.Write
	storedTargets []ids.NodeAlias
	// uncopiedSlots are the slots of a move that must be rebuilt after the copies.
	uncopiedSlots []ids.PieceNumber
	// failure is the result of the job if it stores no piece.
	failure jobResult

	// accountedMemory is the job's part of jobGroup.memorySize.
	accountedMemory int64
	// transferBytes is the job's part of its backlog.
	transferBytes int64

	// The changes that have not been committed, encoded by workwire.
	lostSlots, replacements []byte
	lostFirstStripes        []uint32
	// hasProgressed is set once replacements have been committed.
	hasProgressed bool
}

// newJob lists the slots to replace. A job without outputs only ends its lease.
func newJob(lease *lease, stored record.View, assessor *ranking.Assessor) *job {
	job := &job{lease: lease, record: stored, plan: assessor.PlanJob(stored), phase: phaseRebuilding}
	job.class = classifyWork(&job.plan.Assessment)
	layout, err := segment.NewLayout(int(stored.GetPlaintextSize()))
	if err != nil || layout.PieceLength != int(stored.GetPieceSize()) ||
		layout.ShareSize != int(stored.GetShareSize()) {
		// Reading with a wrong geometry would blame every holder.
		job.plan.FallbackSlots = nil
		return job
	}
	job.layout = layout
	job.segment = transfer.Segment{ID: stored.GetID(), Root: stored.GetRoot(), Geometry: layout.Geometry}
	if job.plan.Action == ranking.ActionMove {
		job.planCopies(assessor.GetView().Nodes)
		return job
	}
	if job.plan.Action == ranking.ActionSalvage {
		job.phase = phaseProbing
	}
	job.setOutputs(job.plan.Slots)
	return job
}

func (job *job) setOutputs(numbers []ids.PieceNumber) {
	job.outputs = make([]output, len(numbers))
	for index, number := range numbers {
		job.outputs[index].number = number
	}
}

// allOutputs iterates over pointers to the outputs.
func (job *job) allOutputs(yield func(*output) bool) {
	for index := range job.outputs {
		if !yield(&job.outputs[index]) {
			return
		}
	}
}

// findOutput returns nil if the job does not replace the slot number.
func (job *job) findOutput(number ids.PieceNumber) *output {
	for output := range job.allOutputs {
		if output.number == number {
			return output
		}
	}
	return nil
}

func (job *job) countOutputs(state outputState) (count int) {
	for output := range job.allOutputs {
		if output.state == state {
			count++
		}
	}
	return count
}

// failReadingOutputs ends the outputs that are not complete.
func (job *job) failReadingOutputs(failure jobResult) {
	job.failure = failure
	for output := range job.allOutputs {
		if output.state == outputReading {
			output.state = outputFailed
			output.releaseBlocks()
		}
	}
}

func (job *job) isInjured() bool { return job.class == classUrgent || job.class == classNormal }

func (job *job) isLarge() bool { return job.layout.PieceLength >= minLargePieceLength }

func (job *job) getRangeCount() int {
	return (job.layout.GetStripeCount() + transfer.RangeStripeCount - 1) / transfer.RangeStripeCount
}

// countInputs returns the number of whole pieces that the job's phase reads.
func (job *job) countInputs() int {
	switch {
	case job.phase >= phaseWriting:
		return 0
	case job.phase == phaseCopying || len(job.outputs) == 0:
		return len(job.outputs)
	default:
		return ids.RequiredPieces
	}
}

// getMemorySize returns the most memory that the job needs from now on. The outputs of a range
// replace its inputs, so the two do not add up.
func (job *job) getMemorySize() int64 {
	outputCount := 0
	for output := range job.allOutputs {
		if output.state == outputReading || output.blocks != nil {
			outputCount++
		}
	}
	if job.phase == phaseWriting && job.isInjured() {
		// A receipt frees only the data of its piece. The overhead is most of a small job, and only the memory budget
		// bounds the number of repairs that wait for a slow target.
		overhead := max(ids.RequiredPieces, len(job.outputs)) * pieceOverhead
		return int64(outputCount*job.layout.PieceLength + overhead)
	}
	return int64(max(job.countInputs(), outputCount)) * int64(job.layout.PieceLength+pieceOverhead)
}

func (job *job) getExpectedSlot(number ids.PieceNumber) workwire.Slot {
	slot := job.record.GetSlot(number)
	return workwire.Slot{Number: number, Alias: slot.Alias, Generation: slot.Generation}
}

// getSlot returns the slot of the record, marked lost if the job has found it so.
func (job *job) getSlot(number ids.PieceNumber) record.Slot {
	slot := job.record.GetSlot(number)
	slot.Lost = slot.Lost || job.isFoundLost[number]
	return slot
}
