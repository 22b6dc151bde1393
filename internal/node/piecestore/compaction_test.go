package piecestore

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/ids"
)

// newStoreOnFullDisk returns a store whose disk has no free byte, in which all but one in
// keptInterval pieces have since been purged.
func newStoreOnFullDisk(t *testing.T, root *memoryDirectory, keptInterval int) (store *Store, kept, purged []Piece) {
	store = openTestStore(t, root, smallAllocation)
	for serial, piece := range newPieces(300, 4000) {
		putEachPiece(t, store, piece)
		if serial%keptInterval == 0 {
			kept = append(kept, piece)
		} else {
			purged = append(purged, piece)
		}
	}
	testcheck.RequireNoError(t, store.Compact(t.Context()))
	root.capacity = root.getUsedBytes()
	if err := store.Purge(listPieceIDs(purged...)); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("Purge on a full disk returned %v, expected %v", err, syscall.ENOSPC)
	}
	return store, kept, purged
}

func TestCompactionFreesSpaceOnFullDisk(t *testing.T) {
	for _, keptInterval := range []int{10, 2} {
		root := newMemoryDirectory()
		store, kept, purged := newStoreOnFullDisk(t, root, keptInterval)
		testcheck.RequireNoError(t, store.Compact(t.Context()))
		usedBytes := root.getUsedBytes()
		t.Logf("1 in %d pieces kept: %d of %d bytes remain", keptInterval, usedBytes, root.capacity)
		if limit := root.capacity/int64(keptInterval) + store.logSizeLimit; usedBytes > limit {
			t.Fatalf("files have %d bytes, expected at most %d", usedBytes, limit)
		}
		if diskBytes := store.GetUsage().DiskBytes; diskBytes != usedBytes {
			t.Fatalf("store counts %d bytes, expected %d", diskBytes, usedBytes)
		}
		store = restartAfterPowerLoss(t, store)
		requireStored(t, store, kept...)
		requireReadError(t, store, ErrNotFound, purged...)
	}
}

func TestPowerLossDuringCompactionOfFullDiskLosesNoPiece(t *testing.T) {
	var operationCount int
	countedRoot := newMemoryDirectory()
	countedStore, _, _ := newStoreOnFullDisk(t, countedRoot, 2)
	countedRoot.injectFault = func(string) error {
		operationCount++
		return nil
	}
	testcheck.RequireNoError(t, countedStore.Compact(t.Context()))
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		root := newMemoryDirectory()
		store, kept, _ := newStoreOnFullDisk(t, root, 2)
		remainingCount := random.IntN(operationCount)
		root.injectFault = func(string) error {
			remainingCount--
			if remainingCount < 0 {
				return errPowerLoss
			}
			return nil
		}
		if store.Compact(t.Context()) == nil {
			t.Fatalf("seed %d: compaction ended before the power loss", seed)
		}
		store = openTestStore(t, root.cloneAfterPowerLoss(random), smallAllocation)
		testcheck.RequireNoError(t, store.Compact(t.Context()))
		requireStored(t, store, kept...)
	}
}

func TestTruncationKeepsUnreadableRecord(t *testing.T) {
	root := newMemoryDirectory()
	store := openTestStore(t, root, smallAllocation)
	pieces := newPieces(4, 40_000) // The first log holds three.
	putEachPiece(t, store, pieces...)
	testcheck.RequireNoError(t, store.Purge(listPieceIDs(pieces[1])))
	file, offset := findRecord(store, pieces[2].ID)
	file.unreadableByte = int64(offset)
	root.capacity = root.getUsedBytes()
	if err := store.Compact(t.Context()); !errors.Is(err, ErrFull) {
		t.Fatalf("compaction returned %v, expected %v", err, ErrFull)
	}
	if expected := offset + len(pieces[2].Data); len(file.content) < expected {
		t.Fatalf("log has %d bytes, expected at least %d", len(file.content), expected)
	}
}

func TestTruncationWaitsForOpenReaders(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := openTestStore(t, newMemoryDirectory(), smallAllocation)
		piece := newPiece(1, 100_000)
		putEachPiece(t, store, piece)
		stored, log, _ := store.findPiece(piece.ID)
		reader, err := store.OpenPiece(piece.ID)
		testcheck.RequireNoError(t, err)
		putEachPiece(t, store, piece)
		result := make(chan error, 1)
		go func() { result <- store.truncateLog(t.Context(), log, 0) }()
		time.Sleep(time.Second)

		data := make([]byte, len(piece.Data))
		if err := reader.ReadData(data, 0); err != nil || !bytes.Equal(data, piece.Data) {
			t.Fatalf("read during a truncation returned other bytes or error %v", err)
		}
		reader.Close()
		testcheck.RequireNoError(t, <-result)
		if _, err := store.openRecord(&stored, log, true); !errors.Is(err, errRecordMoved) {
			t.Fatalf("read at the truncated location returned %v, expected %v", err, errRecordMoved)
		}
	})
}

