package repair_test

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
	"github.com/nimbara/nimbara/proto/repairpb"
)

func TestOnlyASaturatedWorkerReleasesItsBacklog(t *testing.T) {
	const segmentCount = 24
	// The slow worker needs over a minute.
	const duration = 15 * time.Second
	for _, isSaturated := range []bool{true, false} {
		runInVirtualTime(t, func(t *testing.T, cluster *virtualCluster) {
			cluster.areWorkersSaturated.Store(isSaturated)
			cluster.coordinatorLink.refusesTakeovers = true
			cluster.addSegments(segmentCount, mediumSize, 45)
			cluster.startWorkerWithPool(piecerpc.PoolConfig{
				StallTimeout: time.Hour,
				Dial: func(ctx context.Context, _, address string) (net.Conn, error) {
					connection, err := cluster.listenersByAddress[address].DialContext(ctx)
					return &slowConnection{Conn: connection, ctx: t.Context(), bytesPerSecond: 4 << 10}, err
				},
			})
			cluster.waitUntil("the slow worker has every lease", func(sum totals) bool { return sum.leased == segmentCount })
			cluster.startWorker()
			time.Sleep(duration)
			cluster.waitUntil("the shards report", func(sum totals) bool {
				if isHalfSafe := sum.belowThreshold <= segmentCount/2; isHalfSafe != isSaturated {
					t.Errorf("totals are %+v after %v with isSaturated=%t, expected half of the segments safe only with saturation",
						sum, duration, isSaturated)
				}
				return true
			})
			for _, added := range cluster.uploads {
				_, err := cluster.verifySegment(added)
				testcheck.RequireNoError(t, err)
			}
		})
	}
}

func TestIdleWorkerTakesOverSmallRepairsFromAStalledOne(t *testing.T) {
	const segmentCount = 20
	// A takeover by age alone needs a minute.
	const maxDuration = 8 * time.Second
	runInVirtualTime(t, func(t *testing.T, cluster *virtualCluster) {
		cluster.addSegments(segmentCount, smallSize, 45)
		var stalledLeases sync.Map
		var isStalling atomic.Bool
		isStalling.Store(true)
		// The first worker renews its leases, and never completes a commit.
		cluster.setCommitHook(func(ctx context.Context, request *repairpb.CommitResultsRequest) error {
			if isStalling.Load() {
				stalledLeases.Store(request.Lease.LeaseId, true)
			}
			if _, isStalled := stalledLeases.Load(request.Lease.LeaseId); isStalled {
				<-ctx.Done()
			}
			return ctx.Err()
		})
		cluster.startWorker()
		cluster.waitUntil("the first worker has every lease", func(sum totals) bool { return sum.leased == segmentCount })
		time.Sleep(2 * time.Second)
		isStalling.Store(false)
		startedAt := time.Now()
		cluster.startWorker()
		cluster.waitUntilRepaired()
		if duration := time.Since(startedAt); duration > maxDuration {
			t.Errorf("the repair took %v, expected at most %v", duration, maxDuration)
		}
		cluster.checkPieces(ids.TotalPieces)
	})
}

func TestIdleWorkerTakesOverLargeRepairsFromOneWithoutTraffic(t *testing.T) {
	// A takeover by age alone needs a minute.
	const segmentCount, maxDuration = 2, 20 * time.Second
	runInVirtualTime(t, func(t *testing.T, cluster *virtualCluster) {
		cluster.addSegments(segmentCount, largeSize, 45)
		cluster.startWorkerWithPool(piecerpc.PoolConfig{
			StallTimeout: time.Hour, DialTimeout: time.Hour,
			Dial: func(ctx context.Context, _, _ string) (net.Conn, error) {
				<-ctx.Done()
				return nil, ctx.Err()
			},
		})
		cluster.waitUntil("the first worker has every lease", func(sum totals) bool { return sum.leased == segmentCount })
		cluster.startWorker()
		time.Sleep(maxDuration)
		cluster.checkPieces(ids.TotalPieces)
	})
}
