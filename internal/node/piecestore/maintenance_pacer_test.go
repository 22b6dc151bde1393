package piecestore

import (
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
)

const testSyncTime = 20 * time.Millisecond

// slowFile takes testSyncTime for each sync.
type slowFile struct {
	File
	syncCount *atomic.Int64
}

func (file slowFile) SyncData() error {
	file.syncCount.Add(1)
	time.Sleep(testSyncTime)
	return file.File.SyncData()
}

// newStoreWithGarbage returns a log in which 40 of 60 pieces of 1 MiB remain, which is two batches. The syncs of its logs are slow.
func newStoreWithGarbage(t *testing.T) (store *Store, root *memoryDirectory, kept []Piece, syncCount *atomic.Int64) {
	root, syncCount = newMemoryDirectory(), new(atomic.Int64)
	store, err := openDirectory(root, Options{Allocation: 1 << 40, WrapFile: func(name string, opened File) File {
		if strings.HasSuffix(name, logSuffix) {
			return slowFile{File: opened, syncCount: syncCount}
		}
		return opened
	}})
	testcheck.RequireNoError(t, err)
	pieces := newPieces(60, 1<<20-1000)
	testcheck.RequireNoError(t, errors.Join(store.Put(pieces)...))
	testcheck.RequireNoError(t, store.Purge(listPieceIDs(pieces[40:]...)))
	syncCount.Store(0)
	return store, root, pieces[:40], syncCount
}

func TestCompactionSyncsOncePerBatchInAFifthOfTheTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, _, kept, syncCount := newStoreWithGarbage(t)
		startedAt := time.Now()
		testcheck.RequireNoError(t, store.compactWithPacer(t.Context(), newMaintenancePacer()))
		if count, elapsed := syncCount.Load(), time.Since(startedAt); count != 2 || elapsed != 5*2*testSyncTime {
			t.Errorf("compaction took %d syncs and %s, expected 2 and %s", count, elapsed, 5*2*testSyncTime)
		}
		requireStored(t, store, kept...)
	})
}

func TestFiltersAndRequestsRunInThePausesOfCompaction(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, root, kept, syncCount := newStoreWithGarbage(t)
		result := make(chan error)
		go func() { result <- store.compactWithPacer(t.Context(), newMaintenancePacer()) }()
		time.Sleep(2 * testSyncTime)
		testcheck.RequireNoError(t, store.Purge(listPieceIDs(kept[0], kept[39])))
		requireFilterResult(t, store, newFilter(200, kept[2:38]...), FilterResult{TrashedCount: 2})
		reader, err := store.OpenPiece(kept[2].ID)
		testcheck.RequireNoError(t, err)
		reader.Close()
		testcheck.RequireNoError(t, <-result)
		if count := syncCount.Load(); count != 2 {
			t.Errorf("compaction took %d syncs, expected one for each of 2 batches", count)
		}
		store = openTestStore(t, root.cloneAfterPowerLoss(nil), store.allocation)
		requireStored(t, store, kept[1:39]...)
		requireReadError(t, store, ErrNotFound, kept[0], kept[39])
		requireTrashCount(t, store, 2)
	})
}

func TestPauseCoversBatchOnSlowDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const bytesPerSecond = 1 << 20
		const workTime = 2 * maxBatchBytes / bytesPerSecond * time.Second
		startedAt := time.Now()
		pacer := newMaintenancePacer()
		time.Sleep(workTime)
		pacer.pauseAfterStep(t.Context())
		if elapsed := time.Since(startedAt); elapsed != 5*workTime {
			t.Errorf("a batch and its pause took %s, expected %s", elapsed, 5*workTime)
		}
	})
}
