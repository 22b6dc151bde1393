package rebuild

import (
	"context"
	"errors"
	"time"

	"github.com/nimbara/nimbara/internal/fleet"
	"github.com/nimbara/nimbara/internal/ids"
	"github.com/nimbara/nimbara/internal/piecerpc"
	"github.com/nimbara/nimbara/internal/repair/bandwidth"
)

const (
	// A call is small enough that a customer's call behind it waits about a millisecond.
	maxCallPieces = 256
	maxCallBytes  = 1 << 20
	// maxActiveCalls bounds the calls of one exchange, and so its concurrent dials.
	maxActiveCalls = 4096

	// Once two thirds of a round's calls have been answered, a call straggles after
	// stragglerFactor times their longest latency. Until then it straggles after
	// defaultStragglerDelay plus its bytes at stragglerBytesPerSecond.
	stragglerFactor         = 3
	defaultStragglerDelay   = 3 * time.Second
	stragglerBytesPerSecond = 1 << 20
	stragglerCheckInterval  = 50 * time.Millisecond
	// A call fails after callTimeout plus its bytes at timeoutBytesPerSecond.
	callTimeout           = 10 * time.Second
	timeoutBytesPerSecond = 128 << 10

	// orderLifetime covers a round under a low bandwidth limit.
	orderLifetime = time.Hour
)

// pieceRef names one piece of a job.
type pieceRef struct {
	job *job
	// output is set for a put.
	output *output
	number ids.PieceNumber
}

// transfer is one call to one node.
type transfer struct {
	call      piecerpc.Call
	node      *fleet.Node
	pieces    []pieceRef
	byteCount int64
	// precedingBytes is the size of the round's earlier transfers to the same node.
	precedingBytes int64
	startedAt      time.Time
	isStraggling   bool
}

func (current *transfer) getDuration(base time.Duration, bytesPerSecond int64) time.Duration {
	return base + time.Duration(current.precedingBytes+current.byteCount)*time.Second/time.Duration(bytesPerSecond)
}

// transferPlan groups pieces into as few transfers per node as the limits allow.
type transferPlan struct {
	byteLimit int64
	// open is the last transfer of each node, indexed by alias.
	open      []*transfer
	transfers []*transfer
}

func newTransferPlan(nodes *fleet.Table, bandwidthLimit int64) *transferPlan {
	plan := &transferPlan{byteLimit: maxCallBytes, open: make([]*transfer, nodes.GetAliasLimit())}
	if bandwidthLimit != 0 {
		plan.byteLimit = min(plan.byteLimit, bandwidth.GetLeaseSize(bandwidthLimit))
	}
	return plan
}

func (plan *transferPlan) addPiece(node *fleet.Node, piece pieceRef) {
	byteCount := int64(piece.job.layout.PieceLength)
	last := plan.open[node.Alias]
	if last == nil || len(last.pieces) == maxCallPieces || last.byteCount+byteCount > plan.byteLimit {
		next := &transfer{node: node}
		if last != nil {
			next.precedingBytes = last.precedingBytes + last.byteCount
		}
		last, plan.open[node.Alias] = next, next
		plan.transfers = append(plan.transfers, next)
	}
	last.pieces = append(last.pieces, piece)
	last.byteCount += byteCount
}

// transferHandler receives the events of an exchange on the goroutine that runs it.
type transferHandler interface {
	// prepareCall fills the items of the call and accounts for its bytes.
	prepareCall(*transfer)
	handleStraggler(*transfer)
	handleCompletion(*transfer)
}

// exchange runs rounds of transfers on one goroutine. A round ends when only
// stragglers remain; those continue, and complete during later rounds.
type exchange struct {
	batch   *batch
	handler transferHandler
	// minStragglerDelay keeps scheduling noise from causing duplicate transfers.
	minStragglerDelay time.Duration

	done   chan *piecerpc.Call
	active map[*piecerpc.Call]*transfer
}

func newExchange(owner *batch, handler transferHandler, minStragglerDelay time.Duration) *exchange {
	return &exchange{
		batch: owner, handler: handler, minStragglerDelay: minStragglerDelay,
		done: make(chan *piecerpc.Call, maxActiveCalls), active: map[*piecerpc.Call]*transfer{},
	}
}

