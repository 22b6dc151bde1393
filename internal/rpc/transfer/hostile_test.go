package transfer_test

import (
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/model/ids"
)

// trickleBytesPerSecond delivers a chunk often enough that the node never counts as silent.
const trickleBytesPerSecond = 32 << 10

func TestTricklingHoldersBeyondTheDuplicateBudgetAreReplaced(t *testing.T) {
	runWithFleet(t, 60, []nodeProfile{mediumProfile}, func(t *testing.T, cluster *testFleet) {
		stored := cluster.storeSegment(segmentSize)
		scheduler := cluster.newScheduler(nil)
		readSegment := func() time.Duration {
			return timeReads(t, scheduler, foreground, stored.newReads(cluster.holders, ids.RequiredPieces)...)
		}
		readSegment()
		for _, link := range cluster.links[:20] {
			link.setRate(trickleBytesPerSecond)
		}
		checkAtMost(t, "the first read with 20 trickling holders", readSegment(), 3*time.Second)
		checkAtMost(t, "the next read", readSegment(), 2*time.Second)
	})
}

func TestMajorityOfTricklingNodesIsReplaced(t *testing.T) {
	const slowCount = 48
	runWithFleet(t, ids.TotalPieces, []nodeProfile{fastProfile}, func(t *testing.T, cluster *testFleet) {
		stored := cluster.storeSegment(segmentSize)
		for index, link := range cluster.links {
			if index%5 < 3 {
				link.setRate(trickleBytesPerSecond / 4)
			}
		}
		scheduler := cluster.newScheduler(nil)
		duration := timeReads(t, scheduler, foreground, stored.newReads(cluster.holders, ids.RequiredPieces)...)
		checkAtMost(t, "the virtual time of a read with 48 trickling holders", duration, 15*time.Second)
		writes := newSegment(t, 1, segmentSize).newWrites(cluster.holders)
		if stragglerCount := runWrites(t, cluster.newScheduler(nil), writes); stragglerCount < slowCount/2 {
			t.Errorf("%d writes were stragglers, expected most of the %d slow ones", stragglerCount, slowCount)
		}
	})
}

func TestHoldersThatAreAlwaysBusyAreReplaced(t *testing.T) {
	busyProfile := fastProfile
	busyProfile.sendLimit = 1
	profiles := []nodeProfile{busyProfile, mediumProfile, mediumProfile}
	runWithFleet(t, 60, profiles, func(t *testing.T, cluster *testFleet) {
		stored := cluster.storeSegment(4 << 20)
		scheduler := cluster.newScheduler(nil)
		for range 6 {
			duration := timeReads(t, scheduler, foreground, stored.newReads(cluster.holders, ids.RequiredPieces)...)
			checkAtMost(t, "a read with 20 busy holders", duration, time.Second)
			time.Sleep(3 * time.Second)
		}
	})
}
