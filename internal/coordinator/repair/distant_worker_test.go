package repair_test

import (
	"cmp"
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/worker/rebuild"
	"github.com/nimbara/nimbara/proto/repairpb"
)

// leaseTimeout is that of package rebuild.
const leaseTimeout = 2 * time.Second

// coordinatorLink is a worker's route to the coordinators.
type coordinatorLink struct {
	// roundTrip is added to the calls on the path of a repair.
	roundTrip time.Duration
	// losesLease, if set, selects the requests for segments whose responses do not arrive.
	losesLease func(*repairpb.LeaseSegmentsRequest) bool
	// byteLeaseTimeout, if not 0, is the time after which each LeaseBytes fails.
	byteLeaseTimeout time.Duration
	losesLoadReports bool
	refusesTakeovers bool
	// getLeaseDuration, if set, is added to the round trip of a request for segments. A response after leaseTimeout is lost.
	getLeaseDuration func(*repairpb.LeaseSegmentsRequest) time.Duration
}

type distantCoordinator struct {
	rebuild.Coordinator
	coordinatorLink
}

func callWithDelay[Request, Response any](
	ctx context.Context, roundTrip time.Duration, method func(context.Context, Request) (Response, error), request Request,
) (response Response, err error) {
	if roundTrip == 0 {
		return method(ctx, request)
	}
	if err := poll.SleepFor(ctx, roundTrip/2); err != nil {
		return response, err
	}
	if response, err = method(ctx, request); err != nil {
		return response, err
	}
	return response, poll.SleepFor(ctx, roundTrip/2)
}

func (distant distantCoordinator) PlanBatch(ctx context.Context, request *repairpb.PlanBatchRequest,
) (*repairpb.PlanBatchResponse, error) {
	return callWithDelay(ctx, distant.roundTrip, distant.Coordinator.PlanBatch, request)
}

func (distant distantCoordinator) LeaseBytes(ctx context.Context, request *repairpb.LeaseBytesRequest,
) (*repairpb.LeaseBytesResponse, error) {
	if distant.byteLeaseTimeout != 0 {
		return nil, cmp.Or(poll.SleepFor(ctx, distant.byteLeaseTimeout), context.DeadlineExceeded)
	}
	return callWithDelay(ctx, distant.roundTrip, distant.Coordinator.LeaseBytes, request)
}

func (distant distantCoordinator) ReportRepairLoad(ctx context.Context, report *repairpb.RepairLoadReport,
) (*repairpb.RepairLoadResponse, error) {
	if distant.losesLoadReports {
		return nil, context.DeadlineExceeded
	}
	return distant.Coordinator.ReportRepairLoad(ctx, report)
}

func (distant distantCoordinator) LeaseSegments(ctx context.Context, request *repairpb.LeaseSegmentsRequest,
) (*repairpb.LeaseSegmentsResponse, error) {
	if distant.refusesTakeovers && request.TakeoverAgeMs != 0 {
		return &repairpb.LeaseSegmentsResponse{}, nil
	}
	if distant.losesLease != nil && distant.losesLease(request) {
		return nil, cmp.Or(poll.SleepFor(ctx, leaseTimeout), context.DeadlineExceeded)
	}
	response, err := callWithDelay(ctx, distant.roundTrip, distant.Coordinator.LeaseSegments, request)
	if err != nil || distant.getLeaseDuration == nil {
		return response, err
	}
	duration := distant.getLeaseDuration(request)
	if duration >= leaseTimeout {
		return nil, cmp.Or(poll.SleepFor(ctx, leaseTimeout), context.DeadlineExceeded)
	}
	return response, poll.SleepFor(ctx, duration)
}

func (distant distantCoordinator) CommitResults(ctx context.Context, request *repairpb.CommitResultsRequest,
) (*repairpb.CommitResultsResponse, error) {
	return callWithDelay(ctx, distant.roundTrip, distant.Coordinator.CommitResults, request)
}

// The test runs in virtual time, so the load of the machine does not change its rates.
func TestDistantWorkerReachesTheBandwidthLimit(t *testing.T) {
	const limit, interval = 1_000_000, 10 * time.Second
	for name, health := range map[string]int{"urgent": 36, "injured": 50} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T, cluster *virtualCluster) {
				cluster.publishView(nil, map[string]string{"repair.bandwidth_limit": "1MB"})
				cluster.addSegments(400, smallSize, health)
				cluster.coordinatorLink.roundTrip = 700 * time.Millisecond // The worker's 500 ms, and a quorum round of 200 ms.
				cluster.startWorker()
				time.Sleep(interval)
				before, err := cluster.getTotals()
				testcheck.RequireNoError(t, err)
				time.Sleep(interval)
				after, err := cluster.getTotals()
				testcheck.RequireNoError(t, err)
				rate := float64(after.bytesRead+after.bytesWritten-before.bytesRead-before.bytesWritten) / interval.Seconds()
				if rate > limit || rate < 0.8*limit {
					t.Errorf("the rate is %.0f bytes a second, expected 80%% to 100%% of %d", rate, limit)
				}
			})
		})
	}
}

