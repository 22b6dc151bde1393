package transfer

import (
	"cmp"
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/coding/merkle"
	"github.com/nimbara/nimbara/internal/model/ids"
)

// maxExtraHolderCount holders relieve the slowest of the required ones. Each costs a seek, and on average reads half of
// its piece, so a segment takes under 40 seeks and 1.2 times its bytes.
const maxExtraHolderCount = 9

// holderPlan divides the ranges of a long read among few holders (journal/read-seeks.md). It is immutable.
type holderPlan struct {
	stripes merkle.StripeRange
	// rangeHolders has the holders of each range of SplitStripes(stripes).
	rangeHolders []pieceSet
	// readEnds is indexed by piece number. It has the stripe after a holder's last range, or 0.
	readEnds [ids.TotalPieces]int
}

// coversRead reports whether read is one of the planned ranges, or a part of one. holders may be nil.
func (holders *holderPlan) coversRead(read *Read) bool {
	return holders != nil && read.Stripes.First >= holders.stripes.First && read.PlannedEnd == holders.stripes.GetEnd()
}

func (holders *holderPlan) getRangeHolders(stripes merkle.StripeRange) *pieceSet {
	return &holders.rangeHolders[stripes.First/RangeStripeCount-holders.stripes.First/RangeStripeCount]
}

// getHolderPlan returns the plan that read follows, or nil.
func (plan *plan) getHolderPlan(read *Read) *holderPlan {
	if holders := read.Segment.holderPlan.Load(); holders.coversRead(read) && plan.session.scheduler.seeks.areSeeksUsual() {
		return holders
	}
	return nil
}

// getReadAheadCount returns the stripes after those of read that the holder of number will be asked for. A holder
// outside the plan is a substitute for all of them.
func (read *Read) getReadAheadCount(number ids.PieceNumber) int {
	end := read.PlannedEnd
	if holders := read.Segment.holderPlan.Load(); holders.coversRead(read) && holders.readEnds[number] >= read.Stripes.GetEnd() {
		end = holders.readEnds[number]
	}
	return max(end-read.Stripes.GetEnd(), 0)
}

// holderQuota is the number of ranges that one holder serves.
type holderQuota struct {
	number                ids.PieceNumber
	rangeCount            int
	startDelay, rangeTime time.Duration
}

func (quota holderQuota) getCompletion() time.Duration {
	if quota.rangeCount == 0 {
		return 0
	}
	return quota.startDelay + time.Duration(quota.rangeCount)*quota.rangeTime
}

// planHolders replaces the segment's plan if read is the first of a long read from hard disks.
func (plan *plan) planHolders(read *Read) {
	segment := read.Segment
	if read.PlannedEnd <= read.Stripes.GetEnd() || len(read.Holders) <= read.RequiredCount {
		return
	}
	if previous := segment.holderPlan.Load(); previous.coversRead(read) && previous.stripes.First < read.Stripes.First {
		return
	}
	if !plan.session.scheduler.seeks.areSeeksUsual() {
		segment.holderPlan.Store(nil)
		return
	}
	stripes := merkle.StripeRange{First: read.Stripes.First, Count: read.PlannedEnd - read.Stripes.First}
	rangeCount := len(SplitStripes(stripes))
	_, size := segment.Geometry.GetByteRange(stripes)
	candidates := plan.rankBySize(make([]candidate, 0, ids.TotalPieces), read, size)
	// A holder whose rate is only assumed could delay all of its ranges.
	for index, ranked := range candidates {
		uncertainty := plan.getNode(read.Holders[ranked.getHolderIndex()].Node).forecast.uncertainty
		candidates[index] = newCandidate(ranked.getTier(), ranked.getCompletion()+uncertainty, int(ranked.getHolderIndex()))
	}
	slices.Sort(candidates)
	var quotas []holderQuota
	for _, ranked := range candidates[:min(len(candidates), read.RequiredCount+maxExtraHolderCount)] {
		if len(quotas) >= read.RequiredCount && ranked.getTier() > min(candidates[read.RequiredCount-1].getTier(), TierFallback) {
			break
		}
		holder := &read.Holders[ranked.getHolderIndex()]
		transferTime := getTransferTime(size, plan.getNode(holder.Node).forecast.bytesPerSecond)
		quotas = append(quotas, holderQuota{
			number: holder.Number, startDelay: ranked.getCompletion() - transferTime, rangeTime: transferTime / time.Duration(rangeCount),
		})
	}
	segment.holderPlan.Store(assignRanges(stripes, balanceQuotas(quotas, read.RequiredCount, rangeCount), read.RequiredCount))
}

