package transfer_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/coding/merkle"
	"github.com/nimbara/nimbara/internal/rpc/transfer"
)

func TestOtherReadersLeaveReportersTheirPartOfTheSendLimit(t *testing.T) {
	const minimumBytesPerSecond, responseTimeout = 64_000, 5 * time.Second
	for name, load := range map[string]struct {
		readerCount, stripeCount int
		timeout                  time.Duration
		isUnreported             bool
		sendLimit                int64
	}{
		"small reads of clients":  {40, 3, time.Minute, true, 250_000},
		"small reads of gateways": {40, 3, time.Minute, false, 250_000},
		"canceled whole pieces":   {4, 142, 500 * time.Millisecond, true, 110_000},
		"whole pieces":            {4, 142, time.Minute, true, 110_000},
	} {
		t.Run(name, func(t *testing.T) {
			profile := fastProfile
			profile.sendLimit = load.sendLimit
			runWithFleet(t, 1, []nodeProfile{profile}, func(t *testing.T, cluster *testFleet) {
				stored := cluster.storeSegment(segmentSize)
				ctx, stopReaders := context.WithCancel(t.Context())
				var readers sync.WaitGroup
				defer readers.Wait()
				defer stopReaders()
				for range load.readerCount {
					config := cluster.newSchedulerConfig(nil)
					config.IsUnreported = load.isUnreported
					scheduler := transfer.NewScheduler(config)
					readers.Go(func() {
						for ctx.Err() == nil {
							read := stored.newShareRead(cluster.holders[0])
							read.Stripes = merkle.StripeRange{Count: load.stripeCount}
							readContext, cancel := context.WithTimeout(ctx, load.timeout)
							scheduler.RunReads(readContext, foreground, read)
							cancel()
							read.Release()
						}
					})
				}
				time.Sleep(10 * time.Second)
				reporter := cluster.newScheduler(nil)
				config := transfer.SessionConfig{CallTimeout: responseTimeout}
				for range 20 {
					timeReads(t, reporter, config, stored.newShareRead(cluster.holders[0]))
				}
				for _, read := range stored.newReads(cluster.holders, 1) {
					_, size := stored.Geometry.GetByteRange(read.Stripes)
					config.CallTimeout += getLinkTime(size, minimumBytesPerSecond)
					config.CallTimeout -= timeReads(t, reporter, config, read)
				}
			})
		})
	}
}
