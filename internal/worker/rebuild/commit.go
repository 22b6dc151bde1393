package rebuild

import (
	"sync"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/proto/repairpb"
)

// commitJobs sends the changes of the finished jobs to their shards, which ends their leases.
// With includesUnfinished, it also sends the pieces that the other jobs have stored so far.
func (group *jobGroup) commitJobs(includesUnfinished bool) {
	jobs := group.finishedJobs
	group.finishedJobs = nil
	if includesUnfinished {
		for _, job := range group.jobs {
			if job.phase != phaseFinished && len(job.replacements) > 0 {
				jobs = append(jobs, job)
			}
		}
	}
	worker := group.worker
	view, _ := worker.Fleet.GetView()
	var calls sync.WaitGroup
	for _, request := range buildCommitRequests(jobs, view.Nodes.GetEpoch()) {
		calls.Go(func() {
			// After a failure the lease expires and the segments are leased again.
			if _, err := worker.Coordinator.CommitResults(group.ctx, request); err != nil && group.ctx.Err() == nil {
				worker.Logger.Warn("cannot commit repair results",
					"shard", request.Shard, "segment_count", len(request.Results), "error", err)
			}
		})
	}
	calls.Wait()
}

// commitKey has the fields that the results of one request share.
type commitKey struct {
	lease    *lease
	isRepair bool
}

// buildCommitRequests takes the uncommitted changes from jobs.
func buildCommitRequests(jobs []*job, epoch fleet.Epoch) map[commitKey]*repairpb.CommitResultsRequest {
	requests := map[commitKey]*repairpb.CommitResultsRequest{}
	for _, job := range jobs {
		key := commitKey{lease: job.lease, isRepair: job.class != classMove && !job.hasProgressed}
		if requests[key] == nil {
			requests[key] = &repairpb.CommitResultsRequest{
				Shard:          uint32(job.lease.shard),
				Lease:          job.lease.getTraffic(),
				IsRepair:       key.isRepair,
				CommitDeadline: int64(job.lease.commitDeadline),
				FleetEpoch:     uint64(epoch),
			}
		}
		id := job.record.GetID()
		isPartial := job.phase != phaseFinished || len(job.uncopiedSlots) > 0
		job.lease.isCommitted[job.indexInLease].Store(!isPartial)
		requests[key].Results = append(requests[key].Results, &repairpb.SegmentResult{
			SegmentId:      id[:],
			LostSlots:      job.lostSlots,
			Replacements:   job.replacements,
			IsInconsistent: job.failure == resultInconsistent,
			IsPartial:      isPartial,
		})
		job.hasProgressed = job.hasProgressed || len(job.replacements) > 0
		job.lostSlots = nil
		job.replacements = nil
	}
	return requests
}
