package piecestore

import "testing"

func TestPreallocationPausesAfterALargeAppend(t *testing.T) {
	store := openTestStore(t, newMemoryDirectory(), largeAllocation)
	putEachPiece(t, store, newPiece(0, 2*maxPreallocatedAppend))
	for serial := 1; serial <= preallocationPause+1; serial++ {
		putEachPiece(t, store, newPiece(serial, 1000))
		usage := store.GetUsage()
		if hasZeros := usage.DiskBytes > usage.PieceBytes; hasZeros != (serial > preallocationPause) {
			t.Fatalf("usage after %d small appends is %+v, expected preallocation only after %d", serial, usage, preallocationPause)
		}
	}
}
