package checker

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/coding/merkle"
	"github.com/nimbara/nimbara/internal/coordinator/repair/queue"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/ranking"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/internal/replication/replicationtest"
)

const testPieceSize = 1088

// makeSegmentKey mirrors the stored format, so that tests can write malformed rows.
func makeSegmentKey(id ids.SegmentID) []byte { return append([]byte{'s'}, id[:]...) }

func newTable(nodeCount int, getFacts func(alias int) fleet.Facts) *fleet.Table {
	nodes := make([]fleet.Node, nodeCount)
	for index := range nodes {
		nodes[index] = fleet.Node{
			Alias: ids.NodeAlias(index + 1), Facts: getFacts(index + 1),
			Region: fleet.RegionID(index % 7), Subnet: fleet.SubnetID(index),
		}
	}
	return new(fleet.Table).WithChanges(1, nodes)
}

func newOfflineTable(nodeCount, offlineCount int) *fleet.Table {
	return newTable(nodeCount, func(alias int) fleet.Facts {
		if alias <= offlineCount {
			return fleet.Offline | fleet.OfflineBeyondGrace
		}
		return 0
	})
}

// newRandomSegment fills about holderCount slots with distinct aliases up to nodeCount.
func newRandomSegment(random *rand.Rand, nodeCount, holderCount, accountCount int) *record.Segment {
	segment := &record.Segment{
		ShareSize: 4096, PlaintextSize: 29 << 10, PieceSize: testPieceSize,
		Account: ids.AccountID(1 + random.IntN(accountCount)), WrappedKey: make([]byte, 48),
	}
	for number := range segment.Slots {
		if alias := ids.NodeAlias(1 + random.IntN(nodeCount)); random.IntN(ids.TotalPieces) < holderCount {
			if _, isHolder := segment.FindSlot(alias); !isHolder {
				segment.Slots[number].Alias = alias
			}
		}
	}
	return segment
}

func encodeView(t testing.TB, segment *record.Segment) record.View {
	encoded, err := segment.Encode()
	testcheck.RequireNoError(t, err)
	view, err := record.NewView(segment.ID, encoded)
	testcheck.RequireNoError(t, err)
	return view
}

func newQueueRanker(repairQueue *queue.Queue) segmentRanker {
	return func(segment record.View, _ *record.Holders, assessment *ranking.Assessment) bool {
		return assessment.Action.IsQueued() && repairQueue.Offer(NewItem(segment, assessment))
	}
}

// observeSegment overwrites row.
func observeSegment(counter *aggregator, row *assessedRow, segment record.View) {
	row.assessSegment(counter.summary.Assessor, segment)
	counter.observeRow(row)
}

func TestAggregatorMatchesAssessorAndSlotCounts(t *testing.T) {
	const nodeCount = 300
	random := rand.New(rand.NewPCG(1, 2))
	factChoices := []fleet.Facts{
		0,
		0,
		0,
		0,
		0,
		0,
		0,
		0,
		0,
		0,
		0,
		0,
		fleet.Offline,
		fleet.Offline | fleet.OfflineBeyondGrace,
		fleet.Suspended,
		fleet.Exiting,
	}
	view := fleet.View{Nodes: newTable(nodeCount, func(int) fleet.Facts {
		return factChoices[random.IntN(len(factChoices))]
	})}
	repairQueue, assessor := queue.New(10_000, time.Now()), ranking.NewAssessor(view)
	var row assessedRow
	counter := newAggregator(Scan{Fleet: view}, assessor, newQueueRanker(repairQueue))
	expected := Summary{Nodes: make([]NodeUsage, nodeCount+1)}
	var expectedRanks [ranking.RankCount]int64
	expectedAccount := AccountUsage{Account: 2}
	for range 2000 {
		segment := newRandomSegment(random, nodeCount, 25+random.IntN(56), 3)
		segment.ID = ids.NewSegmentID(0, 0)
		for number, slot := range segment.Slots {
			switch {
			case slot.IsEmpty():
			case random.IntN(30) == 0:
				segment.Slots[number].Lost = true
				expected.Nodes[slot.Alias].LostCount++
			default:
				expected.Nodes[slot.Alias].PieceCount++
				expected.Nodes[slot.Alias].PieceBytes += testPieceSize
			}
		}
		stored := encodeView(t, segment)
		observeSegment(counter, &row, stored)
		assessment := assessor.AssessSlots(&segment.Slots, 0)
		expected.HealthHistogram[assessment.Counts.Health]++
		if assessment.Counts.IsUnrecoverable() {
			expected.UnrecoverableCount++
		}
		if assessment.Action.IsQueued() {
			expectedRanks[assessment.Rank]++
		}
		if segment.Account == 2 {
			expectedAccount.SegmentCount++
			expectedAccount.PlaintextBytes += uint64(segment.PlaintextSize)
		}
	}
	summary := counter.completeSummary()
	if summary.HealthHistogram != expected.HealthHistogram ||
		summary.UnrecoverableCount != expected.UnrecoverableCount ||
		summary.Accounts[1] != expectedAccount {
		t.Errorf(
			"histogram %v, %d unrecoverable and account %v, expected %v, %d and %v",
			summary.HealthHistogram,
			summary.UnrecoverableCount,
			summary.Accounts[1],
			expected.HealthHistogram,
			expected.UnrecoverableCount,
			expectedAccount,
		)
	}
	for alias, usage := range summary.Nodes {
		if usage.BlockedCount = 0; usage != expected.Nodes[alias] {
			t.Errorf("usage of node %d is %+v, expected %+v", alias, usage, expected.Nodes[alias])
		}
	}
	for rank, load := range repairQueue.GetStatus().Waiting {
		if load.SegmentCount != expectedRanks[rank] {
			t.Errorf("rank %d has %d segments, expected %d", rank, load.SegmentCount, expectedRanks[rank])
		}
	}
}