func TestLogWithBadSectorIsRemovedAfterTheTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := openTestStore(t, newMemoryDirectory(), smallAllocation)
		pieces := newPieces(20, 5000)
		putEachPiece(t, store, pieces...)
		file, offset := findRecord(store, pieces[1].ID)
		file.unreadableByte = int64(offset) + 1000
		testcheck.RequireNoError(t, store.Purge(listPieceIDs(pieces[3:]...)))
		if err := store.Compact(t.Context()); !errors.Is(err, syscall.EIO) {
			t.Fatalf("first compaction returned %v, expected %v", err, syscall.EIO)
		}
		requireDamagedPieces(t, store, pieces[1])
		requireReadError(t, store, syscall.EIO, pieces[1])

		time.Sleep(readFaultTimeout)
		testcheck.RequireNoError(t, store.Compact(t.Context()))
		if store.logs[1] != nil {
			t.Fatal("the log with the bad sector still exists")
		}
		requireStored(t, restartAfterPowerLoss(t, store), pieces[0], pieces[2])
	})
}

func TestPutReplacesPieceOnBadSector(t *testing.T) {
	store := openTestStore(t, newMemoryDirectory(), smallAllocation)
	piece := newPiece(1, 100)
	putEachPiece(t, store, piece)
	file, offset := findRecord(store, piece.ID)
	file.unreadableByte = int64(offset) + 10
	putEachPiece(t, store, piece)
	requireStored(t, store, piece)
}

func TestDiscardOfDamagedRecordKeepsLaterPut(t *testing.T) {
	store := openTestStore(t, newMemoryDirectory(), smallAllocation)
	piece := newPiece(1, 100)
	putEachPiece(t, store, piece)
	flipRecordByte(store, piece.ID, 30)
	log := store.activeLog
	testcheck.RequireNoError(t, store.sealLog(log))
	damaged, err := store.copyLogRecords(t.Context(), nil, log)
	if err != nil || len(damaged) != 1 {
		t.Fatalf("copy found %d damaged records and error %v, expected 1", len(damaged), err)
	}
	putEachPiece(t, store, piece)
	testcheck.RequireNoError(t, store.discardDamagedRecords(log, damaged))
	requireStored(t, store, piece)
	requireDamagedPieces(t, store)
}

// newDirectoryOfLogs returns a directory with one indexed log for each of pieces but the last.
func newDirectoryOfLogs(t *testing.T, pieces []Piece) *memoryDirectory {
	root := newMemoryDirectory()
	store := openTestStore(t, root, largeAllocation)
	store.logSizeLimit = 1
	putEachPiece(t, store, pieces...)
	testcheck.RequireNoError(t, store.Compact(t.Context()))
	return root
}

func TestListingOneLogVisitsNoOtherEntry(t *testing.T) {
	root := newDirectoryOfLogs(t, newPieces(2, 100))
	store := openTestStore(t, root, largeAllocation)
	for number, log := range store.logs {
		// Only a search of the whole index finds this entry, which no log contains.
		store.setEntry(newEntry(newPieceID(1, int(number)), location{log: number, offset: 1}, headerSize, 0))
		if entries := store.listLogEntries(log); len(entries) != 1 {
			t.Fatalf("log %d lists %d entries, expected 1", number, len(entries))
		}
	}
	delete(root.files, store.logs[1].getFileName(indexSuffix))
	if entries := store.listLogEntries(store.logs[1]); len(entries) != 2 {
		t.Fatalf("log without its index file lists %d entries, expected 2 from a search", len(entries))
	}
}

func TestOpenOverlapsSeeksAndReportsProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const logCount = 20 * defaultPrefetchCount
		const seekTime = time.Second
		root := newDirectoryOfLogs(t, newPieces(logCount, 10))
		delete(root.files, checkpointFileName)
		reportCount := 0
		startedAt := time.Now()
		_, err := openDirectory(root, Options{
			ReportProgress: func(int, int) { reportCount++ },
			WrapFile: func(name string, opened File) File {
				if strings.HasSuffix(name, indexSuffix) {
					time.Sleep(seekTime)
				}
				return opened
			},
		})
		testcheck.RequireNoError(t, err)
		if elapsed := time.Since(startedAt); elapsed > 20*seekTime || reportCount == 0 {
			t.Fatalf("Open took %s with %d progress reports, expected 20 seeks and a report", elapsed, reportCount)
		}
	})
}

