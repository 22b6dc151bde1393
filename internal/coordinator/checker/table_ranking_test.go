package checker

import (
	"encoding/binary"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/internal/replication/replicationtest"
)

// rankingNodeCount makes the loss of up to 19 nodes a small change.
const rankingNodeCount = 2000

// segmentLoader is a state machine whose commands are the segment IDs and records of loadSegments.
type segmentLoader struct{}

func (segmentLoader) Load(kv.Reader) error { return nil }

func (segmentLoader) Apply(transaction kv.Transaction, entry replication.Entry) (any, error) {
	const idSize = len(ids.SegmentID{})
	for rest := entry.Command; len(rest) > 0; {
		end := 2 + idSize + int(binary.BigEndian.Uint16(rest))
		transaction.Set(makeSegmentKey(ids.SegmentID(rest[2:])), rest[2+idSize:end])
		rest = rest[end:]
	}
	return nil, nil
}

// rankingFixture is a Checker of one shard, whose leader's scans can be held at their first row.
type rankingFixture struct {
	*fixture
	segmentCount int
	scanGate     atomic.Pointer[chan struct{}]
}

func newRankingFixture(t *testing.T) *rankingFixture {
	groups := replicationtest.NewGroups(1, func(ids.GroupID) replication.StateMachine { return segmentLoader{} })
	test := &rankingFixture{fixture: &fixture{
		t: t, group: groups.GetTestGroup(ids.ShardID(0).Group()),
		view: fleet.View{Nodes: newOfflineTable(rankingNodeCount, 0)}, viewChanged: make(chan struct{}),
	}}
	test.Checker = New(Config{
		Groups: groups, Fleet: test, Observers: []Observer{test}, Logger: slog.New(slog.DiscardHandler),
		ReadReplica: func(_ ids.GroupID, visit func(kv.Reader) error) error { return visit(test.group.CloneStore()) },
	})
	return test
}

func (test *rankingFixture) start() {
	go func() { _ = test.Run(test.t.Context()) }()
	synctest.Wait()
}

func (test *rankingFixture) BeginScan(scan Scan) Pass {
	if gate := test.scanGate.Load(); gate != nil {
		select {
		case <-*gate:
		case <-test.t.Context().Done():
		}
	}
	return test.fixture.BeginScan(scan)
}

// holdScans stops each later scan after it has chosen its snapshot and fleet view, until the result is closed.
func (test *rankingFixture) holdScans() chan struct{} {
	gate := make(chan struct{})
	test.scanGate.Store(&gate)
	return gate
}

// loadSegments stores count segments on health consecutive aliases from firstAlias, and returns the last.
func (test *rankingFixture) loadSegments(count, health int, firstAlias ids.NodeAlias) (stored record.View) {
	var command []byte
	for range count {
		test.segmentCount++
		segment := &record.Segment{ShareSize: 4096, PlaintextSize: 1, PieceSize: 64}
		binary.BigEndian.PutUint32(segment.ID[12:], uint32(test.segmentCount))
		for number := range health {
			segment.Slots[number].Alias = firstAlias + ids.NodeAlias(number)
		}
		stored = encodeView(test.t, segment)
		command = binary.BigEndian.AppendUint16(command, uint16(len(stored.GetBytes())))
		command = append(append(command, segment.ID[:]...), stored.GetBytes()...)
	}
	_, err := test.group.Propose(test.t.Context(), command)
	testcheck.RequireNoError(test.t, err)
	return stored
}

func (test *rankingFixture) loseNodes(count int) {
	test.update(func() {
		close(test.viewChanged)
		test.view.Nodes = newOfflineTable(rankingNodeCount, count)
		test.viewChanged = make(chan struct{})
	})
	synctest.Wait()
}

func (test *rankingFixture) checkWaiting(rank int, expectedCount int64) {
	test.t.Helper()
	synctest.Wait()
	repairQueue, err := test.GetQueue(0)
	testcheck.RequireNoError(test.t, err)
	if count := repairQueue.GetStatus().Waiting[rank].SegmentCount; count != expectedCount {
		test.t.Fatalf("%d segments wait at rank %d, expected %d", count, rank, expectedCount)
	}
}

