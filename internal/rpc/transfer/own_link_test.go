package transfer_test

import (
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/transfer"
)

const (
	smallSegmentSize  = 400_000
	smallSegmentCount = 16
)

func TestSmallWritesSucceedOverASlowUplink(t *testing.T) {
	checkSmallWritesOverASlowUplink(t, 0, func(t *testing.T, scheduler *transfer.Scheduler, writes []*transfer.Write) {
		runWrites(t, scheduler, writes)
	})
}

// Until their timeout, the calls cannot distinguish this outage from silent nodes.
func TestSmallWritesSurviveAShortOutageOfASlowUplink(t *testing.T) {
	checkSmallWritesOverASlowUplink(t, 7, func(_ *testing.T, scheduler *transfer.Scheduler, writes []*transfer.Write) {
		runWritesWithoutCancellation(scheduler, writes)
	})
}

func checkSmallWritesOverASlowUplink(
	t *testing.T, outageSeconds int, sendWrites func(*testing.T, *transfer.Scheduler, []*transfer.Write),
) {
	runWithFleet(t, 80, []nodeProfile{fastProfile}, func(t *testing.T, cluster *testFleet) {
		scheduler := cluster.newScheduler(nil)
		runWrites(t, scheduler, newSegment(t, smallSegmentCount, 1).newWrites(cluster.holders))
		cluster.network.extraQueueDelay.Store(int64(time.Minute))
		cluster.network.clientUplink.bytesPerSecond.Store(2 * megabit)
		cluster.network.clientUplink.enqueueBytes(outageSeconds * 2 * megabit)
		var uploads sync.WaitGroup
		var allWrites []*transfer.Write
		for index := range smallSegmentCount {
			writes := newSegment(t, index, smallSegmentSize).newWrites(cluster.holders)
			allWrites = append(allWrites, writes...)
			uploads.Go(func() { sendWrites(t, scheduler, writes) })
		}
		uploads.Wait()
		requireOutcome(t, allWrites, transfer.OutcomeOK)
	})
}

func TestSmallReadsAreNotRepeatedOverASlowDownlink(t *testing.T) {
	runWithFleet(t, 80, []nodeProfile{fastProfile}, func(t *testing.T, cluster *testFleet) {
		stored := cluster.storeSegment(smallSegmentSize)
		scheduler := cluster.newScheduler(nil)
		runWrites(t, scheduler, newSegment(t, 1, 1).newWrites(cluster.holders))
		cluster.network.extraQueueDelay.Store(int64(time.Minute))
		cluster.network.clientDownlink.bytesPerSecond.Store(megabit / 2)
		var downloads sync.WaitGroup
		for range smallSegmentCount {
			reads := stored.newReads(cluster.holders, ids.RequiredPieces)
			downloads.Go(func() { timeReads(t, scheduler, transfer.SessionConfig{}, reads...) })
		}
		downloads.Wait()
		checkAtMost(t, "the received size", cluster.getReceivedSize(), smallSegmentCount*smallSegmentSize*5/4)
	})
}

func runWritesWithoutCancellation(scheduler *transfer.Scheduler, writes []*transfer.Write) {
	session := scheduler.NewSession(transfer.SessionConfig{})
	defer session.Close()
	session.AddWrites(writes...)
	for endedCount := 0; endedCount < len(writes); {
		<-session.Ready()
		endedCount += len(session.TakeEvents().Writes)
	}
}

func TestPutsToSilentNodesTimeOutConcurrently(t *testing.T) {
	runWithFleet(t, 80, []nodeProfile{fastProfile}, func(t *testing.T, cluster *testFleet) {
		scheduler := cluster.newScheduler(nil)
		runWrites(t, scheduler, newSegment(t, 1, 1).newWrites(cluster.holders))
		for _, link := range cluster.links {
			link.epoch.Add(1)
			link.dropsDials.Store(true)
		}
		writes := newSegment(t, 0, segmentSize).newWrites(cluster.holders)
		startedAt := time.Now()
		runWritesWithoutCancellation(scheduler, writes)
		requireOutcome(t, writes, transfer.OutcomeUnanswered)
		// The first put may be in the buffers of a slow uplink for 40 s. Its timeout and one dial follow.
		checkAtMost(t, "the duration", time.Since(startedAt), time.Minute)
	})
}

// timeSmallCallsToSilentNodes returns the time until the reads or the writes of a small segment have failed.
func timeSmallCallsToSilentNodes(t *testing.T, isRead bool) (duration time.Duration) {
	runWithFleet(t, 80, []nodeProfile{fastProfile}, func(t *testing.T, cluster *testFleet) {
		stored := cluster.storeSegment(450_000)
		scheduler := cluster.newScheduler(nil)
		runWrites(t, scheduler, newSegment(t, 1, 1).newWrites(cluster.holders))
		for _, link := range cluster.links {
			link.epoch.Add(1)
			link.dropsDials.Store(true)
		}
		startedAt := time.Now()
		if isRead {
			scheduler.RunReads(t.Context(), foreground, stored.newReads(cluster.holders, ids.RequiredPieces)...)
		} else {
			runWritesWithoutCancellation(scheduler, stored.newWrites(cluster.holders))
		}
		duration = time.Since(startedAt)
	})
	return duration
}

func TestSmallCallsToSilentNodesTimeOutConcurrently(t *testing.T) {
	for _, isRead := range []bool{false, true} {
		// The first calls have the pool's StallTimeout and 4 s for retransmissions. One more timeout follows.
		checkAtMost(t, "the duration", timeSmallCallsToSilentNodes(t, isRead), 26*time.Second)
	}
}

func TestSmallCallsToSilentNodesNeedOnlyOneTimeout(t *testing.T) {
	// The pool's StallTimeout is 10 s.
	const maxDuration = 15 * time.Second
	bug := testcheck.KnownBug{Name: "client-small-calls", ExpectedError: errors.New("the calls timed out in two batches")}
	for _, isRead := range []bool{false, true} {
		testcheck.ExpectFailure(t, bug, func() error {
			if duration := timeSmallCallsToSilentNodes(t, isRead); duration > maxDuration {
				return fmt.Errorf("isRead=%t: failed after %s, expected at most %s: %w", isRead, duration, maxDuration, bug.ExpectedError)
			}
			return nil
		})
	}
}

func TestLongRoundTripIsNotTakenForCongestion(t *testing.T) {
	const roundTrip = 2100 * time.Millisecond
	profiles := []nodeProfile{{bytesPerSecond: 200 * megabit, roundTrip: roundTrip}}
	// The pieces of the first size use only the window, and those of the second a permit too.
	for _, size := range []int{smallSegmentSize, 500_000} {
		runWithFleet(t, 80, profiles, func(t *testing.T, cluster *testFleet) {
			scheduler := cluster.newScheduler(nil)
			startedAt := time.Now()
			var uploads sync.WaitGroup
			var allWrites []*transfer.Write
			for index := range smallSegmentCount {
				writes := newSegment(t, index, size).newWrites(cluster.holders)
				allWrites = append(allWrites, writes...)
				uploads.Go(func() { runWritesWithoutCancellation(scheduler, writes) })
			}
			uploads.Wait()
			requireOutcome(t, allWrites, transfer.OutcomeOK)
			checkAtMost(t, "the duration", time.Since(startedAt), 15*roundTrip)
		})
	}
}
