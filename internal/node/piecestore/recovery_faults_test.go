package piecestore

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
)

// newStoreWithDueCompaction returns a store whose first log has garbage, and whose last log has room for the copies.
func newStoreWithDueCompaction(t *testing.T) (store *Store, root *memoryDirectory, kept []Piece) {
	root = newMemoryDirectory()
	store = openTestStore(t, root, smallAllocation)
	pieces := newPieces(14, 10_000) // A log holds 12.
	putEachPiece(t, store, pieces...)
	testcheck.RequireNoError(t, store.SaveManifest(1))
	testcheck.RequireNoError(t, store.Compact(t.Context()))
	testcheck.RequireNoError(t, store.Purge(listPieceIDs(pieces[:6]...)))
	return store, root, pieces[6:]
}

// One operation of a compaction or of a repeated put fails, and the process is killed survivingCount operations later.
// The next process has the same page cache, and compacts before the power fails.
func TestFailedWriteBeforeProcessCrashLosesNoPiece(t *testing.T) {
	t.Parallel()
	for survivingCount := range 3 {
		for failingIndex, hasFailed := 0, true; hasFailed; failingIndex++ {
			store, root, kept := newStoreWithDueCompaction(t)
			operationCount := 0
			root.injectFault = func(operation string) error {
				operationCount++
				if operationCount > failingIndex+1+survivingCount {
					return errPowerLoss
				}
				if operationCount == failingIndex+1 && operation != "read" {
					return syscall.EIO
				}
				return nil
			}
			_ = putPiece(store, kept[0])
			_ = store.Compact(t.Context())
			hasFailed = operationCount > failingIndex
			root.injectFault = nil

			store = openTestStore(t, root, smallAllocation)
			added := newPiece(20, 10_000)
			putEachPiece(t, store, added)
			testcheck.RequireNoError(t, store.Compact(t.Context()))
			requireStored(t, restartAfterPowerLoss(t, store), append(kept, added)...)
		}
	}
}

func TestUnreadableUnconfirmedWriteDoesNotPreventTheStart(t *testing.T) {
	store, root, kept := newStoreWithDueCompaction(t)
	log := store.activeLog
	file := root.files[log.getFileName(logSuffix)]
	file.content = append(file.content[:log.size], make([]byte, 100_000)...)
	options := Options{Allocation: smallAllocation, WrapFile: func(_ string, opened File) File {
		if opened == File(file) {
			return fileWithUnreadableEnd{File: opened, readableSize: log.size + pageSize}
		}
		return opened
	}}
	store, err := openDirectory(root, options)
	testcheck.RequireNoError(t, err)
	testcheck.RequireNoError(t, store.Compact(t.Context()))
	store, err = openDirectory(root, options)
	testcheck.RequireNoError(t, err)
	requireStored(t, store, kept...)
}

type fileWithUnreadableEnd struct {
	File
	readableSize int64
}

func (file fileWithUnreadableEnd) ReadAt(buffer []byte, offset int64) (int, error) {
	if len(buffer) > 0 && offset+int64(len(buffer)) > file.readableSize {
		return 0, syscall.EIO
	}
	return file.File.ReadAt(buffer, offset)
}

func (fileWithUnreadableEnd) TryReadAt([]byte, int64) bool { return false }

// copyFiles replaces the files of destination that source has, and keeps the others.
func copyFiles(source, destination *memoryDirectory) {
	for name, file := range source.files {
		destination.files[name] = &memoryFile{
			directory: destination, modifiedAt: file.modifiedAt,
			content: bytes.Clone(file.content), syncedContent: bytes.Clone(file.content),
		}
	}
}

// The first copy fills and seals the last log, and stops at any step of its compaction. The original continues that log.
func TestSecondCopyOverOneThatHasRunLosesNoPiece(t *testing.T) {
	t.Parallel()
	// With 6 pieces, both versions of the log have the same size.
	for _, laterCount := range []int{0, 1, 6} {
		for operationLimit, isFinished := 0, false; !isFinished; operationLimit++ {
			original, source, kept := newStoreWithDueCompaction(t)
			destination := newMemoryDirectory()
			copyFiles(source, destination)
			firstCopy := openTestStore(t, destination, smallAllocation)
			remainingCount := operationLimit
			destination.injectFault = func(string) error {
				remainingCount--
				if remainingCount < 0 {
					return errPowerLoss
				}
				return nil
			}
			_ = firstCopy.Compact(t.Context())
			_ = firstCopy.sealLog(firstCopy.activeLog)
			_ = firstCopy.Compact(t.Context())
			isFinished = remainingCount >= 0
			destination.injectFault = nil

			later := newPieces(20+laterCount, 10_000)[20:]
			putEachPiece(t, original, later...)
			testcheck.RequireNoError(t, original.SaveManifest(2))
			copyFiles(source, destination)
			// The first start only saves the inventory, which ends the evidence against the other copy's files.
			testcheck.RequireNoError(t, openTestStore(t, destination, smallAllocation).SaveInventory())
			store := openTestStore(t, destination, smallAllocation)
			testcheck.RequireNoError(t, store.Compact(t.Context()))
			requireStored(t, restartAfterPowerLoss(t, store), slices.Concat(kept, later)...)
		}
	}
}

