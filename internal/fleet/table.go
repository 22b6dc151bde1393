// Package fleet describes the storage nodes as the control group last recorded
// them: identity, location and facts, versioned by the fleet epoch.
package fleet

import (
	"iter"

	"github.com/nimbara/nimbara/internal/ids"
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

// Node is one row of a Table.
type Node struct {
	Alias   ids.NodeAlias
	ID      ids.NodeID
	Address string
	// AddressVersion increases when Address changes, which invalidates the
	// address caches of clients.
	AddressVersion uint32
	// KeyVersion selects the node's current order key.
	KeyVersion uint16
	Region     RegionID
	Subnet     SubnetID
	Facts      Facts
	// ChangedAt is the epoch of the last change to this row.
	ChangedAt Epoch
}

// Table is an immutable set of nodes. The zero value is the empty table at
// epoch 0.
type Table struct {
	epoch Epoch
	// nodes is indexed by alias; an unknown alias has nil.
	nodes []*Node
}

// GetEpoch returns the epoch of the last change in the table.
func (table *Table) GetEpoch() Epoch { return table.epoch }

// GetAliasLimit returns a number above every alias, for sizing arrays.
func (table *Table) GetAliasLimit() int { return len(table.nodes) }

// GetNode returns the node with alias, or nil. The caller must not modify it.
func (table *Table) GetNode(alias ids.NodeAlias) *Node {
	if int(alias) >= len(table.nodes) {
		return nil
	}
	return table.nodes[alias]
}

// GetFacts returns the facts of alias. An unknown alias, including that of an
// empty slot, is neither healthy nor reachable.
func (table *Table) GetFacts(alias ids.NodeAlias) Facts {
	if node := table.GetNode(alias); node != nil {
		return node.Facts
	}
	return Offline | OfflineBeyondGrace
}

// AllNodes iterates in alias order.
func (table *Table) AllNodes() iter.Seq[*Node] {
	return func(yield func(*Node) bool) {
		for _, node := range table.nodes {
			if node != nil && !yield(node) {
				return
			}
		}
	}
}

// ListChanges returns the rows that changed after epoch since.
func (table *Table) ListChanges(since Epoch) []Node {
	var changes []Node
	for node := range table.AllNodes() {
		if node.ChangedAt > since {
			changes = append(changes, *node)
		}
	}
	return changes
}

// WithChanges returns a copy of the table at epoch, with changes applied.
func (table *Table) WithChanges(epoch Epoch, changes []Node) *Table {
	limit := len(table.nodes)
	for index := range changes {
		limit = max(limit, int(changes[index].Alias)+1)
	}
	nodes := make([]*Node, limit)
	copy(nodes, table.nodes)
	for _, node := range changes {
		nodes[node.Alias] = &node
	}
	return &Table{epoch: epoch, nodes: nodes}
}
