package piecestore

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/nimbara/nimbara/internal/base/testcheck"
)

const (
	// imageSize is slightly above the minimum of XFS.
	imageSize        = 320 << 20
	storedBytes      = 60_000_000
	largestPieceSize = 2_320_000
)

// fillFileSystem writes until ENOSPC, and repeats that because a close and a sync release reserved blocks.
func fillFileSystem(t *testing.T, mountPoint string) {
	root, err := os.Open(mountPoint)
	testcheck.RequireNoError(t, err)
	defer root.Close()
	writeSizes := []int{1 << 20, pageSize, pageSize, pageSize}
	fillers := make([]*os.File, len(writeSizes))
	for index := range fillers {
		fillers[index], err = os.CreateTemp(mountPoint, "filler")
		testcheck.RequireNoError(t, err)
	}
	for index, filler := range fillers {
		content := make([]byte, writeSizes[index])
		for err = nil; err == nil; {
			_, err = filler.Write(content)
		}
		if !errors.Is(err, unix.ENOSPC) {
			t.Fatalf("a write of %d bytes returned %v, expected %v", len(content), err, unix.ENOSPC)
		}
		testcheck.RequireNoError(t, filler.Close())
		testcheck.RequireNoError(t, unix.Syncfs(int(root.Fd())))
	}
}

func TestCompactionFreesAFileSystemThatAnotherProgramHasFilled(t *testing.T) {
	if testing.Short() {
		t.Skip("the test mounts file systems")
	}
	for _, fileSystemType := range []string{"ext4", "xfs", "btrfs"} {
		for _, pieceSize := range []int{300_000, largestPieceSize} {
			t.Run(fmt.Sprint(fileSystemType, "/", pieceSize), func(t *testing.T) {
				mountPoint := testcheck.MountFileSystem(t, t.TempDir(), fileSystemType, imageSize)
				testcheck.RequireNoError(t, compactFullFileSystem(t, mountPoint, pieceSize, true))
			})
		}
	}
}

func TestCompactionFreesAFullXFSWithoutAReserve(t *testing.T) {
	if testing.Short() {
		t.Skip("the test mounts a file system")
	}
	mountPoint := testcheck.MountFileSystem(t, t.TempDir(), "xfs", imageSize)
	// Which calls a full XFS still accepts depends on the kernel.
	bug := testcheck.KnownBug{Name: "known-53", ExpectedError: unix.ENOSPC, IsIntermittent: true}
	testcheck.ExpectFailure(t, bug, func() error { return compactFullFileSystem(t, mountPoint, 300_000, false) })
}

// compactFullFileSystem returns the error of the compaction, and otherwise checks its result.
func compactFullFileSystem(t *testing.T, mountPoint string, pieceSize int, hasReserve bool) error {
	storePath := filepath.Join(mountPoint, "pieces")
	testcheck.RequireNoError(t, os.Mkdir(storePath, 0o700))
	options := Options{Allocation: 1 << 30, Logger: slog.New(slog.DiscardHandler)}
	store, err := Open(storePath, options)
	testcheck.RequireNoError(t, err)
	pieces := newPieces(storedBytes/pieceSize, pieceSize)
	putEachPiece(t, store, pieces...)
	testcheck.RequireNoError(t, store.SaveManifest(1))
	testcheck.RequireNoError(t, store.Compact(t.Context()))
	if !hasReserve {
		testcheck.RequireNoError(t, store.releaseReserveFile())
	}
	fillFileSystem(t, mountPoint)

	// Only the last record of each log stays, so no truncation is possible before a copy.
	var livePieces []Piece
	for _, piece := range pieces {
		if stored, log, _ := store.findPiece(piece.ID); stored.getRange().end == log.size {
			livePieces = append(livePieces, piece)
		} else {
			_ = store.Purge(listPieceIDs(piece)) // The trash file does not fit.
		}
	}
	if err := store.Compact(t.Context()); err != nil {
		return errors.Join(err, store.Close())
	}
	limit := int64((len(livePieces)+1)*pieceSize + reserveFileSize)
	if actual := store.GetUsage().DiskBytes; actual > limit {
		t.Errorf("the store has %d bytes for %d pieces, expected at most %d", actual, len(livePieces), limit)
	}
	testcheck.RequireNoError(t, store.Close())
	store, err = Open(storePath, options)
	testcheck.RequireNoError(t, err)
	requireStored(t, store, livePieces...)
	return store.Close()
}
