package transfer

import (
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/model/ids"
)

// maxPutCount bounds the puts of one segment, replacements included.
const maxPutCount = 3 * ids.TotalPieces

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
	// isLate is set for a put that is overdue, or whose node was suspected at its start. isOverdue is the first case.
	isLate    bool
	isOverdue bool
}

func (put *piecePut) isActive() bool { return put.state == putPending || put.state == putStraggling }

// pieceProgress summarizes the puts of one piece.
type pieceProgress struct {
	isConfirmed bool
	// activeCount counts the puts in progress, stragglerCount those of them that straggle, and lateCount the other
	// ones that are late.
	activeCount    uint8
	stragglerCount uint8
	lateCount      uint8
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

// hasPendingPut considers the needed puts that do not straggle.
func (store *Store) hasPendingPut(isSelected func(*piecePut) bool) bool {
	return slices.ContainsFunc(store.puts, func(put *piecePut) bool {
		return put.state == putPending && !store.pieces[put.Number].isConfirmed && isSelected(put)
	})
}

// addPuts returns the writes of as many of targets as maxPutCount admits.
func (store *Store) addPuts(targets []Holder) []*Write {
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
			inbox:   &store.inbox,
		}
		writes[index] = &put.Write
		store.puts = append(store.puts, put)
		store.pieces[target.Number].activeCount++
	}
	return writes
}

func (store *Store) startFirstPuts(targets []Holder) {
	writes := store.addPuts(targets)
	if batcher := &store.engine.batcher; store.request.TargetGroup != 0 {
		store.batch = batcher.startTogether(writes, store.segment.Geometry.PieceLength)
	} else {
		store.batch = batcher.startAlone(writes, GetSlack(store.encoded.Layout.PlaintextSize))
	}
	store.startedAt = time.Now()
	// If most nodes are suspected, the fault was probably in this process's own link.
	if suspectedCount := countSuspected(writes); 2*suspectedCount <= len(writes) {
		store.markSuspectedPuts(writes)
	}
}

// recordQueueDelay includes the puts after the quorum, because the slowest machines are the first to be overloaded.
func (store *Store) recordQueueDelay() {
	if store.segment.Geometry.PieceLength > maxSharedPieceLength || store.confirmedCount == 0 {
		return
	}
	var delaySum time.Duration
	for _, put := range store.puts {
		if put.state == putStored {
			delaySum += min(put.queueDelay, maxQueueDelaySample)
		}
	}
	store.engine.batcher.recordQueueDelay(delaySum / time.Duration(store.confirmedCount))
}

func (store *Store) handleEvents() {
	store.handledEvents = store.inbox.takeEvents(store.handledEvents)
	for _, event := range store.handledEvents {
		switch put := event.write.Tag.(*piecePut); event.kind {
		case writeOverdue:
			put.isOverdue = true
			store.markLate(put)
		case writeStraggling:
			store.uncountPut(put)
			put.state = putStraggling
			store.pieces[put.Number].stragglerCount++
		case writeEnded:
			store.handleEndedPut(put)
		}
	}
}

// uncountPut removes an active put from stragglerCount and lateCount.
func (store *Store) uncountPut(put *piecePut) {
	if piece := &store.pieces[put.Number]; put.state == putStraggling {
		piece.stragglerCount--
	} else if put.isLate {
		piece.lateCount--
	}
}

func (store *Store) handleEndedPut(put *piecePut) {
	piece := &store.pieces[put.Number]
	piece.activeCount--
	store.uncountPut(put)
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
	if store.pieces[put.Number].activeCount > 0 {
		store.cancelPuts(func(other *piecePut) bool { return other.Number == put.Number })
	}
}

func (store *Store) cancelPuts(isSelected func(*piecePut) bool) {
	for _, put := range store.puts {
		if isSelected(put) {
			store.batch.session.CancelWrite(&put.Write)
		}
	}
}
