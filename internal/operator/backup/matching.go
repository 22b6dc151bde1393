package backup

import (
	"cmp"
	"maps"
	"slices"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/proto/shardpb"
)

// matching assigns the nodes of one segment to piece numbers that they hold. A slot has one holder
// and a node one slot, but repair may have left two pieces on a node and one piece on two nodes.
type matching struct {
	// segment is the stored record after adoptions.
	segment   *record.Segment
	adoptions []*shardpb.Adoption
	// heldNumbers has the verified pieces of each node.
	heldNumbers map[ids.NodeAlias][]ids.PieceNumber
	// isMatched holds for the slots of segment that list a verified piece as intact.
	isMatched [ids.TotalPieces]bool
}

// matchPieces returns the plan whose adoptions give the segment the most verified pieces. Each keeps at
// least their number, also if the shard refuses an earlier one.
func (segment *segmentOffers) matchPieces(defects map[heldPiece]defect, nodes *fleet.Table) *matching {
	plan := &matching{segment: segment.stored.ToSegment(), heldNumbers: map[ids.NodeAlias][]ids.PieceNumber{}}
	for index, slot := range plan.segment.Slots {
		number := ids.PieceNumber(index)
		if !slot.IsEmpty() && !slot.Lost && defects[getHeldPiece(segment.stored, number)] == defectNone {
			plan.isMatched[number] = true
			plan.heldNumbers[slot.Alias] = []ids.PieceNumber{number}
		}
	}
	for _, offer := range segment.offers {
		if defects[offer] == defectNone {
			plan.heldNumbers[offer.alias] = append(plan.heldNumbers[offer.alias], offer.Number)
		}
	}
	var unmatchedAliases []ids.NodeAlias
	for _, alias := range slices.Sorted(maps.Keys(plan.heldNumbers)) {
		if number, isHolder := plan.segment.FindSlot(alias); isHolder && plan.isMatched[number] {
			continue
		}
		isMatched := plan.augmentFrom(alias, &[ids.TotalPieces]bool{})
		if !isMatched {
			unmatchedAliases = append(unmatchedAliases, alias)
		}
	}
	for _, alias := range unmatchedAliases {
		plan.replaceWorstHolder(alias, nodes)
	}
	return plan
}

// augmentFrom gives alias a slot along an augmenting path, and reports whether there is one.
func (plan *matching) augmentFrom(alias ids.NodeAlias, isVisited *[ids.TotalPieces]bool) bool {
	for _, number := range plan.heldNumbers[alias] {
		if isVisited[number] {
			continue
		}
		isVisited[number] = true
		if plan.isMatched[number] {
			plan.augmentFrom(plan.segment.Slots[number].Alias, isVisited) // A success vacates the slot.
		}
		if !plan.isMatched[number] {
			plan.adoptPiece(alias, number)
			return true
		}
	}
	return false
}

// rankHolder is higher for a node whose piece is more likely to stay usable.
func rankHolder(facts fleet.Facts) int {
	switch {
	case facts.IsHealthy():
		return 3
	case facts.IsRetrievable():
		return 2
	case !facts.IsFinal():
		return 1
	default:
		return 0
	}
}

// replaceWorstHolder gives alias the slot of one of its pieces, if the holder of that has a lower rank.
func (plan *matching) replaceWorstHolder(alias ids.NodeAlias, nodes *fleet.Table) {
	getRank := func(number ids.PieceNumber) int { return rankHolder(nodes.GetFacts(plan.segment.Slots[number].Alias)) }
	number := slices.MinFunc(plan.heldNumbers[alias], func(left, right ids.PieceNumber) int {
		return cmp.Compare(getRank(left), getRank(right))
	})
	if getRank(number) < rankHolder(nodes.GetFacts(alias)) {
		plan.adoptPiece(alias, number)
	}
}

// adoptPiece appends an adoption, and changes the slots as the shard will.
func (plan *matching) adoptPiece(alias ids.NodeAlias, number ids.PieceNumber) {
	slot := plan.segment.Slots[number]
	adoption := &shardpb.Adoption{
		SegmentId:   plan.segment.ID[:],
		PieceNumber: uint32(number),
		Holder:      uint32(slot.Alias),
		Generation:  uint32(slot.Generation),
		NewHolder:   uint32(alias),
	}
	if heldNumber, isHolder := plan.segment.FindSlot(alias); isHolder && heldNumber != number {
		adoption.VacatedNumber = new(uint32(heldNumber))
		plan.segment.Slots[heldNumber] = record.Slot{}
		plan.isMatched[heldNumber] = false
	}
	plan.segment.Slots[number] = record.Slot{Alias: alias, Generation: slot.Generation + 1}
	plan.isMatched[number] = true
	plan.adoptions = append(plan.adoptions, adoption)
}
