package piecestore

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/ids"
)

// crashModel records what the store has acknowledged, independently of it.
type crashModel struct {
	random *rand.Rand
	now    clustertime.Time
	// listed holds the acknowledged pieces that every filter contains.
	listed map[int]Piece
}

func (model *crashModel) runOperation(t *testing.T, store *Store) {
	model.now += testRetention / 2
	switch choice := model.random.IntN(10); {
	case choice < 6:
		serials := make([]int, 1+model.random.IntN(4))
		pieces := make([]Piece, len(serials))
		for index := range serials {
			serials[index] = model.random.IntN(60)
			pieces[index] = newPiece(serials[index], serials[index]*serials[index]*3)
			pieces[index].CommitDeadline = model.now
		}
		for index, err := range store.Put(pieces) {
			if err == nil {
				model.listed[serials[index]] = pieces[index]
			}
		}
	case choice < 8:
		for range 8 {
			delete(model.listed, model.random.IntN(60))
		}
		_, _ = store.ApplyFilter(newFilter(model.now, slices.Collect(maps.Values(model.listed))...))
	default:
		_ = store.Compact(t.Context())
	}
}

func (model *crashModel) checkStore(t *testing.T, store *Store) {
	t.Helper()
	for _, expected := range model.listed {
		// An unacknowledged rewrite may have raised the deadline.
		actual, err := store.ReadPiece(expected.ID)
		if err != nil || !bytes.Equal(actual.Data, expected.Data) || actual.CommitDeadline < expected.CommitDeadline {
			t.Fatalf("acknowledged piece %s has other bytes, deadline %d or error %v; expected deadline %d",
				expected.ID, actual.CommitDeadline, err, expected.CommitDeadline)
		}
	}
}

// Each round has transient I/O errors, and ends with a power loss or a process
// crash at a random file operation, which may belong to the previous recovery.
func TestAcknowledgedPiecesSurviveCrashes(t *testing.T) {
	for seed := range uint64(100) {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			model := crashModel{random: rand.New(rand.NewPCG(seed, 0)), listed: map[int]Piece{}}
			root := newMemoryDirectory()
			// The last round must leave a piece to verify, whatever the store's count of operations.
			for round := 0; round < 15 || (len(model.listed) == 0 && round < 20); round++ {
				remainingCount := model.random.IntN(300)
				root.injectFault = func(operation string) error {
					if remainingCount--; remainingCount < 0 {
						return errPowerLoss
					}
					if seed%2 == 1 && operation != "read" && model.random.IntN(30) == 0 {
						return syscall.EIO
					}
					return nil
				}
				if store, err := openDirectory(root, Options{Allocation: 2 << 20, prefetchCount: 1}); err == nil {
					for step := 0; remainingCount >= 0 && step < 1000; step++ {
						model.runOperation(t, store)
					}
				}
				root.injectFault = nil
				model.checkStore(t, openTestStore(t, root.cloneAfterPowerLoss(nil), smallAllocation))
				if model.random.IntN(3) > 0 {
					root = root.cloneAfterPowerLoss(model.random)
				}
				model.checkStore(t, openTestStore(t, root.cloneAfterPowerLoss(model.random), smallAllocation))
			}
			if len(model.listed) == 0 {
				t.Fatal("the run ended without an acknowledged piece")
			}
		})
	}
}

func TestDamagedDerivedFilesLoseNoPiece(t *testing.T) {
	damageFunctions := map[string]func([]byte) []byte{
		"empty":               func([]byte) []byte { return nil },
		"truncated":           func(content []byte) []byte { return content[:len(content)/2] },
		"truncated by a row":  func(content []byte) []byte { return content[:len(content)-indexRowSize] },
		"with a flipped byte": func(content []byte) []byte { content[len(content)/2] ^= 1; return content },
	}
	store, pieces := openTestStore(t, newMemoryDirectory(), smallAllocation), newPieces(100, 5000)
	putEachPiece(t, store, pieces...)
	requireFilterResult(t, store, newFilter(200, pieces[10:]...), FilterResult{TrashedCount: 10})
	testcheck.RequireNoError(t, store.Compact(t.Context()))
	for name, damageContent := range damageFunctions {
		t.Run(name, func(t *testing.T) {
			root := store.directory.(*memoryDirectory).cloneAfterPowerLoss(nil)
			indexNames := listFileNames(root, indexSuffix)
			for _, fileName := range append(listFileNames(root, ".trash"), indexNames...) {
				root.files[fileName].content = damageContent(root.files[fileName].content)
			}
			recovered := openTestStore(t, root, smallAllocation)
			requireStored(t, recovered, pieces...)
			requireTrashCount(t, recovered, 0)
			testcheck.RequireNoError(t, recovered.Compact(t.Context()))
			if rebuilt := listFileNames(root, indexSuffix); len(indexNames) < 3 || !slices.Equal(rebuilt, indexNames) {
				t.Fatalf("index files are %v, expected at least 3, equal to %v", rebuilt, indexNames)
			}
		})
	}
}

