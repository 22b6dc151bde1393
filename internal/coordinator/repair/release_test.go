package repair_test

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
)

func TestOnlyASaturatedWorkerReleasesItsBacklog(t *testing.T) {
	const segmentCount = 24
	// The slow worker needs over a minute, and duration is below the age for a takeover.
	const duration = 15 * time.Second
	for _, isSaturated := range []bool{true, false} {
		runInVirtualTime(t, func(t *testing.T, cluster *virtualCluster) {
			cluster.areWorkersSaturated.Store(isSaturated)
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
