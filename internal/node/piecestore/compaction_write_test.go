package piecestore

import (
	"errors"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
)

// steppedStore has one log of pieces whose copies take several steps.
type steppedStore struct {
	*Store
	root *memoryDirectory
	kept []Piece
	puts sync.WaitGroup
}

func newSteppedStore(t *testing.T) *steppedStore {
	const pieceSize, piecesPerStep, keptCount = 2000, 3, 12
	root := newMemoryDirectory()
	store, err := openDirectory(root, Options{Allocation: smallAllocation, stepBytes: piecesPerStep * (pieceSize + 500)})
	testcheck.RequireNoError(t, err)
	pieces := newPieces(2*keptCount, pieceSize)
	testcheck.RequireNoError(t, errors.Join(store.Put(pieces)...))
	testcheck.RequireNoError(t, store.Purge(listPieceIDs(pieces[keptCount:]...)))
	return &steppedStore{Store: store, root: root, kept: pieces[:keptCount]}
}

// queuePut returns once a put of piece waits for the commit token, which compaction holds. The result is valid after puts.Wait.
func (store *steppedStore) queuePut(piece Piece) *error {
	result := new(error)
	store.puts.Go(func() { *result = putPiece(store.Store, piece) })
	for !store.hasQueuedRequests() {
		runtime.Gosched()
	}
	return result
}

func TestPutEndsTheStepsOfCopiesAndSharesTheirSync(t *testing.T) {
	store := newSteppedStore(t)
	added := newPiece(100, 100)
	var putResult *error
	var operations []string
	store.root.injectFault = func(operation string) error {
		if operation == "write back" && putResult == nil {
			putResult = store.queuePut(added)
		}
		if putResult != nil && (operation == "write back" || operation == "sync") {
			operations = append(operations, operation)
		}
		return nil
	}
	testcheck.RequireNoError(t, store.Compact(t.Context()))
	store.puts.Wait()
	testcheck.RequireNoError(t, *putResult)
	expected := []string{"write back", "sync", "write back", "write back", "write back", "sync"}
	if len(operations) < len(expected) || !slices.Equal(operations[:len(expected)], expected) {
		t.Errorf("the operations were %q, expected them to start with %q", operations, expected)
	}
	requireStored(t, restartAfterPowerLoss(t, store.Store), append(store.kept, added)...)
}

// Each file operation of a compaction fails in turn, alone or with all later ones. Meanwhile a put renews the piece
// whose copy is written first, and another the piece whose copy is written last.
func TestFaultsBetweenTheStepsOfCopiesLoseNoPiece(t *testing.T) {
	for _, fault := range []error{errPowerLoss, syscall.EIO, syscall.ENOSPC} {
		for failedIndex := 0; compactWithFault(t, fault, failedIndex); failedIndex++ {
		}
	}
}

// compactWithFault reports whether the compaction has reached the operation with failedIndex.
func compactWithFault(t *testing.T, fault error, failedIndex int) (isInjected bool) {
	store := newSteppedStore(t)
	model := crashModel{listed: map[int]Piece{}}
	for serial, piece := range store.kept {
		model.listed[serial] = piece
	}
	unsentSerials := []int{len(store.kept) - 1, 0}
	putResults := map[int]*error{}
	operationCount := 0
	store.root.injectFault = func(operation string) error {
		if operation == "write back" && len(unsentSerials) > 0 && !store.hasQueuedRequests() {
			serial := unsentSerials[0]
			unsentSerials = unsentSerials[1:]
			store.kept[serial].CommitDeadline++
			putResults[serial] = store.queuePut(store.kept[serial])
		}
		operationCount++
		if operationCount-1 == failedIndex || (operationCount > failedIndex && errors.Is(fault, errPowerLoss)) {
			return fault
		}
		return nil
	}
	err := store.Compact(t.Context())
	store.puts.Wait()
	store.root.injectFault = nil
	isInjected = operationCount > failedIndex
	if !isInjected && (err != nil || len(unsentSerials) > 0) {
		t.Fatalf("compaction without a fault returned %v and left the puts %v unsent, expected neither", err, unsentSerials)
	}
	for serial, result := range putResults {
		if *result == nil {
			model.listed[serial] = store.kept[serial]
		}
	}
	model.checkStore(t, store.Store)
	random := rand.New(rand.NewPCG(uint64(failedIndex), 0))
	for _, root := range []*memoryDirectory{store.root.cloneAfterPowerLoss(nil), store.root.cloneAfterPowerLoss(random), store.root} {
		restarted := openTestStore(t, root, smallAllocation)
		model.checkStore(t, restarted)
		testcheck.RequireNoError(t, restarted.Compact(t.Context()))
		model.checkStore(t, restartAfterPowerLoss(t, restarted))
	}
	return isInjected
}

// Linux reports the error of a failed write only once, so the next sync would succeed without the bytes.
func TestFailedWriteBackKeepsTheSourcesOfItsCopies(t *testing.T) {
	store := newSteppedStore(t)
	_, source, _ := store.findPiece(store.kept[0].ID)
	store.root.injectFault = func(operation string) error {
		if operation == "write back" {
			return syscall.EIO
		}
		return nil
	}
	if err := store.Compact(t.Context()); !errors.Is(err, syscall.EIO) {
		t.Fatalf("Compact returned %v, expected %v", err, syscall.EIO)
	}
	if actual, expected := store.root.getUsedBytes(), store.GetUsage().DiskBytes; actual != expected {
		t.Errorf("the files have %d bytes, expected %d without the discarded copies", actual, expected)
	}
	for _, piece := range store.kept {
		if _, log, _ := store.findPiece(piece.ID); log != source {
			t.Fatalf("piece %s is in log %d, expected %d", piece.ID, log.number, source.number)
		}
	}
}

func TestCompactionCopyNeverSupersedesLaterPut(t *testing.T) {
	store := openTestStore(t, newMemoryDirectory(), smallAllocation)
	piece := newPiece(1, 100)
	putEachPiece(t, store, piece)
	stored, log, _ := store.findPiece(piece.ID)
	staleCopy, err := store.readForCopy(&stored, log)
	testcheck.RequireNoError(t, err)
	piece.CommitDeadline++
	putEachPiece(t, store, piece)
	testcheck.RequireNoError(t, store.commitCopies([]pendingRecord{staleCopy}))
	requireStored(t, store, piece)
	requireStored(t, restartAfterPowerLoss(t, store), piece)
}

// Compaction removes a log after its copies have succeeded, so they must fail with the put that shares their sync.
func TestCompactionCopyFailsWithThePutThatSupersedesIt(t *testing.T) {
	store := newSteppedStore(t)
	stored, log, _ := store.findPiece(store.kept[0].ID)
	copied, err := store.readForCopy(&stored, log)
	testcheck.RequireNoError(t, err)
	var putResult *error
	store.root.injectFault = func(operation string) error {
		switch operation {
		case "write back":
			putResult = store.queuePut(store.kept[0])
		case "sync":
			return syscall.ENOSPC
		}
		return nil
	}
	copyError := store.commitCopies([]pendingRecord{copied})
	store.puts.Wait()
	if !errors.Is(*putResult, ErrFull) || !errors.Is(copyError, ErrFull) {
		t.Fatalf("the put returned %v and the copy %v, expected %v for both", *putResult, copyError, ErrFull)
	}
	requireStored(t, store.Store, store.kept...)
}
