package transfer_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/coding/merkle"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
	"github.com/nimbara/nimbara/internal/rpc/transfer"
)

// measureCustomerReads returns the sorted durations of reads of two shares from every holder.
func (cluster *testFleet) measureCustomerReads(gateway *transfer.Scheduler, stored *testSegment, count int) []time.Duration {
	durations := make([]time.Duration, count)
	for index := range durations {
		time.Sleep(237 * time.Millisecond)
		read := stored.newReads(cluster.holders, len(cluster.holders))[0]
		read.Stripes = merkle.StripeRange{Count: 2}
		durations[index] = timeReads(cluster.t, gateway, foreground, read)
	}
	slices.Sort(durations)
	return durations
}

// startRepair has workerCount processes read and write whole pieces on every node.
func (cluster *testFleet) startRepair(stored *testSegment, workerCount int) (stopRepair func()) {
	ctx, cancel := context.WithCancel(cluster.t.Context())
	config := transfer.SessionConfig{Priority: piecerpc.Background}
	var loops sync.WaitGroup
	for range workerCount {
		worker := cluster.newScheduler(nil)
		for _, holder := range cluster.holders {
			holders := []transfer.Holder{holder}
			loops.Go(func() {
				for ctx.Err() == nil {
					for _, read := range worker.RunReads(ctx, config, stored.newReads(holders, 1)...) {
						read.Release()
					}
				}
			})
			loops.Go(func() {
				for ctx.Err() == nil {
					session := worker.NewSession(config)
					session.AddWrites(stored.newWrites(holders)...)
					for isEnded := false; !isEnded; {
						events, err := session.Wait(ctx)
						isEnded = err != nil || len(events.Writes) > 0
					}
					session.Close()
					time.Sleep(2 * time.Second)
				}
			})
		}
	}
	return func() {
		cancel()
		loops.Wait()
	}
}

func TestRepairFillsSlowLinksWithoutDelayingCustomers(t *testing.T) {
	for _, workerCount := range []int{1, 3} {
		t.Run(fmt.Sprintf("workers=%d", workerCount), func(t *testing.T) {
			runWithFleet(t, 6, []nodeProfile{slowProfile}, func(t *testing.T, cluster *testFleet) {
				cluster.network.extraQueueDelay.Store(int64(2 * time.Second))
				for _, link := range cluster.links {
					link.toNode.bytesPerSecond.Store(40 * megabit)
				}
				stored := cluster.storeSegment(segmentSize)
				gateway := cluster.newScheduler(nil)
				baseline := cluster.measureCustomerReads(gateway, stored, 11)[5]

				defer cluster.startRepair(stored, workerCount)()
				startedAt, receivedSize := time.Now(), cluster.getReceivedSize()
				durations := cluster.measureCustomerReads(gateway, stored, 60)
				linkTime := getLinkTime((cluster.getReceivedSize()-receivedSize)/len(cluster.links), slowProfile.bytesPerSecond)
				checkAtMost(t, "the median read", durations[30], baseline*3/2)
				checkAtMost(t, "the 90th percentile", durations[54], baseline*2)
				checkAtMost(t, "the duration", time.Since(startedAt), linkTime*12/10)
				t.Logf("the baseline is %s, and the links needed %s", baseline, linkTime)
			})
		})
	}
}
