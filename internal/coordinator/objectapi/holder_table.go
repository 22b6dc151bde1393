package objectapi

import (
	"cmp"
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
// It is immutable.
type holderTable struct {
	nodes *fleet.Table
	roots order.RootKeys
	// pages is indexed by alias / holderPageSize. Successive tables share their unchanged pages.
	pages []*holderPage
}

// holderPageSize makes a changed node copy 39 kB, and keeps the list of pages in the first-level cache.
const holderPageSize = 256

// holderPage has arrays that are indexed by alias % holderPageSize.
type holderPage struct {
	keys    [holderPageSize]holderKey
	holders [holderPageSize]holder
	// changeEpochs has an epoch from which a shard evaluates a commit by the current state of the node.
	changeEpochs [holderPageSize]fleet.Epoch
}

var emptyHolderPage = &holderPage{}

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
	if index := int(alias / holderPageSize); index < len(table.pages) {
		return table.pages[index].holders[alias%holderPageSize]
	}
	return holder{}
}

// getKey requires a known alias.
func (table *holderTable) getKey(alias ids.NodeAlias) *holderKey {
	return &table.pages[alias/holderPageSize].keys[alias%holderPageSize]
}

// getChangeEpoch requires a known alias.
func (table *holderTable) getChangeEpoch(alias ids.NodeAlias) fleet.Epoch {
	return table.pages[alias/holderPageSize].changeEpochs[alias%holderPageSize]
}

// getHolders returns the holders of at most ids.TotalPieces aliases. Its loop is short, so that
// the processor overlaps the cache misses.
func getHolders[Alias ~uint32](table *holderTable, aliases []Alias) (holders [ids.TotalPieces]holder) {
	for index, alias := range aliases {
		holders[index] = table.getHolder(ids.NodeAlias(alias))
	}
	return holders
}

// newHolderTable copies only the pages of previous in which a node has changed.
func newHolderTable(nodes *fleet.Table, keyring *order.Keyring, previous *holderTable) *holderTable {
	roots := keyring.GetRootKeys()
	if !maps.Equal(roots, previous.roots) {
		previous = &holderTable{nodes: &fleet.Table{}} // After an override, a key version can recur with another root.
	}
	table := &holderTable{nodes: nodes, roots: roots, pages: slices.Clone(previous.pages)}
	var copiedPage *holderPage
	for before, after := range previous.nodes.AllDifferences(nodes) {
		alias := cmp.Or(after, before).Alias
		for len(table.pages) <= int(alias/holderPageSize) {
			table.pages = append(table.pages, emptyHolderPage)
		}
		if page := table.pages[alias/holderPageSize]; page != copiedPage {
			copiedPage = new(*page)
			table.pages[alias/holderPageSize] = copiedPage
		}
		index := alias % holderPageSize
		if after == nil {
			copiedPage.holders[index] = holder{}
			continue
		}
		copiedPage.holders[index] = holder{alias, after.AddressVersion, after.KeyVersion, after.Facts}
		if before == nil || affectsCommits(before, after) {
			copiedPage.changeEpochs[index] = after.ChangedAt
		}
		if before == nil || before.KeyVersion != after.KeyVersion || before.ID != after.ID {
			copiedPage.keys[index] = holderKey{key: order.PrepareKey(keyring.GetKey(after.ID, after.KeyVersion)), nodeID: after.ID}
		}
	}
	return table
}

// affectsCommits is false for the frequent changes of a node's space, since a receipt proves that it had room.
func affectsCommits(before, after *fleet.Node) bool {
	return before.Facts|fleet.Full != after.Facts|fleet.Full || before.ID != after.ID ||
		before.Region != after.Region || before.Subnet != after.Subnet || before.Owner != after.Owner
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
	cache.table.Store(&holderTable{nodes: &fleet.Table{}})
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
