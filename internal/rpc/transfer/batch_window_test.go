package transfer_test

import (
	"context"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc/piecetest"
	"github.com/nimbara/nimbara/internal/rpc/transfer"
)

func TestBatchWindowBoundsSmallCallsUntilTheirNodesAreLate(t *testing.T) {
	const nodeCount, readCount, windowCallCount = 8, 600, 512
	runWithFleet(t, nodeCount, []nodeProfile{fastProfile}, func(t *testing.T, cluster *testFleet) {
		stored := cluster.storeSegment(1000)
		coreCount := runtime.GOMAXPROCS(1)
		scheduler := cluster.newScheduler(nil)
		runtime.GOMAXPROCS(coreCount)
		cluster.setBehavior(0, nodeCount, piecetest.Frozen)
		var sentCount atomic.Int64
		session := scheduler.NewSession(transfer.SessionConfig{
			Priority: piecerpc.Background, MaxCallSize: 1,
			Admit: func(context.Context, int64) error {
				sentCount.Add(1)
				return nil
			},
		})
		defer session.Close()
		var reads []*transfer.Read
		for index := range readCount {
			reads = append(reads, stored.newShareRead(cluster.holders[index%nodeCount]))
		}
		session.AddReads(reads...)
		for _, step := range []struct {
			delay         time.Duration
			expectedCount int64
		}{{150 * time.Millisecond, windowCallCount}, {time.Second, readCount}} {
			time.Sleep(step.delay) // The time is virtual.
			if actual := sentCount.Load(); actual != step.expectedCount {
				t.Errorf("%d calls were sent after a further %s, expected %d", actual, step.delay, step.expectedCount)
			}
		}
		cluster.setBehavior(0, nodeCount, piecetest.Honest)
		if completeCount := waitForReads(t, session, readCount); completeCount != readCount {
			t.Errorf("%d reads are complete, expected %d", completeCount, readCount)
		}
	})
}
