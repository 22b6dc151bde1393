package piecestore

import "testing"

func TestListingRestartsTheRetention(t *testing.T) {
	store := openTestStore(t, newMemoryDirectory(), smallAllocation)
	piece := newPiece(1, 100)
	putEachPiece(t, store, piece)
	requireFilterResult(t, store, newFilter(200), FilterResult{TrashedCount: 1})
	if pieces, _, err := store.ListRecentPieces(piece.ID.Segment, 0); err != nil || len(pieces) != 1 {
		t.Fatalf("ListRecentPieces returned %v and error %v, expected the trashed piece", pieces, err)
	}
	// The piece is adopted, backed up and deleted before the next filter.
	store = restartAfterPowerLoss(t, store)
	requireFilterResult(t, store, newFilter(200+testRetention), FilterResult{TrashedCount: 1})
	requireFilterResult(t, store, newFilter(200+2*testRetention), FilterResult{PurgedCount: 1})
}
