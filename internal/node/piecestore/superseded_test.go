package piecestore

import (
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
)

func TestCopyOfOlderRecordDoesNotReplaceTemporarilyUnreadableOne(t *testing.T) {
	for name, prepareRewrite := range map[string]func(*Store, *Piece){
		"later deadline":     func(_ *Store, piece *Piece) { piece.CommitDeadline++ },
		"damaged first body": func(store *Store, piece *Piece) { flipRecordByte(store, piece.ID, 1000) },
	} {
		// Further puts seal the log of the copy, which then gets an index file.
		for _, laterPutCount := range []int{0, 4} {
			t.Run(name, func(t *testing.T) {
				store := openTestStore(t, newMemoryDirectory(), smallAllocation)
				pieces := newPieces(3+laterPutCount, 40_000) // A log holds three.
				putEachPiece(t, store, pieces[:3]...)
				rewritten := pieces[0]
				prepareRewrite(store, &rewritten)
				putEachPiece(t, store, rewritten)
				file, offset := findRecord(store, rewritten.ID)
				file.unreadableByte = int64(offset) + 1

				store = openTestStore(t, store.directory, smallAllocation)
				testcheck.RequireNoError(t, store.Purge(listPieceIDs(pieces[1:3]...)))
				testcheck.RequireNoError(t, store.Compact(t.Context()))
				putEachPiece(t, store, pieces[3:]...)
				testcheck.RequireNoError(t, store.Compact(t.Context()))
				for range 2 {
					store = restartAfterPowerLoss(t, store)
					requireStored(t, store, rewritten)
					testcheck.RequireNoError(t, store.Compact(t.Context()))
				}
			})
		}
	}
}