func TestOpenReadsOnlyIndexFilesAndTheActiveLog(t *testing.T) {
	store := openTestStore(t, newMemoryDirectory(), smallAllocation)
	putEachPiece(t, store, newPieces(200, 10_000)...)
	testcheck.RequireNoError(t, store.Compact(t.Context()))
	root := restartAfterPowerLoss(t, store).directory.(*memoryDirectory)
	if limit := 2 * int(store.logSizeLimit); root.readByteCount > limit {
		t.Fatalf("Open read %d of %d bytes, expected at most %d", root.readByteCount, root.getUsedBytes(), limit)
	}
}

func TestRestartContinuesTheActiveLog(t *testing.T) {
	store, pieces := openTestStore(t, newMemoryDirectory(), smallAllocation), newPieces(5, 100)
	for _, piece := range pieces {
		putEachPiece(t, store, piece)
		store = restartAfterPowerLoss(t, store)
	}
	requireStored(t, store, pieces...)
	if len(store.logs) != 1 {
		t.Fatalf("store has %d logs after clean restarts, expected 1", len(store.logs))
	}
}

func TestRecoveryContinuesAfterDamagedRecord(t *testing.T) {
	store, pieces := openTestStore(t, newMemoryDirectory(), largeAllocation), newPieces(5, 70_000)
	putEachPiece(t, store, pieces...)
	flipRecordByte(store, pieces[1].ID, 70)
	flipRecordByte(store, pieces[3].ID, 5000)
	store = restartAfterPowerLoss(t, store)
	requireStored(t, store, pieces[0], pieces[2], pieces[4])
	requireReadError(t, store, ErrNotFound, pieces[1])
	requireReadError(t, store, ErrCorrupt, pieces[3])
}

func TestRecoveryIgnoresRecordEmbeddedInPieceData(t *testing.T) {
	store, original := openTestStore(t, newMemoryDirectory(), smallAllocation), newPiece(1, 100)
	putEachPiece(t, store, original)
	// The data is a whole record for the same piece, valid at its offset under another salt.
	embedded, container := Piece{Metadata: original.Metadata, Data: []byte("other bytes")}, newPiece(2, 0)
	embeddedHeader := newHeader(&embedded)
	offset := store.activeLog.size + int64(headerSize+len(container.Path)+len(container.LeafHashes))
	container.Data = append(embeddedHeader.appendEncoding(nil, store.activeLog.salt+1, offset), embedded.Data...)
	putEachPiece(t, store, container)
	flipRecordByte(store, container.ID, 30)
	requireStored(t, restartAfterPowerLoss(t, store), original)
}

func TestTransientReadErrorAtStartLosesNoPiece(t *testing.T) {
	store, pieces := openTestStore(t, newMemoryDirectory(), smallAllocation), newPieces(3, 20_000)
	putEachPiece(t, store, pieces...)
	stored, offset := findRecord(store, pieces[1].ID)
	stored.unreadableByte = int64(offset)
	store = openTestStore(t, store.directory, smallAllocation)
	requireStored(t, store, pieces[2])
	requireReadError(t, store, syscall.EIO, pieces[1])
	putEachPiece(t, store, newPiece(9, 100))
	testcheck.RequireNoError(t, store.Compact(t.Context()))
	requireStored(t, restartAfterPowerLoss(t, store), pieces...)
}

