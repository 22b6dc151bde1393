package rebuild

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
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
	"github.com/nimbara/nimbara/proto/repairpb"
)

const (
	// renewInterval is far below ranking.LeaseDuration, so that the byte counters
	// follow the transfers closely.
	renewInterval = 200 * time.Millisecond
	// oversizeFactor is the ratio of a batch's bytes to the current batch limit at
	// which the batch is abandoned, because the bandwidth limit has been lowered.
	oversizeFactor = 16
	// fleetTimeout bounds the wait for the fleet view that a lease requires.
	fleetTimeout = 5 * time.Second
)

// lease is the part of a batch that belongs to one shard.
type lease struct {
	batch                   *batch
	shard                   ids.ShardID
	id                      uint64
	commitDeadline          clustertime.Time
	bytesRead, bytesWritten atomic.Uint64
}

func (held *lease) getTraffic() *repairpb.Traffic {
	return &repairpb.Traffic{LeaseId: held.id, BytesRead: held.bytesRead.Load(), BytesWritten: held.bytesWritten.Load()}
}

// leaseRegistry is the set of leases to renew.
type leaseRegistry struct {
	mutex  sync.Mutex
	leases map[*lease]struct{}
}

func (registry *leaseRegistry) addLease(held *lease) {
	registry.mutex.Lock()
	defer registry.mutex.Unlock()
	if registry.leases == nil {
		registry.leases = map[*lease]struct{}{}
	}
	registry.leases[held] = struct{}{}
}

func (registry *leaseRegistry) removeBatch(finished *batch) {
	registry.mutex.Lock()
	defer registry.mutex.Unlock()
	for held := range registry.leases {
		if held.batch == finished {
			delete(registry.leases, held)
		}
	}
}

func (registry *leaseRegistry) groupByShard() map[ids.ShardID][]*lease {
	registry.mutex.Lock()
	defer registry.mutex.Unlock()
	groups := map[ids.ShardID][]*lease{}
	for held := range registry.leases {
		groups[held.shard] = append(groups[held.shard], held)
	}
	return groups
}

// renewLeases runs until ctx is canceled. A shard without a leader delays no other.
func (worker *Worker) renewLeases(ctx context.Context) {
	var calls sync.WaitGroup
	defer calls.Wait()
	for poll.SleepFor(ctx, renewInterval) == nil {
		byteLimit := worker.getBatchByteLimit()
		for shard, leases := range worker.leases.groupByShard() {
			request := &repairpb.RenewLeasesRequest{Shard: uint32(shard)}
			for _, held := range leases {
				request.Leases = append(request.Leases, held.getTraffic())
				if held.batch.divisibleBytes/oversizeFactor > byteLimit {
					held.batch.cancel()
				}
			}
			calls.Go(func() {
				// An expired lease costs only duplicate work.
				if _, err := worker.Coordinator.RenewLeases(ctx, request); err != nil {
					worker.Logger.Debug("cannot renew repair leases", "shard", shard, "error", err)
				}
			})
		}
	}
}

// leaseBatch returns nil if there is no work. It can return both a batch and the
// error of some shards.
func (worker *Worker) leaseBatch(ctx context.Context) (*batch, error) {
	byteLimit := worker.getBatchByteLimit()
	plan, err := worker.Coordinator.PlanBatch(ctx, &repairpb.PlanBatchRequest{MaxSegments: maxBatchSegments, MaxBytes: uint64(byteLimit)})
	if err != nil || len(plan.Assignments) == 0 {
		return nil, err
	}
	leased := &batch{worker: worker, targetSeed: rand.Uint64()}
	leased.ctx, leased.cancel = context.WithCancel(ctx)
	if len(plan.Assignments) > 1 || plan.Assignments[0].MaxSegments > 1 {
		for _, assignment := range plan.Assignments {
			leased.divisibleBytes += int64(assignment.MaxBytes)
		}
	}
	responses := make([]*repairpb.LeaseSegmentsResponse, len(plan.Assignments))
	leases := make([]*lease, len(plan.Assignments))
	errs := make([]error, len(plan.Assignments))
	var calls sync.WaitGroup
	for index, assignment := range plan.Assignments {
		calls.Go(func() {
			response, err := worker.Coordinator.LeaseSegments(ctx, assignment)
			if responses[index], errs[index] = response, err; len(response.GetRecords()) > 0 {
				leases[index] = &lease{
					batch: leased, shard: ids.ShardID(assignment.Shard),
					id: response.LeaseId, commitDeadline: clustertime.Time(response.CommitDeadline),
				}
				worker.leases.addLease(leases[index])
			}
		})
	}
	calls.Wait()
	if err := leased.addJobs(leases, responses); err != nil || len(leased.jobs) == 0 {
		leased.close()
		return nil, errors.Join(append(errs, err)...)
	}
	return leased, errors.Join(errs...)
}

func (leased *batch) addJobs(leases []*lease, responses []*repairpb.LeaseSegmentsResponse) error {
	var epoch fleet.Epoch
	for _, response := range responses {
		epoch = max(epoch, fleet.Epoch(response.GetFleetEpoch()))
	}
	ctx, cancel := context.WithTimeout(leased.ctx, fleetTimeout)
	defer cancel()
	view, err := fleetwait.WaitForEpoch(ctx, leased.worker.Fleet, epoch)
	if err != nil {
		return err
	}
	assessor := ranking.NewAssessor(view)
	const idSize = len(ids.SegmentID{})
	for index, response := range responses {
		if len(response.GetSegmentIds()) != idSize*len(response.GetRecords()) {
			return fmt.Errorf("lease has %d ID bytes for %d records", len(response.SegmentIds), len(response.Records))
		}
		for recordIndex, encoded := range response.GetRecords() {
			stored, err := record.NewView(ids.SegmentID(response.SegmentIds[recordIndex*idSize:]), encoded)
			if err != nil {
				return fmt.Errorf("decode leased record: %w", err)
			}
			leased.jobs = append(leased.jobs, newJob(leases[index], stored, assessor))
		}
	}
	return nil
}
