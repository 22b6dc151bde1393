package storagenode

import (
	"context"
	"slices"

	"github.com/nimbara/nimbara/internal/auth/order"
	"github.com/nimbara/nimbara/internal/base/bufferpool"
	"github.com/nimbara/nimbara/internal/coding/merkle"
	"github.com/nimbara/nimbara/internal/node/piecestore"
	"github.com/nimbara/nimbara/internal/rpc/addressnotice"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
)

var (
	verificationSlices bufferpool.SlicePool[merkle.Verification]
	pieceSlices        bufferpool.SlicePool[piecestore.Piece]
)

func (h *handler) Put(
	ctx context.Context, priority piecerpc.Priority, items []piecerpc.PutItem, results []piecerpc.PutResult,
) {
	if !h.gate.enterRequest(ctx, priority) {
		refusePuts(results)
		return
	}
	defer h.gate.leaveRequest(priority)
	for start, end := 0, 0; start < len(items); start = end {
		for end < len(items) && items[end].Order.KeyVersion == items[start].Order.KeyVersion {
			end++
		}
		h.authorizePuts(items[start:end], results[start:end])
	}
	// A notice is no valid piece, so it gets no receipt below.
	if len(items) == 1 && (results[0].Status == piecerpc.StatusOK || h.getSession().isSignedWithNoticeKey(&items[0].Order)) {
		if addresses := addressnotice.ParseItem(&items[0]); addresses != nil {
			h.announcedAddresses.Store(new(addresses))
		}
	}
	storage := pieceSlices.Get(len(items))
	defer storage.Release()
	pieces := appendVerifiedPieces(storage.Items[:0], items, results)
	if len(pieces) == 0 {
		return
	}
	if !h.counter.waitUntilAccepted(ctx) {
		refusePuts(results)
		return
	}
	// A result is sent only after Put returns, so no receipt precedes the sync.
	storeErrors := h.storePieces(pieces)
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

// storePieces returns the error of each piece. The manifest precedes the first one, because a node
// whose pieces have none does not rejoin after a restore.
func (h *handler) storePieces(pieces []piecestore.Piece) []error {
	if _, isBound := h.store.GetManifest(); !isBound {
		if err := h.store.SaveManifest(0); err != nil {
			return slices.Repeat([]error{err}, len(pieces))
		}
	}
	return h.store.Put(pieces)
}

func refusePuts(results []piecerpc.PutResult) {
	for index := range results {
		results[index] = piecerpc.PutResult{Status: piecerpc.StatusUnavailable}
	}
}

// authorizePuts checks the orders of items, which have one key version, and sets the
// results that apply once their data is verified and durable. The receipt of a result
// with another status than StatusOK is not sent.
func (h *handler) authorizePuts(items []piecerpc.PutItem, results []piecerpc.PutResult) {
	current := h.getSession()
	key, status := current.findKey(items[0].Order.KeyVersion)
	if key == nil {
		for index := range results {
			results[index] = piecerpc.PutResult{Status: status}
		}
		return
	}
	getOrder := func(index int) *order.Order { return &items[index].Order }
	key.CheckOrders(len(items), getOrder, order.ActionPut, current.getControlTime(), func(index int, err error) {
		results[index] = h.newPutResult(&items[index], err)
	})
	key.SignReceipts(len(results), func(index int) *order.Receipt { return &results[index].Receipt })
}

// newPutResult returns the unsigned result of item, whose order has the error orderError.
func (h *handler) newPutResult(item *piecerpc.PutItem, orderError error) piecerpc.PutResult {
	if orderError != nil {
		return piecerpc.PutResult{Status: classifyOrderError(orderError)}
	}
	if int64(len(item.Data)) > int64(item.Order.SizeLimit) {
		return piecerpc.PutResult{Status: piecerpc.StatusTooLarge}
	}
	return piecerpc.PutResult{Status: piecerpc.StatusOK, Receipt: order.Receipt{
		Node:           h.nodeID,
		Piece:          item.Order.Piece,
		Root:           item.Root,
		Length:         uint32(len(item.Data)),
		ShareSize:      item.ShareSize,
		CommitDeadline: item.Order.CommitDeadline,
		KeyVersion:     item.Order.KeyVersion,
	}}
}

// appendVerifiedPieces appends the items to store, and replaces the results of those
// that do not match their root. Only the data of an authorized item is hashed.
func appendVerifiedPieces(
	pieces []piecestore.Piece, items []piecerpc.PutItem, results []piecerpc.PutResult,
) []piecestore.Piece {
	storage := verificationSlices.Get(len(items))
	defer storage.Release()
	verifications := storage.Items[:0]
	for index := range items {
		if item := &items[index]; results[index].Status == piecerpc.StatusOK {
			verifications = append(verifications, merkle.Verification{
				Root: item.Root, Geometry: merkle.Geometry{PieceLength: len(item.Data), ShareSize: int(item.ShareSize)},
				Number: item.Order.Piece.Number, Data: item.Data, Path: item.Path,
			})
		}
	}
	merkle.VerifyPieces(verifications)
	for index := range items {
		if results[index].Status != piecerpc.StatusOK {
			continue
		}
		item, verified := &items[index], &verifications[0]
		verifications = verifications[1:]
		if verified.Err != nil {
			results[index] = piecerpc.PutResult{Status: piecerpc.StatusInvalidPiece}
			continue
		}
		metadata := piecestore.Metadata{
			ID:             item.Order.Piece,
			Root:           item.Root,
			ShareSize:      item.ShareSize,
			CommitDeadline: item.Order.CommitDeadline,
		}
		pieces = append(
			pieces, piecestore.Piece{Metadata: metadata, Path: item.Path, LeafHashes: verified.Leaves, Data: item.Data},
		)
	}
	return pieces
}
