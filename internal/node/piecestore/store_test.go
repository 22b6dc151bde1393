package piecestore

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"go.uber.org/goleak"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/ids"
)

const (
	// smallAllocation gives logs of 128 KiB.
	smallAllocation = 4 << 20
	largeAllocation = 1 << 30
	testDeadline    = clustertime.Time(100)
	testRetention   = 1000
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func newPieceID(shard ids.ShardID, serial int) ids.PieceID {
	id := ids.PieceID{Number: ids.PieceNumber(serial % ids.TotalPieces)}
	binary.BigEndian.PutUint16(id.Segment[:], uint16(shard))
	binary.BigEndian.PutUint64(id.Segment[8:], uint64(serial))
	return id
}

// newPiece returns a piece of shard 0 whose content depends only on the arguments.
func newPiece(serial, dataSize int) Piece {
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], uint64(serial))
	body := make([]byte, 256+dataSize)
	_, _ = rand.NewChaCha8(seed).Read(body)
	return Piece{
		Metadata: Metadata{ID: newPieceID(0, serial), Root: seed, ShareSize: 4096, CommitDeadline: testDeadline},
		Path:     body[:224], LeafHashes: body[224:256], Data: body[256:],
	}
}

func newPieces(count, dataSize int) []Piece {
	pieces := make([]Piece, count)
	for serial := range pieces {
		pieces[serial] = newPiece(serial, dataSize)
	}
	return pieces
}

func openTestStore(t testing.TB, root directory, allocation int64) *Store {
	t.Helper()
	store, err := openDirectory(root, Options{Allocation: allocation})
	testcheck.RequireNoError(t, err)
	return store
}

// restartAfterPowerLoss opens the synced state of the store's directory.
func restartAfterPowerLoss(t *testing.T, store *Store) *Store {
	t.Helper()
	return openTestStore(t, store.directory.(*memoryDirectory).cloneAfterPowerLoss(nil), store.allocation)
}

func putPiece(store *Store, piece Piece) error { return store.Put([]Piece{piece})[0] }

func putEachPiece(t testing.TB, store *Store, pieces ...Piece) {
	t.Helper()
	for _, piece := range pieces {
		testcheck.RequireNoError(t, putPiece(store, piece))
	}
}

func requireStored(t testing.TB, store *Store, pieces ...Piece) {
	t.Helper()
	for _, expected := range pieces {
		actual, err := store.ReadPiece(expected.ID)
		if err != nil || !reflect.DeepEqual(actual, expected) {
			t.Fatalf("ReadPiece(%s) returned %+v and error %v, expected %+v and the stored bytes",
				expected.ID, actual.Metadata, err, expected.Metadata)
		}
	}
}

func requireReadError(t *testing.T, store *Store, expected error, pieces ...Piece) {
	t.Helper()
	for _, piece := range pieces {
		if _, err := store.ReadPiece(piece.ID); !errors.Is(err, expected) {
			t.Fatalf("ReadPiece(%s) returned %v, expected %v", piece.ID, err, expected)
		}
	}
}

