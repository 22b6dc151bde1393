package piecestore

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/ids"
)

const testUncopiedCount = 2

// openWithCheckpoint also returns the number of index files that Open has read.
func openWithCheckpoint(t testing.TB, root *memoryDirectory) (store *Store, indexReadCount int) {
	t.Helper()
	var readCount atomic.Int64
	store, err := openDirectory(root, Options{
		Allocation: largeAllocation, maxUncopiedCount: testUncopiedCount,
		WrapFile: func(name string, opened File) File {
			if strings.HasSuffix(name, indexSuffix) {
				readCount.Add(1)
			}
			return opened
		},
	})
	testcheck.RequireNoError(t, err)
	store.logSizeLimit = 1000 // Two pieces of newPieces(_, 100).
	return store, int(readCount.Load())
}

// newDirectoryWithCheckpoint returns 20 logs. Half of the first pieces have a second record.
func newDirectoryWithCheckpoint(t testing.TB) (*memoryDirectory, []Piece) {
	root, pieces := newMemoryDirectory(), newPieces(34, 100)
	store, _ := openWithCheckpoint(t, root)
	putEachPiece(t, store, pieces...)
	testcheck.RequireNoError(t, store.Compact(t.Context()))
	for index := 0; index < 12; index += 2 {
		pieces[index].CommitDeadline++
		putEachPiece(t, store, pieces[index])
	}
	testcheck.RequireNoError(t, store.maintainLogs(t.Context(), nil, "index", store.listUnindexedLogs(), store.writeIndexFile))
	testcheck.RequireNoError(t, store.updateCheckpoint(t.Context(), nil))
	return root, pieces
}

// requireSameIndex compares the result of Open with that of a copy without a checkpoint.
func requireSameIndex(t testing.TB, root *memoryDirectory) *Store {
	t.Helper()
	reference := root.cloneAfterPowerLoss(nil)
	delete(reference.files, checkpointFileName)
	expected, _ := openWithCheckpoint(t, reference)
	actual, _ := openWithCheckpoint(t, root)
	isAny := func(*entry) bool { return true }
	if actualEntries, expectedEntries := actual.listEntries(isAny), expected.listEntries(isAny); !reflect.DeepEqual(actualEntries, expectedEntries) {
		t.Fatalf("the index has %v, expected %v as without the checkpoint", actualEntries, expectedEntries)
	}
	return actual
}

func requireRepairedCheckpoint(t *testing.T, store *Store, root *memoryDirectory) {
	t.Helper()
	testcheck.RequireNoError(t, store.Compact(t.Context()))
	if diskBytes := store.GetUsage().DiskBytes; diskBytes != root.getUsedBytes() {
		t.Errorf("the store counts %d bytes, expected %d", diskBytes, root.getUsedBytes())
	}
	if _, readCount := openWithCheckpoint(t, root); readCount > testUncopiedCount {
		t.Errorf("Open read %d index files after maintenance, expected at most %d", readCount, testUncopiedCount)
	}
}

func TestOpenReadsTheCheckpointInsteadOfIndexFiles(t *testing.T) {
	root, pieces := newDirectoryWithCheckpoint(t)
	store, readCount := openWithCheckpoint(t, root)
	requireStored(t, store, pieces...)
	if fileCount := len(listFileNames(root, indexSuffix)); readCount != 0 || fileCount < 19 {
		t.Fatalf("Open read %d of %d index files, expected 0 of at least 19", readCount, fileCount)
	}
}

func TestDamagedCheckpointCostsOnlyTime(t *testing.T) {
	original, pieces := newDirectoryWithCheckpoint(t)
	content := original.files[checkpointFileName].content
	for offset := 0; offset < len(content); offset += 7 {
		flipped := bytes.Clone(content)
		flipped[offset] ^= 1 << (offset % 8)
		for _, damaged := range []memoryFile{
			{content: flipped},
			{content: bytes.Clone(content[:offset])},
			{content: append(bytes.Clone(content[:offset]), make([]byte, 100)...)},
			{content: bytes.Clone(content), unreadableByte: int64(offset)},
		} {
			root := original.cloneAfterPowerLoss(nil)
			damaged.directory = root
			root.files[checkpointFileName] = &damaged
			store := requireSameIndex(t, root)
			requireStored(t, store, pieces...)
			requireRepairedCheckpoint(t, store, root)
		}
	}
}

