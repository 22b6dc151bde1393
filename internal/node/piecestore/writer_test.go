package piecestore

import "testing"

func TestPreallocationIsSmallBetweenLargeAppends(t *testing.T) {
	store := openTestStore(t, newMemoryDirectory(), largeAllocation)
	serial := 0
	putAndCountZeros := func(dataSize int) int64 {
		serial++
		putEachPiece(t, store, newPiece(serial, dataSize))
		usage := store.GetUsage()
		return usage.DiskBytes - usage.PieceBytes - usage.PieceCount*int64(pieceIDSize)
	}
	for range 2 {
		if zeroCount := putAndCountZeros(1 << 20); zeroCount != 0 {
			t.Fatalf("%d zeros follow large appends, expected 0", zeroCount)
		}
	}
	for _, dataSize := range []int{1000, 1 << 20, 1000} {
		if zeroCount := putAndCountZeros(dataSize); zeroCount == 0 || zeroCount > minInterleavedPreallocation+pageSize {
			t.Fatalf("%d zeros follow an append of %d bytes, expected about %d",
				zeroCount, dataSize, minInterleavedPreallocation)
		}
	}
	var maxZeroCount int64
	for range 2 * minPreallocation / 1000 {
		maxZeroCount = max(maxZeroCount, putAndCountZeros(1000))
	}
	if maxZeroCount < maxPreallocation {
		t.Fatalf("at most %d zeros follow a run of small appends, expected %d", maxZeroCount, maxPreallocation)
	}
}