func TestNodeCounterDoesNotOverflow(t *testing.T) {
	const rowCount, pieceSize = 3*rowsPerFlush + 5, merkle.MaxPieceLength
	segment := &record.Segment{ShareSize: 4096, PlaintextSize: ids.MaxSegmentSize, PieceSize: pieceSize}
	segment.Slots[7].Alias = 1
	counter, stored := newNodeCounter(newOfflineTable(2, 0)), encodeView(t, segment)
	for range rowCount {
		var holders record.Holders
		stored.ReadHolders(&holders)
		counter.countSlots(pieceSize, &holders)
	}
	counter.flushWords()
	expected := []NodeUsage{{}, {PieceCount: rowCount, PieceBytes: rowCount * pieceSize}, {}}
	if !slices.Equal(counter.usage, expected) {
		t.Fatalf("usage is %v, expected %v", counter.usage, expected)
	}
}

// rowWriter is a state machine whose commands are a segment key followed by its value.
type rowWriter struct{}

func (rowWriter) Load(kv.Reader) error { return nil }

func (rowWriter) Apply(transaction kv.Transaction, entry replication.Entry) (any, error) {
	keySize := len(makeSegmentKey(ids.SegmentID{}))
	transaction.Set(entry.Command[:keySize], entry.Command[keySize:])
	return nil, nil
}

// fixture is a Checker of one shard on 200 nodes, with itself as fleet and Observer.
type fixture struct {
	*Checker
	t     *testing.T
	group *replicationtest.Group

	mutex                                 sync.Mutex
	view                                  fleet.View
	viewChanged                           chan struct{}
	rowCount, completedCount, failedCount int
	// pauseDuration delays the next row.
	pauseDuration time.Duration
}

func startFixture(t *testing.T) *fixture {
	groups := replicationtest.NewGroups(1, func(ids.GroupID) replication.StateMachine { return rowWriter{} })
	f := &fixture{
		t:           t,
		group:       groups.GetTestGroup(ids.ShardID(0).Group()),
		view:        fleet.View{Nodes: newOfflineTable(200, 0)},
		viewChanged: make(chan struct{}),
	}
	f.Checker = New(Config{Groups: groups, Fleet: f, Observers: []Observer{f}, Logger: slog.New(slog.DiscardHandler)})
	go func() { _ = f.Run(t.Context()) }()
	synctest.Wait()
	return f
}

func (f *fixture) update(change func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	change()
}

func (f *fixture) GetView() (view fleet.View, changed <-chan struct{}) {
	f.update(func() { view, changed = f.view, f.viewChanged })
	return view, changed
}

func (f *fixture) BeginScan(Scan) Pass { f.update(func() { f.rowCount = 0 }); return f }
func (f *fixture) Complete()           { f.update(func() { f.completedCount++ }) }
func (f *fixture) Fail(error)          { f.update(func() { f.failedCount++ }) }

func (f *fixture) ObserveSegment(record.View, []ids.NodeAlias) {
	var pauseDuration time.Duration
	f.update(func() {
		f.rowCount++
		pauseDuration = f.pauseDuration
		f.pauseDuration = 0
	})
	time.Sleep(pauseDuration)
}

func (f *fixture) setOfflineCount(count int) {
	f.update(func() {
		close(f.viewChanged)
		f.view.Nodes, f.viewChanged = newOfflineTable(200, count), make(chan struct{})
	})
}

func (f *fixture) writeRow(id ids.SegmentID, value []byte) {
	_, err := f.group.Propose(f.t.Context(), append(makeSegmentKey(id), value...))
	testcheck.RequireNoError(f.t, err)
}

func (f *fixture) writeSegment(health int) record.View {
	segment := &record.Segment{ID: ids.NewSegmentID(0, 0), ShareSize: 4096, PlaintextSize: 1, PieceSize: 64}
	for number := range health {
		segment.Slots[number].Alias = ids.NodeAlias(number + 1)
	}
	stored := encodeView(f.t, segment)
	f.writeRow(segment.ID, stored.GetBytes())
	return stored
}

