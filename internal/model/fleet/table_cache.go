package fleet

import (
	"slices"
	"sync"
)

// cachedTransitionCount covers several seconds of a mass failure, which has 5 epochs a second.
const cachedTransitionCount = 32

// TableCache makes the holders of equal tables share one. The shards of a coordinator each
// apply the same changes, and a table of 20,000 nodes has 2 MB. The zero value is empty, and
// it is safe for concurrent use.
type TableCache struct {
	mutex sync.Mutex
	// transitions is ordered from the oldest to the newest.
	transitions []transition
}

// transition is one call of Table.WithChanges.
type transition struct {
	base    *Table
	changes []Node
	result  *Table
}

// ApplyChanges returns a table that equals base.WithChanges(epoch, changes). It retains changes.
func (cache *TableCache) ApplyChanges(base *Table, epoch Epoch, changes []Node) *Table {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	for _, cached := range cache.transitions {
		if cached.base == base && cached.result.epoch == epoch && slices.Equal(cached.changes, changes) {
			return cached.result
		}
	}
	result := base.WithChanges(epoch, changes)
	// A holder that has skipped an epoch or loaded its table reaches the same content from another base.
	equalIndex := slices.IndexFunc(cache.transitions, func(cached transition) bool {
		return cached.result.isEqualTo(result)
	})
	if equalIndex >= 0 {
		result = cache.transitions[equalIndex].result
		cache.transitions = slices.Delete(cache.transitions, equalIndex, equalIndex+1)
	}
	if len(cache.transitions) == cachedTransitionCount {
		cache.transitions = slices.Delete(cache.transitions, 0, 1)
	}
	cache.transitions = append(cache.transitions, transition{base: base, changes: changes, result: result})
	return result
}

func (table *Table) isEqualTo(other *Table) bool {
	arePagesEqual := func(left, right *page) bool { return left == right || *left == *right }
	return table.epoch == other.epoch && slices.EqualFunc(table.pages, other.pages, arePagesEqual)
}
