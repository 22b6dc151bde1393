package storagenode

import (
	"github.com/nimbara/nimbara/internal/auth/order"
	"github.com/nimbara/nimbara/internal/rpc/piecelist"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
)

// listPieces answers an authenticated order of package piecelist.
func (h *handler) listPieces(request *order.Order, output piecerpc.Output) piecerpc.Status {
	page := piecelist.EncodePage(h.store.ListRecentPieces(request.Piece.Segment, request.CommitDeadline))
	data, _, status := output.Allocate(len(page), 0)
	copy(data, page)
	return status
}
