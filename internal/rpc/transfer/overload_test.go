package transfer_test

import (
	"sync"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc/piecetest"
	"github.com/nimbara/nimbara/internal/rpc/transfer"
)

func (cluster *testFleet) countDials() (dialCount int64) {
	for _, link := range cluster.links {
		dialCount += link.dialCount.Load()
	}
	return dialCount
}

func (cluster *testFleet) countGets() (getCount int64) {
	for _, node := range cluster.nodes {
		getCount += node.GetCount.Load()
	}
	return getCount
}

// runWithConnectedFleet has a scheduler with a connection to each of 80 holders of a small segment.
func runWithConnectedFleet(t *testing.T, test func(*testing.T, *testFleet, *testSegment, *transfer.Scheduler)) {
	runWithFleet(t, ids.TotalPieces, []nodeProfile{fastProfile}, func(t *testing.T, cluster *testFleet) {
		stored := cluster.storeSegment(29 << 10)
		config := cluster.newSchedulerConfig(nil)
		config.MinTransferCount = 1000 // The process's own link admits every call.
		scheduler := transfer.NewScheduler(config)
		timeReads(t, scheduler, foreground, stored.newReads(cluster.holders, ids.TotalPieces)...)
		test(t, cluster, stored, scheduler)
	})
}

func TestOverloadedNodesAreProbedAtABoundedRate(t *testing.T) {
	runWithConnectedFleet(t, func(t *testing.T, cluster *testFleet, stored *testSegment, scheduler *transfer.Scheduler) {
		for _, link := range cluster.links {
			link.acceptDelay.Store(int64(3 * time.Second))
		}
		cluster.setBehavior(0, ids.TotalPieces, piecetest.Frozen)
		previousCount := cluster.countDials()
		session := scheduler.NewSession(foreground)
		defer session.Close()
		session.AddReads(stored.newReads(cluster.holders, ids.TotalPieces)...)
		time.Sleep(6 * time.Second)
		cluster.setBehavior(0, ids.TotalPieces, piecetest.Honest)
		waitForReads(t, session, 1)
		// Two rounds of 8 probes have started, and the first has led to 8 replacements.
		checkAtMost(t, "the number of dials", cluster.countDials()-previousCount, 24)
	})
}

func TestConnectionsThatWereAllDroppedAreReplacedTogether(t *testing.T) {
	runWithConnectedFleet(t, func(t *testing.T, cluster *testFleet, stored *testSegment, scheduler *transfer.Scheduler) {
		for _, link := range cluster.links {
			link.epoch.Add(1)
		}
		duration := timeReads(t, scheduler, foreground, stored.newReads(cluster.holders, ids.TotalPieces)...)
		checkAtMost(t, "the read", duration, 3*time.Second)
	})
}

func TestDroppedConnectionIsReplacedWhileARegionIsCutOff(t *testing.T) {
	runWithConnectedFleet(t, func(t *testing.T, cluster *testFleet, stored *testSegment, scheduler *transfer.Scheduler) {
		for _, link := range cluster.links[1:] {
			link.epoch.Add(1)
			link.dropsDials.Store(true)
		}
		session := scheduler.NewSession(foreground)
		defer session.Close()
		session.AddReads(stored.newReads(cluster.holders[1:], ids.TotalPieces-1)...)
		time.Sleep(time.Second)
		cluster.links[0].epoch.Add(1)
		// The read waits for one round of probes to time out.
		checkAtMost(t, "the read", timeReads(t, scheduler, foreground, stored.newShareRead(cluster.holders[0])), 7*time.Second)
	})
}

func TestReadsFromAnOverloadedFleetAreRarelyDuplicated(t *testing.T) {
	const readCount = 100
	runWithConnectedFleet(t, func(t *testing.T, cluster *testFleet, stored *testSegment, scheduler *transfer.Scheduler) {
		for _, link := range cluster.links {
			link.fromNode.enqueueBytes(int(fastProfile.bytesPerSecond) * 19 / 10) // Every response waits for 1.9 s.
		}
		previousCount := cluster.countGets()
		var reads sync.WaitGroup
		for range readCount {
			reads.Go(func() {
				timeReads(t, scheduler, foreground, stored.newReads(cluster.holders, ids.RequiredPieces)...)
			})
		}
		reads.Wait()
		checkAtMost(t, "the number of gets", cluster.countGets()-previousCount, readCount*ids.RequiredPieces*3/2)
	})
}
