package transfer

import (
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/model/ids"
)

// A holder reads its part of a long read with one seek. So while the nodes show seek times, the ranges of a segment
// stay with the holders of its earlier ranges, unless one of those is clearly worse (journal/read-seeks.md).
const (
	// seekTime is that of a hard disk, which also needs about as long to read a piece. Nodes show seek times while
	// the first byte of a piece typically takes minSeekDelay beyond the round trip.
	seekTime     = 10 * time.Millisecond
	minSeekDelay = seekTime / 2
	// Up to maxCheapHolderCount holders, whose pieces are 1.2 times the segment, a further one costs only seekTime.
	// They relieve the slowest of the first 29. Beyond that, one must gain extraHolderPenalty and the time for its whole
	// piece, which no backlog at an equally fast holder reaches.
	maxCheapHolderCount = ids.RequiredPieces * 6 / 5
	extraHolderPenalty  = 200 * time.Millisecond
	// A link that has never reached maxSlowLinkRate leaves its disk idle, so a seek there costs only seekTime.
	maxSlowLinkRate = 1e6
)

// recordSeekDelay takes a served bulk read that was sent at sentAt. The peer's mutex is held.
func (link *link) recordSeekDelay(call *call, sentAt time.Time) {
	if !call.wasLinkIdle || !call.hasReadAhead {
		return
	}
	firstRecordTime := getTransferTime(maxSmallCallSize, link.rate.getRate(link.typical, call.endedAt))
	delay := call.rpc.RespondedAt.Sub(sentAt) - link.getRoundTrip() - firstRecordTime
	link.typical.seekNanoseconds.addSample(float64(max(delay, time.Millisecond)))
}

// addSeekPenalties takes the sorted candidates of read, and sorts them again.
func (plan *plan) addSeekPenalties(candidates []candidate, read *Read) {
	requested := &read.Segment.requestedPieces
	geometry := read.Segment.Geometry
	holderCount := requested.getCount()
	seekDelay := plan.session.scheduler.directions[directionRead].typical.seekNanoseconds.getValue(float64(seekTime))
	if holderCount == 0 || read.PlannedEnd == 0 || time.Duration(seekDelay) < minSeekDelay {
		return
	}
	for index, ranked := range candidates {
		holder := &read.Holders[ranked.getHolderIndex()]
		if requested.contains(holder.Number) {
			continue
		}
		holderCount++
		penalty := seekTime
		if forecast := &plan.getNode(holder.Node).forecast; holderCount > maxCheapHolderCount && !forecast.isSlowLink {
			penalty = extraHolderPenalty + getTransferTime(geometry.PieceLength, forecast.bytesPerSecond)
		}
		candidates[index] = newCandidate(ranked.getTier(), ranked.getCompletion()+penalty, int(ranked.getHolderIndex()))
	}
	slices.Sort(candidates)
}
