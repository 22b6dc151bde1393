package rebuild

import (
	"errors"
	"fmt"
	"slices"

	"github.com/nimbara/nimbara/internal/bufferpool"
	"github.com/nimbara/nimbara/internal/ids"
	"github.com/nimbara/nimbara/internal/segment"
)

// computeOutputs verifies the inputs of jobs and discards the corrupt ones. It fills
// the outputs of every job that still has enough inputs, or flags it as inconsistent.
func (stage *readStage) computeOutputs(jobs []*job) {
	stage.batch.runOnCores(len(jobs), func() func(int) {
		rebuilder := new(segment.Rebuilder)
		return func(index int) { stage.computeJob(rebuilder, jobs[index]) }
	})
}

func (stage *readStage) computeJob(rebuilder *segment.Rebuilder, current *job) {
	rebuilder.Reset(current.record.GetRoot(), current.layout)
	current.inputs = slices.DeleteFunc(current.inputs, func(input segment.Piece) bool {
		isCorrupt := rebuilder.AddPiece(input) != nil
		if isCorrupt {
			stage.markLost(pieceRef{job: current, number: input.Number})
		}
		return isCorrupt
	})
	if len(current.inputs) < current.getRequiredInputCount() {
		return
	}
	if current.isCopy {
		for _, input := range current.inputs {
			current.findOutput(input.Number).Piece = input
		}
		return
	}

	numbers := make([]ids.PieceNumber, 0, ids.TotalPieces)
	for index := range current.outputs {
		numbers = append(numbers, current.outputs[index].Number)
	}
	buffer := bufferpool.Get(current.layout.GetRebuildSize(len(numbers)))
	stage.buffersMutex.Lock()
	stage.outputBuffers = append(stage.outputBuffers, buffer)
	stage.buffersMutex.Unlock()
	pieces, err := rebuilder.Rebuild(numbers, buffer.Bytes)
	switch {
	case errors.Is(err, segment.ErrInconsistentUpload):
		current.isInconsistent = true
		stage.batch.worker.Logger.Warn("segment was coded inconsistently by its uploader", "segment", current.record.GetID())
	case err != nil:
		panic(fmt.Sprintf("rebuild segment %s from %d verified pieces: %v", current.record.GetID(), len(current.inputs), err))
	default:
		for index, piece := range pieces {
			current.outputs[index].Piece = piece
		}
	}
}
