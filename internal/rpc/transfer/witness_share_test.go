package transfer_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/rpc/transfer"
)

// Like a piece challenge, the reported read has one range in progress and takes "busy" as final.
func TestUnreportedReadersLeaveTheMinimumRateToAWitness(t *testing.T) {
	const minimumBytesPerSecond, responseTimeout = 64_000, 5 * time.Second
	for name, profile := range map[string]nodeProfile{
		"slow link":     {bytesPerSecond: 1 * megabit, roundTrip: 40 * time.Millisecond},
		"owner's limit": {bytesPerSecond: 50 * megabit, roundTrip: 40 * time.Millisecond, sendLimit: 1 * megabit},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFleet(t, 1, []nodeProfile{profile}, func(t *testing.T, cluster *testFleet) {
				stored := cluster.storeSegment(segmentSize)
				ctx, stopReaders := context.WithCancel(t.Context())
				var readers sync.WaitGroup
				defer readers.Wait()
				defer stopReaders()
				for range 16 {
					config := cluster.newSchedulerConfig(nil)
					config.IsUnreported = true
					scheduler := transfer.NewScheduler(config)
					readers.Go(func() {
						for ctx.Err() == nil {
							for _, read := range scheduler.RunReads(ctx, foreground, stored.newReads(cluster.holders, 1)...) {
								read.Release()
							}
						}
					})
				}
				witness := cluster.newScheduler(nil)
				for range 5 {
					receivedSize := cluster.getReceivedSize()
					time.Sleep(20 * time.Second)
					// The throttle leaves the unreported readers a quarter of the link.
					idleTime := 20*time.Second - getLinkTime(cluster.getReceivedSize()-receivedSize, 1*megabit)
					checkAtMost(t, "the link's idle time without a witness", idleTime, 16*time.Second)
					config := transfer.SessionConfig{CallTimeout: responseTimeout}
					for _, read := range stored.newReads(cluster.holders, 1) {
						_, size := stored.Geometry.GetByteRange(read.Stripes)
						config.CallTimeout += getLinkTime(size, minimumBytesPerSecond)
						config.CallTimeout -= timeReads(t, witness, config, read)
					}
				}
			})
		})
	}
}
