package piecestore

import (
	"bytes"
	"errors"
	"io/fs"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/ids"
)

func listPieceIDs(pieces ...Piece) []ids.PieceID {
	var pieceIDs []ids.PieceID
	for _, piece := range pieces {
		pieceIDs = append(pieceIDs, piece.ID)
	}
	return pieceIDs
}

func requireDamagedPieces(t *testing.T, store *Store, expected ...Piece) {
	t.Helper()
	if actual := store.TakeDamagedPieces(); !slices.Equal(actual, listPieceIDs(expected...)) {
		t.Fatalf("damaged pieces are %v, expected %v", actual, listPieceIDs(expected...))
	}
}

func scrubWholeStore(t *testing.T, store *Store) {
	t.Helper()
	var position ScrubPosition
	for {
		var err error
		position, _, err = store.Scrub(t.Context(), position, 1<<30, func(int64) {})
		testcheck.RequireNoError(t, err)
		if position == (ScrubPosition{}) {
			return
		}
	}
}

func requireDiskFault(t *testing.T, store *Store, expected error) {
	t.Helper()
	if actual := store.GetDiskFault(); !errors.Is(actual, expected) {
		t.Fatalf("disk fault is %v, expected %v", actual, expected)
	}
}

func TestStoreOffersNoSpaceWhileWritesFail(t *testing.T) {
	for _, fault := range []error{syscall.EROFS, syscall.EIO, syscall.EDQUOT} {
		synctest.Test(t, func(t *testing.T) {
			var isFailing atomic.Bool
			root := newMemoryDirectory()
			root.injectFault = func(operation string) error {
				if isFailing.Load() && operation == "write" {
					return fault
				}
				return nil
			}
			store := openTestStore(t, root, smallAllocation)
			go store.RunMaintenance(t.Context())
			pieces := newPieces(2, 100)
			putEachPiece(t, store, pieces[0])
			synctest.Wait()

			isFailing.Store(true)
			if err := putPiece(store, pieces[1]); !errors.Is(err, fault) {
				t.Fatalf("put returned %v, expected %v", err, fault)
			}
			time.Sleep(time.Hour)
			requireDiskFault(t, store, fault)
			requireStored(t, store, pieces[0])
			if freeBytes := store.GetUsage().FreeBytes; freeBytes != 0 {
				t.Fatalf("store offers %d bytes while writes fail with %v, expected 0", freeBytes, fault)
			}

			isFailing.Store(false)
			time.Sleep(2 * maxProbeDelay)
			requireDiskFault(t, store, nil)
			if store.GetUsage().FreeBytes == 0 {
				t.Fatal("store offers no space after its disk has recovered")
			}
		})
	}
}

// blockableFile waits in each sync for as long as isBlocked is set.
type blockableFile struct {
	File
	isBlocked *atomic.Bool
}

func (file blockableFile) SyncData() error {
	for file.isBlocked.Load() {
		time.Sleep(time.Second)
	}
	return file.File.SyncData()
}

func TestPutsDoNotAccumulateBehindBlockedWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isBlocked atomic.Bool
		store, err := openDirectory(newMemoryDirectory(), Options{
			Allocation: smallAllocation,
			WrapFile:   func(_ string, opened File) File { return blockableFile{opened, &isBlocked} },
		})
		testcheck.RequireNoError(t, err)
		go store.RunMaintenance(t.Context())
		pieces := newPieces(12, 100)
		putEachPiece(t, store, pieces[0])
		isBlocked.Store(true)
		defer isBlocked.Store(false)
		results := make(chan error, len(pieces))
		for _, piece := range pieces[1:] {
			go func() { results <- putPiece(store, piece) }()
			time.Sleep(5 * time.Second)
		}
		if expected := len(pieces) - 2; len(results) != expected {
			t.Errorf("%d puts have ended, expected %d", len(results), expected)
		}
		for range len(results) {
			if err := <-results; err == nil {
				t.Error("a put succeeded on a blocked disk, expected an error")
			}
		}
		if usage := store.GetUsage(); usage.FreeBytes != 0 || store.GetDiskFault() == nil {
			t.Errorf("store offers %d bytes with fault %v, expected 0 and a fault", usage.FreeBytes, store.GetDiskFault())
		}
		requireStored(t, store, pieces[0])

		isBlocked.Store(false)
		testcheck.RequireNoError(t, <-results)
		time.Sleep(2 * maxProbeDelay)
		requireDiskFault(t, store, nil)
		putEachPiece(t, store, pieces...)
	})
}

