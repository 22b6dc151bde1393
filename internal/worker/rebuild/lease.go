package rebuild

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/fleetwait"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/ranking"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/worker/checkpoint"
	"github.com/nimbara/nimbara/proto/repairpb"
)

const (
	// maxLeasesPerRenewal is within the limit of a RenewLeases request.
	maxLeasesPerRenewal = 1000
	// A worker renews the leases of about renewedShardsPerTick shards in each ranking.LeaseRenewInterval, but each
	// after at most maxRenewalTicks of those. A batch can span all shards, and a call costs as much as a small repair.
	renewedShardsPerTick = 16
	maxRenewalTicks      = 3
	// oversizeFactor is the ratio of a batch's bytes to the current batch limit at
	// which its first jobs are abandoned, because the bandwidth limit has been lowered.
	oversizeFactor = 16
	// fleetTimeout bounds the wait for the fleet view that a lease requires.
	fleetTimeout = 5 * time.Second
	idSize       = len(ids.SegmentID{})
)

// lease is the part of a batch that belongs to one shard.
type lease struct {
	batch   *batch
	shard   ids.ShardID
	id      uint64
	maxRank ranking.Rank
	// commitDeadline is commitWindow after the shard's time of the lease.
	commitDeadline clustertime.Time
	commitWindow   time.Duration
	// maxRestoredHealth is the argument of ranking.Assessor.LimitRestoredHealth for the jobs.
	maxRestoredHealth int
	// urgentThreshold is repair.urgent_threshold at the time of the lease.
	urgentThreshold int
	// plannedBytes is the scheduler's estimate of the lease's transfers. It is 0 unless the segments are injured.
	plannedBytes int64
	// requestDuration is that of LeaseSegments, whether or not it succeeded.
	requestDuration time.Duration
	// isReleased is set once the worker offers the segments to others.
	isReleased atomic.Bool
	// trialEndsAt is zero unless the lease is a takeover.
	trialEndsAt             time.Time
	hasStoredPiece          atomic.Bool
	bytesRead, bytesWritten atomic.Uint64
	// rebuiltLargeCount counts the large segments whose first job has produced pieces.
	rebuiltLargeCount atomic.Int64
	// targetlessCount counts the tasks with segmentTask.isTargetless.
	targetlessCount atomic.Int64
	// segmentIDs has the concatenated IDs, and isCommitted an element for each. That is set once the
	// segment's final result is sent.
	segmentIDs  []byte
	isCommitted []atomic.Bool
	// isRevoked is indexed like isCommitted, and set once the shard has taken the segment from the lease.
	isRevoked []atomic.Bool

	// Only the delivery uses the following fields.
	unfinishedTasks map[ids.SegmentID]*segmentTask
	// uncommittedTasks have a commitDueAt.
	uncommittedTasks []*segmentTask
	// isCommitting orders the commits. A final result that overtook a partial one would have its segment leased again.
	isCommitting bool
	// resentPieces are in resendMarking, and wait for the commit in progress.
	resentPieces []*piece
	// checkpointFiles are removed after the final commit of their segment.
	checkpointFiles map[ids.SegmentID][]checkpoint.File
}

// getCommitDeadline returns the deadline of a write that starts at now, which leaves it at least commitWindow/2. A
// node protects each piece from garbage collection until the deadline in its order, and the shard accepts the receipt
// only until then, so any deadline is safe. It advances in steps, because a commit has one deadline.
func (lease *lease) getCommitDeadline(now time.Time) clustertime.Time {
	return lease.commitDeadline.Add(now.Sub(lease.batch.startedAt).Truncate(lease.commitWindow / 2))
}

// isTrial reports whether the lease is a takeover that has stored no piece.
func (lease *lease) isTrial() bool {
	return !lease.trialEndsAt.IsZero() && !lease.hasStoredPiece.Load()
}

func (lease *lease) getTraffic() *repairpb.Traffic {
	return &repairpb.Traffic{
		LeaseId:      lease.id,
		BytesRead:    lease.bytesRead.Load(),
		BytesWritten: lease.bytesWritten.Load(),
	}
}

// renewLeases runs until ctx is canceled. A shard without a leader delays no other.
func (worker *Worker) renewLeases(ctx context.Context) {
	tickCount := 0
	// renewedTicks has the tickCount of each shard's last renewal.
	renewedTicks := map[ids.ShardID]int{}
	stalls := stallDetector{progressAt: time.Now()}
	poll.RunAtEachTick(ctx, ranking.LeaseRenewInterval, func() {
		allLeases := worker.leases.listMembers()
		worker.isStalled.Store(stalls.addSample(allLeases, worker.isThrottled(), time.Now()) && !worker.Transfers.HasRecentProgress())
		leasesByShard := map[ids.ShardID][]*lease{}
		for _, lease := range allLeases {
			if lease.isTrial() && time.Now().After(lease.trialEndsAt) {
				lease.batch.cancel() // This worker is not much faster than the one that still holds the segments.
			}
			if lease.batch.ctx.Err() == nil && !worker.isSuspended() {
				leasesByShard[lease.shard] = append(leasesByShard[lease.shard], lease)
			}
		}
		tickCount++
		period := min(1+len(leasesByShard)/(renewedShardsPerTick+1), maxRenewalTicks)
		for shard, leases := range leasesByShard {
			if tickCount-renewedTicks[shard] < period {
				continue
			}
			renewedTicks[shard] = tickCount
			worker.startRenewals(ctx, shard, leases)
		}
	})
}

