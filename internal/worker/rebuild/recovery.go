package rebuild

import (
	"context"
	"errors"
	"io/fs"
	"slices"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/ranking"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/rpc/transfer"
	"github.com/nimbara/nimbara/internal/worker/checkpoint"
	"github.com/nimbara/nimbara/proto/repairpb"
)

// recoverCheckpoints passes the pieces that earlier processes have left in Config.Checkpoints to the delivery. It returns
// when none remains, or ctx is canceled. A shard without a leader delays no other.
func (worker *Worker) recoverCheckpoints(ctx context.Context) {
	files, err := waitForDisk(ctx, worker.Checkpoints.ListEarlierFiles)
	if err != nil && ctx.Err() == nil {
		worker.Logger.Error("cannot list the checkpoints of rebuilt pieces", "error", err)
	}
	if len(files) > 0 {
		worker.Logger.Info("recovering rebuilt pieces", "file_count", len(files))
	}
	for batches := partitionCheckpoints(files); len(batches) > 0; {
		batches = slices.DeleteFunc(batches, func(files []checkpoint.File) bool {
			isSkipped := slices.Contains(worker.unreachableShards.listShards(0), uint32(files[0].Segment.Shard()))
			return !isSkipped && worker.recoverBatch(ctx, files) == nil
		})
		if poll.SleepFor(ctx, errorDelay) != nil {
			return
		}
	}
}

// waitForDisk returns early if ctx ends, so that a hung disk does not delay the end of Run.
func waitForDisk[Result any](ctx context.Context, operation func() (Result, error)) (Result, error) {
	var result, zero Result
	if ctx.Err() != nil {
		return zero, ctx.Err()
	}
	ended := make(chan error, 1)
	go func() {
		var err error
		result, err = operation()
		ended <- err
	}()
	select {
	case err := <-ended:
		return result, err
	case <-ctx.Done():
		return zero, ctx.Err()
	}
}

// partitionCheckpoints takes files that are ordered by segment. A batch has one shard, and all files of its segments.
func partitionCheckpoints(files []checkpoint.File) (batches [][]checkpoint.File) {
	var batchSize int64
	start := 0
	for index, file := range files {
		batchSize += file.Size
		end := index + 1
		isFull := end-start >= minBatchSegments || batchSize >= maxCheckpointBatchBytes
		if end == len(files) || files[end].Segment.Shard() != file.Segment.Shard() || (isFull && files[end].Segment != file.Segment) {
			batches = append(batches, files[start:end])
			batchSize = 0
			start = end
		}
	}
	return batches
}

// loadedCheckpoint is a readable file.
type loadedCheckpoint struct {
	file    checkpoint.File
	content []byte
	// isNeeded is set once a task has taken a piece from it.
	isNeeded bool
}

// loadedCheckpoints has the files of each segment.
type loadedCheckpoints map[ids.SegmentID][]*loadedCheckpoint

// loadCheckpoints leaves an unreadable file for the next start.
func (worker *Worker) loadCheckpoints(files []checkpoint.File) loadedCheckpoints {
	loaded := loadedCheckpoints{}
	for _, file := range files {
		content, err := worker.Checkpoints.ReadFile(file)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			worker.Logger.Error("cannot read a checkpoint of rebuilt pieces", "error", err)
			continue
		}
		loaded[file.Segment] = append(loaded[file.Segment], &loadedCheckpoint{file: file, content: content})
	}
	return loaded
}

// listUnneededFiles returns those of deleted or repaired segments, and the duplicates that each restart can add.
func (loaded loadedCheckpoints) listUnneededFiles() (files []checkpoint.File) {
	for _, checkpoints := range loaded {
		for _, candidate := range checkpoints {
			if !candidate.isNeeded {
				files = append(files, candidate.file)
			}
		}
	}
	return files
}

