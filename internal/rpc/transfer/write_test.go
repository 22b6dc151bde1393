package transfer_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc/piecetest"
	"github.com/nimbara/nimbara/internal/rpc/transfer"
)

func TestEveryWriteSucceedsOverASlowUplink(t *testing.T) {
	for rate, extraQueueDelay := range map[int64]time.Duration{1 * megabit: 0, 2 * megabit: 15 * time.Second, 5 * megabit: 0} {
		t.Run(fmt.Sprint(rate), func(t *testing.T) {
			runWithFleet(t, 80, []nodeProfile{fastProfile}, func(t *testing.T, cluster *testFleet) {
				scheduler := cluster.newScheduler(nil)
				runWrites(t, scheduler, newSegment(t, 1, 1).newWrites(cluster.holders))
				cluster.network.extraQueueDelay.Store(int64(extraQueueDelay))
				cluster.network.clientUplink.bytesPerSecond.Store(rate)
				created := newSegment(t, 0, segmentSize)
				writes := created.newWrites(cluster.holders)
				startedAt := time.Now()
				runWrites(t, scheduler, writes)
				requireOutcome(t, writes, transfer.OutcomeOK)
				checkAtMost(
					t, "the duration", time.Since(startedAt), getLinkTime(80*created.Geometry.PieceLength, rate)*11/10,
				)
			})
		})
	}
}

func TestOnlySilentTargetsStraggle(t *testing.T) {
	profiles := []nodeProfile{fastProfile, fastProfile, fastProfile, slowProfile}
	runWithFleet(t, 12, profiles, func(t *testing.T, cluster *testFleet) {
		cluster.setBehavior(0, 1, piecetest.Frozen)
		cluster.setBehavior(1, 1, piecetest.ForgingReceipts)
		cluster.setBehavior(2, 1, piecetest.Failing)
		scheduler := cluster.newScheduler(nil)
		writes := newSegment(t, 0, segmentSize).newWrites(cluster.holders)
		if stragglerCount := runWrites(t, scheduler, writes); stragglerCount != 1 {
			t.Errorf("%d writes straggled, expected 1", stragglerCount)
		}
		requireOutcome(t, writes[:1], transfer.OutcomeCanceled)
		requireOutcome(t, writes[1:2], transfer.OutcomeCorrupt)
		requireOutcome(t, writes[2:3], transfer.OutcomeRejected)
		requireOutcome(t, writes[3:], transfer.OutcomeOK)
		actual := slices.Sorted(slices.Values(scheduler.ListFailingNodes()))
		if !slices.Equal(actual, []ids.NodeAlias{1, 2, 3}) {
			t.Errorf("the failing nodes are %v, expected 1, 2 and 3", actual)
		}
		time.Sleep(10 * time.Second)
		if actual := scheduler.ListFailingNodes(); len(actual) > 0 {
			t.Errorf("the failing nodes are %v after 10 s, expected none", actual)
		}
	})
}

func TestPredictionIncludesQueuedWrites(t *testing.T) {
	runWithFleet(t, 1, []nodeProfile{slowProfile}, func(t *testing.T, cluster *testFleet) {
		scheduler := cluster.newScheduler(nil)
		created := newSegment(t, 0, segmentSize)
		runWrites(t, scheduler, created.newWrites(cluster.holders))
		session := scheduler.NewSession(background)
		defer session.Close()
		session.AddWrites(created.newWrites(slices.Repeat(cluster.holders, 4))...)
		actual := scheduler.PredictWrite(cluster.holders[0].Node, created.Geometry.PieceLength).Duration
		expected := getLinkTime(5*created.Geometry.PieceLength, slowProfile.bytesPerSecond)
		checkAtMost(t, "the error of the prediction", (actual - expected).Abs(), expected/10)
	})
}

func TestSmallPiecesShareCalls(t *testing.T) {
	const nodeCount, segmentCount = 4, 400
	runWithFleet(t, nodeCount, []nodeProfile{fastProfile}, func(t *testing.T, cluster *testFleet) {
		scheduler := cluster.newScheduler(nil)
		var writes []*transfer.Write
		var reads []*transfer.Read
		var traffic, admittedSize, callCount atomic.Uint64
		for index := range segmentCount {
			created := newSegment(t, index, 29<<10)
			writes = append(writes, created.newWrites(cluster.holders)...)
			reads = append(reads, created.newReads(cluster.holders, 2)...)
			reads[index].Traffic = &traffic
		}
		runWrites(t, scheduler, writes)
		requireOutcome(t, writes, transfer.OutcomeOK)
		checkAtMost(t, "the put calls of a node", cluster.nodes[0].PutCallCount.Load(), 1)

		countCall := func(_ context.Context, byteCount int64) error {
			callCount.Add(1)
			admittedSize.Add(uint64(byteCount))
			return nil
		}
		timeReads(t, scheduler, transfer.SessionConfig{Admit: countCall}, reads...)
		checkAtMost(t, "the get calls", int(callCount.Load()), 2*nodeCount)
		expectedSize := uint64(2 * segmentCount * reads[0].Segment.Geometry.PieceLength)
		if traffic.Load() != expectedSize || admittedSize.Load() != expectedSize {
			t.Errorf("traffic is %d and %d bytes were admitted, expected %d",
				traffic.Load(), admittedSize.Load(), expectedSize)
		}
	})
}

func TestSegmentsStartOnlyWhenTheUplinkCanFinishThem(t *testing.T) {
	const segmentCount = 6
	// A segment takes 74 s at 5 Mbit/s.
	for rate, limit := range map[int64]time.Duration{5 * megabit: 150 * time.Second, 0: time.Second} {
		runWithFleet(t, 80, []nodeProfile{fastProfile}, func(t *testing.T, cluster *testFleet) {
			cluster.network.clientUplink.bytesPerSecond.Store(rate)
			scheduler := cluster.newScheduler(nil)
			created := newSegment(t, 0, segmentSize)
			startedAt := time.Now()
			var uploads sync.WaitGroup
			for range segmentCount {
				admission, err := scheduler.AdmitUpload(t.Context(), 80*created.Geometry.PieceLength)
				testcheck.RequireNoError(t, err)
				uploads.Go(func() {
					defer admission.Shrink(0)
					admittedAt := time.Now()
					runWrites(t, scheduler, created.newWrites(cluster.holders))
					checkAtMost(t, "the duration of a segment", time.Since(admittedAt), limit)
				})
			}
			if rate == 0 {
				checkAtMost(t, "the wait for admission", time.Since(startedAt), 200*time.Millisecond)
			}
			uploads.Wait()
		})
	}
}