// failReads fails the reads of root whose index is in the range from start up to end.
func failReads(root *memoryDirectory, start, end int) (readCount *int) {
	readCount = new(int)
	root.injectFault = func(operation string) error {
		if operation != "read" {
			return nil
		}
		*readCount++
		if start < *readCount && *readCount <= end {
			return syscall.EIO
		}
		return nil
	}
	return readCount
}

func TestReadErrorsAtAnyStepOfOpenHideNoPiece(t *testing.T) {
	t.Parallel()
	_, original, pieces := newStoreWithInventory(t)
	acceptedCount := 0
	for _, failureCount := range []int{1, 2, 3, 8, 1 << 30} {
		for firstIndex, hasFailed := 0, true; hasFailed; firstIndex++ {
			synctest.Test(t, func(t *testing.T) {
				root := original.cloneAfterPowerLoss(nil)
				readCount := failReads(root, firstIndex, firstIndex+failureCount)
				store, err := openDirectory(root, Options{Allocation: smallAllocation, prefetchCount: 1})
				hasFailed = *readCount > firstIndex
				root.injectFault = nil
				if err != nil {
					requireStored(t, openTestStore(t, root, smallAllocation), pieces...)
					return
				}
				acceptedCount++
				for _, piece := range pieces {
					if _, err := store.ReadPiece(piece.ID); errors.Is(err, ErrNotFound) {
						t.Fatalf("after %d failed reads from index %d, ReadPiece(%s) returned %v",
							failureCount, firstIndex, piece.ID, err)
					}
				}
				go store.RunMaintenance(t.Context())
				time.Sleep(time.Minute)
				requireStored(t, store, pieces...)
				requireReadError(t, store, ErrNotFound, newPiece(99, 0))
				requireStored(t, restartAfterPowerLoss(t, store), pieces...)
			})
		}
	}
	if acceptedCount < 10 {
		t.Fatalf("Open accepted %d stores, expected at least 10", acceptedCount)
	}
}

func TestStoreWithLargeLossWithinItsLogsIsRefusedUntilAccepted(t *testing.T) {
	for name, damageLog := range map[string]func(root *memoryDirectory, log *memoryFile){
		"unreadable": func(root *memoryDirectory, _ *memoryFile) {
			readCount := 0
			root.injectFault = func(operation string) error {
				switch operation {
				case "list":
					readCount = 0
				case "read":
					readCount++
					// The first read of each Open is that of the manifest.
					if readCount > 1 {
						return syscall.EIO
					}
				}
				return nil
			}
		},
		"zeros before the last record": func(_ *memoryDirectory, log *memoryFile) { clear(log.content[:50_000]) },
	} {
		t.Run(name, func(t *testing.T) {
			root := newMemoryDirectory()
			store := openTestStore(t, root, smallAllocation)
			pieces := newPieces(12, 10_000)
			putEachPiece(t, store, pieces...)
			testcheck.RequireNoError(t, store.SaveManifest(1))
			log, _ := findRecord(store, pieces[0].ID)
			damageLog(root, log)
			requireRefusal(t, root, Options{}, ErrIncomplete)

			store, err := openDirectory(root, Options{AcceptsLoss: true})
			testcheck.RequireNoError(t, err)
			testcheck.RequireNoError(t, store.SaveInventory())
			openTestStore(t, root, smallAllocation)
		})
	}
}

func TestPermanentlyUnreadablePageEndsAsReportedLoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := openTestStore(t, newMemoryDirectory(), smallAllocation)
		pieces := newPieces(3, 20_000)
		putEachPiece(t, store, pieces...)
		file, offset := findRecord(store, pieces[1].ID)
		file.unreadableByte = int64(offset)
		root := file.directory
		store = openTestStore(t, root, smallAllocation)
		requireDamagedPieces(t, store, pieces[1])
		requireReadError(t, store, syscall.EIO, pieces[1])
		root.readByteCount = 0
		go store.RunMaintenance(t.Context())
		time.Sleep(readFaultTimeout)
		synctest.Wait()
		requireReadError(t, store, ErrNotFound, pieces[1])
		if root.readByteCount > len(file.content) {
			t.Fatalf("maintenance read %d bytes, expected less than one scan of %d", root.readByteCount, len(file.content))
		}
	})
}

func TestOnlyConfirmedRecordWithWrongBodyIsDiskFault(t *testing.T) {
	for _, evidence := range []string{"none", "ID file", "inventory"} {
		t.Run(fmt.Sprint("evidence=", evidence), func(t *testing.T) {
			root := newMemoryDirectory()
			store := openTestStore(t, root, smallAllocation)
			pieces := newPieces(2, 5000)
			putEachPiece(t, store, pieces[0])
			testcheck.RequireNoError(t, store.SaveManifest(1))
			putEachPiece(t, store, pieces[1])
			if evidence == "inventory" {
				testcheck.RequireNoError(t, store.SaveInventory())
			}
			if evidence != "ID file" {
				idFile := root.files[listFileNames(root, idFileSuffix)[0]]
				idFile.content = idFile.content[:pieceIDSize]
			}
			file, offset := findRecord(store, pieces[1].ID)
			clear(file.content[offset+1000:])
			var expected error
			if evidence != "none" {
				expected = ErrCorrupt
			}
			for range 2 {
				store = openTestStore(t, root, smallAllocation)
				scrubWholeStore(t, store)
				requireDiskFault(t, store, expected)
				requireDamagedPieces(t, store, pieces[1])
				testcheck.RequireNoError(t, store.SaveInventory())
			}
		})
	}
}
