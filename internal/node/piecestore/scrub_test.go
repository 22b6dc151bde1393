package piecestore

import (
	"errors"
	"syscall"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
)

func TestScrubPassEndsUnderFasterWrites(t *testing.T) {
	store := openTestStore(t, newMemoryDirectory(), smallAllocation)
	pieces := newPieces(30, 40_000)
	const initialCount = 6
	putEachPiece(t, store, pieces[:initialCount]...)
	var position ScrubPosition
	for step := range 2 * initialCount {
		var err error
		position, _, err = store.Scrub(t.Context(), position, 1, func(int64) {})
		testcheck.RequireNoError(t, err)
		if position == (ScrubPosition{}) {
			return
		}
		putEachPiece(t, store, pieces[initialCount+2*step:][:2]...)
	}
	t.Fatalf("position is %+v after %d steps, expected the end of the pass", position, 2*initialCount)
}

func TestCompactionReportsDamageThatItMovesOutOfAScrubPass(t *testing.T) {
	store := openTestStore(t, newMemoryDirectory(), smallAllocation)
	pieces := newPieces(3, 40_000)
	putEachPiece(t, store, pieces...)
	flipRecordByte(store, pieces[0].ID, 1000)
	testcheck.RequireNoError(t, store.Purge(listPieceIDs(pieces[1])))
	testcheck.RequireNoError(t, store.Compact(t.Context()))
	requireDamagedPieces(t, store, pieces[0])
}

func TestScrubContinuesAfterPersistentErrorAndRetriesTransientOne(t *testing.T) {
	for _, fault := range []error{syscall.EACCES, syscall.ESTALE, syscall.ENODATA} {
		store, _, pieces := newStoreWithInventory(t)
		file, _ := findRecord(store, pieces[0].ID)
		store.files.closeUnusedFiles()
		flipRecordByte(store, pieces[3].ID, 1000)
		file.openError = syscall.EMFILE
		if _, _, err := store.Scrub(t.Context(), ScrubPosition{}, 1, func(int64) {}); !errors.Is(err, syscall.EMFILE) {
			t.Fatalf("Scrub returned %v, expected %v", err, syscall.EMFILE)
		}
		requireDamagedPieces(t, store)
		file.openError = fault
		scrubWholeStore(t, store)
		requireDamagedPieces(t, store, pieces[:4]...)
		requireDiskFault(t, store, fault)
	}
}

func TestChecksumMismatchIsShownToTheOwner(t *testing.T) {
	store, _, pieces := newStoreWithInventory(t)
	flipRecordByte(store, pieces[3].ID, 1000)
	scrubWholeStore(t, store)
	requireDiskFault(t, store, ErrCorrupt)
}

func TestDestroyedHeaderInActiveLogIsReportedAfterRestart(t *testing.T) {
	root := newMemoryDirectory()
	pieces := newPieces(5, 1000)
	putEachPiece(t, openTestStore(t, root, smallAllocation), pieces[:3]...)
	store := openTestStore(t, root, smallAllocation)
	putEachPiece(t, store, pieces[3:]...)
	testcheck.RequireNoError(t, store.Purge(listPieceIDs(pieces[0])))
	testcheck.RequireNoError(t, store.SaveManifest(1))
	for _, piece := range []Piece{pieces[1], pieces[4]} {
		file, offset := findRecord(store, piece.ID)
		clear(file.content[offset:][:headerSize])
	}
	store = openTestStore(t, root, smallAllocation)
	requireDamagedPieces(t, store, pieces[1], pieces[4])
	requireDiskFault(t, store, ErrCorrupt)
}

func TestIndexFileReplacesIDFile(t *testing.T) {
	_, root, _ := newStoreWithInventory(t)
	if names := listFileNames(root, idFileSuffix); len(names) != 1 {
		t.Fatalf("ID files are %v, expected only that of the active log", names)
	}
}
