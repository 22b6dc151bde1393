package transfer_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/rpc/transfer"
)

func TestUnreachableNodeUsesNoBandwidthLease(t *testing.T) {
	runWithFleet(t, 1, []nodeProfile{fastProfile}, func(t *testing.T, cluster *testFleet) {
		stored := cluster.storeSegment(1000)
		scheduler := cluster.newScheduler(nil)
		timeReads(t, scheduler, background, stored.newShareRead(cluster.holders[0]))

		cluster.links[0].epoch.Add(1)
		cluster.links[0].dropsDials.Store(true)
		stalledSession := scheduler.NewSession(background)
		defer stalledSession.Close()
		stalledSession.AddReads(stored.newShareRead(cluster.holders[0]))
		time.Sleep(8 * time.Second) // In virtual time, the probe has failed and the connection is still open.

		var leaseCount atomic.Int64
		session := scheduler.NewSession(transfer.SessionConfig{Admit: func(context.Context, int64) error {
			leaseCount.Add(1)
			return nil
		}})
		defer session.Close()
		session.AddReads(stored.newShareRead(cluster.holders[0]))
		if completeCount := waitForReads(t, session, 1); completeCount != 0 || leaseCount.Load() != 0 {
			t.Errorf("%d reads completed with %d leases, expected a failed read without a lease",
				completeCount, leaseCount.Load())
		}
	})
}
