package piecestore

import (
	"errors"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/ids"
)

func TestStoreWithErasedRecordsInIndexedLogsIsRefusedUntilAccepted(t *testing.T) {
	t.Parallel()
	const allocation = 64 << 20
	for _, test := range []struct {
		pieceCount, erasedPeriod int
		isRefused                bool
	}{{200, 4, true}, {200, 200, false}, {6000, 25, true}, {6000, 400, false}} {
		root := newMemoryDirectory()
		store := openTestStore(t, root, allocation)
		pieces := newPieces(test.pieceCount, 30<<20/test.pieceCount)
		testcheck.RequireNoError(t, errors.Join(store.Put(pieces[:len(pieces)/2])...))
		putEachPiece(t, store, pieces[len(pieces)/2:]...)
		testcheck.RequireNoError(t, errors.Join(store.SaveManifest(1), store.Compact(t.Context())))
		var kept []Piece
		var erased []ids.PieceID
		for index, piece := range pieces {
			stored := store.findEntry(piece.ID)
			if index%test.erasedPeriod != 0 || store.logs[stored.location.log].indexFileSize == 0 {
				kept = append(kept, piece)
				continue
			}
			erased = append(erased, piece.ID)
			file, offset := findRecord(store, piece.ID)
			clear(file.content[offset:stored.getRange().end])
		}

		_, err := openDirectory(root, Options{Allocation: allocation})
		if errors.Is(err, ErrIncomplete) != test.isRefused {
			t.Fatalf("%+v: Open returned %v", test, err)
		}
		store, err = openDirectory(root, Options{Allocation: allocation, AcceptsLoss: true})
		testcheck.RequireNoError(t, err)
		if test.isRefused && (len(store.TakeDamagedPieces()) == 0 || store.GetDiskFault() == nil) {
			t.Errorf("%+v: disk fault is %v, expected one, and damaged pieces to report", test, store.GetDiskFault())
		}
		if errors.Is(store.GetAcceptedLoss(), ErrIncomplete) != test.isRefused {
			t.Errorf("%+v: the accepted loss is %v", test, store.GetAcceptedLoss())
		}
		testcheck.RequireNoError(t, store.SaveInventory())
		for range 2 {
			store = openTestStore(t, root, allocation)
			testcheck.RequireNoError(t, store.SaveInventory())
		}
		requireStored(t, store, kept...)

		testcheck.RequireNoError(t, store.Purge(erased))
		store = openTestStore(t, root, allocation)
		if store.lastErasedLog != 0 {
			t.Errorf("%+v: the logs up to %d are exempt without an erased piece, expected none", test, store.lastErasedLog)
		}
	}
}

// fileWithHungStart blocks each read of its first byte until resumed is closed.
type fileWithHungStart struct {
	File
	resumed <-chan struct{}
}

func (file fileWithHungStart) ReadAt(buffer []byte, offset int64) (int, error) {
	if offset == 0 {
		<-file.resumed
	}
	return file.File.ReadAt(buffer, offset)
}

func TestHungSectorOfASampledRecordDoesNotPreventTheStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		root := newMemoryDirectory()
		store := openTestStore(t, root, smallAllocation)
		pieces := newPieces(14, 10_000) // A log holds 12.
		putEachPiece(t, store, pieces...)
		testcheck.RequireNoError(t, errors.Join(store.SaveManifest(1), store.Compact(t.Context())))
		hungFile, _ := findRecord(store, pieces[0].ID)
		resumed := make(chan struct{})
		defer close(resumed)
		startedAt := time.Now()
		store, err := openDirectory(root, Options{Allocation: smallAllocation, WrapFile: func(_ string, opened File) File {
			if opened == File(hungFile) {
				return fileWithHungStart{opened, resumed}
			}
			return opened
		}})
		if elapsed := time.Since(startedAt); err != nil || elapsed != blockedDiskTimeout {
			t.Fatalf("Open returned %v after %s, expected nil after %s", err, elapsed, blockedDiskTimeout)
		}
		requireStored(t, store, pieces[12:]...)
	})
}

