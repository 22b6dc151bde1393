package piecestore

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
)

// A lazy unmount has the same effect as this rename. A manifest in the empty mount point
// would make it the node's store, and the real store an outdated copy.
func TestRunningStoreNeverUsesADirectoryThatReplacesItsPath(t *testing.T) {
	path := filepath.Join(t.TempDir(), "pieces")
	testcheck.RequireNoError(t, os.Mkdir(path, 0o700))
	store, err := Open(path, Options{Allocation: smallAllocation})
	testcheck.RequireNoError(t, err)
	defer store.Close()
	pieces := newPieces(10, 100_000)
	putEachPiece(t, store, pieces[:5]...)
	store.files.closeUnusedFiles()

	testcheck.RequireNoError(t, os.Rename(path, path+".detached"))
	testcheck.RequireNoError(t, os.Mkdir(path, 0o700))
	putEachPiece(t, store, pieces[5:]...)
	testcheck.RequireNoError(t, store.SaveManifest(1))
	testcheck.RequireNoError(t, store.Purge(listPieceIDs(pieces[0])))
	testcheck.RequireNoError(t, store.Compact(t.Context()))

	if entries, err := os.ReadDir(path); err != nil || len(entries) > 0 {
		t.Fatalf("the mount point has %d files and error %v, expected neither", len(entries), err)
	}
	requireStored(t, store, pieces[1:]...)
}
