package transfer_test

import (
	"sync"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc/piecetest"
	"github.com/nimbara/nimbara/internal/rpc/transfer"
)

const nearRoundTrip = 5 * time.Millisecond

var nearProfile = nodeProfile{bytesPerSecond: 200 * megabit, roundTrip: nearRoundTrip}

// runWithFrozenHolders connects a scheduler to the first connectedCount of 40 near holders of a small segment, and
// freezes the first 10. timeRead reads that segment from any of the 40.
func runWithFrozenHolders(t *testing.T, connectedCount int, test func(t *testing.T, timeRead func() time.Duration)) {
	runWithFleet(t, 40, []nodeProfile{nearProfile}, func(t *testing.T, cluster *testFleet) {
		stored := cluster.storeSegment(29 << 10)
		scheduler := cluster.newScheduler(nil)
		config := transfer.SessionConfig{IsCustomer: true}
		timeReads(t, scheduler, config, stored.newReads(cluster.holders[:connectedCount], connectedCount)...)
		cluster.setBehavior(0, 10, piecetest.Frozen)
		test(t, func() time.Duration {
			return timeReads(t, scheduler, config, stored.newReads(cluster.holders, ids.RequiredPieces)...)
		})
	})
}

func TestUnknownHoldersSoonReplaceFrozenOnes(t *testing.T) {
	runWithFrozenHolders(t, ids.RequiredPieces, func(t *testing.T, timeRead func() time.Duration) {
		checkAtMost(t, "the read", timeRead(), 20*nearRoundTrip)
	})
}

func TestReadAvoidsAHolderWithAnUnansweredCall(t *testing.T) {
	runWithFleet(t, 2, []nodeProfile{nearProfile, fastProfile}, func(t *testing.T, cluster *testFleet) {
		stored := cluster.storeSegment(29 << 10)
		scheduler := cluster.newScheduler(nil)
		timeReads(t, scheduler, foreground, stored.newReads(cluster.holders, 2)...)
		cluster.setBehavior(0, 1, piecetest.Frozen)
		session := scheduler.NewSession(foreground)
		defer session.Close()
		session.AddWrites(stored.newWrites(cluster.holders[:1])...)
		time.Sleep(100 * time.Millisecond)
		duration := timeReads(t, scheduler, foreground, stored.newReads(cluster.holders, 1)...)
		checkAtMost(t, "the read", duration, 2*fastProfile.roundTrip)
	})
}

func TestSmallReadsBeyondTheDuplicateBudgetDoNotWaitForAStall(t *testing.T) {
	runWithFrozenHolders(t, 40, func(t *testing.T, timeRead func() time.Duration) {
		var reads sync.WaitGroup
		for range 50 {
			reads.Go(func() { checkAtMost(t, "a read", timeRead(), 48*nearRoundTrip) })
		}
		reads.Wait()
	})
}
