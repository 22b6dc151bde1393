package record

import (
	"encoding/binary"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
)

// Counts classifies the slots of one segment. Empty and lost slots, and slots
// whose alias the fleet table lacks, are in no class.
type Counts struct {
	// Healthy is the segment's health.
	Healthy int
	// WithinGrace counts the slots that are unhealthy only because of an outage
	// shorter than repair.offline_grace. It is disjoint from Healthy.
	WithinGrace int
	// Retrievable counts the slots on reachable nodes, whatever their facts.
	Retrievable int
	// Exiting counts the slots on nodes that are exiting and not yet final.
	Exiting int
}

// A weight holds one byte per field of Counts, so one addition per slot updates
// all four. A byte cannot overflow, because ids.TotalPieces is below 256.
const (
	shiftHealthy = 8 * iota
	shiftWithinGrace
	shiftRetrievable
	shiftExiting
)

func getWeight(facts fleet.Facts) (weight uint32) {
	if facts.IsHealthy() {
		weight |= 1 << shiftHealthy
	}
	if facts.IsWithinGrace() {
		weight |= 1 << shiftWithinGrace
	}
	if facts.IsReachable() {
		weight |= 1 << shiftRetrievable
	}
	if facts.HasAny(fleet.Exiting) && !facts.IsFinal() {
		weight |= 1 << shiftExiting
	}
	return weight
}

func unpackCounts(sum uint32) Counts {
	return Counts{
		Healthy:     int(uint8(sum >> shiftHealthy)),
		WithinGrace: int(uint8(sum >> shiftWithinGrace)),
		Retrievable: int(uint8(sum >> shiftRetrievable)),
		Exiting:     int(uint8(sum >> shiftExiting)),
	}
}

// DenseFacts is the facts of a fleet table as an array indexed by alias, built
// once per scan. It is immutable.
type DenseFacts struct {
	weights []uint32
}

// NewDenseFacts returns the dense form of table.
func NewDenseFacts(table *fleet.Table) *DenseFacts {
	dense := &DenseFacts{weights: make([]uint32, table.GetAliasLimit())}
	for node := range table.AllNodes() {
		dense.weights[node.Alias] = getWeight(node.Facts)
	}
	return dense
}

// CountSlots classifies the record's slots.
func (view View) CountSlots(facts *DenseFacts) Counts {
	slots, weights := view.getSlots(), facts.weights
	var sum uint32
	for offset := 0; offset <= slotsSize-slotSize; offset += slotSize {
		// With the lost bit in the index, the range check also rejects lost slots.
		index := uint(binary.LittleEndian.Uint32(slots[offset:]) & (lostBit | uint32(MaxAlias)))
		if index < uint(len(weights)) {
			sum += weights[index]
		}
	}
	return unpackCounts(sum)
}

// CountSlots classifies the segment's slots. Scans use View.CountSlots.
func (segment *Segment) CountSlots(table *fleet.Table) Counts {
	var sum uint32
	for _, slot := range segment.Slots {
		if !slot.Lost {
			sum += getWeight(table.GetFacts(slot.Alias))
		}
	}
	return unpackCounts(sum)
}

// IsHealthy reports whether the slot counts toward its segment's health.
func (slot Slot) IsHealthy(table *fleet.Table) bool {
	return !slot.Lost && table.GetFacts(slot.Alias).IsHealthy()
}

// FindSlot returns the number of the slot that names alias, lost or not.
func (segment *Segment) FindSlot(alias ids.NodeAlias) (number ids.PieceNumber, found bool) {
	for index := range segment.Slots {
		if alias != 0 && segment.Slots[index].Alias == alias {
			return ids.PieceNumber(index), true
		}
	}
	return 0, false
}
