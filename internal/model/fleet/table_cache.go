package fleet

import (
	"hash/maphash"
	"slices"
	"sync"
)

// cachedTableCount covers several seconds of a mass failure, which has 5 epochs a second.
const cachedTableCount = 32

// nodeSeed is random, so two different tables have the same digest with a probability of 2^-64.
var nodeSeed = maphash.MakeSeed()

func hashNode(node *Node) uint64 {
	if node == nil {
		return 0
	}
	return maphash.Comparable(nodeSeed, *node)
}

// TableCache makes the holders of equal tables share one. The shards of a coordinator reach the
// same tables by different deltas, and a table of 20,000 nodes has 2 MB. The zero value is empty, and
// it is safe for concurrent use.
type TableCache struct {
	mutex sync.Mutex
	// tables is ordered from the oldest to the newest.
	tables []*Table
}

// ApplyChanges returns a table with the nodes of base.WithChanges(epoch, changes). If that is cached, the cost
// depends only on the number of changes.
func (cache *TableCache) ApplyChanges(base *Table, epoch Epoch, changes []Node) *Table {
	digest := base.digest
	for index := range changes {
		if index > 0 && changes[index].Alias <= changes[index-1].Alias {
			return base.WithChanges(epoch, changes) // A repeated alias would falsify the digest.
		}
		digest += hashNode(&changes[index]) - hashNode(base.GetNode(changes[index].Alias))
	}
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	for _, cached := range cache.tables {
		if cached.epoch == epoch && cached.digest == digest {
			return cached
		}
	}
	if len(cache.tables) == cachedTableCount {
		cache.tables = slices.Delete(cache.tables, 0, 1)
	}
	result := base.WithChanges(epoch, changes)
	cache.tables = append(cache.tables, result)
	return result
}
