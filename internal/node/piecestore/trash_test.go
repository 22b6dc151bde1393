package piecestore

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/ids"
)

func newFilter(filterTime clustertime.Time, listed ...Piece) Filter {
	return Filter{Time: filterTime, Retention: testRetention, Contains: func(id ids.PieceID) bool {
		return slices.ContainsFunc(listed, func(piece Piece) bool { return piece.ID == id })
	}}
}

func requireFilterResult(t *testing.T, store *Store, filter Filter, expected FilterResult) {
	t.Helper()
	if actual, err := store.ApplyFilter(filter); err != nil || actual != expected {
		t.Fatalf("filter at time %d returned %+v and error %v, expected %+v", filter.Time, actual, err, expected)
	}
}

func requireTrashCount(t *testing.T, store *Store, expected int64) {
	t.Helper()
	if actual := store.GetUsage().TrashCount; actual != expected {
		t.Fatalf("trash has %d pieces, expected %d", actual, expected)
	}
}

func TestFilterTrashesOnlyUnlistedExpiredPiecesOfItsShard(t *testing.T) {
	store, pieces := openTestStore(t, newMemoryDirectory(), smallAllocation), newPieces(4, 100)
	listed, inFlight, otherShard, garbage := pieces[0], &pieces[1], &pieces[2], pieces[3]
	inFlight.CommitDeadline = 200
	otherShard.ID = newPieceID(1, 2)
	putEachPiece(t, store, pieces...)
	requireFilterResult(t, store, newFilter(200, listed), FilterResult{TrashedCount: 1})
	requireStored(t, store, pieces...)
	requireFilterResult(t, store, newFilter(200+testRetention, listed, *inFlight), FilterResult{PurgedCount: 1})
	requireStored(t, store, pieces[:3]...)
	requireReadError(t, store, ErrNotFound, garbage)
}

func TestRetentionSpansRestartsAndCompaction(t *testing.T) {
	store, pieces := openTestStore(t, newMemoryDirectory(), smallAllocation), newPieces(3, 100)
	putEachPiece(t, store, pieces...)
	requireFilterResult(t, store, newFilter(200, pieces[1:]...), FilterResult{TrashedCount: 1})
	testcheck.RequireNoError(t, store.Purge([]ids.PieceID{pieces[1].ID}))
	_, originalLog, _ := store.findPiece(pieces[0].ID)
	testcheck.RequireNoError(t, store.Compact(t.Context()))
	if _, log, _ := store.findPiece(pieces[0].ID); log == originalLog {
		t.Fatal("compaction did not move the trashed piece")
	}
	store = restartAfterPowerLoss(t, store)
	requireTrashCount(t, store, 1)
	requireFilterResult(t, store, newFilter(199+testRetention, pieces[2]), FilterResult{})
	requireStored(t, store, pieces[0])
	requireFilterResult(t, store, newFilter(200+testRetention, pieces[2]), FilterResult{PurgedCount: 1})
	// A later filter rewrites the trash file, which must keep the purged record.
	requireFilterResult(t, store, newFilter(300+testRetention, pieces[2]), FilterResult{})
	requireReadError(t, restartAfterPowerLoss(t, store), ErrNotFound, pieces[:2]...)
}

func TestListedPieceLeavesTheTrash(t *testing.T) {
	store, piece := openTestStore(t, newMemoryDirectory(), smallAllocation), newPiece(1, 100)
	putEachPiece(t, store, piece)
	requireFilterResult(t, store, newFilter(200), FilterResult{TrashedCount: 1})
	requireFilterResult(t, store, newFilter(5000, piece), FilterResult{RestoredCount: 1})
	store = restartAfterPowerLoss(t, store)
	requireTrashCount(t, store, 0)
	requireFilterResult(t, store, newFilter(5000), FilterResult{})
	requireFilterResult(t, store, newFilter(4000), FilterResult{})
	requireFilterResult(t, store, newFilter(9000), FilterResult{TrashedCount: 1})
}

func TestPutRevivesTrashedAndPurgedPieces(t *testing.T) {
	store, piece := openTestStore(t, newMemoryDirectory(), smallAllocation), newPiece(1, 100)
	putEachPiece(t, store, piece)
	requireFilterResult(t, store, newFilter(200), FilterResult{TrashedCount: 1})
	putEachPiece(t, store, piece)
	requireTrashCount(t, store, 0)
	store = restartAfterPowerLoss(t, store)
	requireFilterResult(t, store, newFilter(5000), FilterResult{TrashedCount: 1})
	requireFilterResult(t, store, newFilter(9000), FilterResult{PurgedCount: 1})
	putEachPiece(t, store, piece)
	requireStored(t, restartAfterPowerLoss(t, store), piece)
}

