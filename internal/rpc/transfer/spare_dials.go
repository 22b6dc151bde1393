package transfer

import (
	"time"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
)

const (
	// minSpareDialAge exceeds the dial of a node in the same network.
	minSpareDialAge = 50 * time.Millisecond
	// spareDialsPerSecond takes under a tenth of a core. The dials of an overloaded process are all slow.
	spareDialsPerSecond = 100
)

// dialSpareHolder dials one further holder for a customer's read whose own dial is slow. Among 29 new nodes one
// is nearly always distant, and a substitute gains nothing if it needs a dial too (journal/transfer-tails.md).
func (session *Session) dialSpareHolder(call *call, plan *plan) {
	phase, since := call.getPhase()
	if !session.config.IsCustomer || phase != phaseDialing || call.hasSpareDial || call.isThrottled() ||
		plan.now.Sub(since) < minSpareDialAge {
		return
	}
	call.hasSpareDial = true
	pool := session.scheduler.config.Pool
	read := call.requests[0].read
	plan.lane = call.lane
	for _, candidate := range plan.rankHolders(make([]candidate, 0, ids.TotalPieces), read) {
		node := read.Holders[candidate.getHolderIndex()].Node
		if candidate.getTier() >= tierFailing || pool.GetConnectionStatus(node.ID).State != piecerpc.Disconnected {
			continue
		}
		if session.scheduler.spareDials.Allow() {
			pool.StartDial(piecerpc.Node{ID: node.ID, Address: node.Address})
		}
		return
	}
}
