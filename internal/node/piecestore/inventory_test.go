package piecestore

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
)

// newStoreWithInventory returns a store of 10 logs with 3 pieces each.
func newStoreWithInventory(t *testing.T) (*Store, *memoryDirectory, []Piece) {
	root := newMemoryDirectory()
	store := openTestStore(t, root, smallAllocation)
	testcheck.RequireNoError(t, store.SaveManifest(1))
	pieces := newPieces(30, 40_000)
	putEachPiece(t, store, pieces...)
	testcheck.RequireNoError(t, store.Compact(t.Context()))
	return store, root, pieces
}

func removeLogFiles(root *memoryDirectory, logNames ...string) {
	for _, name := range logNames {
		delete(root.files, name)
		delete(root.files, strings.TrimSuffix(name, logSuffix)+indexSuffix)
	}
}

func TestIncompleteCopyIsRefusedUntilItsLossIsAccepted(t *testing.T) {
	for name, damageCopy := range map[string]func(root *memoryDirectory, logNames []string){
		"first logs only": func(root *memoryDirectory, logNames []string) { removeLogFiles(root, logNames[3:]...) },
		"manifest only":   func(root *memoryDirectory, logNames []string) { removeLogFiles(root, logNames...) },
		"no last log":     func(root *memoryDirectory, logNames []string) { removeLogFiles(root, logNames[9]) },
		"no middle log":   func(root *memoryDirectory, logNames []string) { removeLogFiles(root, logNames[4]) },
		"index files without logs": func(root *memoryDirectory, logNames []string) {
			delete(root.files, logNames[1])
			delete(root.files, logNames[2])
		},
		"truncated logs": func(root *memoryDirectory, logNames []string) {
			for _, name := range logNames[:9] {
				root.files[name].content = root.files[name].content[:pageSize]
			}
		},
		"empty sealed logs and index files": func(root *memoryDirectory, logNames []string) {
			for _, name := range append(listFileNames(root, indexSuffix), logNames[:9]...) {
				root.files[name].content = nil
			}
		},
		"one empty log": func(root *memoryDirectory, logNames []string) { root.files[logNames[0]].content = nil },
		"one truncated log without an index file": func(root *memoryDirectory, logNames []string) {
			delete(root.files, listFileNames(root, indexSuffix)[0])
			root.files[logNames[0]].content = root.files[logNames[0]].content[:100_000]
		},
		"no inventory file and no middle log": func(root *memoryDirectory, logNames []string) {
			delete(root.files, inventoryFileName)
			removeLogFiles(root, logNames[4])
		},
		"last log older than the manifest": func(root *memoryDirectory, logNames []string) {
			content := root.files[logNames[9]].content
			clear(content[len(content)/3:])
		},
	} {
		t.Run(name, func(t *testing.T) {
			_, root, _ := newStoreWithInventory(t)
			damageCopy(root, listFileNames(root, logSuffix))
			requireRefusal(t, root, Options{}, ErrIncomplete)

			store, err := openDirectory(root, Options{AcceptsLoss: true})
			testcheck.RequireNoError(t, err)
			testcheck.RequireNoError(t, store.SaveInventory())
			openTestStore(t, root, smallAllocation)
		})
	}
}

func TestCompactedLogsDoNotSubstituteForMissingOnes(t *testing.T) {
	store, root, pieces := newStoreWithInventory(t)
	copied := root.cloneAfterPowerLoss(nil)
	testcheck.RequireNoError(t, store.Purge(listPieceIDs(pieces[4], pieces[10])))
	testcheck.RequireNoError(t, store.Compact(t.Context()))
	copied.files[ManifestFileName].content = root.files[ManifestFileName].content
	requireRefusal(t, copied, Options{}, ErrIncomplete)
	copied.files[inventoryFileName].content = root.files[inventoryFileName].content
	requireRefusal(t, copied, Options{}, ErrIncomplete)
}

