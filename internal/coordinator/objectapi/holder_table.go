package objectapi

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/nimbara/nimbara/internal/auth/order"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
)

// holderTable has what orders and receipts need of each node of one fleet table. A request
// reads 80 random nodes, so its cost is cache and TLB misses, which dense arrays minimize.
// It is immutable, and its slices are indexed by alias.
type holderTable struct {
	nodes   *fleet.Table
	roots   order.RootKeys
	holders []holder
	keys    []holderKey
	// changeEpochs has fleet.Node.ChangedAt.
	changeEpochs []fleet.Epoch
}

// holder is zero for an unknown alias.
type holder struct {
	alias          ids.NodeAlias
	addressVersion uint32
	keyVersion     uint16
	facts          fleet.Facts
}

// holderKey fills two cache lines.
type holderKey struct {
	key    order.PreparedKey
	nodeID ids.NodeID
}

func (table *holderTable) getHolder(alias ids.NodeAlias) holder {
	if int(alias) < len(table.holders) {
		return table.holders[alias]
	}
	return holder{}
}

// getHolders returns the holders of at most ids.TotalPieces aliases. Its loop is short, so that
// the processor overlaps the cache misses.
func getHolders[Alias ~uint32](table *holderTable, aliases []Alias) (holders [ids.TotalPieces]holder) {
	for index, alias := range aliases {
		holders[index] = table.getHolder(ids.NodeAlias(alias))
	}
	return holders
}

// newHolderTable derives only the keys that previous lacks. It shares the array of keys unless
// one of them has changed, so each table may be passed as previous once.
func newHolderTable(nodes *fleet.Table, keyring *order.Keyring, previous *holderTable) *holderTable {
	roots := keyring.GetRootKeys()
	if !maps.Equal(roots, previous.roots) {
		previous = &holderTable{} // After an override, a key version can recur with another root.
	}
	aliasLimit := nodes.GetAliasLimit()
	table := &holderTable{
		nodes:        nodes,
		roots:        roots,
		holders:      make([]holder, aliasLimit),
		keys:         append(previous.keys, make([]holderKey, max(aliasLimit-len(previous.keys), 0))...),
		changeEpochs: make([]fleet.Epoch, aliasLimit),
	}
	sharedKeyCount := len(previous.keys)
	for node := range nodes.AllNodes() {
		alias := node.Alias
		table.holders[alias] = holder{alias, node.AddressVersion, node.KeyVersion, node.Facts}
		table.changeEpochs[alias] = node.ChangedAt
		known := previous.getHolder(alias)
		if known.alias != 0 && known.keyVersion == node.KeyVersion && table.keys[alias].nodeID == node.ID {
			continue
		}
		if int(alias) < sharedKeyCount {
			table.keys = slices.Clone(table.keys)
			sharedKeyCount = 0
		}
		table.keys[alias] = holderKey{key: order.PrepareKey(keyring.GetKey(node.ID, node.KeyVersion)), nodeID: node.ID}
	}
	return table
}

// holderCache builds one holderTable per view of a fleet.Source, on first use.
type holderCache struct {
	source     fleet.Source
	keyring    *order.Keyring
	buildMutex sync.Mutex
	table      atomic.Pointer[holderTable]
}

func newHolderCache(source fleet.Source, keyring *order.Keyring) *holderCache {
	cache := &holderCache{source: source, keyring: keyring}
	cache.table.Store(&holderTable{})
	return cache
}

// getTable returns the table of the source's current view.
func (cache *holderCache) getTable() *holderTable {
	view, _ := cache.source.GetView()
	if table := cache.table.Load(); table.nodes == view.Nodes {
		return table
	}
	cache.buildMutex.Lock()
	defer cache.buildMutex.Unlock()
	view, _ = cache.source.GetView()
	table := cache.table.Load()
	if table.nodes != view.Nodes {
		table = newHolderTable(view.Nodes, cache.keyring, table)
		cache.table.Store(table)
	}
	return table
}