// A release without checkpoints leaves the file as it is.
func TestStaleCheckpointIsIgnored(t *testing.T) {
	root, pieces := newDirectoryWithCheckpoint(t)
	stale := bytes.Clone(root.files[checkpointFileName].content)
	store, _ := openWithCheckpoint(t, root)
	testcheck.RequireNoError(t, store.Purge(listPieceIDs(pieces[5:25]...)))
	testcheck.RequireNoError(t, store.Compact(t.Context()))
	root.files[checkpointFileName].content = stale
	store = requireSameIndex(t, root)
	requireStored(t, store, slices.Concat(pieces[:5], pieces[25:])...)
	requireReadError(t, store, ErrNotFound, pieces[5:25]...)
	requireRepairedCheckpoint(t, store, root)
}

// A copy of a running store reads the checkpoint last, when the original may have filled and indexed another log.
func TestCheckpointThatIsAheadOfTheLogsHidesNoPiece(t *testing.T) {
	for _, isIgnoredAtFirstStart := range []bool{false, true} { // Release v0.3.0 ignores the checkpoint.
		original, pieces := newDirectoryWithCheckpoint(t)
		store, _ := openWithCheckpoint(t, original)
		lastPiece := newPiece(100, 100)
		putEachPiece(t, store, lastPiece)
		copied := original.cloneAfterPowerLoss(nil)
		putEachPiece(t, store, newPiece(101, 100), newPiece(102, 100))
		testcheck.RequireNoError(t, store.maintainLogs(t.Context(), nil, "index", store.listUnindexedLogs(), store.writeIndexFile))
		testcheck.RequireNoError(t, store.updateCheckpoint(t.Context(), nil))
		checkpoint := copied.files[checkpointFileName]
		checkpoint.content = bytes.Clone(original.files[checkpointFileName].content)
		if isIgnoredAtFirstStart {
			delete(copied.files, checkpointFileName)
		}

		store, _ = openWithCheckpoint(t, copied)
		laterPieces := []Piece{lastPiece, newPiece(201, 100), newPiece(202, 100)}
		putEachPiece(t, store, laterPieces[1:]...)
		testcheck.RequireNoError(t, store.maintainLogs(t.Context(), nil, "index", store.listUnindexedLogs(), store.writeIndexFile))
		copied.files[checkpointFileName] = checkpoint
		store, _ = openWithCheckpoint(t, copied)
		requireStored(t, store, slices.Concat(pieces, laterPieces)...)
		requireRepairedCheckpoint(t, store, copied)
	}
}

func TestDamagedIndexFileBehindTheCheckpointIsReplaced(t *testing.T) {
	root, pieces := newDirectoryWithCheckpoint(t)
	store, _ := openWithCheckpoint(t, root)
	log := store.logs[10]
	root.files[log.getFileName(indexSuffix)].content[20] ^= 1
	if entries := store.listLogEntries(log); len(entries) != 2 {
		t.Fatalf("the log lists %d entries, expected 2", len(entries))
	}
	requireRepairedCheckpoint(t, store, root)
	_, err := store.readIndexFile(log, log.indexFileSize)
	testcheck.RequireNoError(t, err)
	requireStored(t, store, pieces...)
}

