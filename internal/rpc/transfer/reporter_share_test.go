package transfer_test

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/rpc/transfer"
)

const minimumBytesPerSecond, responseTimeout = 64_000, 5 * time.Second

// Like a piece challenge, the reported read has one range in progress and takes "busy" as final.
func TestUnreportedReadersLeaveTheMinimumRateToAReporter(t *testing.T) {
	for name, profile := range map[string]nodeProfile{
		"slow link":     {bytesPerSecond: 1 * megabit, roundTrip: 40 * time.Millisecond},
		"owner's limit": {bytesPerSecond: 50 * megabit, roundTrip: 40 * time.Millisecond, sendLimit: 1 * megabit},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFleet(t, 1, []nodeProfile{profile}, func(t *testing.T, cluster *testFleet) {
				stored := cluster.storeSegment(segmentSize)
				defer cluster.startReaders(t, stored, true)()
				reporter := cluster.newScheduler(nil)
				for range 5 {
					receivedSize := cluster.getReceivedSize()
					time.Sleep(20 * time.Second)
					// The throttle leaves the unreported readers a quarter of the link.
					idleTime := 20*time.Second - getLinkTime(cluster.getReceivedSize()-receivedSize, 1*megabit)
					checkAtMost(t, "the link's idle time without a reporter", idleTime, 16*time.Second)
					config := transfer.SessionConfig{CallTimeout: responseTimeout}
					for _, read := range stored.newReads(cluster.holders, 1) {
						_, size := stored.Geometry.GetByteRange(read.Stripes)
						config.CallTimeout += getLinkTime(size, minimumBytesPerSecond)
						config.CallTimeout -= timeReads(t, reporter, config, read)
					}
				}
			})
		})
	}
}

// startReaders has 16 processes read stored in a loop.
func (cluster *testFleet) startReaders(t *testing.T, stored *testSegment, isUnreported bool) (stopReaders func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var readers sync.WaitGroup
	for range 16 {
		config := cluster.newSchedulerConfig(nil)
		config.IsUnreported = isUnreported
		scheduler := transfer.NewScheduler(config)
		readers.Go(func() {
			for ctx.Err() == nil {
				for _, read := range scheduler.RunReads(ctx, foreground, stored.newReads(cluster.holders, 1)...) {
					read.Release()
				}
			}
		})
	}
	return func() {
		cancel()
		readers.Wait()
	}
}

// A node of v0.1.0 ignores order.UnreportedRead, so readers without that mark model its Go clients.
func TestNodeThatIgnoresTheUnreportedMarkLeavesTheMinimumRateToAReporter(t *testing.T) {
	profile := nodeProfile{bytesPerSecond: 1 * megabit, roundTrip: 40 * time.Millisecond}
	runWithFleet(t, 1, []nodeProfile{profile}, func(t *testing.T, cluster *testFleet) {
		stored := cluster.storeSegment(segmentSize)
		defer cluster.startReaders(t, stored, false)()
		time.Sleep(20 * time.Second)
		timeout := responseTimeout + getLinkTime(stored.Geometry.PieceLength, minimumBytesPerSecond)
		bug := testcheck.KnownBug{Name: "node-2", ExpectedError: errors.New("a piece challenge is unserved")}
		testcheck.ExpectFailure(t, bug, func() error {
			startedAt := time.Now()
			reporter := cluster.newScheduler(nil)
			for _, read := range stored.newReads(cluster.holders, 1) {
				reporter.RunReads(t.Context(), transfer.SessionConfig{CallTimeout: timeout}, read)
				isServed := read.IsComplete() && time.Since(startedAt) <= timeout
				read.Release()
				if !isServed {
					return bug.ExpectedError
				}
			}
			return nil
		})
	})
}