func listFileNames(root *memoryDirectory, suffix string) (names []string) {
	for name := range root.files {
		if strings.HasSuffix(name, suffix) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// findRecord returns the file and the offset of a piece's record.
func findRecord(store *Store, id ids.PieceID) (*memoryFile, int) {
	stored, log, _ := store.findPiece(id)
	return store.directory.(*memoryDirectory).files[log.getFileName(logSuffix)], int(stored.location.offset)
}

func flipRecordByte(store *Store, id ids.PieceID, recordOffset int) {
	stored, offset := findRecord(store, id)
	stored.content[offset+recordOffset] ^= 1
	stored.syncedContent[offset+recordOffset] ^= 1
}

func TestPiecesSurviveReopeningOnDisk(t *testing.T) {
	path := t.TempDir()
	store, err := Open(path, Options{Allocation: 16 << 20})
	testcheck.RequireNoError(t, err)
	pieces := []Piece{
		newPiece(1, 0),
		newPiece(2, 1),
		newPiece(3, 2<<20),
		newPiece(4, maxGatheredPartSize),
		newPiece(5, 1024),
	}
	putEachPiece(t, store, pieces...)
	testcheck.RequireNoError(t, store.Compact(t.Context()))
	expectedUsage := store.GetUsage()
	testcheck.RequireNoError(t, store.Close())

	store, err = Open(path, Options{Allocation: 16 << 20})
	testcheck.RequireNoError(t, err)
	defer store.Close()
	requireStored(t, store, pieces...)
	if actual := store.GetUsage(); actual != expectedUsage {
		t.Fatalf("usage is %+v after reopening, expected %+v", actual, expectedUsage)
	}
}

func TestOpenRefusesLockedDirectory(t *testing.T) {
	t.Parallel()
	path := t.TempDir()
	store, err := Open(path, Options{})
	testcheck.RequireNoError(t, err)
	if _, err := Open(path, Options{}); !errors.Is(err, ErrLocked) {
		t.Fatalf("second Open returned %v, expected %v", err, ErrLocked)
	}
	if isLocked, err := IsLocked(path); !isLocked || err != nil {
		t.Fatalf("IsLocked returned %t, %v for an open store", isLocked, err)
	}
	testcheck.RequireNoError(t, store.Close())
	if isLocked, err := IsLocked(path); isLocked || err != nil {
		t.Fatalf("IsLocked returned %t, %v for a closed store", isLocked, err)
	}
}

func TestRepeatedPutKeepsRootAndLaterDeadline(t *testing.T) {
	original := newPiece(1, 1000)
	otherRoot, later, earlier := original, original, original
	otherRoot.Root[31]++
	later.CommitDeadline += 10
	earlier.CommitDeadline -= 10
	sequence := []Piece{original, otherRoot, later, earlier}
	for _, batchLength := range []int{1, len(sequence)} {
		store := openTestStore(t, newMemoryDirectory(), smallAllocation)
		var results []error
		for batch := range slices.Chunk(sequence, batchLength) {
			results = append(results, store.Put(batch)...)
		}
		for index, expected := range []error{nil, ErrConflict, nil, nil} {
			if !errors.Is(results[index], expected) {
				t.Fatalf("put %d in batches of %d returned %v, expected %v",
					index, batchLength, results[index], expected)
			}
		}
		requireStored(t, store, later)
		requireStored(t, restartAfterPowerLoss(t, store), later)
	}
}

func TestPutRefusesOversizedRecord(t *testing.T) {
	store := openTestStore(t, newMemoryDirectory(), largeAllocation)
	valid := newPiece(2, 10)
	results := store.Put([]Piece{{Data: make([]byte, maxRecordSize)}, {Path: make([]byte, maxPathSize+1)}, valid})
	if !errors.Is(results[0], ErrTooLarge) || !errors.Is(results[1], ErrTooLarge) || results[2] != nil {
		t.Fatalf("Put returned %v, expected ErrTooLarge twice and then nil", results)
	}
	requireStored(t, store, valid)
}

func TestBatchPutSyncsOnce(t *testing.T) {
	root := newMemoryDirectory()
	store, pieces := openTestStore(t, root, largeAllocation), newPieces(200, 1024)
	testcheck.RequireNoError(t, errors.Join(store.Put(pieces)...))
	if root.syncCount != 1 {
		t.Fatalf("a batch of %d pieces made %d syncs, expected 1", len(pieces), root.syncCount)
	}
	requireStored(t, restartAfterPowerLoss(t, store), pieces...)
}

func TestConcurrentPutsShareOneSync(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		root := newMemoryDirectory()
		store, pieces := openTestStore(t, root, largeAllocation), newPieces(20, 1024)
		store.commitToken <- struct{}{}
		var writers sync.WaitGroup
		for _, piece := range pieces {
			writers.Go(func() {
				if err := putPiece(store, piece); err != nil {
					t.Error(err)
				}
			})
		}
		synctest.Wait()
		requireReadError(t, store, ErrNotFound, pieces...)
		<-store.commitToken
		writers.Wait()
		if root.syncCount != 1 {
			t.Fatalf("%d queued puts made %d syncs, expected 1", len(pieces), root.syncCount)
		}
		requireStored(t, store, pieces...)
	})
}

func TestRunnablePutsShareOneSyncOnOneProcessor(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	root := newMemoryDirectory()
	store := openTestStore(t, root, largeAllocation)
	pieces := newPieces(20, 1024)
	var writers sync.WaitGroup
	for _, piece := range pieces {
		writers.Go(func() {
			if err := putPiece(store, piece); err != nil {
				t.Error(err)
			}
		})
	}
	writers.Wait()
	// The scheduler occasionally resumes a goroutine that has yielded before the others.
	if maxCount := len(pieces) / 4; root.syncCount > maxCount {
		t.Fatalf("%d runnable puts made %d syncs, expected at most %d", len(pieces), root.syncCount, maxCount)
	}
}