// newStoreWithErasedPieces erases one in erasedPeriod of the pieces in indexed logs.
func newStoreWithErasedPieces(t *testing.T, options Options, pieces []Piece, erasedPeriod int) *memoryDirectory {
	root := newMemoryDirectory()
	store := openTestStore(t, root, options.Allocation)
	putEachPiece(t, store, pieces...)
	testcheck.RequireNoError(t, errors.Join(store.SaveManifest(1), store.Compact(t.Context())))
	for index, piece := range pieces {
		if stored := store.findEntry(piece.ID); index%erasedPeriod == 0 && store.logs[stored.location.log].indexFileSize > 0 {
			file, offset := findRecord(store, piece.ID)
			clear(file.content[offset:stored.getRange().end])
		}
	}
	return root
}

func adoptDirectory(t *testing.T, root *memoryDirectory, options Options) *Store {
	options.AcceptsLoss = true
	store, err := openDirectory(root, options)
	testcheck.RequireNoError(t, err)
	if !errors.Is(store.GetAcceptedLoss(), ErrIncomplete) {
		t.Fatalf("the accepted loss is %v, expected %v", store.GetAcceptedLoss(), ErrIncomplete)
	}
	testcheck.RequireNoError(t, store.SaveInventory())
	return store
}

// fileWithUnreadableHeaders returns the result of readHeader for each read of a single header.
type fileWithUnreadableHeaders struct {
	File
	readHeader func() error
}

func (file fileWithUnreadableHeaders) ReadAt(buffer []byte, offset int64) (int, error) {
	if len(buffer) == headerSize {
		return 0, file.readHeader()
	}
	return file.File.ReadAt(buffer, offset)
}

func TestUnreadSampleNeitherPassesAStoreNorEndsItsExemption(t *testing.T) {
	for _, readDuration := range []time.Duration{0, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			options := Options{Allocation: 16 << 20}
			root := newStoreWithErasedPieces(t, options, newPieces(200, 30_000), 3)
			faultyOptions := options
			faultyOptions.WrapFile = func(name string, opened File) File {
				if !strings.HasSuffix(name, logSuffix) {
					return opened
				}
				return fileWithUnreadableHeaders{opened, func() error {
					time.Sleep(readDuration)
					return syscall.EIO
				}}
			}
			defer time.Sleep(readDuration) // The abandoned reads end.
			if _, err := openDirectory(root, faultyOptions); !errors.Is(err, ErrUnreadable) {
				t.Errorf("Open returned %v with reads that fail after %s, expected %v", err, readDuration, ErrUnreadable)
			}
			adoptDirectory(t, root, options)
			for _, startOptions := range []Options{faultyOptions, options} {
				store, err := openDirectory(root, startOptions)
				testcheck.RequireNoError(t, err)
				testcheck.RequireNoError(t, store.SaveInventory())
			}
		})
	}
}

func TestExemptionOfAdoptedLogsOutlastsTheGrowthOfTheStore(t *testing.T) {
	t.Parallel()
	options := Options{Allocation: 64 << 20}
	pieces := newPieces(2200, 10_000)
	root := newStoreWithErasedPieces(t, options, pieces[:400], 25)
	store := adoptDirectory(t, root, options)
	testcheck.RequireNoError(t, errors.Join(store.Put(pieces[400:])...))
	testcheck.RequireNoError(t, store.SaveInventory())

	store = openTestStore(t, root, options.Allocation)
	var added []ids.PieceID
	for _, piece := range pieces[400:] {
		added = append(added, piece.ID)
	}
	testcheck.RequireNoError(t, errors.Join(store.Purge(added), store.SaveInventory()))
	openTestStore(t, root, options.Allocation)
}
