package transfer_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc/piecetest"
	"github.com/nimbara/nimbara/internal/rpc/transfer"
)

func (cluster *testFleet) newThrottledScheduler() *transfer.Scheduler {
	config := cluster.newSchedulerConfig(nil)
	config.ReceivedSize = new(atomic.Int64)
	config.Pool = piecerpc.NewPool(piecerpc.PoolConfig{
		Dial: cluster.network.dialNode, StallTimeout: 10 * time.Second, ReceivedSize: config.ReceivedSize,
	})
	cluster.t.Cleanup(config.Pool.Close)
	return transfer.NewScheduler(config)
}

func TestReadsSucceedOverAVerySlowDownlinkThatDropsPackets(t *testing.T) {
	const size = 100_000
	runWithFleet(t, 80, []nodeProfile{fastProfile}, func(t *testing.T, cluster *testFleet) {
		stored := cluster.storeSegment(size)
		scheduler := cluster.newThrottledScheduler()
		cluster.network.clientDownlink.bytesPerSecond.Store(megabit / 8)
		cluster.network.clientDownlink.dropsChunks.Store(true)
		var downloads sync.WaitGroup
		for range smallSegmentCount {
			reads := stored.newReads(cluster.holders, ids.RequiredPieces)
			downloads.Go(func() { timeReads(t, scheduler, transfer.SessionConfig{IsCustomer: true}, reads...) })
		}
		downloads.Wait()
		checkAtMost(t, "the received size", cluster.getReceivedSize(), smallSegmentCount*size*3/2)

		cluster.network.clientDownlink.bytesPerSecond.Store(0)
		var duration time.Duration
		for range 3 {
			reads := stored.newReads(cluster.holders, ids.RequiredPieces)
			duration = timeReads(t, scheduler, transfer.SessionConfig{IsCustomer: true}, reads...)
		}
		checkAtMost(t, "the duration on the recovered link", duration, 4*fastProfile.roundTrip)
	})
}

func TestSilentNodesDoNotThrottleReads(t *testing.T) {
	runWithFleet(t, 80, []nodeProfile{fastProfile}, func(t *testing.T, cluster *testFleet) {
		reads := cluster.storeSegment(100_000).newReads(cluster.holders, ids.RequiredPieces)
		for _, link := range cluster.links[ids.RequiredPieces:] {
			link.dropsDials.Store(true)
		}
		duration := timeReads(t, cluster.newThrottledScheduler(), transfer.SessionConfig{IsCustomer: true}, reads...)
		checkAtMost(t, "the duration", duration, 6*time.Second)
	})
}

func TestFrozenNodesDoNotThrottleAFastDownlink(t *testing.T) {
	// The round trip of mediumProfile hides the rate of the link, so only its idle periods show that it is free.
	maxDurations := map[nodeProfile]time.Duration{nearProfile: 8 * time.Second, mediumProfile: 16 * time.Second}
	for profile, maxDuration := range maxDurations {
		runWithFleet(t, 80, []nodeProfile{profile}, func(t *testing.T, cluster *testFleet) {
			reads := cluster.storeSegment(200_000).newReads(cluster.holders, ids.RequiredPieces)
			cluster.setBehavior(ids.RequiredPieces, 80-ids.RequiredPieces, piecetest.Frozen)
			scheduler := cluster.newThrottledScheduler()
			duration := timeReads(t, scheduler, transfer.SessionConfig{IsCustomer: true}, reads...)
			checkAtMost(t, "the duration at a round trip of "+profile.roundTrip.String(), duration, maxDuration)
		})
	}
}
