package rebuild

import (
	"context"
	"errors"
	"time"

	"github.com/nimbara/nimbara/internal/model/bandwidth"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
)

const (
	// maxActiveCalls bounds the calls of one exchange, and so its concurrent dials.
	maxActiveCalls = 4096

	// Once two thirds of a round's calls have been answered, a call straggles after
	// stragglerFactor times their longest latency. Until then it straggles after
	// defaultStragglerDelay plus its bytes at stragglerBytesPerSecond.
	stragglerFactor         = 3
	defaultStragglerDelay   = 3 * time.Second
	stragglerBytesPerSecond = 1 << 20
	stragglerCheckInterval  = 20 * time.Millisecond
	// A call fails after callTimeout plus its bytes at timeoutBytesPerSecond.
	callTimeout           = 10 * time.Second
	timeoutBytesPerSecond = 128 << 10

	// orderLifetime covers a round under a low bandwidth limit.
	orderLifetime = time.Hour
)

// stragglerDelays are the minimum times after which a call straggles. They keep
// scheduling noise from causing duplicate transfers. Under a bandwidth limit a
// duplicate delays all other work, and a straggler only its own batch.
type stragglerDelays struct{ unlimited, limited time.Duration }

// transferHandler receives the events of an exchange.
type transferHandler interface {
	// performCall fills the items of the call, accounts for its bytes and completes it.
	// It runs on a goroutine of the transfer, must not change a job, and recycles the
	// items when it returns. The other methods run on the goroutine of the exchange.
	performCall(*transfer)
	handleStraggler(*transfer)
	handleCompletion(*transfer)
}

// exchange runs rounds of transfers on one goroutine. A round ends when only
// stragglers remain; those continue, and complete during later rounds.
type exchange struct {
	batch              *batch
	handler            transferHandler
	minStragglerDelays stragglerDelays
	// window, if not nil, admits each transfer before the pacer does.
	window *bandwidth.PutWindow

	done   chan *transfer
	active map[*transfer]struct{}
}

func newExchange(owner *batch, handler transferHandler, minStragglerDelays stragglerDelays) *exchange {
	return &exchange{
		batch: owner, handler: handler, minStragglerDelays: minStragglerDelays,
		done: make(chan *transfer, maxActiveCalls), active: map[*transfer]struct{}{},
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
	defer releaseReservations(transfers)
	progress := round{transferCount: len(transfers), openCount: len(transfers)}
	admitted := make(chan *transfer, len(transfers))
	ticker := time.NewTicker(stragglerCheckInterval)
	defer ticker.Stop()
	for requestedCount, hasCompletion := 0, false; progress.openCount > 0 || (progress.transferCount == 0 && !hasCompletion); {
		for len(transfers) > 0 && requestedCount+len(exchange.active) < maxActiveCalls {
			exchange.requestAdmission(transfers[0], admitted)
			transfers = transfers[1:]
			requestedCount++
		}
		select {
		case next := <-admitted:
			requestedCount--
			exchange.startTransfer(next)
		case completed := <-exchange.done:
			exchange.completeTransfer(completed, &progress)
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

// requestAdmission sends next to admitted when it may start. The pacer is last, because
// a transfer must start while its byte lease is valid.
func (exchange *exchange) requestAdmission(next *transfer, admitted chan<- *transfer) {
	requestBytes := func() {
		exchange.batch.worker.pacer.Request(exchange.batch.ctx, next.byteCount, func() { admitted <- next })
	}
	if exchange.window == nil {
		requestBytes()
	} else {
		next.reservation = exchange.window.Reserve(next.byteCount, requestBytes)
	}
}

func releaseReservations(transfers []*transfer) {
	for _, ended := range transfers {
		ended.reservation.Release(0)
	}
}

func (exchange *exchange) startTransfer(next *transfer) {
	next.call.Node = piecerpc.Node{ID: next.node.ID, Address: next.node.Address}
	next.call.Priority = exchange.batch.getPriority()
	next.startedAt = time.Now()
	exchange.active[next] = struct{}{}
	// The MACs of a batch would take one goroutine longer than its transfers do.
	go func() {
		exchange.handler.performCall(next)
		exchange.done <- next
	}()
}

func (exchange *exchange) completeTransfer(completed *transfer, progress *round) {
	call := &completed.call
	delete(exchange.active, completed)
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
	case call.Err == nil || isLocalFailure(completed):
	case errors.Is(call.Err, context.Canceled):
		avoided.addNode(completed.node.Alias, avoidFactor*time.Since(completed.startedAt))
	default:
		avoided.addNode(completed.node.Alias, maxAvoidDuration)
	}
	exchange.handler.handleCompletion(completed)
}

// isLocalFailure reports whether the error of the call says nothing about its node.
func isLocalFailure(failed *transfer) bool {
	return errors.Is(failed.call.Err, piecerpc.ErrLocal) || (errors.Is(failed.call.Err, context.Canceled) && !failed.isStraggling)
}

func (exchange *exchange) checkStragglers(progress *round) {
	worker, now := exchange.batch.worker, time.Now()
	view, _ := worker.Fleet.GetView()
	minDelay := exchange.minStragglerDelays.unlimited
	if worker.getBandwidthLimit() != 0 {
		minDelay = exchange.minStragglerDelays.limited
	}
	for pending := range exchange.active {
		elapsed := now.Sub(pending.startedAt)
		if pending.reservation != nil && elapsed > exchange.window.GetTimeout() {
			pending.reservation.Release(elapsed)
		}
		delay := pending.getDuration(defaultStragglerDelay, stragglerBytesPerSecond)
		if progress.hasLatency() {
			delay = max(minDelay, stragglerFactor*progress.latency)
		}
		// The nodes of one outage are marked offline over a heartbeat interval, during
		// which repair has already started.
		hasGoneOffline := pending.node.Facts.IsReachable() && !view.Nodes.GetFacts(pending.node.Alias).IsReachable()
		if !pending.isStraggling && (elapsed > delay || hasGoneOffline) {
			pending.isStraggling = true
			progress.openCount--
			worker.avoided.addNode(pending.node.Alias, maxAvoidDuration)
			exchange.handler.handleStraggler(pending)
		}
		if pending.isStraggling && elapsed > pending.getDuration(callTimeout, timeoutBytesPerSecond) {
			pending.call.Cancel()
		}
	}
}

// close cancels the remaining calls and handles their completion.
func (exchange *exchange) close() {
	for pending := range exchange.active {
		pending.call.Cancel()
	}
	for len(exchange.active) > 0 {
		exchange.completeTransfer(<-exchange.done, &round{})
	}
}
