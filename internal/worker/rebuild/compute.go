package rebuild

import (
	"errors"
	"fmt"
	"slices"

	"github.com/nimbara/nimbara/internal/base/bufferpool"
	"github.com/nimbara/nimbara/internal/coding/segment"
	"github.com/nimbara/nimbara/internal/model/ids"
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
	for _, corrupt := range rebuilder.AddPieces(current.inputs) {
		stage.markLost(pieceRef{job: current, number: corrupt})
		current.inputs = slices.DeleteFunc(current.inputs, func(input segment.Piece) bool { return input.Number == corrupt })
	}
	if len(current.inputs) < current.getRequiredInputCount() {
		return
	}
	current.outputBuffer = bufferpool.Get(current.layout.GetRebuildSize(len(current.outputs)))
	if current.isCopy {
		current.copyInputs()
		return
	}

	numbers := make([]ids.PieceNumber, 0, ids.TotalPieces)
	for index := range current.outputs {
		numbers = append(numbers, current.outputs[index].number)
	}
	_, err := rebuilder.Rebuild(numbers, current.outputBuffer.Bytes)
	switch {
	case errors.Is(err, segment.ErrInconsistentUpload):
		current.isInconsistent = true
		stage.batch.worker.Logger.Warn("segment was coded inconsistently by its uploader", "segment", current.record.GetID())
	case err != nil:
		panic(fmt.Sprintf("rebuild segment %s from %d verified pieces: %v", current.record.GetID(), len(current.inputs), err))
	}
}

// copyInputs fills the outputs of a copy, which outlive the memory of the inputs.
func (current *job) copyInputs() {
	for _, input := range current.inputs {
		data, path := current.getOutputPiece(current.findOutput(input.Number))
		copy(data, input.Data)
		copy(path, input.Path)
	}
}
