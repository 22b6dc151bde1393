package transfer_test

import (
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/rpc/transfer"
)

// The node regards a response as sent once it is in the link's queue, where it still delays a reporter's ranges.
func TestUnreportedReadersLeaveTheMinimumRateOnALinkWithALongQueue(t *testing.T) {
	profile := nodeProfile{bytesPerSecond: 1 * megabit, roundTrip: 40 * time.Millisecond}
	runWithFleet(t, 1, []nodeProfile{profile}, func(t *testing.T, cluster *testFleet) {
		cluster.network.extraQueueDelay.Store(int64(time.Second))
		stored := cluster.storeSegment(segmentSize)
		reporter := cluster.newScheduler(nil)
		if !cluster.isChallengeServed(reporter, stored) {
			t.Fatal("a piece challenge is unserved without other readers, expected it to be served")
		}
		defer cluster.startReaders(t, stored, true)()
		for index := range 6 {
			time.Sleep(20 * time.Second)
			if !cluster.isChallengeServed(reporter, stored) {
				t.Fatalf("piece challenge %d is unserved, expected it to be served", index)
			}
		}
	})
}

// isChallengeServed reads the only holder's piece as a piece challenge does.
func (cluster *testFleet) isChallengeServed(reporter *transfer.Scheduler, stored *testSegment) bool {
	deadline := time.Now().Add(responseTimeout)
	for _, read := range stored.newReads(cluster.holders, 1) {
		_, size := stored.Geometry.GetByteRange(read.Stripes)
		deadline = deadline.Add(getLinkTime(size, minimumBytesPerSecond))
		reporter.RunReads(cluster.t.Context(), transfer.SessionConfig{CallTimeout: time.Until(deadline)}, read)
		isServed := read.IsComplete() && !time.Now().After(deadline)
		read.Release()
		if !isServed {
			return false
		}
	}
	return true
}
