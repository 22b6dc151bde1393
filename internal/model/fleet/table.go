// Package fleet describes the storage nodes as the control group last recorded
// them: identity, location and facts, versioned by the fleet epoch.
package fleet

import (
	"iter"
	"slices"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/ids"
)

type (
	// Epoch counts the changes to the fleet and to the settings in the control
	// group.
	Epoch uint64
	// RegionID is the small integer that the control group assigns to a region name.
	RegionID uint16
	// SubnetID is equal for two nodes exactly if placement treats them as one
	// subnet.
	SubnetID uint64
)

// Node is one row of a Table. The fields that every request reads are adjacent.
type Node struct {
	Alias ids.NodeAlias
	// AddressVersion increases when Address changes, which invalidates the
	// address caches of clients.
	AddressVersion uint32
	// KeyVersion selects the node's current order key.
	KeyVersion uint16
	Region     RegionID
	Facts      Facts
	Subnet     SubnetID
	Owner      OwnerID
	// ChangedAt is the epoch of the last change to this row.
	ChangedAt Epoch
	ID        ids.NodeID
	Address   string
	// Space is within about 1% of the allocation of the node's last report.
	Space Space
	// KeyRotatedAt is the control time of the last rotation of the node's own key, or 0.
	KeyRotatedAt clustertime.Time
}

// pageSize balances the two parts of a table that a change copies: one page, and the
// list of pages, which has 1,563 elements for 100,000 nodes.
const pageSize = 64

// page holds the nodes of pageSize consecutive aliases. They are stored by value, because
// a request reads 80 random nodes and separate objects would each miss the TLB.
type page struct {
	// knownMask has bit i set if nodes[i] is a node.
	knownMask uint64
	// facts and subnets repeat those fields of nodes in a tenth of the cache lines. An alias without a node has unknownFacts.
	facts   [pageSize]Facts
	subnets [pageSize]SubnetID
	nodes   [pageSize]Node
	// changedAt is at least the ChangedAt of every node.
	changedAt Epoch
}

func (p *page) getNode(index uint) *Node {
	if p.knownMask&(1<<index) == 0 {
		return nil
	}
	return &p.nodes[index]
}

// emptyPage is shared by all ranges of aliases without a node.
var emptyPage = &page{facts: [pageSize]Facts(slices.Repeat([]Facts{unknownFacts}, pageSize))}

const unknownFacts = Offline | OfflineBeyondGrace

// Table is an immutable set of nodes. The zero value is the empty table at
// epoch 0. Successive tables share their unchanged pages.
type Table struct {
	epoch      Epoch
	aliasLimit int
	// pages is indexed by alias / pageSize, and has no nil.
	pages []*page
	// digest is the sum of hashNode over the nodes.
	digest uint64
}

// GetEpoch returns the epoch of the last change in the table.
func (table *Table) GetEpoch() Epoch { return table.epoch }

// GetAliasLimit returns a number above every alias, for sizing arrays.
func (table *Table) GetAliasLimit() int { return table.aliasLimit }

// GetNode returns the node with alias, or nil. The caller must not modify it.
func (table *Table) GetNode(alias ids.NodeAlias) *Node {
	if index := int(alias / pageSize); index < len(table.pages) {
		return table.pages[index].getNode(uint(alias % pageSize))
	}
	return nil
}

// GetFacts returns the facts of alias. An unknown alias, including that of an
// empty slot, is neither healthy nor reachable.
func (table *Table) GetFacts(alias ids.NodeAlias) Facts {
	return table.getPage(int(alias / pageSize)).facts[alias%pageSize]
}

// GetSubnet returns Node.Subnet of alias, or 0 for an unknown one.
func (table *Table) GetSubnet(alias ids.NodeAlias) SubnetID {
	return table.getPage(int(alias / pageSize)).subnets[alias%pageSize]
}

// LoadRowFacts sets facts[index] to GetFacts(aliases[index]). It reads them from the nodes' rows in one short loop, so
// that the processor overlaps the cache misses of a caller that needs those rows next.
func (table *Table) LoadRowFacts(facts []Facts, aliases []ids.NodeAlias) {
	for index, alias := range aliases {
		facts[index] = unknownFacts
		if node := table.GetNode(alias); node != nil {
			facts[index] = node.Facts
		}
	}
}

// AllNodes iterates in alias order.
func (table *Table) AllNodes() iter.Seq[*Node] {
	return func(yield func(*Node) bool) {
		for _, page := range table.pages {
			for index := range uint(pageSize) {
				if node := page.getNode(index); node != nil && !yield(node) {
					return
				}
			}
		}
	}
}

// ListChanges returns the rows that changed after epoch since.
func (table *Table) ListChanges(since Epoch) []Node {
	var changes []Node
	for _, page := range table.pages {
		if page.changedAt <= since {
			continue
		}
		for index := range uint(pageSize) {
			if node := page.getNode(index); node != nil && node.ChangedAt > since {
				changes = append(changes, *node)
			}
		}
	}
	return changes
}

// WithChanges returns a copy of the table at epoch, with changes applied.
func (table *Table) WithChanges(epoch Epoch, changes []Node) *Table {
	next := &Table{epoch: epoch, aliasLimit: table.aliasLimit, pages: slices.Clone(table.pages), digest: table.digest}
	for _, node := range changes {
		next.digest += hashNode(&node) - hashNode(next.GetNode(node.Alias))
		next.aliasLimit = max(next.aliasLimit, int(node.Alias)+1)
		index := int(node.Alias / pageSize)
		for len(next.pages) <= index {
			next.pages = append(next.pages, emptyPage)
		}
		target := next.pages[index]
		if isShared := target == emptyPage || index < len(table.pages) && target == table.pages[index]; isShared {
			target = new(*target)
			next.pages[index] = target
		}
		target.nodes[node.Alias%pageSize] = node
		target.facts[node.Alias%pageSize] = node.Facts
		target.subnets[node.Alias%pageSize] = node.Subnet
		target.changedAt = max(target.changedAt, node.ChangedAt)
		target.knownMask |= 1 << (node.Alias % pageSize)
	}
	return next
}

// AllDifferences iterates in alias order over the rows that differ between table and later. A row is nil in the table
// that lacks it. It skips the pages that both share.
func (table *Table) AllDifferences(later *Table) iter.Seq2[*Node, *Node] {
	return func(yield func(before, after *Node) bool) {
		for pageIndex := range max(len(table.pages), len(later.pages)) {
			pageBefore := table.getPage(pageIndex)
			pageAfter := later.getPage(pageIndex)
			if pageBefore == pageAfter {
				continue
			}
			for index := range uint(pageSize) {
				before := pageBefore.getNode(index)
				after := pageAfter.getNode(index)
				isEqual := before == after || (before != nil && after != nil && *before == *after)
				if !isEqual && !yield(before, after) {
					return
				}
			}
		}
	}
}

func (table *Table) getPage(index int) *page {
	if index < len(table.pages) {
		return table.pages[index]
	}
	return emptyPage
}
