package transfer

import (
	"slices"
	"sync"
	"time"

	"github.com/nimbara/nimbara/internal/auth/order"
	"github.com/nimbara/nimbara/internal/coding/merkle"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
)

const (
	// requestOverhead approximates the bytes that accompany a piece on the link.
	requestOverhead = merkle.PathSize + order.OrderSize
	// maxCallRequests keeps the time for which a call occupies its node near a millisecond.
	maxCallRequests = 512
)

// maxCallSizes bounds the calls that several pieces share. Those of writes are larger, because a node stores
// a call with one fsync.
var maxCallSizes = [directionCount]int{directionRead: 256 << 10, directionWrite: 1 << 20}

// plan groups requests into calls. It takes one forecast per node and adds its own requests to that, so its
// cost depends on the nodes that it considers, and not on the size of the fleet. The session's mutex is held.
type plan struct {
	session   *Session
	direction direction
	now       time.Time
	// lane selects the forecasts.
	lane  laneKind
	nodes []plannedNode
	// nodeIndexes holds indexes in nodes.
	nodeIndexes map[ids.NodeAlias]int
	calls       []plannedCall
}

type plannedNode struct {
	link        *link
	region      *regionState
	forecast    forecast
	isConnected bool
	// suspectedAt is the result of getSuspicionStart.
	suspectedAt time.Time
	// isConnectionStalled is set if a call or a dial has made no progress for minStallTimeout.
	isConnectionStalled bool
	// spareNodes sets isSpared, and pieceCount to the number of reads that the node could serve.
	pieceCount  int
	isSpared    bool
	plannedSize int
	// openCall is the last call to the node.
	openCall *call
}

type plannedCall struct {
	call        *call
	isConnected bool
}

var planPool = sync.Pool{New: func() any { return &plan{nodeIndexes: map[ids.NodeAlias]int{}} }}

func (session *Session) newPlan(direction direction) *plan {
	created := planPool.Get().(*plan)
	created.session = session
	created.direction = direction
	created.now = time.Now()
	created.lane = laneBulk
	return created
}

func (plan *plan) release() {
	plan.session = nil
	plan.nodes = slices.Delete(plan.nodes, 0, len(plan.nodes))
	plan.calls = slices.Delete(plan.calls, 0, len(plan.calls))
	clear(plan.nodeIndexes)
	planPool.Put(plan)
}

// getNode returns a pointer that is valid until the next call.
func (plan *plan) getNode(node *fleet.Node) *plannedNode {
	index := plan.getNodeIndex(node)
	return &plan.nodes[index]
}

// getNodeIndex adds node to plan.nodes if necessary.
func (plan *plan) getNodeIndex(node *fleet.Node) int {
	if index, isKnown := plan.nodeIndexes[node.Alias]; isKnown {
		return index
	}
	scheduler := plan.session.scheduler
	link := &scheduler.getPeer(node.ID).links[plan.direction]
	connection := scheduler.config.Pool.GetConnectionStatus(node.ID)
	region := scheduler.getRegion(link.peer, node.Region)
	isDialing := connection.State != piecerpc.Connected && !connection.ProgressAt.IsZero()
	plan.nodeIndexes[node.Alias] = len(plan.nodes)
	plan.nodes = append(plan.nodes, plannedNode{
		link:        link,
		region:      region,
		suspectedAt: getSuspicionStart(link.peer, region, connection, plan.now),
		forecast:    link.getForecast(connection, plan.lane, plan.session.getRank(), plan.now),
		isConnected: connection.State == piecerpc.Connected,

		isConnectionStalled: (isDialing || connection.HasUnansweredCalls) &&
			plan.now.Sub(connection.ProgressAt) >= minStallTimeout,
	})
	return len(plan.nodes) - 1
}

// addRequest returns the call that has received the request.
func (plan *plan) addRequest(node *fleet.Node, added request) *call {
	planned := plan.getNode(node)
	size := added.getPieceSize() + requestOverhead
	if planned.openCall == nil || !plan.canExtendCall(planned, size) {
		created := newCall(plan.session, planned.link, node)
		created.region = planned.region
		created.direction = plan.direction
		created.rank = plan.session.getRank()
		created.createdAt = plan.now
		if planned.pieceCount > 1 {
			created.reserveRequests(planned.pieceCount)
		}
		planned.openCall = created
		plan.calls = append(plan.calls, plannedCall{call: created, isConnected: planned.isConnected})
	}
	planned.openCall.appendRequest(added)
	planned.openCall.size += size
	planned.plannedSize += size
	return planned.openCall
}

func (plan *plan) canExtendCall(node *plannedNode, size int) bool {
	call := node.openCall
	maxSize := maxCallSizes[plan.direction]
	if plan.session.getPriority() == piecerpc.Background {
		// Filling the queueTarget of a fast link saves CPU time, but the call ends later if the link's rate has fallen.
		linkSize := min(node.forecast.bytesPerSecond*queueTarget.Seconds(), float64(maxCallSizes[directionWrite]))
		maxSize = max(maxSize, int(linkSize))
	}
	if configured := plan.session.config.MaxCallSize; configured != 0 {
		maxSize = min(maxSize, configured)
	}
	return len(call.requests) < maxCallRequests && call.size+size <= maxSize
}

// creditDuplicateBudget is called for a plan of first attempts.
func (plan *plan) creditDuplicateBudget() {
	cost := 0
	for _, planned := range plan.calls {
		cost += planned.call.getDuplicateCost()
	}
	state := &plan.session.scheduler.directions[plan.direction]
	state.duplicates.addCredit(cost)
	state.stallDuplicates.addCredit(len(plan.calls))
}
