package rebuild

import (
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ranking"
	"github.com/nimbara/nimbara/proto/repairpb"
)

// commitJobs starts to send the changes of the finished jobs to their shards, which ends their leases. With
// includesUnfinished, it also sends the pieces that the other jobs have stored so far. It never waits, so that a
// shard without a leader delays no other: the jobs of a lease with a commit in progress are left to a later call.
func (group *jobGroup) commitJobs(includesUnfinished bool) {
	var jobs, postponedJobs []*job
	for _, job := range group.finishedJobs {
		if group.isCommitting(job.lease) {
			postponedJobs = append(postponedJobs, job)
		} else {
			jobs = append(jobs, job)
		}
	}
	group.finishedJobs = postponedJobs
	if includesUnfinished {
		for _, job := range group.jobs {
			if job.phase != phaseFinished && len(job.replacements) > 0 && !group.isCommitting(job.lease) {
				jobs = append(jobs, job)
			}
		}
	}
	group.startCommits(jobs)
}

// finishCommits commits all finished jobs, and waits for every commit.
func (group *jobGroup) finishCommits() {
	group.startCommits(group.finishedJobs)
	group.finishedJobs = nil
	for _, ended := range group.lastCommits {
		<-ended
	}
}

func (group *jobGroup) isCommitting(lease *lease) bool {
	ended, found := group.lastCommits[lease]
	select {
	case <-ended:
		return false
	default:
		return found
	}
}

// startCommits sends the requests of one lease in order. A final result that overtook a partial one would have
// its segment leased again.
func (group *jobGroup) startCommits(jobs []*job) {
	worker := group.worker
	view, _ := worker.Fleet.GetView()
	for key, request := range buildCommitRequests(jobs, view.Nodes.GetEpoch()) {
		previousEnded := group.lastCommits[key.lease]
		ended := make(chan struct{})
		group.lastCommits[key.lease] = ended
		go func() {
			defer close(ended)
			if previousEnded != nil {
				<-previousEnded
			}
			// After a failure the lease expires and the segments are leased again.
			if _, err := worker.Coordinator.CommitResults(group.ctx, request); err != nil && group.ctx.Err() == nil {
				worker.Logger.Warn("cannot commit repair results",
					"shard", request.Shard, "segment_count", len(request.Results), "error", err)
			}
		}()
	}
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
		action := job.plan.Action
		isRepair := action == ranking.ActionRepair || (action == ranking.ActionSalvage && job.class != classMove)
		key := commitKey{lease: job.lease, isRepair: isRepair && !job.hasProgressed}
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
		isPartial := !job.isReleased && (job.phase != phaseFinished || job.hasFallback())
		job.lease.isCommitted[job.indexInLease].Store(!isPartial)
		requests[key].Results = append(requests[key].Results, &repairpb.SegmentResult{
			SegmentId:        id[:],
			LostSlots:        job.lostSlots,
			LostFirstStripes: job.lostFirstStripes,
			Replacements:     job.replacements,
			IsInconsistent:   job.failure == resultInconsistent,
			IsPartial:        isPartial,
		})
		job.hasProgressed = job.hasProgressed || len(job.replacements) > 0
		job.lostSlots = nil
		job.lostFirstStripes = nil
		job.replacements = nil
	}
	return requests
}