// newStoreWithSmallPieces returns a store with a saved inventory and several logs.
func newStoreWithSmallPieces(t *testing.T) (*Store, *memoryDirectory, []Piece) {
	root := newMemoryDirectory()
	store := openTestStore(t, root, smallAllocation)
	testcheck.RequireNoError(t, store.SaveManifest(1))
	pieces := newPieces(250, 2000)
	putEachPiece(t, store, pieces[:248]...)
	testcheck.RequireNoError(t, store.sealLog(store.activeLog))
	putEachPiece(t, store, pieces[248:]...)
	testcheck.RequireNoError(t, store.Compact(t.Context()))
	return store, root, pieces
}

func TestOneTruncatedLogIsReportedAtOpen(t *testing.T) {
	store, root, pieces := newStoreWithSmallPieces(t)
	file, offset := findRecord(store, pieces[246].ID)
	file.content = file.content[:offset+1]
	store = openTestStore(t, root, smallAllocation)
	requireDamagedPieces(t, store, pieces[246:248]...)
	requireDiskFault(t, store, fs.ErrNotExist)

	// A third piece exceeds 1% of 250.
	file.content = file.content[:offset-1]
	requireRefusal(t, root, Options{}, ErrIncomplete)
}

func TestSmallLossInTheLastLogIsReportedAtOpen(t *testing.T) {
	for name, damageLog := range map[string]func(root *memoryDirectory, name string){
		"zeroed":    func(root *memoryDirectory, name string) { clear(root.files[name].content) },
		"truncated": func(root *memoryDirectory, name string) { root.files[name].content = nil },
		"missing":   func(root *memoryDirectory, name string) { delete(root.files, name) },
	} {
		t.Run(name, func(t *testing.T) {
			store, root, pieces := newStoreWithSmallPieces(t)
			damageLog(root, store.activeLog.getFileName(logSuffix))
			store = openTestStore(t, root, smallAllocation)
			requireDamagedPieces(t, store, pieces[248:]...)
			requireDiskFault(t, store, fs.ErrNotExist)
			testcheck.RequireNoError(t, store.Compact(t.Context()))
			requireStored(t, restartAfterPowerLoss(t, store), pieces[:248]...)
		})
	}
}

func TestZeroedLastSectorDoesNotStopSmallStore(t *testing.T) {
	store := openTestStore(t, newMemoryDirectory(), smallAllocation)
	pieces := newPieces(10, 100)
	putEachPiece(t, store, pieces...)
	testcheck.RequireNoError(t, store.SaveManifest(1))
	file, offset := findRecord(store, pieces[6].ID)
	clear(file.content[offset:])
	requireDamagedPieces(t, openTestStore(t, store.directory, smallAllocation), pieces[6:]...)
}

func TestDamagedInventoryFileIsRebuilt(t *testing.T) {
	_, root, pieces := newStoreWithInventory(t)
	expected := string(root.files[inventoryFileName].content)
	clear(root.files[inventoryFileName].content)
	store := openTestStore(t, root, smallAllocation)
	requireStored(t, store, pieces...)
	testcheck.RequireNoError(t, store.Compact(t.Context()))
	if actual := string(root.files[inventoryFileName].content); actual != expected {
		t.Fatalf("inventory file is %x, expected %x", actual, expected)
	}
}

func TestManifestSizeIsIndependentOfTheLogCount(t *testing.T) {
	store, root, _ := newStoreWithInventory(t)
	for number := logNumber(12); number < 100_000; number += 2 {
		store.logs[number] = &logFile{number: number, size: usualLogSizeLimit, fileSize: usualLogSizeLimit}
	}
	testcheck.RequireNoError(t, store.SaveInventory())
	if size := len(root.files[ManifestFileName].content); size > 512 {
		t.Fatalf("manifest has %d bytes, expected at most 512", size)
	}
}

