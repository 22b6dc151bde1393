package rebuild

import (
	"slices"

	"github.com/nimbara/nimbara/internal/base/bufferpool"
	"github.com/nimbara/nimbara/internal/coding/merkle"
	"github.com/nimbara/nimbara/internal/coding/segment"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/ranking"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/rpc/workwire"
)

// pieceOverhead is the memory of one piece besides its data: its path, its order and
// the structures that refer to it.
const pieceOverhead = merkle.PathSize + 256

// readState is the progress of reading one slot.
type readState uint8

const (
	readNotTried readState = iota
	readPending
	// readStraggling is pending, but another source is asked as well.
	readStraggling
	// readReceived pieces are in job.inputs and may be unverified.
	readReceived
	readFailed
	// readLost means that the holder lacks the piece or returned a corrupt one.
	readLost
)

// output is one slot to replace. It has no pointers, because the garbage collector
// would follow them for 200,000 pieces in every cycle.
type output struct {
	// target is the node of the next put, or noTarget if one must be selected.
	target   ids.NodeAlias
	number   ids.PieceNumber
	isStored bool
}

// noTarget is the alias of no node.
const noTarget ids.NodeAlias = 0

// job is the work on one segment. One goroutine uses it at a time.
type job struct {
	lease  *lease
	record record.View
	layout segment.Layout
	plan   ranking.Plan
	// isCopy means that every output is read from its holder instead of rebuilt.
	isCopy   bool
	isUrgent bool
	// isReading is cleared when the job leaves the read stage. Only that stage uses it.
	isReading bool

	readStates [ids.TotalPieces]readState
	inputs     []segment.Piece
	outputs    []output
	// outputBuffer holds the data and the paths of the outputs once they are computed.
	// The length and the order of outputs do not change afterwards.
	outputBuffer *bufferpool.Buffer
	// outputReservation is the part of the worker's memory that the outputs hold.
	outputReservation int64
	// triedTargets holds every node that was sent a piece, and storedTargets those
	// that returned a receipt.
	triedTargets, storedTargets []ids.NodeAlias

	// The changes that have not been committed, encoded by workwire.
	lostSlots, replacements []byte
	isInconsistent          bool
	// hasProgressed is set once replacements have been committed.
	hasProgressed bool
}

// newJob lists the slots to replace. A job without outputs only ends its lease.
func newJob(held *lease, stored record.View, assessor *ranking.Assessor) *job {
	plan := assessor.PlanJob(stored)
	created := &job{lease: held, record: stored, plan: plan, isUrgent: int(plan.Rank) < assessor.UrgentThreshold}
	var err error
	created.layout, err = segment.NewLayout(int(stored.GetPlaintextSize()))
	if err != nil || created.layout.PieceLength != int(stored.GetPieceSize()) || created.layout.ShareSize != int(stored.GetShareSize()) {
		// Reading with a wrong geometry would blame every holder.
		return created
	}
	created.isCopy = plan.Action == ranking.ActionMove && plan.WriteCount == plan.Counts.Copyable
	for _, number := range plan.Slots {
		created.outputs = append(created.outputs, output{number: number})
	}
	return created
}

func (current *job) getMemorySizes() (inputSize, outputSize int64) {
	pieceSize := int64(current.layout.PieceLength + pieceOverhead)
	return int64(current.getRequiredInputCount()) * pieceSize, int64(len(current.outputs)) * pieceSize
}

func (current *job) getPieceID(number ids.PieceNumber) ids.PieceID {
	return ids.PieceID{Segment: current.record.GetID(), Number: number}
}

func (current *job) getExpectedSlot(number ids.PieceNumber) workwire.Slot {
	slot := current.record.GetSlot(number)
	return workwire.Slot{Number: number, Alias: slot.Alias, Generation: slot.Generation}
}

// findOutput returns the index of number in outputs, or -1.
func (current *job) findOutput(number ids.PieceNumber) int {
	return slices.IndexFunc(current.outputs, func(next output) bool { return next.number == number })
}

func (current *job) getOutputPiece(index int) (data, path []byte) {
	return current.layout.GetRebuiltPiece(current.outputBuffer.Bytes, index)
}

// markLost records that the holder of number lacks a valid copy, and adds the slot to
// the outputs.
func (current *job) markLost(number ids.PieceNumber) {
	current.readStates[number] = readLost
	if !current.record.GetSlot(number).Lost {
		current.lostSlots = workwire.AppendSlot(current.lostSlots, current.getExpectedSlot(number))
	}
	if current.findOutput(number) < 0 {
		current.outputs = append(current.outputs, output{number: number})
	}
}

// getRequiredInputCount returns the number of verified inputs that the job needs.
func (current *job) getRequiredInputCount() int {
	if current.isCopy {
		return len(current.outputs)
	}
	return ids.RequiredPieces
}

// awaitsChallenge reports whether a failed copy must be deferred instead of rebuilt. A
// holder that neither served a piece nor admitted its loss has been reported for a
// challenge. Replacing all its pieces first would void that, and let it exit unaudited.
func (current *job) awaitsChallenge(view fleet.View) bool {
	const settledFacts = fleet.Contained | fleet.ContainmentOverdue | fleet.Offline | fleet.Suspended | fleet.Disqualified
	return !settings.AuditPaused.Get(view.Settings) && slices.ContainsFunc(current.outputs, func(next output) bool {
		state := current.readStates[next.number]
		return state != readReceived && state != readLost && !view.Nodes.GetFacts(current.record.GetSlot(next.number).Alias).HasAny(settledFacts)
	})
}

// switchToRebuild prepares a failed copy for another read stage.
func (current *job) switchToRebuild() {
	current.isCopy, current.inputs = false, nil
	for number, state := range current.readStates {
		if state == readReceived {
			current.readStates[number] = readNotTried
		}
	}
	for index := range current.outputs {
		current.outputs[index].target = noTarget
	}
}
