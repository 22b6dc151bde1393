// Package multiset counts a few hundred integer keys without allocation.
package multiset

const (
	indexBits = 8
	capacity  = 1 << indexBits
	// maxInlineKeys bounds the load factor, and so the probe length, at 5/8.
	maxInlineKeys = capacity * 5 / 8
	// fibonacciMultiplier is 2^64 divided by the golden ratio.
	fibonacciMultiplier = 0x9e3779b97f4a7c15
	// MaxCount is the count at which a key saturates.
	MaxCount = 254
)

// Multiset is a hash table with linear probing. Its zero value is empty.
type Multiset struct {
	keys [capacity]uint64
	// cells has the count of each key plus 1, or 0 for an unused index. A key keeps its index at a count of 0.
	cells       [capacity]uint8
	inlineCount int
	overflow    map[uint64]int
}

// findIndex returns the index of key, or of the unused cell where it belongs.
func (set *Multiset) findIndex(key uint64) uint8 {
	index := uint8(key * fibonacciMultiplier >> (64 - indexBits))
	for set.cells[index] != 0 && set.keys[index] != key {
		index++
	}
	return index
}

// GetCount returns the number of occurrences of key.
func (set *Multiset) GetCount(key uint64) int {
	if cell := set.cells[set.findIndex(key)]; cell != 0 {
		return int(cell) - 1
	}
	if set.overflow == nil {
		return 0
	}
	return set.overflow[key]
}

// Add adds one occurrence of key, and returns its previous count.
func (set *Multiset) Add(key uint64) (previousCount int) {
	index := set.findIndex(key)
	switch cell := set.cells[index]; {
	case cell != 0:
		previousCount = int(cell) - 1
		set.cells[index] = min(cell, MaxCount) + 1
	case set.inlineCount < maxInlineKeys:
		set.keys[index] = key
		set.cells[index] = 2
		set.inlineCount++
	default:
		if set.overflow == nil {
			set.overflow = map[uint64]int{}
		}
		previousCount = set.overflow[key]
		set.overflow[key] = min(previousCount+1, MaxCount)
	}
	return previousCount
}

// Remove removes one occurrence of key, which must have one, and returns its previous count.
func (set *Multiset) Remove(key uint64) (previousCount int) {
	index := set.findIndex(key)
	if set.cells[index] != 0 {
		set.cells[index]--
		return int(set.cells[index])
	}
	previousCount = set.overflow[key]
	set.overflow[key]--
	return previousCount
}
