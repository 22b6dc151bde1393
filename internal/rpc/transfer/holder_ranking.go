package transfer

import (
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
)

// candidate packs a holder's tier, its predicted completion in microseconds and its index, from the most
// significant bits, so that a repair batch sorts integers.
type candidate uint64

const (
	candidateCompletionShift = 8
	candidateTierShift       = 56
	maxCandidateMicroseconds = 1<<(candidateTierShift-candidateCompletionShift) - 1
)

// stallPenalty exceeds the predicted completion at any holder that answers.
const stallPenalty = time.Hour

// sparedPenalty does too, so a node with plannedNode.isSpared follows those.
const sparedPenalty = stallPenalty / 2

// A call costs a node as much as 20 further small pieces. So the reads of a batch prefer a node that already has one,
// up to maxPreferredCallSize, unless another is sharedCallPreference times as fast.
const (
	maxPreferredCallSize = 32 << 10
	sharedCallPreference = 2
)

// In a background session, neededRootPercent scales the predicted completion of the first range from a holder with
// Holder.HasNeededRoot.
const neededRootPercent = 40

// prefersForRoot is false for a holder plan, which needs the true completions, and for a small piece that would need a
// call of its own.
func (node *plannedNode) prefersForRoot(read *Read, holder *Holder, size int) bool {
	return holder.HasNeededRoot && size == read.rangeSize && (node.plannedSize > 0 || size > maxPreferredCallSize) &&
		!read.Segment.requestedPieces.contains(holder.Number)
}

func newCandidate(tier Tier, completion time.Duration, holderIndex int) candidate {
	microseconds := min(max(completion.Microseconds(), 0), maxCandidateMicroseconds)
	return candidate(tier)<<candidateTierShift |
		candidate(microseconds)<<candidateCompletionShift |
		candidate(holderIndex)
}

func (candidate candidate) getTier() Tier { return Tier(candidate >> candidateTierShift) }

func (candidate candidate) getCompletion() time.Duration {
	return time.Duration(candidate>>candidateCompletionShift&maxCandidateMicroseconds) * time.Microsecond
}

func (candidate candidate) getHolderIndex() uint8 { return uint8(candidate) }

func (node *plannedNode) getTier(read *Read, holder *Holder) Tier {
	switch {
	case read.Segment.invalidPieces.contains(holder.Number):
		return TierLastResort
	case node.forecast.isFailing, !node.suspectedAt.IsZero():
		return max(holder.Tier, tierFailing)
	default:
		return holder.Tier
	}
}

// rankHolders returns the holders that read may ask, best first. It uses the capacity of storage.
func (plan *plan) rankHolders(storage []candidate, read *Read) []candidate {
	candidates := plan.rankBySize(storage, read, read.rangeSize)
	plan.addSeekPenalties(candidates, read)
	return candidates
}

// rankBySize orders the holders that read may ask by their predicted completion of size bytes.
func (plan *plan) rankBySize(storage []candidate, read *Read, size int) []candidate {
	isBackground := plan.session.getPriority() == piecerpc.Background
	candidates := storage[:0]
	for index := range read.Holders {
		if read.holderStates[index].isTaken {
			continue
		}
		holder := &read.Holders[index]
		node := plan.getNode(holder.Node)
		completion := node.forecast.predictCompletion(node.plannedSize + size)
		if node.plannedSize > 0 && node.plannedSize+size <= maxPreferredCallSize {
			completion = node.forecast.predictCompletion(size) / sharedCallPreference
		}
		if isBackground && node.prefersForRoot(read, holder, size) {
			completion = completion / 100 * neededRootPercent
		}
		if busyCount := read.holderStates[index].busyCount; busyCount > 0 {
			// Near holders look fastest again after each pause, so a read would rotate among busy ones.
			completion += poll.GetBackoffDelay(int(busyCount), minBusyPause, maxBusyPause)
		}
		// A silent holder has no rate sample, so it would look faster than any that served over a slow link.
		completion += time.Duration(read.holderStates[index].stallCount) * stallPenalty
		if node.isSpared {
			completion += sparedPenalty
		}
		// Up to 6%, fixed per session and node, spreads the sessions over equally fast nodes.
		jitter := (uint32(holder.Node.Alias) ^ plan.session.seed) * 0x9e3779b1 >> 24
		completion += completion >> 12 * time.Duration(jitter)
		candidates = append(candidates, newCandidate(node.getTier(read, holder), completion, index))
	}
	slices.Sort(candidates)
	return candidates
}
