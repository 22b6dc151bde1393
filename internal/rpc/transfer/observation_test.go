package transfer_test

import (
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/auth/order"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc/piecetest"
	"github.com/nimbara/nimbara/internal/rpc/servicereport"
	"github.com/nimbara/nimbara/internal/rpc/transfer"
	"github.com/nimbara/nimbara/proto/auditpb"
)

func takeFirstNodeSums(recorder *servicereport.Recorder) *auditpb.NodeReads {
	for _, sums := range recorder.TakeSums() {
		if sums.Alias == 1 {
			return sums
		}
	}
	return nil
}

func TestReplacedReadIsRecordedWithoutDelayingItsDownload(t *testing.T) {
	for name, test := range map[string]struct {
		injectFault                      func(*testFleet)
		expectedServed, expectedUnserved uint64
	}{
		"stalled read": {func(cluster *testFleet) { cluster.setBehavior(0, 1, piecetest.Frozen) }, 0, 1},
		"stalled dial": {func(cluster *testFleet) { cluster.links[0].dropsDials.Store(true) }, 0, 1},
		"slow link":    {func(cluster *testFleet) { cluster.links[0].setRate(megabit / 2) }, 1, 0},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFleet(t, 40, []nodeProfile{fastProfile}, func(t *testing.T, cluster *testFleet) {
				stored := cluster.storeSegment(4 << 20)
				recorder := new(servicereport.Recorder)
				recorder.SetReadDeadline(
					servicereport.ReadDeadline{ResponseTimeout: 5 * time.Second, MinimumBytesPerSecond: 64_000})
				for index := range cluster.holders[1:] {
					cluster.holders[1+index].Tier = transfer.TierFallback
				}
				test.injectFault(cluster)
				read := stored.newReads(cluster.holders, ids.RequiredPieces)[0]
				duration := timeReads(t, cluster.newScheduler(recorder), foreground, read)
				checkAtMost(t, "the duration of the read", duration, 1500*time.Millisecond)
				time.Sleep(time.Minute)
				sums := takeFirstNodeSums(recorder)
				if sums.GetServedCount() != test.expectedServed || sums.GetUnservedCount() != test.expectedUnserved {
					t.Errorf("the recorder has %v, expected %d served and %d unserved reads",
						sums, test.expectedServed, test.expectedUnserved)
				}
			})
		})
	}
}

func TestExpiryOfAnOrderThatWasJustReceivedIsARefusal(t *testing.T) {
	runWithFleet(t, 1, []nodeProfile{fastProfile}, func(t *testing.T, cluster *testFleet) {
		stored := cluster.storeSegment(4 << 20)
		holder := cluster.holders[0]
		holder.Order = &order.Order{Action: order.ActionGet}
		cluster.setBehavior(0, 1, piecetest.ClaimingExpiry)
		recorder := new(servicereport.Recorder)
		cluster.newScheduler(recorder).RunReads(t.Context(), foreground, stored.newShareRead(holder))
		if sums := takeFirstNodeSums(recorder); sums.GetRefusedCount() != 1 {
			t.Errorf("the recorder has %v, expected 1 refused read", sums)
		}
	})
}

func TestUnservedReadIsRecordedWithItsPriority(t *testing.T) {
	for name, injectFault := range map[string]func(*testFleet){
		"stalled read": func(cluster *testFleet) { cluster.setBehavior(0, 1, piecetest.Frozen) },
		"stalled dial": func(cluster *testFleet) { cluster.links[0].dropsDials.Store(true) },
	} {
		t.Run(name, func(t *testing.T) {
			for expectedCount, config := range []transfer.SessionConfig{foreground, background} {
				runWithFleet(t, 1, []nodeProfile{fastProfile}, func(t *testing.T, cluster *testFleet) {
					stored := cluster.storeSegment(4 << 20)
					injectFault(cluster)
					recorder := new(servicereport.Recorder)
					cluster.newScheduler(recorder).RunReads(t.Context(), config, stored.newShareRead(cluster.holders[0]))
					sums := takeFirstNodeSums(recorder)
					if sums.GetUnservedCount() != 1 || sums.GetUnservedBackgroundCount() != uint64(expectedCount) {
						t.Errorf("the recorder has %v, expected 1 unserved read and %d with background priority", sums, expectedCount)
					}
				})
			}
		})
	}
}
