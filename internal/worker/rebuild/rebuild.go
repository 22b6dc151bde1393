package rebuild

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/nimbara/nimbara/internal/coding/segment"
	"github.com/nimbara/nimbara/internal/model/ids"
)

// minCachedReadDuration keeps fast repairs from touching twice the memory.
const minCachedReadDuration = 3 * time.Second

var rebuilders = sync.Pool{New: func() any { return new(segment.Rebuilder) }}

// rebuildJobs ends jobs that have all their sources.
func (group *jobGroup) rebuildJobs(jobs []*job) {
	if len(jobs) == 0 {
		return
	}
	readSegmentsTotal.Add(float64(len(jobs)))
	group.updatePlans(jobs)
	group.worker.cores.forEachJob(jobs, group.isUrgent(), group.worker.rebuildJob)
	rebuiltSegmentsTotal.Add(float64(len(jobs)))
}

func (worker *Worker) rebuildJob(job *job) {
	sourceBytes := job.getMemoryOfPieces(ids.RequiredPieces)
	keepsSources := job.mayNeedSourcesAgain() && worker.memory.hasRoomInCache(sourceBytes)
	err := job.rebuildOutputs(keepsSources)
	if errors.Is(err, segment.ErrInconsistentUpload) {
		worker.Logger.Warn("rebuilt pieces do not match the segment root", "segment", job.segment.ID)
		job.endWithFailure(resultInconsistent)
		return
	} else if err != nil {
		panic(fmt.Sprintf("rebuild segment %s from verified ranges: %v", job.segment.ID, err))
	}
	if keepsSources {
		for index := range job.sources {
			if !job.isLarge() {
				job.sources[index].copyData()
			}
		}
		worker.memory.cacheSources(job.segment.ID, job.sources, sourceBytes)
	}
	job.sources = nil
	job.phase = phaseEnded
}

// mayNeedSourcesAgain reports whether a repair has too few targets, or takes so long that the fleet may change.
func (job *job) mayNeedSourcesAgain() bool {
	isSlow := job.isLarge() && time.Since(job.readStartedAt) >= minCachedReadDuration
	return job.class != classMove && (isSlow || job.plan.Counts.Health+len(job.outputs) < minRepairedHealth)
}

// rebuildOutputs computes and verifies every output. Unless keepsSources is set, it releases each source after its use.
func (job *job) rebuildOutputs(keepsSources bool) error {
	numbers := make([]ids.PieceNumber, len(job.outputs))
	for index, output := range job.outputs {
		numbers[index] = output.number
	}
	rebuilder := rebuilders.Get().(*segment.Rebuilder)
	defer rebuilders.Put(rebuilder)
	rebuilder.Reset(job.segment.Root, job.layout, numbers)
	// Each path that is known in advance spares the coding of pieces that only the outputs' paths need.
	for index := range job.sources {
		for _, input := range job.sources[index].pieces {
			rebuilder.AddSource(input.Number, input.PieceRoot, input.Path)
		}
	}
	for index := range job.sources {
		source := &job.sources[index]
		var inputs, outputs segment.Ranges
		for _, input := range source.pieces[:ids.RequiredPieces] {
			inputs[input.Number] = input.Data
		}
		for _, output := range job.outputs {
			outputs[output.number] = output.allocateBlock(source.stripes)
		}
		if err := rebuilder.RebuildRange(source.stripes, &inputs, &outputs); err != nil {
			return err
		}
		if !keepsSources {
			source.release()
		}
	}
	if err := rebuilder.VerifyOutputs(); err != nil {
		return err
	}
	for _, output := range job.outputs {
		rebuilder.AppendPath(output.path[:0], output.number)
	}
	return nil
}
