package storagenode

import (
	"github.com/nimbara/nimbara/internal/auth/order"
	"github.com/nimbara/nimbara/internal/node/piecestore"
	"github.com/nimbara/nimbara/internal/rpc/piecelist"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
)

// listPieces answers an authenticated order of package piecelist.
func (h *handler) listPieces(request *order.Order, output piecerpc.Output) piecerpc.Status {
	pieces, restoredCount, err := h.store.ListRecentPieces(request.Piece.Segment, request.CommitDeadline)
	logTrashChange(h.logger, "listed pieces for reconciliation", request.Piece.Segment.Shard(),
		piecestore.FilterResult{RestoredCount: restoredCount}, err)
	page := piecelist.EncodePage(pieces)
	data, _, status := output.Allocate(len(page), 0)
	copy(data, page)
	return status
}
