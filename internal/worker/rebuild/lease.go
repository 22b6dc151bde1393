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
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/proto/repairpb"
)

const (
	// renewInterval is far below ranking.LeaseDuration, so that the byte counters
	// follow the transfers closely.
	renewInterval = 200 * time.Millisecond
	// maxLeasesPerRenewal is within the limit of a RenewLeases request.
	maxLeasesPerRenewal = 1000
	// oversizeFactor is the ratio of a batch's bytes to the current batch limit at
	// which the batch is abandoned, because the bandwidth limit has been lowered.
	oversizeFactor = 16
	// fleetTimeout bounds the wait for the fleet view that a lease requires.
	fleetTimeout = 5 * time.Second
)

// lease is the part of a batch that belongs to one shard.
type lease struct {
	batch          *batch
	shard          ids.ShardID
	id             uint64
	commitDeadline clustertime.Time
	// expiresAt is commitDeadline on the worker's clock. Later transfers would be wasted.
	expiresAt               time.Time
	bytesRead, bytesWritten atomic.Uint64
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
	var calls sync.WaitGroup
	defer calls.Wait()
	poll.RunAtEachTick(ctx, renewInterval, func() {
		trafficByShard := map[ids.ShardID][]*repairpb.Traffic{}
		for _, lease := range worker.leases.listMembers() {
			trafficByShard[lease.shard] = append(trafficByShard[lease.shard], lease.getTraffic())
			worker.abandonIfObsolete(lease)
		}
		for shard, traffic := range trafficByShard {
			for chunk := range slices.Chunk(traffic, maxLeasesPerRenewal) {
				calls.Go(func() {
					// An expired lease costs only duplicate work.
					request := &repairpb.RenewLeasesRequest{Shard: uint32(shard), Leases: chunk}
					if _, err := worker.Coordinator.RenewLeases(ctx, request); err != nil {
						worker.Logger.Debug("cannot renew repair leases", "shard", shard, "error", err)
					}
				})
			}
		}
	})
}

// abandonIfObsolete cancels the batch of lease if the worker should not finish it. Its segments
// are leased again once the lease expires.
func (worker *Worker) abandonIfObsolete(lease *lease) {
	switch {
	case time.Now().After(lease.expiresAt):
		worker.Logger.Warn("repair batch is unfinished at its commit deadline", "shard", lease.shard)
		lease.batch.cancel()
	case worker.Fitness.GetWorkShare() == 0, lease.batch.divisibleBytes/oversizeFactor > worker.getBatchByteLimit():
		lease.batch.cancel()
	}
}

// leaseBatch returns nil if there is no work. It can return both a batch and the
// error of some shards.
func (worker *Worker) leaseBatch(ctx context.Context, request *repairpb.PlanBatchRequest) (*batch, error) {
	plan, err := worker.Coordinator.PlanBatch(ctx, request)
	if err != nil || len(plan.Assignments) == 0 {
		return nil, err
	}
	batch := newBatch(ctx, worker, plan.Assignments)
	jobsByShard := make([][]*job, len(plan.Assignments))
	errs := make([]error, len(plan.Assignments))
	var calls sync.WaitGroup
	for index, assignment := range plan.Assignments {
		calls.Go(func() { jobsByShard[index], errs[index] = batch.leaseJobs(assignment, &batch.leases[index]) })
	}
	calls.Wait()
	batch.jobs = slices.Concat(jobsByShard...)
	return batch, errors.Join(errs...)
}

// leaseJobs leases the segments of assignment, and fills and registers lease.
func (batch *batch) leaseJobs(assignment *repairpb.LeaseSegmentsRequest, lease *lease) ([]*job, error) {
	worker := batch.worker
	response, err := worker.Coordinator.LeaseSegments(batch.ctx, assignment)
	if err != nil || len(response.Records) == 0 {
		return nil, err
	}
	const idSize = len(ids.SegmentID{})
	if len(response.SegmentIds) != idSize*len(response.Records) {
		return nil, fmt.Errorf("lease has %d ID bytes for %d records", len(response.SegmentIds), len(response.Records))
	}
	lease.batch = batch
	lease.shard = ids.ShardID(assignment.Shard)
	lease.id = response.LeaseId
	lease.commitDeadline = clustertime.Time(response.CommitDeadline)
	lease.expiresAt = time.Now().Add(time.Duration(response.CommitWindowMs) * time.Millisecond)
	worker.leases.addMember(lease)

	ctx, cancel := context.WithTimeout(batch.ctx, fleetTimeout)
	defer cancel()
	view, err := fleetwait.WaitForEpoch(ctx, worker.Fleet, fleet.Epoch(response.FleetEpoch))
	if err != nil {
		return nil, err
	}
	assessor := worker.policies.getAssessor(view).LimitRestoredHealth(int(response.MaxRestoredHealth))
	jobs := make([]*job, len(response.Records))
	for index, encoded := range response.Records {
		stored, err := record.NewView(ids.SegmentID(response.SegmentIds[index*idSize:]), encoded)
		if err != nil {
			return nil, err
		}
		jobs[index] = newJob(lease, stored, assessor)
	}
	return jobs, nil
}
