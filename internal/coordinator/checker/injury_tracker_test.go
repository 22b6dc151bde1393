package checker

import (
	"maps"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/coordinator/repair/queue"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/ranking"
	"github.com/nimbara/nimbara/internal/model/record"
)

func newTestAggregator(assessor *ranking.Assessor) *aggregator {
	ignoreSegment := func(record.View, *record.Holders, *ranking.Assessment) bool { return false }
	return newAggregator(Scan{Fleet: assessor.GetView()}, assessor, ignoreSegment)
}

func TestTrackerEqualsAFullScanWhileWritesInterleaveWithItsScan(t *testing.T) {
	const nodeCount, segmentCount = 1000, 8
	assessor := ranking.NewAssessor(fleet.View{Nodes: newOfflineTable(nodeCount, 150)})
	rapid.Check(t, func(generator *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(generator, "seed"), 0))
		store := map[ids.SegmentID]record.View{}
		writeRecord := func(id ids.SegmentID) {
			segment := newRandomSegment(random, nodeCount, 25+random.IntN(56), 1)
			segment.ID = id
			store[id] = encodeView(t, segment)
		}
		for index := range segmentCount {
			writeRecord(ids.SegmentID{15: byte(index)})
		}
		tracker := newInjuryTracker(segmentCount, func() *ranking.Assessor { return assessor })
		changeRecords := func() {
			for range rapid.IntRange(0, 3).Draw(generator, "change count") {
				if id := (ids.SegmentID{15: byte(random.IntN(segmentCount + 2))}); random.IntN(4) == 0 {
					delete(store, id)
					tracker.deleteSegment(id)
				} else {
					writeRecord(id)
					tracker.writeSegment(store[id])
				}
			}
		}
		changeRecords()
		snapshot := maps.Clone(store)
		changeRecords()
		tracker.setAssessor(assessor)
		var row assessedRow
		counter := newTestAggregator(assessor)
		for index := range segmentCount + 2 {
			if segment, exists := snapshot[ids.SegmentID{15: byte(index)}]; exists {
				observeSegment(counter, &row, segment)
				tracker.addScannedSegment(segment, &row.assessment)
			}
			changeRecords()
		}
		scanned := counter.completeSummary().GetInjuries()
		tracker.completeScan(scanned)
		for range 10 {
			fullScan := newTestAggregator(assessor)
			for id, segment := range snapshot {
				exists := true
				if assessor.AssessRecord(segment).Counts.Health < assessor.Threshold {
					segment, exists = store[id]
				}
				if exists {
					observeSegment(fullScan, &row, segment)
				}
			}
			current, _, isComplete := tracker.getInjuries()
			if isComplete != (scanned.BelowThresholdCount <= segmentCount) {
				generator.Fatalf("isComplete is %t with %d injured segments", isComplete, scanned.BelowThresholdCount)
			}
			if expected := fullScan.completeSummary().GetInjuries(); isComplete && current != expected {
				generator.Fatalf("injuries are %+v, expected %+v", current, expected)
			}
			changeRecords()
		}
	})
}

// restoreSegment stores the segment with the given 1-based number of loadSegments again, with a health of 70.
func (test *rankingFixture) restoreSegment(number int) {
	loadedCount := test.segmentCount
	test.segmentCount = number - 1
	test.RecordWrite(0, test.loadSegments(1, 70, 1000), false)
	test.segmentCount = loadedCount
}

func (test *rankingFixture) checkBelowThreshold(expectedCount uint64) {
	test.t.Helper()
	summary, err := test.GetSummary(test.t.Context(), 0, Freshness{})
	testcheck.RequireNoError(test.t, err)
	if injuries, _ := test.GetCurrentInjuries(summary); injuries.BelowThresholdCount != expectedCount {
		test.t.Fatalf("%d segments are below the threshold, expected %d", injuries.BelowThresholdCount, expectedCount)
	}
	synctest.Wait()
}

func TestInjuriesFollowRepairsWithoutAScan(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		test := newRankingFixture(t)
		test.loadSegments(2, 45, 100)
		test.start()
		repairQueue, err := test.GetQueue(0)
		testcheck.RequireNoError(t, err)
		repairQueue.Lease(1, queue.Limit{MaxRank: 45, Load: ranking.Load{SegmentCount: 2, ByteCount: 1 << 30}}, time.Now())
		for _, remainingCount := range []int{1, 0} {
			test.restoreSegment(remainingCount + 1)
			test.checkBelowThreshold(uint64(remainingCount))
			if count := repairQueue.SumLoadBelow(52).SegmentCount; count != int64(remainingCount) {
				t.Fatalf("the queue has %d injured segments, expected %d", count, remainingCount)
			}
		}
		test.checkScans(1, 2)
	})
}

func TestInjuriesDoNotReachZeroAfterASecondLoss(t *testing.T) {
	for name, testCase := range map[string]struct {
		lostNodeCount int
		expectedCount uint64
	}{"small": {1, 1}, "large": {20, 2}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				test := newRankingFixture(t)
				test.loadSegments(2, 45, 100)
				test.loadSegments(3, 52, 1)
				test.start()
				time.Sleep(time.Millisecond)
				gate := test.holdScans()
				test.loseNodes(testCase.lostNodeCount)
				test.restoreSegment(1)
				test.restoreSegment(2)
				test.checkBelowThreshold(testCase.expectedCount)
				close(gate)
				synctest.Wait()
				test.checkBelowThreshold(3)
			})
		})
	}
}

func TestHistogramHasTheSegmentsThatWritesInjure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		test := newRankingFixture(t)
		damaged := test.loadSegments(2, 53, 100).ToSegment()
		test.start()
		checkHistogram := func(expected map[int]uint64) {
			t.Helper()
			summary, err := test.GetSummary(t.Context(), 0, Freshness{})
			testcheck.RequireNoError(t, err)
			injuries, _ := test.GetCurrentInjuries(summary)
			for health, count := range injuries.HealthHistogram {
				if count != expected[health] {
					t.Fatalf("%d segments have health %d, expected %d", count, health, expected[health])
				}
			}
		}
		uploaded := test.loadSegments(1, 40, 100)
		test.RecordWrite(0, uploaded, true)
		checkHistogram(map[int]uint64{40: 1, 53: 2})
		for number := range 3 {
			damaged.Slots[number].Lost = true
			test.RecordWrite(0, encodeView(t, damaged), true)
		}
		checkHistogram(map[int]uint64{40: 1, 50: 1, 53: 1})
		test.RecordDeletion(0, uploaded.GetID())
		test.checkBelowThreshold(1)
		test.restoreSegment(2)
		test.checkBelowThreshold(0)
		test.checkScans(1, 2)
	})
}

func TestHistogramHasEveryInjuredUploadThatTheQueueCanHold(t *testing.T) {
	const uploadCount = 5000
	tracker := newInjuryTracker(uploadCount, nil)
	tracker.setAssessor(&ranking.Assessor{Policy: ranking.Policy{Threshold: 52}})
	tracker.completeScan(Injuries{})
	for index := range uploadCount {
		id := ids.SegmentID{byte(index), byte(index >> 8)}
		tracker.recordInjury(id, writtenInjury{figures: segmentFigures{exists: true, isInjured: true, health: 40}, isNew: true})
	}
	tracker.deleteSegment(ids.SegmentID{})
	if actual, _, _ := tracker.getInjuries(); actual.HealthHistogram[40] != uploadCount-1 || actual.BelowThresholdCount != uploadCount-1 {
		t.Errorf("the figures are %+v, expected %d injured segments of health 40", actual, uploadCount-1)
	}
}