// recoverBatch starts a task for each segment of files that still exists. After an error, it must be called again.
func (worker *Worker) recoverBatch(ctx context.Context, files []checkpoint.File) error {
	loaded, err := waitForDisk(ctx, func() (loadedCheckpoints, error) { return worker.loadCheckpoints(files), nil })
	if err != nil {
		return err
	}
	view, _ := worker.Fleet.GetView()
	request := &repairpb.LeaseSegmentsRequest{
		Shard: uint32(files[0].Segment.Shard()), WorkerId: uint64(worker.id),
		MaxRank: uint32(settings.RepairUrgentThreshold.Get(view.Settings) - 1),
	}
	for id := range loaded {
		request.SegmentIds = append(request.SegmentIds, id[:]...)
	}
	batch := newBatch(ctx, worker, []*repairpb.LeaseSegmentsRequest{request})
	jobs, err := batch.leaseJobs(ctx, request, &batch.leases[0])
	if len(jobs) == 0 {
		worker.leases.removeMember(&batch.leases[0])
		batch.cancel()
	}
	// The checkpoints of another cluster can have a shard that this one lacks.
	if err != nil && !errors.Is(err, rpcerror.ErrInvalidArgument) {
		return err
	}
	batch.openLeaseCount = 1
	if err := worker.deliverRecoveredJobs(ctx, jobs, loaded); err != nil {
		return err
	}
	unneededFiles := loaded.listUnneededFiles()
	worker.delivery.postEvent(func() {
		state := &worker.delivery.checkpoints
		state.obsoleteFiles = append(state.obsoleteFiles, unneededFiles...)
	})
	return nil
}

// deliverRecoveredJobs passes the pieces in loaded to the tasks of jobs. It fails only if ctx ends.
func (worker *Worker) deliverRecoveredJobs(ctx context.Context, jobs []*job, loaded loadedCheckpoints) error {
	if len(jobs) == 0 {
		return nil
	}
	view, _ := worker.Fleet.GetView()
	var memorySize int64
	lowestHealth := ids.TotalPieces
	for _, job := range jobs {
		job.recoverOutputs(loaded[job.segment.ID], view.Nodes)
		if len(job.outputs) == 0 {
			job.failure = resultAbandoned
		}
		memorySize += job.getMemoryOfPieces(len(job.outputs))
		lowestHealth = min(lowestHealth, job.plan.Counts.Health)
	}
	memory := worker.memory.requestBytes(memorySize, lowestHealth)
	defer memory.release()
	select {
	case <-memory.waiter.WatchAdmission():
		worker.delivery.acceptJobs(jobs)
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// recoverOutputs ends a first job as an urgent repair, with the pieces in checkpoints that the segment still needs.
func (job *job) recoverOutputs(checkpoints []*loadedCheckpoint, nodes *fleet.Table) {
	plan := ranking.Plan{Assessment: job.plan.Assessment, Purpose: ranking.GetRepairPurpose(ranking.PriorityUrgent)}
	plan.Action = ranking.ActionRepair
	job.setPlan(plan, nil)
	job.class = classUrgent
	job.phase = phaseEnded
	job.uncopiedSlots = nil
	job.outputs = nil
	if job.plan.Counts.Health >= job.lease.urgentThreshold {
		return
	}
	var isRecovered [ids.TotalPieces]bool
	for _, loaded := range checkpoints {
		for _, record := range checkpoint.ParseRecords(loaded.content, job.segment.Root, job.segment.Geometry) {
			if isRecovered[record.Number] || job.slots[record.Number].IsOnHealthyNode(nodes) {
				continue
			}
			isRecovered[record.Number] = true
			output := &piece{task: job.task, number: record.Number, isCheckpointed: true}
			copy(output.path[:], record.Path)
			for _, stripes := range transfer.SplitStripes(job.layout.GetFullRange()) {
				offset, _ := job.layout.GetByteRange(stripes)
				copy(output.allocateBlock(stripes), record.Data[offset:])
			}
			job.outputs = append(job.outputs, output)
			loaded.isNeeded = true
		}
		if loaded.isNeeded {
			job.lease.addCheckpoint(loaded.file)
		}
	}
}
