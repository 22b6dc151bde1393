package piecestore

import (
	"math/rand/v2"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
)

func TestPowerLossWhileTheReserveFileChangesCostsNoPieceAndNoSpace(t *testing.T) {
	const allocation = 1 << 30
	original := newMemoryDirectory()
	pieces := newPieces(minDiskBytesForReserve>>20, 1<<20)
	putEachPiece(t, openTestStore(t, original, allocation), pieces...)
	for operationLimit, isFinished := 0, false; !isFinished; operationLimit++ {
		root := original.cloneAfterPowerLoss(nil)
		store := openTestStore(t, root, allocation)
		remainingCount := operationLimit
		root.injectFault = func(string) error {
			remainingCount--
			if remainingCount < 0 {
				return errPowerLoss
			}
			return nil
		}
		isFinished = store.writeReserveFile() == nil && store.releaseReserveFile() == nil

		root = root.cloneAfterPowerLoss(rand.New(rand.NewPCG(uint64(operationLimit), 0)))
		store = openTestStore(t, root, allocation)
		requireStored(t, store, pieces...)
		testcheck.RequireNoError(t, store.Compact(t.Context()))
		if actual := len(root.files[reserveFileName].content); actual != reserveFileSize {
			t.Fatalf("after %d operations the reserve has %d bytes, expected %d", operationLimit, actual, reserveFileSize)
		}
		if actual, expected := store.GetUsage().DiskBytes, root.getUsedBytes(); actual != expected {
			t.Fatalf("after %d operations DiskBytes is %d, expected %d", operationLimit, actual, expected)
		}
	}
}

func TestFullDiskReleasesTheReserveForTheTrashFile(t *testing.T) {
	root := newMemoryDirectory()
	store := openTestStore(t, root, largeAllocation)
	pieces := newPieces(minDiskBytesForReserve>>20, 1<<20)
	putEachPiece(t, store, pieces...)
	testcheck.RequireNoError(t, store.Compact(t.Context()))
	<-store.maintenanceNeeded
	root.capacity = root.getUsedBytes()
	root.reportedFreeBytes = 0
	if _, err := store.ApplyFilter(newFilter(200)); err == nil || len(store.maintenanceNeeded) == 0 {
		t.Fatalf("ApplyFilter returned %v, expected an error and a request for maintenance", err)
	}
	testcheck.RequireNoError(t, store.Compact(t.Context()))
	requireTrashCount(t, restartAfterPowerLoss(t, store), int64(len(pieces)))
}
