package rebuild

import (
	"cmp"
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/ranking"
	"github.com/nimbara/nimbara/internal/model/record"
)

const (
	// minReleaseAge is the time that a job spends in phaseWriting before it may release its segment.
	minReleaseAge = 4 * time.Second
	// A job releases its segment to one that can store minReleaseGain times its pending pieces. If the worker's own
	// link or the bandwidth limit is slow, most pieces are pending, and a second job would only repeat them.
	minReleaseGain = 2
	// minCancelHealth is the lowest health at which a job cancels its stragglers, however low the thresholds are,
	// unless it is preempted.
	minCancelHealth = 60
	// Pending writes are overdue after minReleaseAge plus overdueDelayFactor times the mean delay of the job's receipts.
	overdueDelayFactor = 4
)

// releaseDelayedJobs ends the leases of the repairs whose last writes delay other work. It returns those jobs, whose
// results the caller must commit. A shard revokes the lease of a move itself. A repair that keeps its lease may get
// unsent outputs.
func (group *jobGroup) releaseDelayedJobs(now time.Time) (releasedJobs []*job) {
	view, _ := group.worker.Fleet.GetView()
	for _, job := range group.jobs {
		group.removeEndedTransfers(job, now)
		group.updatePreemptibility(job, now)
		group.preemptReleasedJob(job, view, now)
		if !job.isReleasable(now) || group.isCommitting(job.lease) {
			continue
		}
		assessor := group.worker.policies.getAssessor(view).LimitRestoredHealth(job.lease.maxRestoredHealth)
		assessment := job.assessProgress(assessor)
		isRepaired := assessment.Action == ranking.ActionNone &&
			assessment.Counts.Health >= max(minCancelHealth, assessor.Threshold, assessor.BackgroundThreshold)
		switch {
		case group.confirmPreemption(job, assessment.Counts.Health, view.Nodes, now):
			group.cancelWrites(job)
		case job.isPlanObsolete(&assessment):
			// The writes continue, because they may still end before those of the next job.
		case isRepaired && job.hasOnlyStragglers():
			// They would accumulate in memory, since the released job no longer limits the backlog.
			group.cancelWrites(job)
		default:
			if job.requestGainedTargets(&assessment) {
				group.writableJobs[job] = struct{}{}
			}
			continue
		}
		job.isReleased = true
		var usefulBytes int64
		if job.countOutputs(outputStored) > 0 {
			usefulBytes = job.transferBytes
		}
		group.backlog.removeWork(ranking.Load{SegmentCount: 1, ByteCount: job.transferBytes}, usefulBytes, now)
		releasedJobs = append(releasedJobs, job)
	}
	return releasedJobs
}

// preemptReleasedJob applies confirmPreemption to the writes that continue after their plan has become obsolete.
func (group *jobGroup) preemptReleasedJob(job *job, view fleet.View, now time.Time) {
	if !job.isReleased || !job.isPreemptible || job.phase != phaseWriting {
		return
	}
	assessment := job.assessProgress(group.worker.policies.getAssessor(view))
	if group.confirmPreemption(job, assessment.Counts.Health, view.Nodes, now) {
		group.cancelWrites(job)
	}
}

func (group *jobGroup) cancelWrites(job *job) {
	for _, write := range job.writes {
		group.session.CancelWrite(write)
	}
}

// removeEndedTransfers leaves only the pending pieces of an injured segment in the backlog once all are stragglers or
// overdue. The backlog would otherwise admit segments at the rate of the slowest target. The backlogs of moves and of
// background work also bound their memory, so they keep whole jobs.
func (group *jobGroup) removeEndedTransfers(job *job, now time.Time) {
	if !job.isInjured() || job.isReleased || job.phase != phaseWriting {
		return
	}
	if !job.hasOnlyStragglers() && !job.hasOnlyOverdueWrites(now) {
		return
	}
	job.isStraggling = true
	endedBytes := job.transferBytes - int64(job.countOutputs(outputSent))*int64(job.layout.PieceLength)
	job.transferBytes -= endedBytes
	group.backlog.removeWork(ranking.Load{ByteCount: endedBytes}, endedBytes, now)
}

