package rebuild

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/placement"
)

const (
	// A piece that has waited maxQueueWait for its target may go to another. Until then, slow nodes keep their share.
	maxQueueWait = 3 * time.Second
	// The delay after a search that leaves a piece delayed doubles between these bounds.
	minSearchDelay = 500 * time.Millisecond
	maxSearchDelay = 16 * time.Second
	// The delay before failed targets are selected again doubles between these bounds.
	minRetryDelay = 2 * time.Second
	maxRetryDelay = 32 * time.Second
	// maxFailedSelections ends a search, because each visits every node.
	maxFailedSelections = 3
	// The pieces of an injured segment wait for a target until maxTargetWait after its last progress. Those of an
	// unrecoverable one cannot be rebuilt again, and wait for maxUnrecoverableTargetWait.
	maxTargetWait              = 10 * time.Minute
	maxUnrecoverableTargetWait = 24 * time.Hour
)

func (delivery *delivery) getPreferredSelector(task *segmentTask, policy *targetPolicy) *placement.Selector {
	if task.isLarge() {
		return policy.responsive
	}
	return delivery.smallTargets.getSelector(policy.responsive)
}

// enqueuePieces queues each piece of task that has no write and can have a target.
func (delivery *delivery) enqueuePieces(task *segmentTask) {
	if slices.ContainsFunc(task.pieces, (*piece).needsTarget) {
		policy := delivery.worker.getTargetPolicy()
		task.placePieces(task.pieces, task.failedTargets, delivery.getPreferredSelector(task, policy), policy)
	}
	unplacedCount := 0
	for _, piece := range task.pieces {
		switch {
		case piece.queue != nil || len(piece.writes) > 0:
		case piece.needsTarget() || piece.writeCount >= maxWritesPerPiece:
			piece.target = nil
			unplacedCount++
		case piece.needsResendMark():
			delivery.requestResendMark(piece)
		default:
			delivery.queue.addPiece(piece, task.getQueueKey(delivery.threshold), delivery.now)
		}
	}
	task.setTargetless(unplacedCount > 0 && unplacedCount == len(task.pieces))
	if unplacedCount == 0 {
		return
	}
	task.failure = cmp.Or(task.failure, resultTooFewTargets)
	if task.isTargetless {
		delivery.recordFitness(task)
	}
	if !delivery.mayWaitForTargets(task) {
		delivery.dropPieces(task, (*piece).needsTarget)
		task.setTargetless(false)
	}
}

func (task *segmentTask) setTargetless(isTargetless bool) {
	switch {
	case isTargetless && !task.isTargetless:
		task.lease.targetlessCount.Add(1)
	case !isTargetless && task.isTargetless:
		task.lease.targetlessCount.Add(-1)
	}
	task.isTargetless = isTargetless
}

func (delivery *delivery) mayWaitForTargets(task *segmentTask) bool {
	maxWait := maxTargetWait
	if task.isUnrecoverable {
		maxWait = maxUnrecoverableTargetWait
	}
	return task.isRepair && task.health < delivery.threshold && delivery.now.Sub(task.progressAt) < maxWait
}

// isDelayed reports whether piece has no target, or should have another.
func (delivery *delivery) isDelayed(piece *piece) bool {
	switch {
	case piece.queue != nil:
		return piece.queue.isFailing || delivery.getQueueWait(piece) >= maxQueueWait
	case len(piece.writes) > 0:
		return piece.writes[len(piece.writes)-1].isStraggler
	default:
		return piece.needsTarget()
	}
}

// mayUseNewTarget reports whether piece is urgent, and the fleet has changed during its slow write. A session reports no
// straggler while all of its writes are slow.
func (delivery *delivery) mayUseNewTarget(piece *piece) bool {
	if piece.queue != nil || len(piece.writes) == 0 || !piece.task.isUrgent || piece.task.health >= delivery.threshold {
		return false
	}
	call := piece.writes[len(piece.writes)-1].call
	return call.session != nil && call.epoch < delivery.view.Nodes.GetEpoch() &&
		delivery.now.Sub(call.startedAt) >= minOverdueAge
}

