package transfer

import (
	"fmt"

	"github.com/nimbara/nimbara/internal/auth/order"
	"github.com/nimbara/nimbara/internal/base/bufferpool"
	"github.com/nimbara/nimbara/internal/coding/merkle"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
)

var (
	getItemSlices      bufferpool.SlicePool[piecerpc.GetItem]
	putItemSlices      bufferpool.SlicePool[piecerpc.PutItem]
	verificationSlices bufferpool.SlicePool[merkle.Verification]
)

// callItems is the memory of the items of a call in flight.
type callItems struct {
	gets *bufferpool.Slice[piecerpc.GetItem]
	puts *bufferpool.Slice[piecerpc.PutItem]
}

func (items *callItems) release() {
	items.gets.Release()
	items.puts.Release()
	*items = callItems{}
}

func (call *call) buildGets() {
	call.items.gets = getItemSlices.Get(len(call.requests))
	items := call.items.gets.Items
	for index := range items {
		read := call.requests[index].read
		holder := call.requests[index].getHolder()
		items[index] = piecerpc.GetItem{
			Order:       read.Segment.buildOrder(order.ActionGet, holder.Number, holder.Order),
			FirstStripe: uint32(read.Stripes.First),
			StripeCount: uint32(read.Stripes.Count),
		}
		items[index].ReadAheadCount = uint32(read.getReadAheadCount(holder.Number))
		if items[index].ReadAheadCount > 0 && !read.Segment.servedPieces.contains(holder.Number) {
			call.startsReadAhead = true
		}
		if holder.Order == nil && call.session.scheduler.config.IsUnreported {
			items[index].Order.CommitDeadline = order.UnreportedRead
		}
	}
	call.signOrders(func(index int) *order.Order { return &items[index].Order })
	call.rpc.Gets = items
}

func (call *call) buildPuts() {
	call.items.puts = putItemSlices.Get(len(call.requests))
	items := call.items.puts.Items
	for index := range items {
		write := call.requests[index].write
		items[index] = piecerpc.PutItem{
			Order:     write.Segment.buildOrder(order.ActionPut, write.Number, write.Order),
			Root:      write.Segment.Root,
			ShareSize: uint32(write.Segment.Geometry.ShareSize),
			Path:      write.Path,
			Data:      write.Data,
			Blocks:    write.Blocks,
		}
		if write.Order == nil {
			items[index].Order.CommitDeadline = write.CommitDeadline
		}
	}
	call.signOrders(func(index int) *order.Order { return &items[index].Order })
	call.rpc.Puts = items
}

// buildOrder returns presigned if that is not nil, and otherwise an order for signOrders to complete.
func (segment *Segment) buildOrder(action order.Action, number ids.PieceNumber, presigned *order.Order) order.Order {
	if presigned != nil {
		return *presigned
	}
	return order.Order{
		Action:    action,
		Piece:     ids.PieceID{Segment: segment.ID, Number: number},
		SizeLimit: uint32(segment.Geometry.PieceLength),
	}
}

func (call *call) signOrders(getOrder func(index int) *order.Order) {
	config := &call.session.scheduler.config
	if getOrder(0).MAC != (order.MAC{}) || config.Keys == nil {
		return
	}
	expiry := config.GetControlTime().Add(order.TransferLifetime)
	for index := range call.requests {
		getOrder(index).Expiry = expiry
		getOrder(index).KeyVersion = call.node.KeyVersion
	}
	key := config.Keys.GetKey(call.node.ID, call.node.KeyVersion)
	key.SignOrders(len(call.requests), getOrder)
}

// checkStatus sets the outcome of request, and reports whether its result is to be verified.
func (call *call) checkStatus(request *request, status piecerpc.Status, number ids.PieceNumber) bool {
	request.outcome = classifyStatus(status)
	request.isRefused = status != piecerpc.StatusOK && status != piecerpc.StatusUnavailable
	if request.outcome != OutcomeOK {
		request.err = fmt.Errorf("node at %s answered %q for piece %d", call.node.Address, status, number)
	}
	return request.outcome == OutcomeOK
}

func (request *request) setVerificationError(err error) {
	if err != nil {
		request.outcome = OutcomeCorrupt
		request.isRefused = true
		request.err = err
	}
}

// verifyRanges checks each result against its segment root. Pieces of one share are hashed together.
func (call *call) verifyRanges() {
	var verifications []merkle.Verification
	if len(call.requests) > 1 {
		storage := verificationSlices.Get(len(call.requests))
		defer storage.Release()
		verifications = storage.Items[:0]
	}
	var batchedRequests []*request
	for index := range call.requests {
		request := &call.requests[index]
		result := &call.rpc.GetResults[index]
		segment := request.read.Segment
		number := request.getHolder().Number
		if !call.checkStatus(request, result.Status, number) {
			continue
		}
		segment.servedPieces.add(number)
		if len(call.requests) > 1 && segment.Geometry.GetStripeCount() == 1 {
			batchedRequests = append(batchedRequests, request)
			verifications = append(verifications, merkle.Verification{
				Root: segment.Root, Geometry: segment.Geometry, Number: number, Data: result.Data, Path: result.Proof,
			})
			continue
		}
		pieceRoot, err := merkle.ProvePieceRoot(
			segment.Root, segment.Geometry, number, request.read.Stripes, result.Data, result.Proof)
		request.pieceRoot = pieceRoot
		request.setVerificationError(err)
	}
	merkle.VerifyPieces(verifications)
	for index, request := range batchedRequests {
		request.pieceRoot = verifications[index].PieceRoot
		request.setVerificationError(verifications[index].Err)
	}
}

// verifyReceipts checks that each receipt describes its put, because only the MAC is committed. Without
// keys, the MAC is left to the coordinator.
func (call *call) verifyReceipts() {
	results := call.rpc.PutResults
	rejectReceipt := func(index int) {
		if request := &call.requests[index]; request.outcome == OutcomeOK {
			request.setVerificationError(
				fmt.Errorf("node at %s returned an invalid receipt for piece %d",
					call.node.Address, request.write.Number),
			)
		}
	}
	for index := range call.requests {
		request := &call.requests[index]
		item := &call.rpc.Puts[index]
		expected := order.Receipt{
			Node:           call.node.ID,
			Piece:          item.Order.Piece,
			Root:           item.Root,
			Length:         uint32(request.getPieceSize()),
			ShareSize:      item.ShareSize,
			CommitDeadline: item.Order.CommitDeadline,
			KeyVersion:     item.Order.KeyVersion,
			MAC:            results[index].Receipt.MAC,
		}
		if call.checkStatus(request, results[index].Status, request.write.Number) &&
			results[index].Receipt != expected {
			rejectReceipt(index)
		}
	}
	if keys := call.session.scheduler.config.Keys; keys != nil {
		key := keys.GetKey(call.node.ID, call.node.KeyVersion)
		getReceipt := func(index int) *order.Receipt { return &results[index].Receipt }
		key.VisitInvalidReceipts(len(results), getReceipt, rejectReceipt)
	}
}
