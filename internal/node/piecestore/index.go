package piecestore

import (
	"hash/maphash"
	"math/bits"
	"slices"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/ids"
)

type logNumber uint32

type location struct {
	log    logNumber
	offset uint32
}

// entry is the 40-byte index entry of one piece. It has no pointers, so the
// garbage collector does not scan the index.
type entry struct {
	segment        ids.SegmentID
	commitDeadline clustertime.Time
	location       location
	// sizeAndNumber is the record size shifted left by 8, plus the piece number.
	sizeAndNumber uint32
	// trashEpoch is 0 for a live piece, else 1 plus an index of trashTimes.
	trashEpoch uint32
}

func newEntry(id ids.PieceID, at location, recordSize int, commitDeadline clustertime.Time) entry {
	return entry{
		segment:        id.Segment,
		commitDeadline: commitDeadline,
		location:       at,
		sizeAndNumber:  uint32(recordSize)<<8 | uint32(id.Number),
	}
}

func (e *entry) getID() ids.PieceID {
	return ids.PieceID{Segment: e.segment, Number: ids.PieceNumber(e.sizeAndNumber)}
}

func (e *entry) getRecordSize() int64 { return int64(e.sizeAndNumber >> 8) }

func (e *entry) getRange() byteRange {
	start := int64(e.location.offset)
	return byteRange{start: start, end: start + e.getRecordSize()}
}

const (
	// chunkLength keeps the unused part of an index below 3 KB.
	chunkLength  = 64
	minSlotCount = 16
)

// pieceIndex is a hash table of about 50 bytes a piece; a map takes 73 to 117
// (journal/piece-store.md). The entries are dense, in chunks that are never
// copied. Only the 4-byte slots are sparse, and they are probed linearly.
type pieceIndex struct {
	chunks []*[chunkLength]entry
	count  int
	// stagedCount entries follow the first count, and have no slot. Only recovery stages any.
	stagedCount int
	// slots has a power of two as its length, and at most 3/4 are in use. The bits
	// below that length hold 0, or 1 plus the position of an entry. The other bits
	// hold a tag from the hash, which saves a cache miss for most collisions.
	slots []uint32
}

// hashSeed is random, so that clients cannot construct long probe sequences.
var hashSeed = maphash.MakeSeed()

func (index *pieceIndex) getEntry(position int) *entry {
	return &index.chunks[position/chunkLength][position%chunkLength]
}

func (index *pieceIndex) getMask() uint32 { return uint32(len(index.slots) - 1) }

func (index *pieceIndex) getSlotEntry(slot uint32) *entry {
	return index.getEntry(int(index.slots[slot]&index.getMask()) - 1)
}

func (index *pieceIndex) hashPiece(id ids.PieceID) (homeSlot, tag uint32) {
	hash := uint32(maphash.Comparable(hashSeed, id))
	return hash & index.getMask(), hash &^ index.getMask()
}

// findSlot returns the slot of id, or the empty slot at which it would be inserted.
func (index *pieceIndex) findSlot(id ids.PieceID) (slot, tag uint32) {
	mask := index.getMask()
	slot, tag = index.hashPiece(id)
	for index.slots[slot] != 0 && (index.slots[slot]&^mask != tag || index.getSlotEntry(slot).getID() != id) {
		slot = (slot + 1) & mask
	}
	return slot, tag
}

// findEntry returns the entry of id, or nil. It is valid until the next removal.
func (index *pieceIndex) findEntry(id ids.PieceID) *entry {
	if index.count == 0 {
		return nil
	}
	if slot, _ := index.findSlot(id); index.slots[slot] != 0 {
		return index.getSlotEntry(slot)
	}
	return nil
}

// setEntry inserts or replaces an entry, and returns the replaced one.
func (index *pieceIndex) setEntry(value entry) (previous entry, replaced bool) {
	if index.count >= len(index.slots)/4*3 {
		index.resizeSlots(max(2*len(index.slots), minSlotCount))
	}
	slot, tag := index.findSlot(value.getID())
	replaced = index.slots[slot] != 0
	if !replaced {
		index.reserveEntry(index.count)
		index.count++
		index.slots[slot] = tag | uint32(index.count)
	}
	target := index.getSlotEntry(slot)
	previous = *target
	*target = value
	return previous, replaced
}

func (index *pieceIndex) reserveEntry(position int) *entry {
	if position == len(index.chunks)*chunkLength {
		index.chunks = append(index.chunks, new([chunkLength]entry))
	}
	return index.getEntry(position)
}

// stageEntry defers a setEntry until insertStagedEntries, which must precede any other call.
func (index *pieceIndex) stageEntry(value entry) {
	*index.reserveEntry(index.count + index.stagedCount) = value
	index.stagedCount++
}

// insertStagedEntries sizes the slots once, and fills them while they are in the CPU cache.
func (index *pieceIndex) insertStagedEntries(handleReplacement func(previous, value entry)) {
	end := index.count + index.stagedCount
	if end > len(index.slots)/4*3 {
		index.resizeSlots(max(1<<bits.Len(uint(end*4/3)), minSlotCount))
	}
	// setEntry writes at or before position.
	for position := index.count; position < end; position++ {
		value := *index.getEntry(position)
		if previous, isReplaced := index.setEntry(value); isReplaced {
			handleReplacement(previous, value)
		}
	}
	index.stagedCount = 0
	chunkCount := (index.count + chunkLength - 1) / chunkLength
	index.chunks = slices.Delete(index.chunks, chunkCount, len(index.chunks))
}

func (index *pieceIndex) resizeSlots(slotCount int) {
	index.slots = make([]uint32, slotCount)
	for position := range index.count {
		slot, tag := index.findSlot(index.getEntry(position).getID())
		index.slots[slot] = tag | uint32(position+1)
	}
}

// removeEntry removes id, which must be present, and moves the last entry into its
// position. An iteration in descending order therefore skips no entry.
func (index *pieceIndex) removeEntry(id ids.PieceID) {
	mask := index.getMask()
	vacant, _ := index.findSlot(id)
	reference := index.slots[vacant] & mask
	for slot := (vacant + 1) & mask; index.slots[slot] != 0; slot = (slot + 1) & mask {
		home, _ := index.hashPiece(index.getSlotEntry(slot).getID())
		if (slot-home)&mask >= (slot-vacant)&mask {
			index.slots[vacant] = index.slots[slot]
			vacant = slot
		}
	}
	index.slots[vacant] = 0

	if last := index.getEntry(index.count - 1); int(reference) != index.count {
		slot, tag := index.findSlot(last.getID())
		index.slots[slot] = tag | reference
		*index.getEntry(int(reference - 1)) = *last
	}
	index.count--
	if lastChunk := len(index.chunks) - 1; index.count == lastChunk*chunkLength {
		index.chunks[lastChunk] = nil
		index.chunks = index.chunks[:lastChunk]
	}
	if len(index.slots) > minSlotCount && index.count < len(index.slots)/4 {
		index.resizeSlots(len(index.slots) / 2)
	}
}
