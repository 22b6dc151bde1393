package transfer

import (
	"context"
	"fmt"
	"slices"

	"github.com/nimbara/nimbara/internal/auth/order"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
	"github.com/nimbara/nimbara/proto/metadatapb"
)

func (store *Store) startWrites(assignments []assignment) {
	writes := make([]pieceWrite, min(len(assignments), maxPutCount-len(store.writes)))
	for index := range writes {
		write, target := &writes[index], assignments[index]
		piece := store.encoded.Pieces[target.order.Piece.Number]
		write.target = target
		write.items[0] = piecerpc.PutItem{
			Order: target.order, Root: store.encoded.Root, ShareSize: uint32(store.encoded.Layout.ShareSize), Path: piece.Path, Data: piece.Data,
		}
		write.call.Node, write.call.Puts, write.call.Tag = target.endpoint, write.items[:], len(store.writes)
		store.writes = append(store.writes, write)
		store.pendingCounts[piece.Number]++
	}
	// The calls outlive the context of Send. Close cancels them.
	store.engine.startCalls(len(writes), func(index int) *piecerpc.Call { return &writes[index].call }, store.done)
}

// replaceWrites puts unconfirmed pieces on other nodes: those whose puts all
// failed, and with includePending also the others. The earlier puts continue. It
// reports whether it started any.
func (store *Store) replaceWrites(ctx context.Context, includePending bool) bool {
	if store.selectionCount == maxSelectionCount || len(store.writes) == maxPutCount {
		return false
	}
	store.selectionCount++
	request := &metadatapb.SelectMoreNodesRequest{Ticket: store.request.Begin.GetTicket()}
	for _, number := range store.numbers {
		if !store.isConfirmed[number] && (includePending || store.pendingCounts[number] == 0) {
			request.PieceNumbers = append(request.PieceNumbers, byte(number))
		}
	}
	// Each piece has at most one holder, so that the list stays within the slot count.
	var holderNumbers []byte
	for _, write := range store.writes {
		number := write.target.order.Piece.Number
		isHolder := write.state == writeStored || (write.state == writePending && !store.isConfirmed[number] && !includePending)
		if isHolder && !slices.Contains(holderNumbers, byte(number)) {
			holderNumbers, request.HolderAliases = append(holderNumbers, byte(number)), append(request.HolderAliases, write.target.alias)
		} else {
			request.ExcludedAliases = append(request.ExcludedAliases, write.target.alias)
		}
	}
	orders, err := store.request.SelectNodes(ctx, request)
	var assignments []assignment
	if err == nil {
		assignments, err = store.engine.parseOrders(ctx, store.request.Resolve, order.ActionPut, store.id, orders)
	}
	if err != nil {
		store.lastFailure = fmt.Errorf("select other nodes: %w", err)
	}
	store.startWrites(assignments)
	return len(assignments) > 0
}

// countPendingPieces returns the number of unconfirmed pieces with a put in progress.
func (store *Store) countPendingPieces() int {
	count := 0
	for _, number := range store.numbers {
		if !store.isConfirmed[number] && store.pendingCounts[number] > 0 {
			count++
		}
	}
	return count
}

func (store *Store) hasResponsivePendingWrite() bool {
	return slices.ContainsFunc(store.writes, func(write *pieceWrite) bool {
		return write.state == writePending && !store.isConfirmed[write.target.order.Piece.Number] && write.target.latency.isExpectedInGrace()
	})
}

// checkReceipt returns nil if the call returned a receipt for this put. Only the
// coordinator can verify the receipt's MAC.
func (write *pieceWrite) checkReceipt() error {
	if write.call.Err != nil {
		return write.call.Err
	}
	item, result := &write.items[0], &write.call.PutResults[0]
	if result.Status != piecerpc.StatusOK {
		return fmt.Errorf("node at %s answered %q for piece %d", write.call.Node.Address, result.Status, item.Order.Piece.Number)
	}
	expected := order.Receipt{
		Node: write.call.Node.ID, Piece: item.Order.Piece, Root: item.Root, Length: uint32(len(item.Data)), ShareSize: item.ShareSize,
		CommitDeadline: item.Order.CommitDeadline, KeyVersion: item.Order.KeyVersion, MAC: result.Receipt.MAC,
	}
	if result.Receipt != expected {
		return fmt.Errorf("node at %s returned a receipt that does not describe piece %d", write.call.Node.Address, item.Order.Piece.Number)
	}
	return nil
}