// requestPlannedRanges asks the planned holders of read without a ranking, because a holder's forecast is poor while
// its disk reads the piece. It omits those that have become a worse choice for another reason, and slow links.
func (plan *plan) requestPlannedRanges(read *Read) {
	holders := plan.getHolderPlan(read)
	if holders == nil || plan.session.isClosed {
		return
	}
	planned := holders.getRangeHolders(read.Stripes)
	for index := range read.Holders {
		holder := &read.Holders[index]
		if !planned.contains(holder.Number) {
			continue
		}
		node := plan.getNode(holder.Node)
		if node.getTier(read, holder) <= TierFallback && !node.forecast.isSlowLink {
			plan.requestRange(read, uint8(index))
		}
	}
}

// balanceQuotas takes empty quotas, best first. It returns the prefix with the least product of its completion and its
// number of seeks, in which each range has requiredCount holders.
func balanceQuotas(quotas []holderQuota, requiredCount, rangeCount int) (best []holderQuota) {
	findLatest := func(count int) *holderQuota {
		latest := &quotas[0]
		for index := range count {
			if quotas[index].getCompletion() > latest.getCompletion() {
				latest = &quotas[index]
			}
		}
		return latest
	}
	for index := range requiredCount {
		quotas[index].rangeCount = rangeCount
	}
	best = slices.Clone(quotas[:requiredCount])
	bestCost := findLatest(requiredCount).getCompletion() * time.Duration(requiredCount)
	for count := requiredCount + 1; count <= len(quotas); count++ {
		added := &quotas[count-1]
		latest := findLatest(count)
		for added.rangeCount < rangeCount && latest.rangeCount > 0 &&
			added.startDelay+time.Duration(added.rangeCount+1)*added.rangeTime < latest.getCompletion() {
			added.rangeCount++
			latest.rangeCount--
			latest = findLatest(count)
		}
		if cost := latest.getCompletion() * time.Duration(count); cost < bestCost {
			bestCost = cost
			best = slices.Clone(quotas[:count])
		}
	}
	return best
}

// assignRanges uses up quotas from the last range to the first. A holder reads from the start of its piece, where the
// hashes are, so the holders with the fewest ranges get the earliest.
func assignRanges(stripes merkle.StripeRange, quotas []holderQuota, requiredCount int) *holderPlan {
	ranges := SplitStripes(stripes)
	holders := &holderPlan{stripes: stripes, rangeHolders: make([]pieceSet, len(ranges))}
	for index, assigned := range slices.Backward(ranges) {
		getPriority := func(quota holderQuota) int {
			if quota.rangeCount > 0 && quota.rangeCount <= index && holders.readEnds[quota.number] != 0 {
				return 2*index + 1 // It continues, after the holders that need every remaining range.
			}
			return 2 * quota.rangeCount
		}
		slices.SortStableFunc(quotas, func(left, right holderQuota) int { return cmp.Compare(getPriority(right), getPriority(left)) })
		for position := range requiredCount {
			quota := &quotas[position]
			quota.rangeCount--
			holders.rangeHolders[index].add(quota.number)
			holders.readEnds[quota.number] = max(holders.readEnds[quota.number], assigned.GetEnd())
		}
	}
	return holders
}
