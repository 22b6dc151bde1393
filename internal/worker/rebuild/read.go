package rebuild

import (
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/nimbara/nimbara/internal/auth/order"
	"github.com/nimbara/nimbara/internal/base/bufferpool"
	"github.com/nimbara/nimbara/internal/coding/segment"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
)

// minHedgeDelays are several round trips within a continent, and between continents.
var minHedgeDelays = stragglerDelays{unlimited: 100 * time.Millisecond, limited: 400 * time.Millisecond}

var getItemSlices bufferpool.SlicePool[piecerpc.GetItem]

// The tiers of sources, in order of preference. Any listed holder may serve, since
// every piece is verified.
const (
	tierHealthy = iota
	tierUnhealthy
	tierAvoided
	tierLost
	tierOffline
)

// readStage reads and verifies the inputs of jobs, and computes their outputs.
type readStage struct {
	batch    *batch
	exchange *exchange
	// seed orders the nodes of a tier. All jobs use the same order, so the batch
	// reads many pieces from each of few nodes.
	seed uint32
	// answeredCalls own the memory of the inputs.
	answeredCalls []*piecerpc.Call
}

func newReadStage(owner *batch) *readStage {
	stage := &readStage{batch: owner, seed: owner.worker.selectSourceSeed()}
	stage.exchange = newExchange(owner, stage, minHedgeDelays)
	return stage
}

// selectSourceSeed returns a new order of sources for each batch, which spreads the
// reads evenly. If the pool cannot connect to every node, it returns the worker's fixed
// order instead: its batches then need the same two thirds of the fleet, and reuse
// connections instead of evicting them (journal/fleet-scale.md).
func (worker *Worker) selectSourceSeed() uint32 {
	if view, _ := worker.Fleet.GetView(); view.Nodes.GetAliasLimit() > worker.Pool.GetMaxConnections() {
		return worker.sourceSeed
	}
	return rand.Uint32()
}

// readJobs passes the jobs whose outputs have been computed to write after each round,
// and returns the others. The inputs are invalid once it has returned.
func (stage *readStage) readJobs(pending []*job, write func(ready []*job)) (failed []*job) {
	defer stage.releaseInputs()
	defer stage.exchange.close()
	for _, next := range pending {
		next.isReading, next.inputs = true, make([]segment.Piece, 0, next.getRequiredInputCount())
	}
	transfers := stage.planReads(pending)
	for isFirstRound := true; len(pending) > 0 && stage.exchange.runRound(transfers); isFirstRound = false {
		var complete, incomplete []*job
		for _, next := range pending {
			if len(next.inputs) >= next.getRequiredInputCount() {
				complete = append(complete, next)
			} else {
				incomplete = append(incomplete, next)
			}
		}
		// A write costs a sync at every target however few its jobs are, so a minority
		// waits for one round of hedges.
		if isFirstRound && len(complete) < len(incomplete) {
			if transfers = stage.planReads(incomplete); len(transfers) > 0 {
				continue
			}
		}
		stage.computeOutputs(complete)
		var ready []*job
		for _, next := range complete {
			switch {
			case next.isInconsistent:
				next.isReading, failed = false, append(failed, next)
			case len(next.inputs) < next.getRequiredInputCount():
				incomplete = append(incomplete, next)
			default:
				next.isReading, next.inputs, ready = false, nil, append(ready, next)
			}
		}
		if len(ready) > 0 {
			write(ready)
		}
		pending, transfers = incomplete, stage.planReads(incomplete)
	}
	return append(failed, pending...)
}

