package record

import (
	"encoding/binary"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
)

// Holders lists the holders of one record. A scan reuses it for every row.
type Holders struct {
	// aliases has a length that is a power of two, so that an index needs no bounds check.
	aliases [128]ids.NodeAlias
	count   uint32
	// lostCount aliases follow the first count.
	lostCount uint32
}

// GetAliases returns the aliases of the slots that are neither empty nor lost, in slot order.
func (holders *Holders) GetAliases() []ids.NodeAlias { return holders.aliases[:holders.count] }

// GetLostAliases returns the aliases of the lost slots, in slot order.
func (holders *Holders) GetLostAliases() []ids.NodeAlias {
	return holders.aliases[holders.count : holders.count+holders.lostCount]
}

func (holders *Holders) addIfLost(slot Slot) {
	if slot.Lost {
		holders.aliases[holders.count+holders.lostCount] = slot.Alias
		holders.lostCount++
	}
}

// ReadHolders overwrites holders. It is several times faster than GetSlot in a loop, because it
// has no branch on the content of a slot unless the record has a lost one.
func (view View) ReadHolders(holders *Holders) {
	slots := view.getSlots()
	var count, union uint32
	for offset := 0; offset <= slotsSize-slotSize; offset += slotSize {
		word := binary.LittleEndian.Uint32(slots[offset:]) & (lostBit | uint32(MaxAlias))
		holders.aliases[count%uint32(len(holders.aliases))] = ids.NodeAlias(word)
		count += uint32((uint64(word-1) - uint64(MaxAlias)) >> 63) // 1 <= word <= MaxAlias
		union |= word
	}
	holders.count = count
	holders.lostCount = 0
	if union&lostBit != 0 {
		for number := range ids.PieceNumber(ids.TotalPieces) {
			holders.addIfLost(view.GetSlot(number))
		}
	}
}

// ReadHolders overwrites holders.
func (slots *Slots) ReadHolders(holders *Holders) {
	count := uint32(0)
	hasLostSlot := false
	for _, slot := range slots {
		if slot.Lost {
			hasLostSlot = true
			continue
		}
		holders.aliases[count] = slot.Alias
		count += min(uint32(slot.Alias), 1)
	}
	holders.count = count
	holders.lostCount = 0
	if hasLostSlot {
		for _, slot := range slots {
			holders.addIfLost(slot)
		}
	}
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

// IsOnHealthyNode reports whether the slot is healthy or excess.
func (slot Slot) IsOnHealthyNode(table *fleet.Table) bool {
	return !slot.Lost && table.GetFacts(slot.Alias).IsHealthy()
}
