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
	// maxSelectionCount bounds the requests for other nodes.
	maxSelectionCount = 16
	// selectionDelay lets the failures of one cause share the third and each later request for other nodes.
	selectionDelay = 10 * time.Millisecond
)

// isOnTime reports whether piece is expected without a further put.
func (store *Store) isOnTime(piece *pieceProgress) bool {
	return piece.isExpected() && (store.ignoresSuspicion || piece.activeCount > piece.stragglerCount+piece.lateCount)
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