func (worker *Worker) startRenewals(ctx context.Context, shard ids.ShardID, leases []*lease) {
	for chunk := range slices.Chunk(leases, maxLeasesPerRenewal) {
		worker.goroutines.Go(func() {
			// An expired lease costs only duplicate work.
			if err := worker.renewShardLeases(ctx, shard, chunk); err != nil {
				worker.Logger.Debug("cannot renew repair leases", "shard", shard, "error", err)
			}
		})
	}
}

// renewShardLeases also restores the leases that the shard's leader does not know.
func (worker *Worker) renewShardLeases(ctx context.Context, shard ids.ShardID, leases []*lease) error {
	request := &repairpb.RenewLeasesRequest{
		Shard: uint32(shard), IsUnthrottled: !worker.isThrottled(), IsStalled: worker.isStalled.Load(),
	}
	for _, lease := range leases {
		request.Leases = append(request.Leases, lease.getTraffic())
		if lease.isReleased.Load() {
			request.ReleasedLeaseIds = append(request.ReleasedLeaseIds, lease.id)
		}
	}
	response, err := worker.Coordinator.RenewLeases(ctx, request)
	if err != nil {
		return err
	}
	for _, lease := range leases {
		if revokedIDs := response.RevokedSegmentIds[lease.id]; len(revokedIDs) > 0 {
			worker.revokeSegments(lease, revokedIDs)
		}
		for _, losses := range response.Losses {
			if losses.LeaseId == lease.id {
				worker.delivery.postEvent(func() { worker.delivery.addReportedLosses(lease, losses) })
			}
		}
		if !slices.Contains(response.UnknownLeaseIds, lease.id) {
			continue
		}
		restoration := &repairpb.RenewLeasesRequest{Shard: uint32(shard), RestoredLease: lease.newRestoredLease()}
		if _, err := worker.Coordinator.RenewLeases(ctx, restoration); err != nil {
			return err
		}
	}
	return nil
}

func (lease *lease) newRestoredLease() *repairpb.RestoredLease {
	restored := &repairpb.RestoredLease{
		LeaseId: lease.id, WorkerId: uint64(lease.batch.worker.id), MaxRank: uint32(lease.maxRank),
	}
	for index := range lease.isCommitted {
		if !lease.isCommitted[index].Load() && !lease.isRevoked[index].Load() {
			restored.SegmentIds = append(restored.SegmentIds, lease.segmentIDs[index*idSize:][:idSize]...)
		}
	}
	return restored
}

// leaseBatch returns nil if there is no work. It can return both a batch and the
// error of some shards.
func (worker *Worker) leaseBatch(ctx context.Context, request *repairpb.PlanBatchRequest) (*batch, error) {
	plannedAt := time.Now()
	if worker.batchSizer.isPaused(plannedAt) {
		return nil, poll.SleepFor(ctx, admissionPollInterval)
	}
	request.MaxSegments = min(request.MaxSegments, uint32(worker.batchSizer.getSegmentLimit()))
	request.SkippedShards = worker.unreachableShards.listShards(0)
	plan, err := worker.Coordinator.PlanBatch(ctx, request)
	if err != nil {
		return nil, err
	}
	worker.isEmergency.Store(plan.IsEmergency)
	if request.IsUrgentOnly && request.TakeoverAgeMs == 0 {
		plan.Assignments = limitAssignments(plan.Assignments, worker.getUrgentHealthLimit())
	}
	if len(plan.Assignments) == 0 || worker.batchSizer.isPaused(plannedAt) {
		return nil, nil
	}
	batch := newBatch(ctx, worker, plan.Assignments)
	for index, assignment := range plan.Assignments {
		batch.leases[index].plannedBytes = worker.getInjuredBytes(assignment)
		worker.leasingBytes.Add(batch.leases[index].plannedBytes)
	}
	jobsByShard := make([][]*job, len(plan.Assignments))
	errs := make([]error, len(plan.Assignments))
	var calls sync.WaitGroup
	for index, assignment := range plan.Assignments {
		calls.Go(func() { jobsByShard[index], errs[index] = batch.leaseJobs(ctx, assignment, &batch.leases[index]) })
	}
	calls.Wait()
	var segmentCount int
	for _, assignment := range plan.Assignments {
		segmentCount += int(assignment.MaxSegments)
	}
	if worker.batchSizer.recordBatch(segmentCount, batch.leases) {
		// The segments that have arrived are an arbitrary part of the plan. Their reads would take the link from the
		// responses that still fill the connections to the coordinators, and so block every further call.
		clear(jobsByShard)
	}
	for index, jobs := range jobsByShard {
		if len(jobs) == 0 {
			worker.leases.removeMember(&batch.leases[index])
		} else {
			batch.openLeaseCount++
		}
	}
	batch.jobs = slices.Concat(jobsByShard...)
	promotePredictedJobs(batch.jobs)
	return batch, errors.Join(errs...)
}