// A restart revives the purged pieces whose records a truncation removed, unless the trash
// file was saved. Their entries are current, and lie beyond every later truncation.
func TestEntryBeyondASecondTruncationIsDamagedAndNotMoved(t *testing.T) {
	root := newMemoryDirectory()
	store, kept, _ := newStoreOnFullDisk(t, root, 300)
	entries := store.listLogEntries(store.logs[1])
	requiredSize := entries[0].getRange().end
	testcheck.RequireNoError(t, store.truncateLog(t.Context(), store.logs[1], 2*requiredSize))

	store = restartAfterPowerLoss(t, store)
	log := store.logs[1]
	entries = store.listLogEntries(log)
	testcheck.RequireNoError(t, store.Purge([]ids.PieceID{entries[1].getID()}))
	testcheck.RequireNoError(t, store.truncateLog(t.Context(), log, requiredSize))
	// OpenPiece repeats its lookup for as long as this returns errRecordMoved.
	if _, err := store.openRecord(&entries[2], log, true); !errors.Is(err, ErrCorrupt) {
		t.Fatalf("read of a current entry beyond the truncation returned %v, expected %v", err, ErrCorrupt)
	}
	testcheck.RequireNoError(t, store.compactLog(t.Context(), nil, log))
	requireStored(t, store, kept...)
}

func TestRepeatedCrashesOnADiskThatStaysFullLoseNoPiece(t *testing.T) {
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		root := newMemoryDirectory()
		store, kept, purged := newStoreOnFullDisk(t, root, 2+random.IntN(3))
		capacity := root.capacity
		for range 6 {
			remainingCount := random.IntN(150)
			root.injectFault = func(string) error {
				remainingCount--
				if remainingCount < 0 {
					return errPowerLoss
				}
				return nil
			}
			_ = store.Compact(t.Context())
			root = root.cloneAfterPowerLoss(random)
			root.capacity = root.getUsedBytes() // The other program has taken the freed space.
			store = openTestStore(t, root, smallAllocation)
			requireStored(t, store, kept...)
			_ = store.Purge(listPieceIDs(purged[:random.IntN(len(purged))]...))
		}
		root.capacity = capacity
		_ = store.Purge(listPieceIDs(purged...))
		if err := store.Compact(t.Context()); err != nil {
			t.Fatalf("seed %d: last compaction returned %v, expected no error", seed, err)
		}
		requireStored(t, restartAfterPowerLoss(t, store), kept...)
	}
}

func TestStoreAtTheUploadReserveReclaimsLittleGarbage(t *testing.T) {
	store := openTestStore(t, newMemoryDirectory(), smallAllocation)
	pieces := newPieces(500, 4000)
	putEachPiece(t, store, pieces...)
	reservedBytes := store.GetUsage().FreeBytes
	store.SetReservedBytes(reservedBytes)
	for serial := 0; serial < len(pieces); serial += 10 {
		testcheck.RequireNoError(t, store.Purge(listPieceIDs(pieces[serial])))
	}
	testcheck.RequireNoError(t, store.Compact(t.Context()))
	if freedBytes := store.GetUsage().FreeBytes - reservedBytes; freedBytes < 40*4000 {
		t.Fatalf("compaction freed %d bytes, expected at least %d", freedBytes, 40*4000)
	}
}

func TestFullDiskFreesLogThatEndsWithLiveRecord(t *testing.T) {
	for operationLimit, isFinished := 0, false; !isFinished; operationLimit++ {
		root := newMemoryDirectory()
		root.supportsHoles = true
		store := openTestStore(t, root, smallAllocation)
		pieces := newPieces(20, 5000)
		putEachPiece(t, store, pieces...)
		testcheck.RequireNoError(t, store.SaveManifest(1))
		log := store.activeLog
		testcheck.RequireNoError(t, store.sealLog(log))
		testcheck.RequireNoError(t, store.truncateLog(t.Context(), log, log.size))
		testcheck.RequireNoError(t, store.Compact(t.Context()))
		root.capacity = root.getUsedBytes()
		_ = store.Purge(append(listPieceIDs(pieces[:9]...), listPieceIDs(pieces[10:19]...)...))
		remainingCount := operationLimit
		root.injectFault = func(string) error {
			remainingCount--
			if remainingCount < 0 {
				return errPowerLoss
			}
			return nil
		}
		err := store.Compact(t.Context())
		isFinished = remainingCount >= 0
		if isFinished && (err != nil || root.getUsedBytes() > root.capacity/4) {
			t.Fatalf("compaction returned %v and left %d of %d bytes, expected at most a quarter",
				err, root.getUsedBytes(), root.capacity)
		}
		random := rand.New(rand.NewPCG(uint64(operationLimit), 0))
		store = openTestStore(t, root.cloneAfterPowerLoss(random), smallAllocation)
		requireStored(t, store, pieces[9], pieces[19])
	}
}