// searchTargets gives other targets to the pieces of task that need them, and returns the number of its selections.
func (delivery *delivery) searchTargets(task *segmentTask) (selectionCount int) {
	if task.searchedView != delivery.viewNumber {
		task.searchedView = delivery.viewNumber
		task.nextSearchAt = time.Time{}
		delivery.updateQueuedTargets(task)
	}
	if slices.ContainsFunc(task.pieces, (*piece).needsTarget) {
		delivery.retryFailedTargets(task)
		if !delivery.mayWaitForTargets(task) {
			delivery.markChanged(task)
		}
	}
	needsSearch := func(piece *piece) bool { return delivery.isDelayed(piece) || delivery.mayUseNewTarget(piece) }
	if delivery.now.Before(task.nextSearchAt) || !slices.ContainsFunc(task.pieces, needsSearch) {
		return 0
	}
	delivery.enqueuePieces(task)
	selectionCount++
	failedCount := 0
	for _, index := range rand.Perm(len(task.pieces)) {
		piece := task.pieces[index]
		if failedCount < maxFailedSelections && !piece.needsTarget() && piece.writeCount < maxWritesPerPiece && needsSearch(piece) {
			selectionCount++
			isMoved := delivery.movePiece(piece)
			if !isMoved {
				failedCount++
			}
		}
	}
	if slices.ContainsFunc(task.pieces, needsSearch) {
		task.searchDelay = min(max(2*task.searchDelay, minSearchDelay), maxSearchDelay)
		task.nextSearchAt = delivery.now.Add(task.searchDelay)
	}
	return selectionCount
}

// retryFailedTargets periodically gives the pieces without a target all nodes that a new task could select.
func (delivery *delivery) retryFailedTargets(task *segmentTask) {
	if delivery.now.Before(task.nextRetryAt) {
		return
	}
	isFirstCall := task.retryDelay == 0
	task.retryDelay = min(max(2*task.retryDelay, minRetryDelay), maxRetryDelay)
	task.nextRetryAt = delivery.now.Add(task.retryDelay)
	if isFirstCall {
		return
	}
	task.failedTargets = nil
	task.nextSearchAt = time.Time{}
	task.projectedView = 0
	if len(task.losses) == 0 && !task.lease.isCommitting {
		clear(task.isFoundLost[:]) // The commit of a loss has its holder challenged.
	}
	for _, piece := range task.pieces {
		piece.writeCount = uint8(len(piece.writes))
	}
}

// updateQueuedTargets applies the current addresses and states of the nodes to the queued pieces of task.
func (delivery *delivery) updateQueuedTargets(task *segmentTask) {
	nodes := delivery.view.Nodes
	for _, piece := range task.pieces {
		switch {
		case piece.queue == nil:
		case nodes.GetFacts(piece.target.Alias).IsSelectable():
			piece.target = nodes.GetNode(piece.target.Alias)
		case len(piece.writes) > 0:
			delivery.queue.removePiece(piece)
			piece.target = piece.writes[len(piece.writes)-1].Node
		default:
			delivery.queue.removePiece(piece)
			piece.target = nil
		}
	}
}

// movePiece queues piece for a node that is not busy, and reports whether one exists. Its writes continue, and the first
// receipt counts.
func (delivery *delivery) movePiece(piece *piece) bool {
	task := piece.task
	policy := delivery.worker.getTargetPolicy()
	previousTarget := piece.target
	// The worker's own link or the bandwidth limit can explain a slow write, so it is repeated only for a new node.
	var minEpoch fleet.Epoch
	if !delivery.isDelayed(piece) {
		minEpoch = piece.writes[len(piece.writes)-1].call.epoch + 1
	}
	piece.target = nil
	request := task.newPlacementRequest(task.pieces, task.failedTargets)
	piece.target = previousTarget
	task.addToRequest(&request, piece, policy.view.Nodes)
	// A queue alone justifies no unvetted target, no use of the repair reserve and no piece beyond the caps.
	isAtRisk := task.isUrgent && task.health < ids.MinimumCommitPieces
	isRestricted := piece.queue != nil && !piece.queue.isFailing && !isAtRisk && !task.isMoved(piece, policy.view.Nodes)
	if isRestricted && delivery.review.visitedNodeCount >= maxVisitedNodes {
		return false
	}
	if isRestricted {
		request.Purpose = placement.ForUpload
		request.IsOptional = true
	}
	selector := delivery.getPreferredSelector(task, policy).WithoutNodes(func(alias ids.NodeAlias) bool {
		node := policy.view.Nodes.GetNode(alias)
		target := delivery.queue.targets[alias]
		return alias == previousTarget.Alias || node.ChangedAt < minEpoch || (target != nil && target.isBusy()) ||
			(isRestricted && node.Facts.HasAny(fleet.Unvetted))
	})
	selected := selector.SelectNodes(request, placement.SharedRandom)
	if len(selected) == 0 || selected[0] == nil {
		delivery.review.visitedNodeCount += policy.view.Nodes.GetAliasLimit()
		return false
	}
	delivery.queue.removePiece(piece)
	piece.target = selected[0]
	delivery.queue.addPiece(piece, task.getQueueKey(delivery.threshold), delivery.now)
	return true
}