func TestRangeReadReadsOnlyTheRange(t *testing.T) {
	root := newMemoryDirectory()
	store, piece := openTestStore(t, root, largeAllocation), newPiece(1, 2<<20)
	piece.LeafHashes = piece.Data[:len(piece.Data)/4096*len(ids.Hash{})]
	putEachPiece(t, store, piece)
	if _, err := store.TryOpenPiece(piece.ID); !errors.Is(err, ErrWouldBlock) {
		t.Fatalf("TryOpenPiece of a large piece returned %v, expected %v", err, ErrWouldBlock)
	}
	readCount := 0
	root.injectFault = func(operation string) error {
		if operation == "read" {
			readCount++
		}
		return nil
	}
	reader, err := store.OpenPiece(piece.ID)
	testcheck.RequireNoError(t, err)
	defer reader.Close()
	path, leafHashes, err := reader.ReadHashes()
	testcheck.RequireNoError(t, err)
	share := make([]byte, 4096)
	testcheck.RequireNoError(t, reader.ReadData(share, 1<<20))
	if !bytes.Equal(path, piece.Path) || !bytes.Equal(leafHashes, piece.LeafHashes) ||
		!bytes.Equal(share, piece.Data[1<<20:][:4096]) {
		t.Fatal("the hashes or the share differ from the stored piece")
	}
	if maxSize := prefixMargin*2 + len(leafHashes) + len(share); root.readByteCount > maxSize || readCount != 2 {
		t.Fatalf("read %d bytes in %d operations, expected at most %d in 2", root.readByteCount, readCount, maxSize)
	}
	if err := reader.ReadData(share, len(piece.Data)-1); err == nil {
		t.Fatal("ReadData beyond the end of the piece succeeded")
	}
}

func TestDescriptorCountIsBounded(t *testing.T) {
	root := newMemoryDirectory()
	store, pieces := openTestStore(t, root, largeAllocation), newPieces(2*maxCachedFiles, 1024)
	store.logSizeLimit = 1
	putEachPiece(t, store, pieces...)
	requireStored(t, store, pieces...)
	if logCount := len(listFileNames(root, logSuffix)); logCount != len(pieces) || root.openCount > maxCachedFiles {
		t.Fatalf("%d of %d logs are open, expected at most %d of %d",
			root.openCount, logCount, maxCachedFiles, len(pieces))
	}
	testcheck.RequireNoError(t, store.Close())
	if root.openCount != 0 {
		t.Fatalf("%d files are open after Close, expected 0", root.openCount)
	}
}

func TestReadsAndRewritesDuringCompaction(t *testing.T) {
	store, pieces := openTestStore(t, newMemoryDirectory(), largeAllocation), newPieces(64, 3000)
	store.logSizeLimit = minLogSizeLimit
	putEachPiece(t, store, pieces...)
	ctx, cancel := context.WithCancel(t.Context())
	var background, writers sync.WaitGroup
	background.Go(func() { store.RunMaintenance(ctx) })
	background.Go(func() {
		for index := 0; ctx.Err() == nil; index++ {
			actual, err := store.ReadPiece(pieces[index%len(pieces)].ID)
			if err != nil || !bytes.Equal(actual.Data, pieces[index%len(pieces)].Data) {
				t.Errorf("read of piece %d returned other bytes or error %v", index%len(pieces), err)
				return
			}
		}
	})
	expected := slices.Clone(pieces)
	for owned := range slices.Chunk(expected, 16) {
		writers.Go(func() {
			random := rand.New(rand.NewPCG(uint64(owned[0].ID.Number), 0))
			for range 1000 {
				piece := &owned[random.IntN(len(owned))]
				piece.CommitDeadline++
				if err := putPiece(store, *piece); err != nil {
					t.Error(err)
				}
			}
		})
	}
	writers.Wait()
	cancel()
	background.Wait()
	requireStored(t, store, expected...)
	requireStored(t, restartAfterPowerLoss(t, store), expected...)
}

func TestScrubFindsDamagedPiecesInSteps(t *testing.T) {
	store, pieces := openTestStore(t, newMemoryDirectory(), smallAllocation), newPieces(100, 5000)
	putEachPiece(t, store, pieces...)
	flipRecordByte(store, pieces[3].ID, 30)
	flipRecordByte(store, pieces[99].ID, 4000)
	stored, offset := findRecord(store, pieces[50].ID)
	stored.unreadableByte = int64(offset) + 1000

	var position ScrubPosition
	var totalBytes, pacedBytes int64
	for stepCount := 0; stepCount == 0 || position != (ScrubPosition{}); stepCount++ {
		next, byteCount, err := store.Scrub(t.Context(), position, 20_000, func(byteCount int64) {
			pacedBytes += byteCount
		})
		if err != nil || byteCount > 26_000 || stepCount > len(pieces) {
			t.Fatalf("step %d read %d bytes and returned %v, expected about 20000 bytes", stepCount, byteCount, err)
		}
		position, totalBytes = next, totalBytes+byteCount
	}
	if pacedBytes != totalBytes {
		t.Errorf("scrub paced %d bytes, expected %d", pacedBytes, totalBytes)
	}
	expected := []ids.PieceID{pieces[3].ID, pieces[50].ID, pieces[99].ID}
	actual := store.TakeDamagedPieces()
	if !slices.Equal(actual, expected) || totalBytes != store.GetUsage().PieceBytes {
		t.Fatalf("scrub read %d bytes and found %v, expected %d bytes and %v",
			totalBytes, actual, store.GetUsage().PieceBytes, expected)
	}
	putEachPiece(t, store, pieces[3], pieces[99])
	requireStored(t, store, pieces[3], pieces[99])
}