func TestUnreachableShardDelaysNoOtherAndIsReported(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, cluster *virtualCluster) {
		cluster.publishView(nil, map[string]string{"repair.bandwidth_limit": "1MB"})
		cluster.addSegments(40, smallSize, 36)
		cluster.addSegments(40, smallSize, 40)
		var isReachable atomic.Bool
		cluster.coordinatorLink.losesLease = func(request *repairpb.LeaseSegmentsRequest) bool {
			return request.Shard == 0 && !isReachable.Load()
		}
		cluster.startWorker()
		time.Sleep(20 * time.Second)
		totals, err := cluster.getTotals()
		testcheck.RequireNoError(t, err)
		if shardCount := cluster.worker.GetUnreachableShardCount(); totals.queued != 40 || shardCount != 1 {
			t.Errorf("%d segments are queued and %d shards unreachable, expected the 40 of 1 shard", totals.queued, shardCount)
		}
		isReachable.Store(true)
		cluster.waitUntilRepaired()
	})
}

func TestWorkerOnASlowLinkLeasesBatchesThatArriveInTime(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, cluster *virtualCluster) {
		cluster.addSegments(400, smallSize, 36)
		cluster.coordinatorLink.losesLease = func(request *repairpb.LeaseSegmentsRequest) bool { return request.MaxSegments > 100 }
		cluster.startWorker()
		cluster.waitUntilRepaired()
	})
}

// isOrderLostWithFirstResponse repairs lowCount segments and a sixth as many healthier ones. The first response of shard 0 is
// lost, and that of shard 1 is slow. It reports whether a healthier segment was committed before any of shard 0.
func (cluster *virtualCluster) isOrderLostWithFirstResponse(lowCount int) bool {
	const segmentSize = 1000
	cluster.addSegments(lowCount, segmentSize, 36)
	cluster.addSegments(lowCount/6, segmentSize, 40)
	isHealthier := map[ids.SegmentID]bool{}
	for _, added := range cluster.uploads[lowCount:] {
		isHealthier[added.id] = true
	}
	var hasResponded [shardCount]atomic.Bool
	cluster.coordinatorLink.roundTrip = 200 * time.Millisecond
	cluster.coordinatorLink.getLeaseDuration = func(request *repairpb.LeaseSegmentsRequest) time.Duration {
		if hasResponded[request.Shard].Swap(true) {
			return 0
		}
		return []time.Duration{leaseTimeout, leaseTimeout * 3 / 4}[request.Shard]
	}
	var hasCommittedLostShard, isOrderLost atomic.Bool
	cluster.setCommitHook(func(_ context.Context, request *repairpb.CommitResultsRequest) error {
		if request.Shard == 0 {
			hasCommittedLostShard.Store(true)
		}
		for _, result := range request.Results {
			if isHealthier[ids.SegmentID(result.SegmentId)] && !hasCommittedLostShard.Load() {
				isOrderLost.Store(true)
			}
		}
		return nil
	})
	time.Sleep(2 * time.Second) // Both shards report their work, so that the first batch has all of it.
	cluster.startWorker()
	cluster.waitUntil("a segment of shard 0 is committed", func(totals) bool { return hasCommittedLostShard.Load() })
	return isOrderLost.Load()
}

func TestSegmentsOfALostResponsePrecedeHealthierOnesOfALargeBatch(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes over 10 s with the race detector")
	}
	runInVirtualTime(t, func(t *testing.T, cluster *virtualCluster) {
		// The five lease loops start again with 64 segments each, which is fewer than these.
		if cluster.isOrderLostWithFirstResponse(480) {
			t.Error("a segment with a health of 40 was committed before any of shard 0, expected those with 36 first")
		}
	})
}

func TestUrgentRepairIsTakenOverFromAWorkerThatCannotUseTheLimit(t *testing.T) {
	const health = 36
	for name, link := range map[string]coordinatorLink{
		"unused byte leases":    {byteLeaseTimeout: time.Second},
		"unreachable scheduler": {byteLeaseTimeout: time.Minute, losesLoadReports: true},
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(_ *testing.T, cluster *virtualCluster) {
				// The reads take about 2 s. A worker that waits for this limit is exempt from takeovers for 45 s.
				cluster.publishView(nil, map[string]string{"repair.bandwidth_limit": "1MB"})
				cluster.addSegments(1, 1<<20, health)
				cluster.coordinatorLink = link
				cluster.startWorker()
				cluster.waitUntil("the first worker has the lease", func(sum totals) bool { return sum.leased == 1 })
				cluster.coordinatorLink = coordinatorLink{}
				cluster.startWorker()
				time.Sleep(30 * time.Second)
				cluster.checkLowestHealth(health + 1)
			})
		})
	}
}