// planReads requests, for each job, the inputs that are neither received nor expected soon.
func (stage *readStage) planReads(jobs []*job) []*transfer {
	worker := stage.batch.worker
	view, _ := worker.Fleet.GetView()
	isAvoided := worker.avoided.getFlags(view.Nodes.GetAliasLimit())
	plan := newTransferPlan(view.Nodes, worker.getBandwidthLimit())
	candidates := make([]uint32, 0, ids.TotalPieces)
	for _, next := range jobs {
		candidates = candidates[:0]
		stragglerCount := 0
		for number := range ids.PieceNumber(ids.TotalPieces) {
			if next.readStates[number] == readStraggling {
				stragglerCount++
			}
			if next.readStates[number] != readNotTried || (next.isCopy && next.findOutput(number) < 0) {
				continue
			}
			slot := next.record.GetSlot(number)
			if node := view.Nodes.GetNode(slot.Alias); node != nil {
				position := getSourcePosition(slot.Alias, stage.seed)
				candidates = append(candidates, getSourceTier(node.Facts, slot.Lost, isAvoided[slot.Alias])<<28|position<<8|uint32(number))
			}
		}
		missingCount := next.getRequiredInputCount() - len(next.inputs)
		if len(candidates)+stragglerCount < missingCount {
			continue
		}
		slices.Sort(candidates)
		for _, candidate := range candidates[:min(missingCount, len(candidates))] {
			number := ids.PieceNumber(candidate)
			next.readStates[number] = readPending
			plan.addPiece(view.Nodes.GetNode(next.record.GetSlot(number).Alias), pieceRef{job: next, number: number})
		}
	}
	return plan.transfers
}

func getSourceTier(facts fleet.Facts, isLost, isAvoided bool) uint32 {
	switch {
	case !facts.IsReachable():
		return tierOffline
	case isLost:
		return tierLost
	case isAvoided:
		return tierAvoided
	case !facts.IsHealthy():
		return tierUnhealthy
	default:
		return tierHealthy
	}
}

func (stage *readStage) performCall(next *transfer) {
	worker := stage.batch.worker
	key, expiry := worker.Keys.GetKey(next.node.ID, next.node.KeyVersion), worker.GetControlTime().Add(orderLifetime)
	storage := getItemSlices.Get(len(next.pieces))
	defer storage.Release()
	items := storage.Items
	for index, piece := range next.pieces {
		items[index].Order = order.Order{
			Action: order.ActionGet, Piece: piece.job.getPieceID(piece.number),
			SizeLimit: uint32(piece.job.layout.PieceLength), Expiry: expiry, KeyVersion: next.node.KeyVersion,
		}
	}
	key.SignOrders(len(items), func(index int) *order.Order { return &items[index].Order })
	next.countTraffic(func(held *lease) *atomic.Uint64 { return &held.bytesRead })
	next.call.Gets = items
	next.completeCall(worker.Pool)
}

func (stage *readStage) handleStraggler(late *transfer) {
	for _, piece := range late.pieces {
		if piece.job.isReading {
			piece.job.readStates[piece.number] = readStraggling
		}
	}
}

func (stage *readStage) handleCompletion(completed *transfer) {
	if err := completed.call.Err; err != nil {
		for _, piece := range completed.pieces {
			if piece.job.isReading {
				piece.job.readStates[piece.number] = readFailed
			}
		}
		if !isLocalFailure(completed) && !errors.Is(err, piecerpc.ErrBusy) && completed.node.Facts.IsReachable() {
			stage.reportSuspect(completed.pieces[rand.IntN(len(completed.pieces))])
		}
		return
	}
	stage.answeredCalls = append(stage.answeredCalls, &completed.call)
	for index, piece := range completed.pieces {
		if !piece.job.isReading {
			continue
		}
		switch result := &completed.call.GetResults[index]; result.Status {
		case piecerpc.StatusOK:
			piece.job.readStates[piece.number] = readReceived
			piece.job.inputs = append(piece.job.inputs, segment.Piece{Number: piece.number, Data: result.Data, Path: result.Proof})
		case piecerpc.StatusNotFound, piecerpc.StatusCorrupt:
			stage.markLost(piece)
		default:
			piece.job.readStates[piece.number] = readFailed
			stage.reportSuspect(piece)
		}
	}
}

func (stage *readStage) markLost(piece pieceRef) {
	piece.job.markLost(piece.number)
	stage.reportSuspect(piece)
}

func (stage *readStage) reportSuspect(piece pieceRef) {
	// A slot that is already lost has been accounted for.
	if slot := piece.job.record.GetSlot(piece.number); !slot.Lost {
		stage.batch.worker.ReportSuspect(slot.Alias, piece.job.getPieceID(piece.number))
	}
}

func (stage *readStage) releaseInputs() {
	for _, call := range stage.answeredCalls {
		call.Release()
	}
}