// getInjuredBytes returns 0 unless assignment is a plan for injured segments.
func (worker *Worker) getInjuredBytes(assignment *repairpb.LeaseSegmentsRequest) int64 {
	view, _ := worker.Fleet.GetView()
	if assignment.TakeoverAgeMs != 0 || int(assignment.MaxRank) >= settings.RepairThreshold.Get(view.Settings) {
		return 0
	}
	return int64(assignment.MaxBytes)
}

// limitAssignments restricts assignments of urgent work, whose rank is its health, to the segments below healthLimit.
func limitAssignments(assignments []*repairpb.LeaseSegmentsRequest, healthLimit int) []*repairpb.LeaseSegmentsRequest {
	if healthLimit == 0 {
		return nil
	}
	for _, assignment := range assignments {
		assignment.MaxRank = min(assignment.MaxRank, uint32(healthLimit-1))
	}
	return assignments
}

// leaseJobs leases the segments of assignment, and fills and registers lease. workerContext is that of Run.
func (batch *batch) leaseJobs(workerContext context.Context, assignment *repairpb.LeaseSegmentsRequest, lease *lease) ([]*job, error) {
	worker := batch.worker
	sentAt := time.Now()
	response, err := worker.Coordinator.LeaseSegments(batch.ctx, assignment)
	lease.requestDuration = time.Since(sentAt)
	worker.leasingBytes.Add(-lease.plannedBytes)
	if err != nil && batch.ctx.Err() == nil && !errors.Is(err, rpcerror.ErrInvalidArgument) {
		worker.skipShard(workerContext, assignment.Shard)
	}
	if err != nil || len(response.Records) == 0 {
		return nil, err
	}
	if len(response.SegmentIds) != idSize*len(response.Records) {
		return nil, fmt.Errorf("lease has %d ID bytes for %d records", len(response.SegmentIds), len(response.Records))
	}
	lease.batch = batch
	lease.shard = ids.ShardID(assignment.Shard)
	lease.id = response.LeaseId
	lease.maxRank = ranking.Rank(assignment.MaxRank)
	lease.plannedBytes = lease.plannedBytes * int64(len(response.Records)) / int64(max(assignment.MaxSegments, 1))
	lease.commitDeadline = clustertime.Time(response.CommitDeadline)
	lease.maxRestoredHealth = int(response.MaxRestoredHealth)
	lease.commitWindow = time.Duration(response.CommitWindowMs) * time.Millisecond
	if response.TrialDurationMs != 0 {
		lease.trialEndsAt = time.Now().Add(time.Duration(response.TrialDurationMs) * time.Millisecond)
	}
	lease.segmentIDs = response.SegmentIds
	lease.isCommitted = make([]atomic.Bool, len(response.Records))
	lease.isRevoked = make([]atomic.Bool, len(response.Records))
	worker.leases.addMember(lease)

	ctx, cancel := context.WithTimeout(batch.ctx, fleetTimeout)
	defer cancel()
	view, err := fleetwait.WaitForEpoch(ctx, worker.Fleet, fleet.Epoch(response.FleetEpoch))
	if err != nil {
		return nil, err
	}
	assessor := worker.policies.getAssessor(view).LimitRestoredHealth(lease.maxRestoredHealth)
	assessor = assessor.WithFailingRegions(worker.getTargetPolicy().failingRegions)
	lease.urgentThreshold = assessor.UrgentThreshold
	jobs := make([]*job, len(response.Records))
	tasks := make(map[ids.SegmentID]*segmentTask, len(jobs))
	for index, encoded := range response.Records {
		stored, err := record.NewView(ids.SegmentID(response.SegmentIds[index*idSize:]), encoded)
		if err != nil {
			return nil, err
		}
		jobs[index] = newFirstJob(lease, index, stored, assessor)
		tasks[stored.GetID()] = jobs[index].task
	}
	worker.delivery.postEvent(func() { lease.unfinishedTasks = tasks })
	leasedSegmentsTotal.Add(float64(len(jobs)))
	return jobs, nil
}