func TestDiskFillsDuringPut(t *testing.T) {
	root := newMemoryDirectory()
	store, pieces := openTestStore(t, root, smallAllocation), newPieces(8, 40_000)
	stored, refused := pieces[:7], pieces[7]
	putEachPiece(t, store, stored...)
	root.capacity = root.getUsedBytes() + 10_000
	for range 3 {
		if err := putPiece(store, refused); !errors.Is(err, ErrFull) {
			t.Fatalf("put on a full disk returned %v, expected %v", err, ErrFull)
		}
	}
	requireReadError(t, store, ErrNotFound, refused)
	requireStored(t, store, stored...)

	root.capacity = root.getUsedBytes()
	store = openTestStore(t, root, smallAllocation)
	requireReadError(t, store, ErrNotFound, refused)
	requireStored(t, store, stored...)
	// The first log holds three pieces. The trash file cannot be written, but the
	// log's removal needs no space, and makes room for copying the second log.
	err := store.Purge([]ids.PieceID{pieces[0].ID, pieces[1].ID, pieces[2].ID, pieces[3].ID})
	if !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("Purge on a full disk returned %v, expected %v", err, syscall.ENOSPC)
	}
	testcheck.RequireNoError(t, store.Compact(t.Context()))
	putEachPiece(t, store, refused)
	requireStored(t, restartAfterPowerLoss(t, store), pieces[4:]...)
}

func TestFailedSyncIsNeverRetriedOnTheSameLog(t *testing.T) {
	root := newMemoryDirectory()
	store, pieces := openTestStore(t, root, smallAllocation), newPieces(2, 100)
	putEachPiece(t, store, pieces[0])
	root.injectFault = func(operation string) error {
		if operation == "sync" {
			return syscall.EIO
		}
		return nil
	}
	if err := putPiece(store, pieces[1]); !errors.Is(err, syscall.EIO) {
		t.Fatalf("put with a failing sync returned %v, expected %v", err, syscall.EIO)
	}
	requireReadError(t, store, ErrNotFound, pieces[1])
	root.injectFault = nil
	putEachPiece(t, store, pieces[1])
	firstFile, _ := findRecord(store, pieces[0].ID)
	if secondFile, _ := findRecord(store, pieces[1].ID); firstFile == secondFile {
		t.Fatal("the put after a failed sync used the same log")
	}
	requireStored(t, restartAfterPowerLoss(t, store), pieces...)
}

// FuzzRecovery gives the derived files valid checksums, so that their rows are parsed.
func FuzzRecovery(f *testing.F) {
	log, piece := &logFile{number: 1}, newPiece(1, 10)
	h := newHeader(&piece)
	record := slices.Concat(h.appendEncoding(nil, 0, 0), piece.Path, piece.LeafHashes, piece.Data)
	stored := newEntry(piece.ID, location{log: 1}, len(record), testDeadline)
	f.Add(record, []byte{}, appendTrashRow(make([]byte, 8), &stored, 200))
	f.Add(record[:100], bytes.Repeat([]byte{1, 0, 0, 0}, 11)[:8+indexRowSize], []byte{})
	f.Fuzz(func(t *testing.T, logContent, indexContent, trashContent []byte) {
		root := newMemoryDirectory()
		writer := openTestStore(t, root, largeAllocation)
		root.files[log.getFileName(logSuffix)] = &memoryFile{directory: root, content: bytes.Clone(logContent)}
		testcheck.RequireNoError(
			t,
			writer.writeDerivedFile(
				log.getFileName(indexSuffix), append([]byte(indexMagic), indexContent...), new(int64),
			),
		)
		testcheck.RequireNoError(
			t, writer.writeDerivedFile(getTrashFileName(0), append([]byte(trashMagic), trashContent...), new(int64)),
		)

		store, err := openDirectory(root, Options{Allocation: largeAllocation})
		versionBytes, hasMagic := bytes.CutPrefix(logContent, []byte(recordMagic[:len(recordMagic)-1]))
		if errors.Is(err, ErrNewerFormat) && hasMagic && versionBytes[0] > formatVersion {
			return
		}
		testcheck.RequireNoError(t, err)
		added := newPiece(2, 10)
		for _, summary := range store.ListPieces() {
			if _, err := store.ReadPiece(summary.ID); err != nil && !errors.Is(err, ErrCorrupt) {
				t.Fatalf("ReadPiece(%s) returned %v, expected nil or %v", summary.ID, err, ErrCorrupt)
			}
		}
		putEachPiece(t, store, added)
		testcheck.RequireNoError(t, store.Compact(t.Context()))
		requireStored(t, store, added)
	})
}
