package transfer

import (
	"math"
	"slices"
	"sync/atomic"
	"time"
)

// A holder reads its part of a long read with one seek. So while the nodes report seek times, the ranges of a segment
// stay with the holders of its holderPlan and their substitutes, unless one of those is clearly worse (journal/read-seeks.md).
const (
	// seekTime is that of a hard disk.
	seekTime = 10 * time.Millisecond
	// seekSampleWeight is that of each response in seekStatistics.
	seekSampleWeight = 1.0 / 16
	// A holder that needs a seek must gain extraHolderPenalty and the time for its whole piece, which no backlog at an
	// equally fast holder reaches.
	extraHolderPenalty = 200 * time.Millisecond
	// A link that has never reached maxSlowLinkRate leaves its disk idle, so a seek there costs only seekTime.
	maxSlowLinkRate        = 1e6
	minSlowLinkSampleCount = 4
)

// responseRate is the rate at which responses arrive once they have begun, which excludes the wait for the node's disk.
// It is a mean, because a retransmission or a pause of this process makes a single response arrive at once.
type responseRate struct{ byteSum, secondSum float64 }

// addResponse takes a served bulk get.
func (rate *responseRate) addResponse(served *call) {
	const earlierWeight = 0.9
	rate.byteSum = earlierWeight*rate.byteSum + float64(max(served.servedSize-unobservedSizes[directionRead], 0))
	rate.secondSum = earlierWeight*rate.secondSum + served.endedAt.Sub(served.rpc.RespondedAt).Seconds()
}

// isSlow reports whether the link has never reached maxSlowLinkRate, and its responses arrive no faster. Few samples count
// only if the typical link is slow too. The mutex is held.
func (link *link) isSlow() bool {
	isCertain := link.rate.sampleCount >= minSlowLinkSampleCount || link.typical.getRate() < maxSlowLinkRate
	hasSlowResponses := link.responses.byteSum <= maxSlowLinkRate*link.responses.secondSum
	return isCertain && link.rate.hasSample() && link.rate.peakRate < maxSlowLinkRate && hasSlowResponses
}

// seekStatistics tells whether at least a quarter of the recent pieces came from hard disks. Its zero value assumes that they do. A
// concurrent update may lose a sample.
type seekStatistics struct{ fastFractionBits atomic.Uint64 }

func (statistics *seekStatistics) getFastFraction() float64 {
	return math.Float64frombits(statistics.fastFractionBits.Load())
}

// recordCall takes a served call. One behind another to the same node could find its piece already read.
func (statistics *seekStatistics) recordCall(call *call) {
	if !call.wasLinkIdle || !call.startsReadAhead {
		return
	}
	fraction := (1 - seekSampleWeight) * statistics.getFastFraction()
	if !call.rpc.HasSeekDelay {
		fraction += seekSampleWeight
	}
	statistics.fastFractionBits.Store(math.Float64bits(fraction))
}

func (statistics *seekStatistics) areSeeksUsual() bool { return statistics.getFastFraction() < 0.75 }

// addSeekPenalties takes the sorted candidates of read, and sorts them again.
func (plan *plan) addSeekPenalties(candidates []candidate, read *Read) {
	segment := read.Segment
	holders := plan.getHolderPlan(read)
	if holders == nil {
		return
	}
	for index, ranked := range candidates {
		holder := &read.Holders[ranked.getHolderIndex()]
		readEnd := holders.readEnds[holder.Number]
		isSubstitute := readEnd == 0 && segment.requestedPieces.contains(holder.Number)
		if isSubstitute || readEnd >= read.Stripes.GetEnd() {
			continue
		}
		penalty := seekTime
		if forecast := &plan.getNode(holder.Node).forecast; !forecast.isSlowLink {
			penalty = extraHolderPenalty + getTransferTime(segment.Geometry.PieceLength, forecast.bytesPerSecond)
		}
		candidates[index] = newCandidate(ranked.getTier(), ranked.getCompletion()+penalty, int(ranked.getHolderIndex()))
	}
	slices.Sort(candidates)
}

// keepsPlannedHolder reports whether call stays whatever its remaining time. On saturated disks the forecasts vary
// widely, and each move would add a seek to their load. So its holder must be clearly worse than the others.
func (plan *plan) keepsPlannedHolder(call *call, forecast callForecast) bool {
	if plan.getHolderPlan(call.requests[0].read) == nil {
		return false
	}
	session := plan.session
	linkForecast := &plan.getNode(call.node).forecast
	switch {
	case linkForecast.isSlowLink, linkForecast.isFailing, forecast.bytesPerSecond*trickleLatencyFactor < call.link.typical.getRate():
		return false
	case session.config.IsCustomer:
		return !session.isOldEnoughToDuplicate(call, plan.now)
	default:
		return !session.isTrickling(call, forecast.oldestAge)
	}
}
