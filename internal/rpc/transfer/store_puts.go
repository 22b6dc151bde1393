package transfer

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/proto/metadatapb"
)

const (
	// maxPutCount bounds the puts of one segment, replacements included.
	maxPutCount = 3 * ids.TotalPieces
	// maxSelectionCount bounds the requests for other nodes.
	maxSelectionCount = 16
	// selectionDelay lets the failures of one cause share a request for other nodes.
	selectionDelay = 10 * time.Millisecond
)

type putState uint8

const (
	putPending putState = iota
	putStraggling
	putStored
	putFailed
)

// piecePut is one write of a Store.
type piecePut struct {
	Write
	state putState
}

// pieceProgress summarizes the puts of one piece.
type pieceProgress struct {
	isConfirmed bool
	// activeCount counts the puts in progress, and stragglerCount those of them that straggle.
	activeCount    uint8
	stragglerCount uint8
}

func (piece *pieceProgress) isPending() bool { return !piece.isConfirmed && piece.activeCount > 0 }

func (piece *pieceProgress) isExpected() bool {
	return !piece.isConfirmed && piece.activeCount > piece.stragglerCount
}

func (store *Store) countPieces(isCounted func(*pieceProgress) bool) (count int) {
	for _, number := range store.numbers {
		if isCounted(&store.pieces[number]) {
			count++
		}
	}
	return count
}

// hasPutPredictedWithin considers the needed puts that do not straggle.
func (store *Store) hasPutPredictedWithin(duration time.Duration) bool {
	return slices.ContainsFunc(store.puts, func(put *piecePut) bool {
		return put.state == putPending && !store.pieces[put.Number].isConfirmed && put.predictedDuration <= duration
	})
}

func (store *Store) startPuts(targets []Holder) {
	puts := make([]piecePut, min(len(targets), maxPutCount-len(store.puts)))
	writes := make([]*Write, len(puts))
	for index := range puts {
		put := &puts[index]
		target := &targets[index]
		piece := &store.encoded.Pieces[target.Number]
		put.Write = Write{
			Segment: &store.segment,
			Node:    target.Node,
			Order:   target.Order,
			Number:  target.Number,
			Path:    piece.Path,
			Data:    piece.Data,
			Tag:     put,
		}
		writes[index] = &put.Write
		store.puts = append(store.puts, put)
		store.pieces[target.Number].activeCount++
	}
	store.session.AddWrites(writes...)
}

// replacePuts sends the pieces that are neither confirmed nor expected to other nodes. Stragglers continue.
// It reports whether a further call could find more nodes.
func (store *Store) replacePuts(ctx context.Context) bool {
	if store.selectionCount == maxSelectionCount || len(store.puts) == maxPutCount {
		return false
	}
	if poll.SleepFor(ctx, time.Duration(store.selectionCount)*selectionDelay) != nil {
		return false
	}
	store.handleEvents()
	request := store.buildSelectionRequest()
	if len(request.PieceNumbers) == 0 {
		return true
	}
	store.selectionCount++
	orders, err := store.request.SelectNodes(ctx, request)
	var targets []Holder
	if err == nil {
		targets, err = store.parseTargets(ctx, orders)
	}
	if err != nil {
		store.lastFailure = fmt.Errorf("select other nodes: %w", err)
	}
	store.startPuts(targets)
	return len(targets) > 0
}

func (store *Store) buildSelectionRequest() *metadatapb.SelectMoreNodesRequest {
	request := &metadatapb.SelectMoreNodesRequest{Ticket: store.request.Begin.GetTicket()}
	for _, number := range store.numbers {
		if piece := &store.pieces[number]; !piece.isConfirmed && !piece.isExpected() {
			request.PieceNumbers = append(request.PieceNumbers, byte(number))
		}
	}
	// Each piece has at most one holder, so that the list stays within the slot count.
	var hasHolder [ids.TotalPieces]bool
	for _, put := range store.puts {
		isHolder := put.state == putStored || (put.state == putPending && !store.pieces[put.Number].isConfirmed)
		if isHolder && !hasHolder[put.Number] {
			hasHolder[put.Number] = true
			request.HolderAliases = append(request.HolderAliases, uint32(put.Node.Alias))
		} else {
			request.ExcludedAliases = append(request.ExcludedAliases, uint32(put.Node.Alias))
		}
	}
	return request
}

func (store *Store) handleEvents() {
	events := store.session.TakeEvents()
	for _, write := range events.Stragglers {
		write.Tag.(*piecePut).state = putStraggling
		store.pieces[write.Number].stragglerCount++
	}
	for _, write := range events.Writes {
		store.handleEndedPut(write.Tag.(*piecePut))
	}
}

func (store *Store) handleEndedPut(put *piecePut) {
	piece := &store.pieces[put.Number]
	piece.activeCount--
	if put.state == putStraggling {
		piece.stragglerCount--
	}
	put.state = putFailed
	switch {
	case piece.isConfirmed:
		// Garbage collection removes a second copy.
	case put.Outcome == OutcomeOK:
		store.confirmPiece(put)
	default:
		store.lastFailure = put.Err
	}
	if !piece.isConfirmed || piece.activeCount > 0 {
		return
	}
	hasFreedMemory := store.encoded.ReleasePiece(put.Number)
	if hasFreedMemory && store.request.ReportMemory != nil {
		store.request.ReportMemory(store.encoded.GetMemorySize())
	}
}

func (store *Store) confirmPiece(put *piecePut) {
	put.state = putStored
	store.pieces[put.Number].isConfirmed = true
	store.confirmedCount++
	if put.predictedDuration != unpredictable {
		store.slowestPrediction = max(store.slowestPrediction, put.predictedDuration)
	}
	receipts := store.receipts
	receipts.PieceNumbers = append(receipts.PieceNumbers, byte(put.Number))
	receipts.Aliases = append(receipts.Aliases, uint32(put.Node.Alias))
	receipts.KeyVersions = append(receipts.KeyVersions, uint32(put.Order.KeyVersion))
	receipts.Macs = append(receipts.Macs, put.ReceiptMAC[:]...)
	if store.pieces[put.Number].activeCount == 0 {
		return
	}
	for _, other := range store.puts {
		if other.Number == put.Number {
			store.session.CancelWrite(&other.Write)
		}
	}
}
