package rebuild

import (
	"cmp"
	"slices"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
)

// getSourcePosition returns 20 bits that order the sources of one tier.
func getSourcePosition(alias ids.NodeAlias, seed uint32) uint32 {
	return ((uint32(alias) ^ seed) * 0x9e3779b1) >> 12
}

// ListPreferredSources returns the healthy nodes in the order in which repair reads
// from them if the pool cannot connect to all.
func (worker *Worker) ListPreferredSources() []piecerpc.Node {
	view, _ := worker.Fleet.GetView()
	var aliases []ids.NodeAlias
	for node := range view.Nodes.AllNodes() {
		if node.Facts.IsHealthy() {
			aliases = append(aliases, node.Alias)
		}
	}
	slices.SortFunc(aliases, func(left, right ids.NodeAlias) int {
		return cmp.Compare(getSourcePosition(left, worker.sourceSeed), getSourcePosition(right, worker.sourceSeed))
	})
	sources := make([]piecerpc.Node, len(aliases))
	for index, alias := range aliases {
		node := view.Nodes.GetNode(alias)
		sources[index] = piecerpc.Node{ID: node.ID, Address: node.Address}
	}
	return sources
}