// requestGainedTargets marks one pending output of an urgent segment as unsent for each target that the segment has
// gained since the job's plan, and reports whether it has marked any. The first receipt of a piece cancels its other
// writes. A session reports a straggler only once, and only if it has stalled or most other writes have ended.
func (job *job) requestGainedTargets(assessment *ranking.Assessment) bool {
	// The TargetCount of a fleet with ample targets does not fall with each stored piece.
	if assessment.Priority != ranking.PriorityUrgent || job.plan.TargetCount >= ids.TotalPieces {
		return false
	}
	gainedCount := assessment.TargetCount + job.countOutputs(outputStored) - job.plan.TargetCount
	if gainedCount <= job.requestedTargetCount {
		return false
	}
	var pending []*output
	for output := range job.allOutputs {
		if output.state == outputSent {
			pending = append(pending, output)
		}
	}
	slices.SortFunc(pending, func(left, right *output) int { return cmp.Compare(left.writeCount, right.writeCount) })
	for _, output := range pending[:min(len(pending), gainedCount-job.requestedTargetCount)] {
		output.state = outputUnsent
		output.target = nil
	}
	job.requestedTargetCount = gainedCount
	return len(pending) > 0
}

func (job *job) isReleasable(now time.Time) bool {
	isRepair := job.plan.Action != ranking.ActionMove && !job.hasFallback()
	return isRepair && !job.isReleased && job.phase == phaseWriting && now.Sub(job.writingSince) >= minReleaseAge
}

// assessProgress assesses the segment as it is once the job's stored pieces are committed.
func (job *job) assessProgress(assessor *ranking.Assessor) ranking.Assessment {
	slots := job.getCurrentSlots()
	return assessor.AssessSlots(&slots, job.record.GetFlags())
}

// getCurrentSlots returns the slots of the record with the job's stored pieces and the losses that it has found.
func (job *job) getCurrentSlots() record.Slots {
	slots := job.record.ToSegment().Slots
	for number, isLost := range job.isFoundLost {
		slots[number].Lost = slots[number].Lost || isLost
	}
	for output := range job.allOutputs {
		if output.state == outputStored {
			slots[output.number] = record.Slot{Alias: output.target.Alias}
		}
	}
	return slots
}

// isPlanObsolete reports whether the segment has lost health or gained targets since the job's plan, and a new job
// would restore much more. Without such a change, the new job would wait for the same targets.
func (job *job) isPlanObsolete(assessment *ranking.Assessment) bool {
	storedCount := job.countOutputs(outputStored)
	pendingCount := job.countOutputs(outputUnsent) + job.countOutputs(outputSent)
	writableCount := min(assessment.WriteCount, assessment.TargetCount)
	hasLostHealth := assessment.Counts.Health < job.plan.Counts.Health+storedCount
	hasGainedTargets := writableCount > min(job.plan.WriteCount, job.plan.TargetCount)-storedCount
	return assessment.Action == ranking.ActionRepair && (hasLostHealth || hasGainedTargets) &&
		writableCount >= minReleaseGain*pendingCount
}

// hasOnlyStragglers reports whether the job has stored a piece, and each pending one is a straggler without
// another target.
func (job *job) hasOnlyStragglers() bool {
	for output := range job.allOutputs {
		if !output.hasEnded() && (output.state != outputSent || output.target != nil) {
			return false
		}
	}
	return job.countOutputs(outputStored) > 0
}

// hasOnlyOverdueWrites reports whether the job has stored a piece, and each pending one has taken much longer than the
// stored ones. A session reports no straggler while most of its writes are pending. If the worker's own link or the
// bandwidth limit is slow, the receipts are late too, so no write is overdue.
func (job *job) hasOnlyOverdueWrites(now time.Time) bool {
	storedCount := job.countOutputs(outputStored)
	if storedCount == 0 || job.countOutputs(outputUnsent) > 0 {
		return false
	}
	meanDelay := job.receiptDelaySum / time.Duration(storedCount)
	return now.Sub(job.writingSince) >= minReleaseAge+overdueDelayFactor*meanDelay
}