func TestCrashAfterTruncationOnFullDiskIsNoLoss(t *testing.T) {
	hasTruncated := false
	for operationCount, hasCrashed := 0, true; hasCrashed; operationCount++ {
		store, root, pieces := newStoreWithInventory(t)
		testcheck.RequireNoError(t, store.Purge(listPieceIDs(pieces[1:3]...)))
		root.capacity = root.getUsedBytes()
		remainingCount := operationCount
		root.injectFault = func(string) error {
			remainingCount--
			if remainingCount < 0 {
				return errPowerLoss
			}
			return nil
		}
		firstLog := store.logs[1]
		_ = store.Compact(t.Context())
		hasCrashed = remainingCount < 0
		hasTruncated = hasTruncated || firstLog.truncatedSize.Load() != nil
		requireStored(t, restartAfterPowerLoss(t, store), pieces[0])
	}
	if !hasTruncated {
		t.Fatal("compaction has not truncated the first log")
	}
}

func TestManifestWithoutInventoryGetsOne(t *testing.T) {
	_, root, pieces := newStoreWithInventory(t)
	root.files[ManifestFileName].content = []byte(`{"format":1,"counter":7}`)
	store := openTestStore(t, root, smallAllocation)
	requireStored(t, store, pieces...)
	testcheck.RequireNoError(t, store.Compact(t.Context()))
	if manifest, _ := store.GetManifest(); manifest.Counter != 7 {
		t.Fatalf("counter is %d, expected 7", manifest.Counter)
	}
	removeLogFiles(root, listFileNames(root, logSuffix)[0])
	requireRefusal(t, root, Options{}, ErrIncomplete)
}

func TestNoCrashMakesTheInventoryFalse(t *testing.T) {
	t.Parallel()
	for seed := range uint64(60) {
		model := crashModel{random: rand.New(rand.NewPCG(seed, 1)), listed: map[int]Piece{}}
		root := newMemoryDirectory()
		for range 10 {
			remainingCount := model.random.IntN(400)
			root.injectFault = func(operation string) error {
				remainingCount--
				if remainingCount < 0 {
					return errPowerLoss
				}
				if seed%3 == 1 && operation != "read" && model.random.IntN(30) == 0 {
					return syscall.EIO
				}
				return nil
			}
			if seed%3 == 2 {
				root.capacity = root.getUsedBytes() + model.random.Int64N(100_000)
			}
			store, err := openDirectory(root, Options{Allocation: 2 << 20, prefetchCount: 1})
			if errors.Is(err, ErrIncomplete) {
				t.Fatalf("seed %d: Open returned %v", seed, err)
			}
			for step := 0; err == nil && remainingCount >= 0; step++ {
				model.runOperation(t, store)
				if step%7 == 0 {
					_ = store.SaveManifest(int64(model.now))
				}
			}
			root.injectFault = nil
			model.checkStore(t, openTestStore(t, root.cloneAfterPowerLoss(model.random), smallAllocation))
			if model.random.IntN(3) > 0 {
				root = root.cloneAfterPowerLoss(model.random)
			}
		}
	}
}

func TestLogIsFreedWithoutSpaceForTheManifest(t *testing.T) {
	store, root, pieces := newStoreWithInventory(t)
	expectedBytes := root.getUsedBytes() - store.logs[1].fileSize
	root.capacity = 0
	_ = store.Purge(listPieceIDs(pieces[:3]...))
	if err := store.Compact(t.Context()); !errors.Is(err, ErrFull) || root.getUsedBytes() > expectedBytes {
		t.Fatalf("compaction returned %v and left %d bytes, expected %v and at most %d",
			err, root.getUsedBytes(), ErrFull, expectedBytes)
	}
	root.capacity = 1 << 30
	store = openTestStore(t, root, smallAllocation)
	requireStored(t, store, pieces[3:]...)
	testcheck.RequireNoError(t, store.Compact(t.Context()))
	if names := listFileNames(root, tombstoneSuffix); len(names) > 0 {
		t.Fatalf("tombstones are %v, expected none", names)
	}
}
