package transfer

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/nimbara/nimbara/internal/auth/order"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
)

// unpredictable is the predicted duration of a write to a failing node.
const unpredictable time.Duration = math.MaxInt64

// Write stores one whole piece on one node. It is added to one session, once, and its parameters do not
// change until it is listed in Events.Writes. Data is nil from then on.
type Write struct {
	Segment *Segment
	Node    *fleet.Node
	// Order is nil if the scheduler is to sign it, with CommitDeadline.
	Order          *order.Order
	CommitDeadline clustertime.Time
	Path           []byte
	// The piece is Data followed by Blocks.
	Data   []byte
	Blocks [][]byte
	// Traffic, if not nil, is increased by the size of the piece when it has been transferred.
	Traffic *atomic.Uint64
	// Tag is for the caller.
	Tag    any
	Number ids.PieceNumber

	// These three fields are set when the write is listed in Events.Writes. Err is nil exactly with OutcomeOK.
	Outcome    Outcome
	ReceiptMAC order.MAC
	Err        error

	// inbox, if not nil, receives the write's events instead of Events.
	inbox *writeInbox
	// AddWrites sets these three fields, the last two from a plannedNode.
	predictedDuration    time.Duration
	suspectedAt          time.Time
	wasConnectionStalled bool
	// queueDelay is that of the write's call.
	queueDelay time.Duration
	isCanceled bool
	// call is nil once the write has ended.
	call *call
}

// AddWrites starts writes, unless the session is closed. Those to one node share calls.
func (session *Session) AddWrites(writes ...*Write) {
	session.mutex.Lock()
	defer session.mutex.Unlock()
	if session.isClosed {
		return
	}
	plan := session.newPlan(directionWrite)
	for _, write := range writes {
		plan.lane = selectLane(write.Segment.Geometry.PieceLength + requestOverhead)
		write.call = plan.addRequest(write.Node, request{write: write})
		node := plan.getNode(write.Node)
		write.predictedDuration = node.forecast.predictCompletion(node.plannedSize) + node.forecast.uncertainty
		write.suspectedAt = node.suspectedAt
		write.wasConnectionStalled = node.isConnectionStalled
		if node.forecast.isFailing {
			write.predictedDuration = unpredictable
		}
	}
	plan.creditDuplicateBudget()
	session.submitPlan(plan)
}

// CancelWrite states that write is no longer needed. It is still listed in Events.Writes: at once, unless it
// shares its call with a write that is needed.
func (session *Session) CancelWrite(write *Write) {
	session.mutex.Lock()
	defer session.mutex.Unlock()
	if write.call != nil {
		write.isCanceled = true
		write.call.abortIfObsolete()
	}
}

func (session *Session) applyWriteResults(call *call) {
	for index := range call.requests {
		request := &call.requests[index]
		write := request.write
		write.call = nil
		write.Data = nil
		write.Outcome = request.outcome
		write.Err = request.err
		if write.Outcome == OutcomeOK {
			write.ReceiptMAC = call.rpc.PutResults[index].Receipt.MAC
		}
		write.queueDelay = call.queueDelay
		if write.inbox != nil {
			write.inbox.addEvent(write, writeEnded)
		} else {
			session.events.Writes = append(session.events.Writes, write)
		}
	}
}