func TestStoreThatCannotSyncAtOpenOnlyServesReads(t *testing.T) {
	root := newMemoryDirectory()
	pieces := newPieces(2, 100)
	putEachPiece(t, openTestStore(t, root, smallAllocation), pieces[0])
	root.injectFault = func(operation string) error {
		if strings.HasPrefix(operation, "sync") {
			return syscall.EROFS
		}
		return nil
	}
	store := openTestStore(t, root, smallAllocation)
	root.injectFault = nil
	requireStored(t, store, pieces[0])
	requireDiskFault(t, store, syscall.EROFS)
	for _, err := range []error{putPiece(store, pieces[1]), store.Compact(t.Context())} {
		if !errors.Is(err, syscall.EROFS) {
			t.Fatalf("a write returned %v, expected %v", err, syscall.EROFS)
		}
	}
}

func TestScrubReportsUnopenableLogAndContinues(t *testing.T) {
	for _, fault := range []error{errnoUnclean, syscall.EBADMSG, syscall.ENOENT} {
		store := openTestStore(t, newMemoryDirectory(), smallAllocation)
		pieces := newPieces(9, 40_000) // A log holds three.
		putEachPiece(t, store, pieces...)
		testcheck.RequireNoError(t, store.Compact(t.Context()))
		file, _ := findRecord(store, pieces[3].ID)
		file.openError = fault
		store.files.closeUnusedFiles()
		flipRecordByte(store, pieces[6].ID, 1000)
		scrubWholeStore(t, store)
		requireDamagedPieces(t, store, pieces[3:7]...)
		requireDiskFault(t, store, fault)
	}
}

func TestLogsMissingAtOpenAreReported(t *testing.T) {
	root := newMemoryDirectory()
	store := openTestStore(t, root, smallAllocation)
	pieces := newPieces(9, 40_000)
	putEachPiece(t, store, pieces...)
	testcheck.RequireNoError(t, store.Compact(t.Context()))
	logNames := listFileNames(root, logSuffix)
	delete(root.files, logNames[0])
	store = openTestStore(t, root, smallAllocation)
	requireDiskFault(t, store, fs.ErrNotExist)
	scrubWholeStore(t, store)
	requireDamagedPieces(t, store, pieces[:3]...)

	delete(root.files, logNames[1])
	requireRefusal(t, root, Options{}, fs.ErrNotExist)
}

func TestFlippedBitInLastRecordIsReportedAfterRestart(t *testing.T) {
	for recordOffset := range headerSize + 2 {
		store := openTestStore(t, newMemoryDirectory(), smallAllocation)
		pieces := newPieces(2, 100)
		putEachPiece(t, store, pieces...)
		flipRecordByte(store, pieces[1].ID, recordOffset)
		store = restartAfterPowerLoss(t, store)
		scrubWholeStore(t, store)
		requireDamagedPieces(t, store, pieces[1])
	}
}

func TestCompactionKeepsBytesThatItCannotParse(t *testing.T) {
	for _, isFoundByRecovery := range []bool{false, true} {
		root := newMemoryDirectory()
		root.files["notes.tmp"] = &memoryFile{directory: root}
		store := openTestStore(t, root, smallAllocation)
		pieces := newPieces(30, 5000)
		putEachPiece(t, store, pieces...)
		file, offset := findRecord(store, pieces[1].ID)
		clear(file.content[offset:][:headerSize])
		if isFoundByRecovery {
			store = openTestStore(t, root, smallAllocation)
		}
		testcheck.RequireNoError(t, store.Compact(t.Context()))
		store = openTestStore(t, root, smallAllocation)
		testcheck.RequireNoError(t, store.Purge(listPieceIDs(pieces[2:]...)))
		testcheck.RequireNoError(t, store.Compact(t.Context()))

		names := listFileNames(root, unparsedSuffix)
		if len(names) != 1 || !bytes.Contains(root.files[names[0]].content, pieces[1].Data) {
			t.Fatalf("unparsed files are %v, expected one with the damaged record's data", names)
		}
		if store.logs[1] != nil || root.files["notes.tmp"] == nil {
			t.Fatalf("files are %v, expected notes.tmp and no first log", listFileNames(root, ""))
		}
	}
}
