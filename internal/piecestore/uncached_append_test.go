package piecestore

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/nimbara/nimbara/internal/ids"
	"github.com/nimbara/nimbara/internal/testcheck"
)

func TestOnlyLargeParityPiecesAreWrittenAsWholePages(t *testing.T) {
	for _, test := range []struct {
		serial, dataSize int
		expected         bool
	}{
		{ids.RequiredPieces, defaultMinUncachedRecordSize, true},
		{ids.RequiredPieces - 1, defaultMinUncachedRecordSize, false},
		{ids.RequiredPieces, defaultMinUncachedRecordSize / 2, false},
	} {
		store, piece := openTestStore(t, newMemoryDirectory(), largeAllocation), newPiece(test.serial, test.dataSize)
		putEachPiece(t, store, piece)
		file, _ := findRecord(store, piece.ID)
		if size := len(file.syncedContent); (size%pageSize == 0) != test.expected || store.GetUsage().DiskBytes != int64(size) {
			t.Errorf("%+v: the log has %d bytes, of which %d are counted", test, size, store.GetUsage().DiskBytes)
		}
		if restarted := restartAfterPowerLoss(t, store); restarted.writer.log == nil {
			t.Errorf("%+v: the log was not continued after a restart", test)
		}
	}
}

// Reads of the newest piece load the log's last page into the cache while direct writes
// replace it. A stale page would make the next cached append erase a record.
func TestCachedAndUncachedAppendsAlternateOnDisk(t *testing.T) {
	path, random := t.TempDir(), rand.New(rand.NewPCG(1, 0))
	store, err := Open(path, Options{Allocation: largeAllocation})
	testcheck.RequireNoError(t, err)
	var newest atomic.Pointer[Piece]
	var reader sync.WaitGroup
	pieces := []Piece{newPiece(0, 1000)}
	putEachPiece(t, store, pieces[0])
	newest.Store(&pieces[0])
	reader.Go(func() {
		for piece := newest.Load(); piece != nil; piece = newest.Load() {
			if actual, err := store.ReadPiece(piece.ID); err != nil || !slices.Equal(actual.Data, piece.Data) {
				t.Errorf("ReadPiece(%s) returned other bytes or the error %v", piece.ID, err)
				return
			}
		}
	})
	for serial := 1; serial < 2*ids.TotalPieces; serial++ {
		piece := newPiece(serial, 1+random.IntN(2*pageSize)+random.IntN(2)*defaultMinUncachedRecordSize)
		if err := putPiece(store, piece); err != nil {
			t.Errorf("put of piece %s returned %v", piece.ID, err)
		}
		pieces = append(pieces, piece)
		newest.Store(&piece)
	}
	newest.Store(nil)
	reader.Wait()
	t.Logf("direct I/O was used: %t", store.writer.uncached.file != nil && !store.writer.uncached.isUnsupported)
	testcheck.RequireNoError(t, store.Close())

	store, err = Open(path, Options{Allocation: largeAllocation})
	testcheck.RequireNoError(t, err)
	requireStored(t, store, pieces...)
	testcheck.RequireNoError(t, store.Close())
}
