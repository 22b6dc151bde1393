package objectapi

import (
	"sync/atomic"

	"github.com/nimbara/nimbara/internal/auth/order"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
)

// keysPerPage makes a keyPage, which each new key copies, about 2 KiB.
const keysPerPage = 64

// nodeKeyCache holds the current order key of each node, indexed by alias, which is
// never reused. A request needs the keys of 80 random nodes, so its cost is cache misses.
// Unlike the keyring's, these lookups take no lock, which lets the processor overlap
// their misses; journal/coordinator-scale.md has the gain. A key that loses a race with
// another update is derived again.
type nodeKeyCache struct {
	keyring *order.Keyring
	pages   atomic.Pointer[[]atomic.Pointer[keyPage]]
}

// keyPage is immutable once it is published.
type keyPage [keysPerPage]nodeKey

type nodeKey struct {
	isDerived bool
	version   uint16
	key       order.Key
}

func newNodeKeyCache(keyring *order.Keyring) *nodeKeyCache {
	cache := &nodeKeyCache{keyring: keyring}
	cache.pages.Store(new([]atomic.Pointer[keyPage]))
	return cache
}

// appendKeys appends the key of each node at its KeyVersion.
func (cache *nodeKeyCache) appendKeys(keys order.Keys, nodes []*fleet.Node) order.Keys {
	pages := *cache.pages.Load()
	for _, node := range nodes {
		pageIndex, offset := int(node.Alias/keysPerPage), node.Alias%keysPerPage
		if pageIndex >= len(pages) {
			grown := make([]atomic.Pointer[keyPage], 2*pageIndex+1)
			cache.pages.Store(&grown)
			pages = grown
		}
		page := pages[pageIndex].Load()
		if page == nil || !page[offset].isDerived || page[offset].version != node.KeyVersion {
			page = page.withKey(offset, nodeKey{isDerived: true, version: node.KeyVersion, key: cache.keyring.GetKey(node.ID, node.KeyVersion)})
			pages[pageIndex].Store(page)
		}
		keys = append(keys, page[offset].key)
	}
	return keys
}

// withKey returns a copy of page, which may be nil, with key at offset.
func (page *keyPage) withKey(offset ids.NodeAlias, key nodeKey) *keyPage {
	updated := new(keyPage)
	if page != nil {
		*updated = *page
	}
	updated[offset] = key
	return updated
}