func (f *fixture) checkScans(expectedCompleted, expectedRows int) {
	f.t.Helper()
	synctest.Wait()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.completedCount != expectedCompleted || f.rowCount != expectedRows {
		f.t.Fatalf("%d scans completed and the last had %d rows, expected %d and %d",
			f.completedCount, f.rowCount, expectedCompleted, expectedRows)
	}
}

func TestScanStartsEarlyOnlyAfterLargeChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t)
		f.writeSegment(60)
		f.checkScans(1, 0)
		f.setOfflineCount(1)
		f.checkScans(1, 0)
		f.setOfflineCount(2)
		f.checkScans(2, 1)
		time.Sleep(minScanPeriod)
		f.checkScans(3, 1)
	})
}

func TestRemainderOfAnOutageIsScannedAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t)
		f.setOfflineCount(29)
		f.checkScans(2, 0)
		f.setOfflineCount(30)
		f.checkScans(3, 0)

		// Periodic scans run once a second, and the last starts after the settling duration.
		elapsed := getSettlingDuration(f.view.Settings) + minScanPeriod
		time.Sleep(elapsed)
		f.setOfflineCount(31)
		f.checkScans(3+int(elapsed/minScanPeriod), 0)
	})
}

func TestGetSummaryHonorsFreshness(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t)
		for _, test := range []struct {
			freshness     Freshness
			expectedCount uint64
		}{{Freshness{}, 0}, {Freshness{MaxAge: time.Second}, 0}, {Freshness{MaxAge: 50 * time.Millisecond}, 3}, {Freshness{IsFresh: true}, 4}} {
			f.writeSegment(60)
			time.Sleep(100 * time.Millisecond)
			summary, err := f.GetSummary(t.Context(), 0, test.freshness)
			if err != nil || summary.SegmentCount != test.expectedCount {
				t.Fatalf("summary for %+v is %+v with error %v, expected %d segments",
					test.freshness, summary, err, test.expectedCount)
			}
		}
		f.group.SetLeader(false)
		_, err := f.GetSummary(context.Background(), 0, Freshness{})
		if !errors.As(err, new(*replication.NotLeaderError)) {
			t.Fatalf("GetSummary on a follower returned %v, expected NotLeaderError", err)
		}
	})
}

func TestPauseDuringAScanDoesNotPostponeLaterScans(t *testing.T) {
	for _, test := range []struct {
		freshness Freshness
		delay     time.Duration
	}{
		{Freshness{MaxAge: time.Hour}, 2 * minScanPeriod},
		{Freshness{MaxAge: time.Second}, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			f := startFixture(t)
			f.writeSegment(60)
			f.update(func() { f.pauseDuration = time.Minute })
			time.Sleep(minScanPeriod + time.Minute/2)
			f.writeSegment(60)
			time.Sleep(time.Minute/2 + test.delay)
			synctest.Wait()
			summary, err := f.GetSummary(t.Context(), 0, test.freshness)
			testcheck.RequireNoError(t, err)
			if summary.SegmentCount != 2 {
				t.Errorf("the summary for %+v has %d segments, expected 2", test.freshness, summary.SegmentCount)
			}
		})
	}
}

func TestFailedScanKeepsTheQueueAndPublishesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t)
		f.RecordWrite(0, f.writeSegment(45), true)
		f.RecordWrite(0, f.writeSegment(60), true)
		f.writeRow(ids.SegmentID{}, []byte("malformed"))
		time.Sleep(time.Millisecond)
		if _, err := f.GetSummary(t.Context(), 0, Freshness{IsFresh: true}); !errors.Is(err, record.ErrMalformed) {
			t.Fatalf("GetSummary returned %v, expected %v", err, record.ErrMalformed)
		}
		f.checkScans(1, 0)
		repairQueue, err := f.GetQueue(0)
		testcheck.RequireNoError(t, err)
		waiting := repairQueue.GetStatus().Waiting
		if f.failedCount != 1 || waiting[45].SegmentCount != 1 || waiting[60].SegmentCount != 0 {
			t.Fatalf("%d scans failed and the queue is %v, expected 1 and one segment of health 45",
				f.failedCount, waiting)
		}
	})
}

func TestScanPeriodFollowsTheCPUBudget(t *testing.T) {
	for scanDuration, expected := range map[time.Duration]time.Duration{
		time.Millisecond: time.Second, 100 * time.Millisecond: 16 * time.Second,
		time.Second: time.Minute, 3 * time.Second: 96 * time.Second,
	} {
		if period := getScanPeriod(scanDuration, 16, settings.Values{}); period != expected {
			t.Errorf("period of scans of %v is %v, expected %v", scanDuration, period, expected)
		}
	}
}