// round is the progress of one runRound.
type round struct {
	transferCount int
	// openCount counts the transfers that have neither completed nor straggled.
	openCount int
	// answeredCount and latency describe the first two thirds of the answers.
	answeredCount int
	latency       time.Duration
}

func (current *round) hasLatency() bool { return 3*current.answeredCount >= 2*current.transferCount }

// runRound runs transfers until each has completed or straggles. Without transfers it
// waits until a straggler completes. It reports false if the batch was canceled, or
// if there was nothing to wait for.
func (exchange *exchange) runRound(transfers []*transfer) bool {
	if len(transfers) == 0 && len(exchange.active) == 0 {
		return false
	}
	ctx := exchange.batch.ctx
	progress := round{transferCount: len(transfers), openCount: len(transfers)}
	admitted := make(chan *transfer, len(transfers))
	ticker := time.NewTicker(stragglerCheckInterval)
	defer ticker.Stop()
	for requestedCount, hasCompletion := 0, false; progress.openCount > 0 || (progress.transferCount == 0 && !hasCompletion); {
		for len(transfers) > 0 && requestedCount+len(exchange.active) < maxActiveCalls {
			next := transfers[0]
			exchange.batch.worker.pacer.Request(ctx, next.byteCount, func() { admitted <- next })
			transfers = transfers[1:]
			requestedCount++
		}
		select {
		case next := <-admitted:
			requestedCount--
			exchange.startTransfer(next)
		case call := <-exchange.done:
			exchange.completeTransfer(call, &progress)
			hasCompletion = true
		case <-ticker.C:
			// Answers that wait in the channel are not late.
			if len(exchange.done) == 0 {
				exchange.checkStragglers(&progress)
			}
		case <-ctx.Done():
			return false
		}
	}
	for len(exchange.done) > 0 {
		exchange.completeTransfer(<-exchange.done, &progress)
	}
	return true
}

func (exchange *exchange) startTransfer(next *transfer) {
	next.call.Node = piecerpc.Node{ID: next.node.ID, Address: next.node.Address}
	next.call.Priority = exchange.batch.getPriority()
	exchange.handler.prepareCall(next)
	next.startedAt = time.Now()
	exchange.active[&next.call] = next
	// close cancels the call, which is cheaper than a context registration per call.
	exchange.batch.worker.Pool.Start(context.Background(), &next.call, exchange.done)
}

func (exchange *exchange) completeTransfer(call *piecerpc.Call, progress *round) {
	completed := exchange.active[call]
	delete(exchange.active, call)
	if !completed.isStraggling {
		progress.openCount--
		if !progress.hasLatency() {
			progress.answeredCount++
			progress.latency = max(progress.latency, time.Since(completed.startedAt))
		}
	}
	switch avoided := &exchange.batch.worker.avoided; {
	case call.Err == nil && completed.isStraggling:
		avoided.removeNode(completed.node.Alias)
	case call.Err != nil && !isLocalFailure(completed):
		avoided.addNode(completed.node.Alias)
	}
	exchange.handler.handleCompletion(completed)
}

// isLocalFailure reports whether the error of the call says nothing about its node.
func isLocalFailure(failed *transfer) bool {
	return errors.Is(failed.call.Err, piecerpc.ErrLocal) || (errors.Is(failed.call.Err, context.Canceled) && !failed.isStraggling)
}

func (exchange *exchange) checkStragglers(progress *round) {
	now := time.Now()
	for _, pending := range exchange.active {
		elapsed := now.Sub(pending.startedAt)
		delay := pending.getDuration(defaultStragglerDelay, stragglerBytesPerSecond)
		if progress.hasLatency() {
			delay = max(exchange.minStragglerDelay, stragglerFactor*progress.latency)
		}
		if !pending.isStraggling && elapsed > delay {
			pending.isStraggling = true
			progress.openCount--
			exchange.batch.worker.avoided.addNode(pending.node.Alias)
			exchange.handler.handleStraggler(pending)
		}
		if pending.isStraggling && elapsed > pending.getDuration(callTimeout, timeoutBytesPerSecond) {
			pending.call.Cancel()
		}
	}
}

// close cancels the remaining calls and handles their completion.
func (exchange *exchange) close() {
	for call := range exchange.active {
		call.Cancel()
	}
	for len(exchange.active) > 0 {
		exchange.completeTransfer(<-exchange.done, &round{})
	}
}
