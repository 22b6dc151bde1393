package storagenode

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/nimbara/nimbara/internal/auth/order"
	"github.com/nimbara/nimbara/internal/coding/merkle"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/node/piecestore"
	"github.com/nimbara/nimbara/internal/rpc/piecelist"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
)

// storeErrorLogInterval keeps a failing disk from filling the log.
const storeErrorLogInterval = 10 * time.Second

// handler implements piecerpc.Handler and piecerpc.InlineHandler.
type handler struct {
	nodeID        ids.NodeID
	store         *piecestore.Store
	counter       *storeCounter
	session       *atomic.Pointer[session]
	logger        *slog.Logger
	proofs        merkle.ProofCache
	gate          priorityGate
	storeErrorLog rate.Sometimes
	// hasServed is set by every request, and cleared by the memory release.
	hasServed atomic.Bool
	// announcedAddresses is that of member.
	announcedAddresses *atomic.Pointer[[]string]
}

func (h *handler) Get(
	ctx context.Context, priority piecerpc.Priority, item *piecerpc.GetItem, output piecerpc.Output,
) piecerpc.Status {
	if status := h.getSession().checkOrder(&item.Order, order.ActionGet); status != piecerpc.StatusOK {
		return status
	}
	if piecelist.IsListOrder(&item.Order) {
		return h.listPieces(&item.Order, output)
	}
	if !h.gate.enterRequest(ctx, priority) {
		return piecerpc.StatusUnavailable
	}
	defer h.gate.leaveRequest(priority)
	// Every piece of several stripes has shares of the maximum size.
	start := int64(item.FirstStripe) * merkle.MaxShareSize
	end := start + int64(cmp.Or(item.StripeCount, math.MaxUint32))*merkle.MaxShareSize
	reader, err := h.store.OpenRange(item.Order.Piece, start, end, end+int64(item.ReadAheadCount)*merkle.MaxShareSize)
	if err != nil {
		return h.classifyStoreError(err)
	}
	defer reader.Close()
	return h.readRange(reader, item, output)
}

func (h *handler) TryGet(item *piecerpc.GetItem, output piecerpc.Output) (piecerpc.Status, bool) {
	if status := h.getSession().checkOrder(&item.Order, order.ActionGet); status != piecerpc.StatusOK {
		return status, true
	}
	reader, err := h.store.TryOpenPiece(item.Order.Piece)
	if err != nil {
		return 0, false
	}
	defer reader.Close()
	return h.readRange(reader, item, output), true
}

// getSession returns the session for a request, and records that there was one.
func (h *handler) getSession() *session {
	if !h.hasServed.Load() {
		h.hasServed.Store(true)
	}
	return h.session.Load()
}

func (h *handler) isOrderValid(request order.Order, action order.Action) bool {
	return h.session.Load().checkOrder(&request, action) == piecerpc.StatusOK
}

func (h *handler) readRange(reader *piecestore.Reader, item *piecerpc.GetItem, output piecerpc.Output) piecerpc.Status {
	geometry, err := merkle.NewGeometry(reader.GetDataSize(), int(reader.GetMetadata().ShareSize))
	if err != nil {
		return h.classifyStoreError(err)
	}
	stripes := merkle.StripeRange{First: int(item.FirstStripe), Count: int(item.StripeCount)}
	if stripes.Count == 0 {
		stripes.Count = geometry.GetStripeCount() - stripes.First
	}
	if geometry.ValidateRange(stripes) != nil {
		return piecerpc.StatusInvalidRange
	}
	offset, length := geometry.GetByteRange(stripes)
	data, proof, status := output.Allocate(length, geometry.GetProofSize(stripes))
	if status != piecerpc.StatusOK {
		return status
	}
	path, leafHashes, err := reader.ReadHashes()
	if err == nil {
		_, err = h.proofs.AppendProof(proof[:0], geometry, stripes, leafHashes, path)
	}
	if err == nil {
		err = reader.ReadData(data, offset)
	}
	return h.classifyStoreError(err)
}

// classifyStoreError returns the status for err, and logs an unexpected error.
func (h *handler) classifyStoreError(err error) piecerpc.Status {
	switch {
	case err == nil:
		return piecerpc.StatusOK
	case errors.Is(err, piecestore.ErrNotFound):
		return piecerpc.StatusNotFound
	case errors.Is(err, piecestore.ErrConflict):
		return piecerpc.StatusConflict
	}
	h.storeErrorLog.Do(func() { h.logger.Warn("piece request failed", "error", err) })
	switch {
	case errors.Is(err, piecestore.ErrFull):
		return piecerpc.StatusFull
	case errors.Is(err, piecestore.ErrCorrupt):
		return piecerpc.StatusCorrupt
	default:
		return piecerpc.StatusInternal
	}
}