func TestSmallLossIsQueuedWithoutAScan(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		test := newRankingFixture(t)
		test.loadSegments(2*minTableCapacity, 70, 1)
		test.loadSegments(3, 52, 1)
		test.start()
		test.loseNodes(1)
		test.checkWaiting(51, 3)
		test.checkScans(1, test.segmentCount)
	})
}

func TestLossThatCanInjureAnOmittedSegmentStartsAScan(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		test := newRankingFixture(t)
		test.loadSegments(minTableCapacity, 53, 1000)
		test.loadSegments(5, 54, 1)
		test.start()
		test.loseNodes(2)
		test.checkScans(1, test.segmentCount)
		test.loseNodes(3)
		test.checkWaiting(51, 5)
	})
}

func TestNewLeaderQueuesTheLowestHealthBeforeItsFirstScan(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		test := newRankingFixture(t)
		test.loadSegments(2*minTableCapacity, 80, 1)
		test.loadSegments(2, 60, 1)
		deleted := test.loadSegments(1, 55, 1)
		test.group.SetLeader(false)
		test.start()
		time.Sleep(scheduleCheckInterval)
		synctest.Wait()
		test.RecordDeletion(0, deleted.GetID())
		test.holdScans()
		test.loseNodes(25)
		test.group.SetLeader(true)
		test.checkWaiting(35, 2)
		test.checkWaiting(30, 0)
		test.checkScans(0, 0)
	})
}

func TestFollowerRebuildsItsTableAfterASnapshot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		test := newRankingFixture(t)
		test.group.SetLeader(false)
		test.start()
		time.Sleep(scheduleCheckInterval)
		synctest.Wait()
		test.holdScans()
		test.group.SetLeader(true)
		test.loadSegments(4, 40, 1)
		test.checkWaiting(40, 0)
		test.group.SetLeader(false)
		close(*test.scanGate.Load())
		test.RecordLoad(0)
		time.Sleep(scheduleCheckInterval)
		synctest.Wait()
		test.holdScans()
		test.group.SetLeader(true)
		test.checkWaiting(40, 4)
	})
}

func TestScanInProgressQueuesByTheLatestLoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		test := newRankingFixture(t)
		test.loadSegments(minTableCapacity, 50, 5)
		test.loadSegments(7, 60, 1)
		test.start()
		firstGate := test.holdScans()
		time.Sleep(minScanPeriod)
		synctest.Wait()
		test.holdScans()
		test.loseNodes(24)
		test.checkWaiting(30, minTableCapacity)
		test.checkWaiting(36, 0)
		close(firstGate)
		test.checkWaiting(30, minTableCapacity)
		test.checkWaiting(36, 7)
	})
}

func TestOutdatedScanRestartsAfterEachPartOfALossWithinTheSettlingDuration(t *testing.T) {
	for name, scenario := range map[string]struct {
		pause                                time.Duration
		expectedHealth, expectedRestartCount int
	}{
		"one loss with pauses": {restartDelay, 30, 2},
		"separate losses":      {getSettlingDuration(settings.Values{}), 55, 1},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				test := newRankingFixture(t)
				test.loadSegments(2*rowsPerRestartCheck, 80, 1)
				gate := test.holdScans()
				test.start()
				for _, lostCount := range []int{25, 50} {
					test.loseNodes(lostCount)
					time.Sleep(scenario.pause)
					nextGate := test.holdScans()
					close(gate)
					gate = nextGate
					synctest.Wait()
				}
				if scenario.expectedRestartCount > 1 {
					close(gate)
				}
				summary, err := test.GetSummary(t.Context(), 0, Freshness{})
				testcheck.RequireNoError(t, err)
				count := summary.HealthHistogram[scenario.expectedHealth]
				if count != 2*rowsPerRestartCheck || test.failedCount != scenario.expectedRestartCount {
					t.Fatalf("the first summary has %d segments of health %d after %d restarts, expected %d after %d",
						count, scenario.expectedHealth, test.failedCount, 2*rowsPerRestartCheck, scenario.expectedRestartCount)
				}
			})
		})
	}
}
