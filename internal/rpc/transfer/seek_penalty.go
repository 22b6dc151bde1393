package transfer

import (
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/nimbara/nimbara/internal/model/ids"
)

// A holder reads its part of a long read with one seek. So while the nodes report seek times, the ranges of a segment
// stay with the holders of its earlier ranges, unless one of those is clearly worse (journal/read-seeks.md).
const (
	// seekTime is that of a hard disk.
	seekTime = 10 * time.Millisecond
	// seekSampleWeight is that of each response in seekStatistics.
	seekSampleWeight = 1.0 / 16
	// Up to maxCheapHolderCount holders, whose pieces are 1.2 times the segment, a further one costs only seekTime.
	// They relieve the slowest of the first 29. Beyond that, one must gain extraHolderPenalty and the time for its whole
	// piece, which no backlog at an equally fast holder reaches.
	maxCheapHolderCount = ids.RequiredPieces * 6 / 5
	extraHolderPenalty  = 200 * time.Millisecond
	// A link that has never reached maxSlowLinkRate leaves its disk idle, so a seek there costs only seekTime.
	maxSlowLinkRate = 1e6
)

// seekStatistics tells whether at least a quarter of the recent pieces came from hard disks. Its zero value assumes that they do. A
// concurrent update may lose a sample.
type seekStatistics struct{ fastFractionBits atomic.Uint64 }

func (statistics *seekStatistics) getFastFraction() float64 {
	return math.Float64frombits(statistics.fastFractionBits.Load())
}

// recordCall takes a served call. One behind another to the same node could find its piece already prefetched.
func (statistics *seekStatistics) recordCall(call *call) {
	if !call.wasLinkIdle || !call.hasReadAhead {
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
	requested := &read.Segment.requestedPieces
	geometry := read.Segment.Geometry
	holderCount := requested.getCount()
	if holderCount == 0 || read.PlannedEnd == 0 || !plan.session.scheduler.seeks.areSeeksUsual() {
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
