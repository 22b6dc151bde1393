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
	// selectionDelay lets the failures of one cause share the third and each later request for other nodes.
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

// isOnTime reports whether piece is expected without a further put.
func (store *Store) isOnTime(piece *pieceProgress) bool {
	return piece.isExpected() && (store.ignoresSuspicion || piece.activeCount > piece.stragglerCount+piece.lateCount)
}

// hasPendingPut considers the needed puts that do not straggle.
func (store *Store) hasPendingPut(isSelected func(*piecePut) bool) bool {
	return slices.ContainsFunc(store.puts, func(put *piecePut) bool {
		return put.state == putPending && !store.pieces[put.Number].isConfirmed && isSelected(put)
	})
}

// haveAllPendingPutsTimedOut reports whether each needed put is on a node that earlier transfers have already
// awaited for timeout. A new dial to such a node may succeed, so it must stall first.
func (store *Store) haveAllPendingPutsTimedOut(timeout time.Duration) bool {
	return !slices.ContainsFunc(store.puts, func(put *piecePut) bool {
		isNeeded := put.isActive() && !store.pieces[put.Number].isConfirmed
		isStalled := put.state == putStraggling || (put.isOverdue && put.wasConnectionStalled)
		return isNeeded && (!isStalled || put.getSuspicionAge() < timeout)
	})
}

// getSuspicionAge returns 0 if the node was not suspected when the put started.
func (put *piecePut) getSuspicionAge() time.Duration {
	if put.suspectedAt.IsZero() {
		return 0
	}
	return time.Since(put.suspectedAt)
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

func countSuspected(writes []*Write) (count int) {
	for _, write := range writes {
		if !write.suspectedAt.IsZero() {
			count++
		}
	}
	return count
}

func (store *Store) markSuspectedPuts(writes []*Write) {
	for _, write := range writes {
		if !write.suspectedAt.IsZero() {
			store.markLate(write.Tag.(*piecePut))
		}
	}
}

func (store *Store) markLate(put *piecePut) {
	if put.state == putPending && !put.isLate {
		store.pieces[put.Number].lateCount++
	}
	put.isLate = true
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

// chargeLatePuts reports whether the budget admits a duplicate of each late put whose node may only be slow.
func (store *Store) chargeLatePuts() bool {
	putCount := 0
	for _, put := range store.puts {
		piece := &store.pieces[put.Number]
		isDuplicated := put.state == putPending && put.isLate && !piece.isConfirmed && !store.isOnTime(piece)
		if isDuplicated && put.getSuspicionAge() < minStallTimeout {
			putCount++
		}
	}
	budgets := &store.engine.scheduler.directions[directionWrite]
	switch size := store.segment.Geometry.PieceLength + requestOverhead; {
	case putCount == 0:
		return true
	case selectLane(size) == laneSmall:
		return budgets.stallDuplicates.tryCharge(putCount, time.Now())
	default:
		return budgets.duplicates.tryCharge(putCount*size, time.Now())
	}
}

// needsReplacements holds early the first time, once half of the puts beyond the quorum are lost or late. The quorum
// would otherwise depend on the slowest nodes, and further losses would be found only after their long timeouts.
func (store *Store) needsReplacements() bool {
	minCount := store.quorum
	if store.selectionCount == 0 && !store.ignoresSuspicion {
		minCount = (store.quorum + len(store.numbers)) / 2
	}
	return store.confirmedCount < store.quorum && store.confirmedCount+store.countPieces(store.isOnTime) < minCount
}

// replacePuts sends the pieces that are neither confirmed nor on time to other nodes. Their earlier puts continue.
// It reports whether a further call could find more nodes.
func (store *Store) replacePuts(ctx context.Context) bool {
	if store.selectionCount == maxSelectionCount || len(store.puts) == maxPutCount {
		return false
	}
	if poll.SleepFor(ctx, time.Duration(max(store.selectionCount-1, 0))*selectionDelay) != nil {
		return false
	}
	store.handleEvents()
	if !store.chargeLatePuts() {
		store.ignoresSuspicion = true
		return true
	}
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
	writes := store.addPuts(targets)
	store.batch.session.AddWrites(writes...)
	if len(writes) > 0 && 2*store.confirmedCount >= store.quorum {
		store.hasLateReplacements = true
	}
	store.markSuspectedPuts(writes)
	if countSuspected(writes) == len(writes) {
		store.ignoresSuspicion = true // The coordinator has no better node.
	}
	return len(targets) > 0
}

func (store *Store) buildSelectionRequest() *metadatapb.SelectMoreNodesRequest {
	request := &metadatapb.SelectMoreNodesRequest{
		Ticket: store.request.Begin.GetTicket(), SuspectedRegions: store.engine.scheduler.ListSuspectedRegions(),
	}
	for _, number := range store.numbers {
		if piece := &store.pieces[number]; !piece.isConfirmed && !store.isOnTime(piece) {
			request.PieceNumbers = append(request.PieceNumbers, byte(number))
		}
	}
	// Each piece has at most one holder, so that the list stays within the slot count.
	var hasHolder [ids.TotalPieces]bool
	for _, put := range store.puts {
		isOnTime := put.state == putPending && (!put.isLate || store.ignoresSuspicion)
		isHolder := put.state == putStored || (isOnTime && !store.pieces[put.Number].isConfirmed)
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
