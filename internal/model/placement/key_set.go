package placement

import "math"

const (
	keySetBits     = 8
	keySetCapacity = 1 << keySetBits
	// maxInlineKeys bounds the load factor, and so the probe length, at 5/8.
	maxInlineKeys = keySetCapacity * 5 / 8
	// fibonacciMultiplier is 2^64 divided by the golden ratio.
	fibonacciMultiplier = 0x9e3779b97f4a7c15
)

// keySet is a multiset with linear probing that stores up to maxInlineKeys
// distinct keys without allocation. Counts saturate at 255. The zero value is
// empty.
type keySet struct {
	keys   [keySetCapacity]uint64
	counts [keySetCapacity]uint8
	// size is the number of distinct keys.
	size     int
	overflow map[uint64]uint8
}

// findIndex returns the index of key, or of the empty cell where it belongs.
func (set *keySet) findIndex(key uint64) uint8 {
	index := uint8(key * fibonacciMultiplier >> (64 - keySetBits))
	for set.counts[index] != 0 && set.keys[index] != key {
		index++
	}
	return index
}

func (set *keySet) getCount(key uint64) int {
	count := set.counts[set.findIndex(key)]
	if count == 0 && set.overflow != nil {
		count = set.overflow[key]
	}
	return int(count)
}

func (set *keySet) add(key uint64) {
	index := set.findIndex(key)
	switch count := set.counts[index]; {
	case count != 0:
		set.counts[index] = min(count, math.MaxUint8-1) + 1
	case set.size < maxInlineKeys:
		set.keys[index] = key
		set.counts[index] = 1
		set.size++
	default:
		if set.overflow == nil {
			set.overflow = map[uint64]uint8{}
		}
		if set.overflow[key] == 0 {
			set.size++
		}
		set.overflow[key] = min(set.overflow[key], math.MaxUint8-1) + 1
	}
}
