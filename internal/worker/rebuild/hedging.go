package rebuild

import (
	"time"

	"github.com/nimbara/nimbara/internal/model/fleet"
)

const (
	// minHedgedDuration is above the time for a piece of 1.2 MB at 20 Mbit/s.
	minHedgedDuration = 700 * time.Millisecond
	// minHedgeSpeedup is the factor by which the other target must be predicted to store the piece sooner.
	minHedgeSpeedup = 2
	// hedgeCandidateCount peers are drawn. In a small fleet, half of them hold a piece of the segment.
	hedgeCandidateCount = 8
	// With more than maxHedgedTasks, the end of the repair is not near.
	maxHedgedTasks = 256
)

// hedgeLastWrites gives faster targets to the large pieces that delay the end of a repair. While any job is running, the
// time of a slow write costs only memory. The balancer returns each such piece to its node later, so the shares stay
// those of placement (journal/repair-worker.md).
func (delivery *delivery) hedgeLastWrites() {
	if delivery.worker.statistics.jobCount.Load() > 0 || len(delivery.tasks) > maxHedgedTasks {
		return
	}
	for task := range delivery.tasks {
		if !task.isLarge() || !task.isRepair {
			continue
		}
		for _, piece := range task.pieces {
			if remaining := delivery.predictReceipt(piece); remaining >= minHedgedDuration {
				delivery.hedgePiece(piece, remaining/minHedgeSpeedup)
			}
		}
	}
}

// predictReceipt returns 0 unless piece is queued for its first write, or has only that.
func (delivery *delivery) predictReceipt(piece *piece) time.Duration {
	switch {
	case piece.queue != nil && piece.writeCount == 0:
		return delivery.predictQueuedWrite(piece.target, 0)
	case piece.queue == nil && piece.writeCount == 1 && len(piece.writes) == 1 && piece.writes[0].call.session != nil:
		write := piece.writes[0]
		return write.call.session.PredictReceipt(&write.Write)
	default:
		return 0
	}
}

// predictQueuedWrite returns the time until node has stored its queued pieces and size more bytes.
func (delivery *delivery) predictQueuedWrite(node *fleet.Node, size int) time.Duration {
	if target := delivery.queue.targets[node.Alias]; target != nil {
		size += int(target.queuedBytes)
	}
	return delivery.worker.Transfers.PredictWrite(node, size).Duration
}

// hedgePiece queues piece for a peer of its target that is predicted to store it within maxDuration. A write in progress
// continues, and the first receipt counts.
func (delivery *delivery) hedgePiece(piece *piece, maxDuration time.Duration) {
	task := piece.task
	policy := delivery.worker.getTargetPolicy()
	size := task.layout.PieceLength
	if task.isMoved(piece, policy.view.Nodes) || !delivery.balancer.hasDeficitRoom(piece.target, size) {
		return
	}
	hasRoom, _ := task.newPeerFilter(task.pieces, task.failedTargets, policy)
	var selected *fleet.Node
	for range hedgeCandidateCount {
		candidate := policy.responsive.DrawPeer(piece.target, delivery.balancer.random)
		if candidate == nil {
			continue
		}
		if duration := delivery.predictQueuedWrite(candidate, size); duration < maxDuration && hasRoom(candidate) {
			selected = candidate
			maxDuration = duration
		}
	}
	if selected == nil || (len(piece.writes) > 0 && !piece.writes[0].call.session.TryChargeDuplicate(&piece.writes[0].Write)) {
		return
	}
	delivery.balancer.recordExchange(piece.target, selected, size)
	delivery.queue.removePiece(piece)
	piece.target = selected
	delivery.queue.addPiece(piece, task.getQueueKey(delivery.threshold), delivery.now)
}
