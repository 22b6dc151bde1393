package storagenode

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/nimbara/nimbara/internal/ids"
	"github.com/nimbara/nimbara/internal/merkle"
	"github.com/nimbara/nimbara/internal/order"
	"github.com/nimbara/nimbara/internal/piecerpc"
	"github.com/nimbara/nimbara/internal/piecestore"
)

// storeErrorLogInterval keeps a failing disk from filling the log.
const storeErrorLogInterval = 10 * time.Second

// handler implements piecerpc.Handler and piecerpc.InlineHandler.
type handler struct {
	nodeID        ids.NodeID
	store         *piecestore.Store
	session       *atomic.Pointer[session]
	logger        *slog.Logger
	gate          priorityGate
	storeErrorLog rate.Sometimes
	// hasServed is set by every request, and cleared by the memory release.
	hasServed atomic.Bool
}

func (h *handler) Get(ctx context.Context, priority piecerpc.Priority, item *piecerpc.GetItem, output piecerpc.Output) piecerpc.Status {
	if _, status := h.checkOrder(&item.Order, order.ActionGet); status != piecerpc.StatusOK {
		return status
	}
	h.gate.enterRequest(ctx, priority)
	defer h.gate.leaveRequest(priority)
	reader, err := h.store.OpenPiece(item.Order.Piece)
	if err != nil {
		return h.classifyStoreError(err)
	}
	defer reader.Close()
	return h.readRange(reader, item, output)
}

func (h *handler) TryGet(item *piecerpc.GetItem, output piecerpc.Output) (piecerpc.Status, bool) {
	if _, status := h.checkOrder(&item.Order, order.ActionGet); status != piecerpc.StatusOK {
		return status, true
	}
	reader, err := h.store.TryOpenPiece(item.Order.Piece)
	if err != nil {
		return 0, false
	}
	defer reader.Close()
	return h.readRange(reader, item, output), true
}

func (h *handler) checkOrder(request *order.Order, action order.Action) (*order.Key, piecerpc.Status) {
	if !h.hasServed.Load() {
		h.hasServed.Store(true)
	}
	return h.session.Load().checkOrder(request, action)
}

func (h *handler) isOrderValid(request order.Order, action order.Action) bool {
	_, status := h.session.Load().checkOrder(&request, action)
	return status == piecerpc.StatusOK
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
		_, err = merkle.AppendProof(proof[:0], geometry, stripes, leafHashes, path)
	}
	if err == nil {
		err = reader.ReadData(data, offset)
	}
	return h.classifyStoreError(err)
}

func (h *handler) Put(ctx context.Context, priority piecerpc.Priority, items []piecerpc.PutItem, results []piecerpc.PutResult) {
	h.gate.enterRequest(ctx, priority)
	defer h.gate.leaveRequest(priority)
	pieces := h.verifyPuts(items, results)
	if len(pieces) == 0 {
		return
	}
	// A result is sent only after Put returns, so no receipt precedes the sync.
	storeErrors := h.store.Put(pieces)
	for index := range items {
		if results[index].Status != piecerpc.StatusOK {
			continue
		}
		if storeErrors[0] != nil {
			results[index] = piecerpc.PutResult{Status: h.classifyStoreError(storeErrors[0])}
		}
		storeErrors = storeErrors[1:]
	}
}

// verifyPuts returns the pieces to store, and sets the results that apply once they are
// durable. Only the data of an item with a valid order is hashed.
func (h *handler) verifyPuts(items []piecerpc.PutItem, results []piecerpc.PutResult) []piecestore.Piece {
	verifications := make([]merkle.Verification, 0, len(items))
	for index := range items {
		item := &items[index]
		if results[index] = h.authorizePut(item); results[index].Status == piecerpc.StatusOK {
			verifications = append(verifications, merkle.Verification{
				Root: item.Root, Geometry: merkle.Geometry{PieceLength: len(item.Data), ShareSize: int(item.ShareSize)},
				Number: item.Order.Piece.Number, Data: item.Data, Path: item.Path,
			})
		}
	}
	merkle.VerifyPieces(verifications)
	pieces := make([]piecestore.Piece, 0, len(verifications))
	for index := range items {
		if results[index].Status != piecerpc.StatusOK {
			continue
		}
		item, verified := &items[index], &verifications[0]
		if verifications = verifications[1:]; verified.Err != nil {
			results[index] = piecerpc.PutResult{Status: piecerpc.StatusInvalidPiece}
			continue
		}
		metadata := piecestore.Metadata{ID: item.Order.Piece, Root: item.Root, ShareSize: item.ShareSize, CommitDeadline: item.Order.CommitDeadline}
		pieces = append(pieces, piecestore.Piece{Metadata: metadata, Path: item.Path, LeafHashes: verified.Leaves, Data: item.Data})
	}
	return pieces
}

// authorizePut checks the order of item, and returns the result that applies once its
// data is verified and durable.
func (h *handler) authorizePut(item *piecerpc.PutItem) piecerpc.PutResult {
	key, status := h.checkOrder(&item.Order, order.ActionPut)
	if status != piecerpc.StatusOK {
		return piecerpc.PutResult{Status: status}
	}
	if int64(len(item.Data)) > int64(item.Order.SizeLimit) {
		return piecerpc.PutResult{Status: piecerpc.StatusTooLarge}
	}
	result := piecerpc.PutResult{Status: piecerpc.StatusOK, Receipt: order.Receipt{
		Node: h.nodeID, Piece: item.Order.Piece, Root: item.Root, Length: uint32(len(item.Data)), ShareSize: item.ShareSize,
		CommitDeadline: item.Order.CommitDeadline, KeyVersion: item.Order.KeyVersion,
	}}
	key.SignReceipt(&result.Receipt)
	return result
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
