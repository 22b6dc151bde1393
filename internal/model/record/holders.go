package record

import (
	"encoding/binary"

	"github.com/nimbara/nimbara/internal/model/ids"
)

// Holders lists the holders of one record. A scan reuses it for every row.
type Holders struct {
	aliases aliasBuffer
	count   uint32
	// HasLostSlot reports whether the record has a lost slot.
	HasLostSlot bool
}

// aliasBuffer has a length that is a power of two, so that an index needs no bounds
// check, and that leaves room for a vector store after the last alias.
type aliasBuffer [128]ids.NodeAlias

// GetAliases returns the aliases of the slots that are neither empty nor lost, in slot order.
func (holders *Holders) GetAliases() []ids.NodeAlias { return holders.aliases[:holders.count] }

// ReadHolders overwrites holders. It is several times faster than GetSlot in a loop.
func (view View) ReadHolders(holders *Holders) {
	holders.count, holders.HasLostSlot = compactSlots(view.getSlots(), &holders.aliases)
}

// compactSlotsGeneric has no branch on the content of slots.
func compactSlotsGeneric(slots *[slotsSize]byte, aliases *aliasBuffer) (count uint32, hasLostSlot bool) {
	var union uint32
	for offset := 0; offset <= slotsSize-slotSize; offset += slotSize {
		word := binary.LittleEndian.Uint32(slots[offset:]) & (lostBit | uint32(MaxAlias))
		aliases[count%uint32(len(aliases))] = ids.NodeAlias(word)
		count += uint32((uint64(word-1) - uint64(MaxAlias)) >> 63) // 1 <= word <= MaxAlias
		union |= word
	}
	return count, union&lostBit != 0
}