func TestCrashAtEveryOperationOfMaintenanceLosesNoPiece(t *testing.T) {
	for _, purgedCount := range []int{0, 20} { // The first extends the checkpoint, and the second rewrites it.
		original, pieces := newDirectoryWithCheckpoint(t)
		store, _ := openWithCheckpoint(t, original)
		testcheck.RequireNoError(t, store.Purge(listPieceIDs(pieces[:purgedCount]...)))
		testcheck.RequireNoError(t, store.SaveManifest(1))
		testcheck.RequireNoError(t, original.files[checkpointFileName].SyncData())
		for operationLimit, isFinished := 0, false; !isFinished; operationLimit++ {
			root := original.cloneAfterPowerLoss(nil)
			store, _ := openWithCheckpoint(t, root)
			remainingCount := operationLimit
			root.injectFault = func(string) error {
				remainingCount--
				if remainingCount < 0 {
					return errPowerLoss
				}
				return nil
			}
			_ = store.Compact(t.Context())
			isFinished = remainingCount >= 0
			root = root.cloneAfterPowerLoss(rand.New(rand.NewPCG(uint64(operationLimit), 0)))
			store = requireSameIndex(t, root)
			requireStored(t, store, pieces[purgedCount:]...)
			requireRepairedCheckpoint(t, store, root)
		}
	}
}

func FuzzCheckpoint(f *testing.F) {
	original, _ := newDirectoryWithCheckpoint(f)
	f.Add(original.files[checkpointFileName].content)
	f.Fuzz(func(t *testing.T, content []byte) {
		root := original.cloneAfterPowerLoss(nil)
		root.files[checkpointFileName] = &memoryFile{directory: root, content: bytes.Clone(content)}
		requireRepairedCheckpoint(t, requireSameIndex(t, root), root)
	})
}

// BenchmarkOpenManyLogs starts a store of -piece-count pieces of the mean size. Its logs are sparse files.
func BenchmarkOpenManyLogs(b *testing.B) {
	const recordSize, shardCount = 1_200_000, 128
	piecesPerLog := int(getLogSizeLimit(int64(*benchmarkPieceCount)*recordSize) / recordSize)
	path := cmp.Or(*benchmarkDirectory, b.TempDir())
	root, err := lockDirectory(path)
	testcheck.RequireNoError(b, err)
	writeFile := func(name string, content []byte, size int) {
		handle, err := root.OpenFile(name, true)
		testcheck.RequireNoError(b, err)
		_, err = handle.WriteAt(content, 0)
		testcheck.RequireNoError(b, errors.Join(err, handle.Truncate(int64(size)), handle.Close()))
	}
	for number := range *benchmarkPieceCount / piecesPerLog {
		log := logFile{number: logNumber(1 + number)}
		content := binary.LittleEndian.AppendUint64([]byte(indexMagic), uint64(piecesPerLog*recordSize))
		for index := range piecesPerLog {
			content = appendPieceID(content, newPieceID(ids.ShardID(index*shardCount/piecesPerLog), number*piecesPerLog+index))
			content = binary.LittleEndian.AppendUint32(content, uint32(index*recordSize))
			content = binary.LittleEndian.AppendUint32(content, recordSize)
			content = binary.LittleEndian.AppendUint64(content, 0)
		}
		content = binary.LittleEndian.AppendUint32(content, computeFileChecksum(log.getFileName(indexSuffix), content))
		writeFile(log.getFileName(indexSuffix), content, len(content))
		writeFile(log.getFileName(logSuffix), nil, piecesPerLog*recordSize)
	}
	testcheck.RequireNoError(b, root.Close())
	for _, hasCheckpoint := range []bool{false, true} {
		b.Run(fmt.Sprintf("checkpoint=%v", hasCheckpoint), func(b *testing.B) {
			var openCount atomic.Int64
			options := Options{Allocation: 1 << 50, WrapFile: func(_ string, opened File) File {
				openCount.Add(1)
				return opened
			}}
			for b.Loop() {
				store, err := Open(path, options)
				testcheck.RequireNoError(b, err)
				b.StopTimer()
				b.ReportMetric(float64(openCount.Swap(0)), "opened-files")
				var memory runtime.MemStats
				runtime.ReadMemStats(&memory)
				b.ReportMetric(float64(memory.HeapInuse)/1e6, "heap-MB")
				testcheck.RequireNoError(b, errors.Join(store.updateCheckpoint(b.Context(), nil), store.Close()))
				b.StartTimer()
			}
		})
	}
}