func TestFullStoreCompactsWithinItsAllocation(t *testing.T) {
	root := newMemoryDirectory()
	root.capacity = smallAllocation
	store := openTestStore(t, root, smallAllocation)
	var kept, deleted []Piece
	for serial := 0; ; serial++ {
		piece := newPiece(serial, 4000)
		if err := putPiece(store, piece); errors.Is(err, ErrFull) {
			break
		} else if testcheck.RequireNoError(t, err); serial%2 == 0 {
			kept = append(kept, piece)
		} else {
			deleted = append(deleted, piece)
		}
	}
	testcheck.RequireNoError(t, store.Compact(t.Context()))
	if usage := store.GetUsage(); usage.PieceBytes < smallAllocation*9/10 || usage.DiskBytes != root.getUsedBytes() {
		t.Fatalf(
			"full store has usage %+v and %d bytes of files, expected equal sizes and 90%% of the allocation in pieces",
			usage, root.getUsedBytes(),
		)
	}
	requireFilterResult(t, store, newFilter(200, kept...), FilterResult{TrashedCount: len(deleted)})
	requireFilterResult(t, store, newFilter(5000, kept...), FilterResult{PurgedCount: len(deleted)})
	testcheck.RequireNoError(t, store.Compact(t.Context()))
	usage := store.GetUsage()
	if root.getUsedBytes() > smallAllocation*55/100 || usage.DiskBytes != root.getUsedBytes() {
		t.Fatalf(
			"compacted store has usage %+v and %d bytes of files, expected equal sizes of about half the allocation",
			usage, root.getUsedBytes(),
		)
	}
	store = restartAfterPowerLoss(t, store)
	requireStored(t, store, kept...)
	requireReadError(t, store, ErrNotFound, deleted...)
	putEachPiece(t, store, deleted[:100]...)
}

func TestPutRespectsFreeDiskSpace(t *testing.T) {
	root := newMemoryDirectory()
	root.reportedFreeBytes = 100 << 10
	store := openTestStore(t, root, smallAllocation)
	if err := putPiece(store, newPiece(1, 100)); !errors.Is(err, ErrFull) {
		t.Fatalf("put with less free disk space than the compaction reserve returned %v, expected %v", err, ErrFull)
	}
	root.reportedFreeBytes = 1 << 20
	store.GetUsage()
	putEachPiece(t, store, newPiece(1, 100))
}

func TestCompactionReportsPieceWithDamagedHeader(t *testing.T) {
	store, pieces := openTestStore(t, newMemoryDirectory(), smallAllocation), newPieces(4, 1000)
	putEachPiece(t, store, pieces...)
	flipRecordByte(store, pieces[0].ID, 30)
	flipRecordByte(store, pieces[1].ID, 1000)
	testcheck.RequireNoError(t, store.Purge([]ids.PieceID{pieces[2].ID}))
	testcheck.RequireNoError(t, store.Compact(t.Context()))
	requireDamagedPieces(t, store, pieces[:2]...)
	requireReadError(t, store, ErrCorrupt, pieces[1])
	requireStored(t, store, pieces[3])
}

func TestFalsePositivesDoNotRestartRetention(t *testing.T) {
	const day = 24 * time.Hour
	const pieceCount = 1000
	for _, interval := range []time.Duration{10 * time.Minute, time.Hour, day} {
		store := openTestStore(t, newMemoryDirectory(), smallAllocation)
		testcheck.RequireNoError(t, errors.Join(store.Put(newPieces(pieceCount, 1))...))
		random := rand.New(rand.NewPCG(1, 0))
		filter := Filter{Retention: 7 * day, HistoryID: 1}
		filter.Contains = func(ids.PieceID) bool { return random.IntN(100) < 3 }
		for elapsed := interval; elapsed <= 9*day; elapsed += interval {
			filter.Time = testDeadline.Add(elapsed)
			result, err := store.ApplyFilter(filter)
			if err != nil || (result.PurgedCount > 0 && elapsed <= filter.Retention) {
				t.Fatalf("filter after %s returned %+v and error %v, expected no early purge", elapsed, result, err)
			}
		}
		remainingCount := store.GetUsage().PieceCount
		t.Logf("interval %s: %d of %d pieces remain after 9 days", interval, remainingCount, pieceCount)
		if remainingCount > pieceCount/100 {
			t.Errorf("interval %s: %d pieces remain, expected at most 1%%", interval, remainingCount)
		}
	}
}

func TestTrashedPieceThatIsListedAgainGetsNewRetention(t *testing.T) {
	store := openTestStore(t, newMemoryDirectory(), smallAllocation)
	piece := newPiece(1, 100)
	putEachPiece(t, store, piece)
	now := testDeadline
	applyFilter := func(historyID uint64, expected FilterResult, listed ...Piece) {
		t.Helper()
		now += testRetention
		filter := newFilter(now, listed...)
		filter.HistoryID = historyID
		requireFilterResult(t, store, filter, expected)
	}
	applyFilter(1, FilterResult{TrashedCount: 1})
	applyFilter(2, FilterResult{RestoredCount: 1}, piece)
	applyFilter(2, FilterResult{TrashedCount: 1})
	for range restoringMatchCount - 1 {
		applyFilter(2, FilterResult{}, piece)
	}
	applyFilter(2, FilterResult{RestoredCount: 1}, piece)
}
