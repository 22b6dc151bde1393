package checker

import (
	"context"
	"runtime"
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/ranking"
	"github.com/nimbara/nimbara/internal/model/record"
)

const (
	// After a small change, the next pass over a table waits for passPauseFactor times the duration of the last,
	// and at most for maxPassPause.
	passPauseFactor = 9
	maxPassPause    = 250 * time.Millisecond
	// chunksPerYield is at most 0.5 ms of a pass. A pass is not paused like a scan, because urgent repair waits for it.
	chunksPerYield = 8
)

// rankTable queues the rows of the shard's healthTable at the start of the term, and after each change of the fleet
// those that it affects, until ctx ends.
func (term *term) rankTable(ctx context.Context) {
	ranked := &fleetState{}
	for ctx.Err() == nil {
		state, replaced := term.checker.fleet.Watch()
		if state.revision == ranked.revision {
			select {
			case <-replaced:
			case <-ctx.Done():
			}
			continue
		}
		select {
		case term.checker.passCores <- struct{}{}:
		case <-ctx.Done():
			return
		}
		startedAt := time.Now()
		state = term.checker.fleet.Get()
		isComplete := term.offerRows(state, ranked)
		<-term.checker.passCores
		if !isComplete {
			continue
		}
		if !state.hasLargeChangeSince(ranked) {
			_ = poll.SleepFor(ctx, min(passPauseFactor*time.Since(startedAt), maxPassPause))
		}
		ranked = state
	}
}

// offerRows assesses the rows that a change after ranked affects, those with the fewest healthy holders first. It
// gives up after a large change of state, because other rows are then the lowest.
func (term *term) offerRows(state, ranked *fleetState) (isComplete bool) {
	table := term.checker.getTable(term.shard)
	var holders record.Holders
	var rows []tableRow
	offeredCount := 0
	chunkCount := 0
	for indexes := range slices.Chunk(table.listAffectedRows(state, ranked), rowsPerChunk) {
		if term.checker.fleet.Get().hasLargeChangeSince(state) {
			return false
		}
		if offeredCount > term.checker.config.QueueCapacity {
			term.requestScan(time.Now())
			break
		}
		rows = table.copyRows(rows[:0], indexes)
		for index := range rows {
			row := &rows[index]
			row.holders.Unpack(&holders)
			// Scans queue the moves, which need the generations of the slots.
			assessment := state.assessor.AssessHolders(&holders, row.flags)
			if assessment.Action.IsQueued() && assessment.Priority != ranking.PriorityNone {
				term.queue.Offer(newItem(row.id, row.flags, row.pieceSize, &assessment))
				offeredCount++
			}
		}
		yieldAfterChunk(&chunkCount)
	}
	return true
}

func yieldAfterChunk(chunkCount *int) {
	*chunkCount++
	if *chunkCount%chunksPerYield == 0 {
		runtime.Gosched()
	}
}

// listAffectedRows returns the rows whose rank may differ between ranked and state, in ascending order of their
// healthy holders. That number only orders the work: it ignores the limits of the failure domains.
func (table *healthTable) listAffectedRows(state, ranked *fleetState) []rowIndex {
	var rowsByCount [ids.TotalPieces + 1][]rowIndex
	var holders record.Holders
	nodeStates := state.nodeStates
	chunkCount := 0
	table.visitChunks(func(index rowIndex, row *tableRow) {
		row.holders.Unpack(&holders)
		healthyCount := 0
		var latest nodeState
		for _, alias := range holders.GetAliases() {
			if int(alias) < len(nodeStates) {
				healthyCount += nodeStates[alias].countHealthy()
				latest = max(latest, nodeStates[alias])
			}
		}
		if max(latest.getRevision(), state.policyRevision) > ranked.revision {
			rowsByCount[healthyCount] = append(rowsByCount[healthyCount], index)
		}
	}, func() { yieldAfterChunk(&chunkCount) })
	return slices.Concat(rowsByCount[:]...)
}

// mayOmitInjuredSegments reports whether the nodes that state has lost since the last scan can have injured a
// segment without a row.
func (table *healthTable) mayOmitInjuredSegments(state *fleetState) bool {
	baseline, healthBound := table.getBound()
	if baseline == nil || healthBound == noHealthBound {
		return false
	}
	return state.lossCount-baseline.lossCount > max(healthBound-state.assessor.Threshold, 0)
}
