package checker

import (
	"hash/maphash"

	"github.com/nimbara/nimbara/internal/model/ids"
)

const minRowMapSlotCount = 16

// rowMap finds the rows of a healthTable by their segment IDs. It is a hash table with linear probing that leaves the
// keys in the rows, so an operation reads one cache line of it. It is not safe for concurrent use.
type rowMap struct {
	seed maphash.Seed
	// len(slots) is a power of two, and at least twice rowCount. No empty slot lies between an entry and its home slot,
	// whose index is the low bits of its hash.
	slots    []rowMapSlot
	rowCount int
}

// rowMapSlot is empty if hash is 0.
type rowMapSlot struct {
	hash  idHash
	index rowIndex
}

// idHash has its highest bit set.
type idHash uint32

func newRowMap() rowMap {
	return rowMap{seed: maphash.MakeSeed(), slots: make([]rowMapSlot, minRowMapSlotCount)}
}

func (rows *rowMap) hashID(id ids.SegmentID) idHash {
	return idHash(maphash.Comparable(rows.seed, id)) | 1<<31
}

func (rows *rowMap) getMask() idHash { return idHash(len(rows.slots) - 1) }

// findRow returns the row of hash for which hasID holds.
func (rows *rowMap) findRow(hash idHash, hasID func(rowIndex) bool) (index rowIndex, found bool) {
	mask := rows.getMask()
	for position := hash & mask; rows.slots[position].hash != 0; position = (position + 1) & mask {
		if slot := rows.slots[position]; slot.hash == hash && hasID(slot.index) {
			return slot.index, true
		}
	}
	return 0, false
}

// insertRow requires an index that the map does not have.
func (rows *rowMap) insertRow(hash idHash, index rowIndex) {
	rows.rowCount++
	if previous := rows.slots; 2*rows.rowCount > len(previous) {
		rows.slots = make([]rowMapSlot, 2*len(previous))
		for _, slot := range previous {
			if slot.hash != 0 {
				rows.storeSlot(slot)
			}
		}
	}
	rows.storeSlot(rowMapSlot{hash, index})
}

func (rows *rowMap) storeSlot(slot rowMapSlot) {
	mask := rows.getMask()
	position := slot.hash & mask
	for rows.slots[position].hash != 0 {
		position = (position + 1) & mask
	}
	rows.slots[position] = slot
}

// deleteRow requires the arguments of an insertRow that it has not undone yet.
func (rows *rowMap) deleteRow(hash idHash, index rowIndex) {
	mask := rows.getMask()
	emptied := hash & mask
	for rows.slots[emptied] != (rowMapSlot{hash, index}) {
		emptied = (emptied + 1) & mask
	}
	for position := (emptied + 1) & mask; rows.slots[position].hash != 0; position = (position + 1) & mask {
		// An entry moves back unless that would put it before its home slot.
		if slot := rows.slots[position]; (position-slot.hash)&mask >= (position-emptied)&mask {
			rows.slots[emptied] = slot
			emptied = position
		}
	}
	rows.slots[emptied] = rowMapSlot{}
	rows.rowCount--
}
