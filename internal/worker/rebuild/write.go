package rebuild

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/nimbara/nimbara/internal/auth/order"
	"github.com/nimbara/nimbara/internal/base/bufferpool"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
	"github.com/nimbara/nimbara/internal/rpc/workwire"
)

// maxPutRounds bounds the targets that one piece is sent to.
const maxPutRounds = 4

// minReplaceDelays are above the fsync latency of a busy disk.
var minReplaceDelays = stragglerDelays{unlimited: 300 * time.Millisecond, limited: time.Second}

var putItemSlices bufferpool.SlicePool[piecerpc.PutItem]

// writeStage stores the outputs of jobs.
type writeStage struct{ batch *batch }

// writeJobs stores and commits the outputs of jobs.
func (current *batch) writeJobs(jobs []*job) {
	current.clearAvoidedTargets(jobs)
	uncommitted := current.storeOutputs(jobs)
	current.releaseOutputs(jobs)
	current.commitJobs(uncommitted, nil)
}

// storeOutputs returns the jobs of the last round, which it has not committed. It
// commits after the other rounds, so a stalled target delays only the pieces that were
// sent to it.
func (current *batch) storeOutputs(pending []*job) (uncommitted []*job) {
	stage := writeStage{current}
	puts := newExchange(current, stage, minReplaceDelays)
	defer puts.close()
	if !current.isUrgent {
		puts.window = current.worker.putWindow
	}
	for roundCount := 0; ; {
		var transfers []*transfer
		if roundCount < maxPutRounds {
			current.selectTargets(pending)
			if transfers = stage.planPuts(pending); len(transfers) > 0 {
				roundCount++
			}
		}
		if !puts.runRound(transfers) {
			return pending
		}
		var finished, unfinished []*job
		for _, next := range pending {
			if slices.ContainsFunc(next.outputs, func(piece output) bool { return !piece.isStored }) {
				unfinished = append(unfinished, next)
			} else {
				finished = append(finished, next)
			}
		}
		if len(unfinished) == 0 {
			return finished
		}
		current.commitJobs(finished, unfinished)
		pending = unfinished
	}
}

func (stage writeStage) planPuts(jobs []*job) []*transfer {
	view, _ := stage.batch.worker.Fleet.GetView()
	plan := newTransferPlan(view.Nodes, stage.batch.worker.getBandwidthLimit())
	for _, next := range jobs {
		next.triedTargets = slices.Grow(next.triedTargets, len(next.outputs))
		next.storedTargets = slices.Grow(next.storedTargets, len(next.outputs))
		next.replacements = slices.Grow(next.replacements, len(next.outputs)*workwire.ReplacementSize)
		for index := range next.outputs {
			piece := &next.outputs[index]
			if target := view.Nodes.GetNode(piece.target); target != nil {
				plan.addPiece(target, pieceRef{job: next, number: piece.number, outputIndex: uint8(index)})
				next.triedTargets = append(next.triedTargets, piece.target)
				piece.target = noTarget
			}
		}
	}
	return plan.transfers
}

func (stage writeStage) performCall(next *transfer) {
	worker := stage.batch.worker
	key, expiry := worker.Keys.GetKey(next.node.ID, next.node.KeyVersion), worker.GetControlTime().Add(orderLifetime)
	storage := putItemSlices.Get(len(next.pieces))
	defer storage.Release()
	items := storage.Items
	for index, piece := range next.pieces {
		source := piece.job
		data, path := source.getOutputPiece(int(piece.outputIndex))
		items[index] = piecerpc.PutItem{
			Order: order.Order{
				Action: order.ActionPut, Piece: source.getPieceID(piece.number), SizeLimit: uint32(source.layout.PieceLength),
				Expiry: expiry, CommitDeadline: source.lease.commitDeadline, KeyVersion: next.node.KeyVersion,
			},
			Root: source.record.GetRoot(), ShareSize: uint32(source.layout.ShareSize), Path: path, Data: data,
		}
	}
	key.SignOrders(len(items), func(index int) *order.Order { return &items[index].Order })
	next.countTraffic(func(held *lease) *atomic.Uint64 { return &held.bytesWritten })
	next.call.Puts = items
	if next.completeCall(worker.Pool) {
		rejectInvalidReceipts(&next.call, &key)
	}
}

// rejectInvalidReceipts changes the status of each result whose receipt is invalid. The
// coordinator verifies receipts too. Checking here gives the piece another target
// instead of leaving its slot unhealthy.
func rejectInvalidReceipts(call *piecerpc.Call, key *order.Key) {
	results := call.PutResults
	// Only the MAC is committed, so it must match the expected fields.
	for index := range call.Puts {
		item := &call.Puts[index]
		results[index].Receipt = order.Receipt{
			Node: call.Node.ID, Piece: item.Order.Piece, Root: item.Root, Length: item.Order.SizeLimit, ShareSize: item.ShareSize,
			CommitDeadline: item.Order.CommitDeadline, KeyVersion: item.Order.KeyVersion, MAC: results[index].Receipt.MAC,
		}
	}
	key.VisitInvalidReceipts(len(results),
		func(index int) *order.Receipt { return &results[index].Receipt },
		func(index int) { results[index].Status = piecerpc.StatusInternal })
}

// handleStraggler has nothing to record: every output that is not stored at the end
// of a round gets another target.
func (writeStage) handleStraggler(*transfer) {}

func (stage writeStage) handleCompletion(completed *transfer) {
	if completed.call.Err != nil {
		return
	}
	hasFailure := false
	for index, piece := range completed.pieces {
		result := &completed.call.PutResults[index]
		if result.Status != piecerpc.StatusOK {
			hasFailure = true
			continue
		}
		stored := &piece.job.outputs[piece.outputIndex]
		if stored.isStored {
			continue
		}
		stored.isStored = true
		piece.job.storedTargets = append(piece.job.storedTargets, completed.node.Alias)
		piece.job.replacements = workwire.AppendReplacement(piece.job.replacements, workwire.Replacement{
			Slot: piece.job.getExpectedSlot(piece.number), Target: completed.node.Alias, KeyVersion: completed.node.KeyVersion, MAC: result.Receipt.MAC,
		})
	}
	if hasFailure {
		stage.batch.worker.avoided.addNode(completed.node.Alias, maxAvoidDuration)
	}
	completed.call.Release()
}
