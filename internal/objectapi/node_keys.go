package objectapi

import (
	"sync/atomic"

	"github.com/nimbara/nimbara/internal/fleet"
	"github.com/nimbara/nimbara/internal/ids"
	"github.com/nimbara/nimbara/internal/order"
)

// nodeKeyCache holds the current order key of each node, indexed by alias, which is
// never reused. A request needs the keys of 80 random nodes, so its cost is cache misses.
// Unlike the keyring's, these lookups take no lock, which lets the processor overlap
// their misses; journal/coordinator-scale.md has the gain.
type nodeKeyCache struct {
	keyring *order.Keyring
	entries atomic.Pointer[[]atomic.Pointer[nodeKey]]
}

type nodeKey struct {
	version uint16
	key     order.Key
}

func newNodeKeyCache(keyring *order.Keyring) *nodeKeyCache {
	cache := &nodeKeyCache{keyring: keyring}
	cache.entries.Store(new([]atomic.Pointer[nodeKey]))
	return cache
}

// gatherKeys sets keys[index] to the key of nodes[index] at its KeyVersion. It skips
// a nil node.
func (cache *nodeKeyCache) gatherKeys(nodes []*fleet.Node, keys *[ids.TotalPieces]order.Key) {
	entries := *cache.entries.Load()
	for index, node := range nodes {
		if node == nil {
			continue
		}
		if int(node.Alias) >= len(entries) {
			// Entries that a concurrent call stores in the old slice are derived again.
			grown := make([]atomic.Pointer[nodeKey], 2*int(node.Alias))
			cache.entries.Store(&grown)
			entries = grown
		}
		entry := entries[node.Alias].Load()
		if entry == nil || entry.version != node.KeyVersion {
			entry = &nodeKey{node.KeyVersion, cache.keyring.GetKey(node.ID, node.KeyVersion)}
			entries[node.Alias].Store(entry)
		}
		keys[index] = entry.key
	}
}
