package placement

import (
	"math/rand/v2"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
)

// Request describes the nodes that one segment needs.
type Request struct {
	// Count is the number of nodes to select, at most ids.TotalPieces.
	Count int
	// Holders names the slots that are not lost. Healthy holders count toward their
	// subnet and region. Alias 0 is ignored.
	Holders []ids.NodeAlias
	// Excluded nodes are not selected and count toward nothing: the holders of lost
	// slots, and nodes that failed an earlier attempt.
	Excluded []ids.NodeAlias
}

// Selector selects nodes from one fleet view. It is immutable and safe for
// concurrent use.
type Selector struct {
	view  fleet.View
	rules Rules
	nodes []*fleet.Node
	// unvettedShare is the expected fraction of unvetted nodes in a selection.
	unvettedShare    float64
	vetted, unvetted pool
	// parent is the selector of the whole fleet if this one is a subset.
	parent *Selector
}

// NewSelector returns a selector over all selectable nodes of view.
func NewSelector(view fleet.View) *Selector {
	nodes := make([]*fleet.Node, 0, view.Nodes.GetAliasLimit())
	for node := range view.Nodes.AllNodes() {
		if node.Facts.IsSelectable() {
			nodes = append(nodes, node)
		}
	}
	return buildSelector(view, NewRules(view), nodes)
}

func buildSelector(view fleet.View, rules Rules, nodes []*fleet.Node) *Selector {
	var vetted, unvetted []*fleet.Node
	for _, node := range nodes {
		if node.Facts.HasAny(fleet.Unvetted) {
			unvetted = append(unvetted, node)
		} else {
			vetted = append(vetted, node)
		}
	}
	selector := &Selector{view: view, rules: rules, nodes: nodes, vetted: newPool(vetted, rules), unvetted: newPool(unvetted, rules)}
	// The share is also limited to the unvetted fraction of the fleet. Otherwise a
	// single new node would receive a piece of every segment.
	unvettedCount := selector.unvetted.getGroupCount()
	unvettedFraction := float64(unvettedCount) / float64(max(unvettedCount+selector.vetted.getGroupCount(), 1))
	selector.unvettedShare = min(settings.PlacementUnvettedShare.Get(view.Settings), unvettedFraction)
	return selector
}

// GetView returns the view that the selector was built from.
func (selector *Selector) GetView() fleet.View { return selector.view }

// GetRules returns the rules that every selection satisfies.
func (selector *Selector) GetRules() Rules { return selector.rules }

// GetNodeCount returns the number of selectable nodes, or the size of a subset.
func (selector *Selector) GetNodeCount() int { return len(selector.nodes) }

// SelectNodes returns request.Count nodes in random order, or fewer if no other
// node of the fleet has room. The caller must not modify the nodes.
func (selector *Selector) SelectNodes(request Request, random *rand.Rand) []*fleet.Node {
	occupancy := selector.rules.NewOccupancy()
	for _, alias := range request.Holders {
		occupancy.AddSlot(selector.view.Nodes, alias, false)
	}
	for _, alias := range request.Excluded {
		occupancy.AddSlot(selector.view.Nodes, alias, true)
	}
	count := min(max(request.Count, 0), ids.TotalPieces)
	// Randomized rounding keeps the share exact for small counts.
	unvettedCount := min(int(float64(count)*selector.unvettedShare+random.Float64()), count)

	selected := selector.unvetted.appendNodes(make([]*fleet.Node, 0, count), unvettedCount, &occupancy, random)
	for source := selector; source != nil; source = source.parent {
		selected = source.vetted.appendNodes(selected, count, &occupancy, random)
	}
	for source := selector; source != nil; source = source.parent {
		selected = source.unvetted.appendNodes(selected, count, &occupancy, random)
	}
	random.Shuffle(len(selected), func(left, right int) { selected[left], selected[right] = selected[right], selected[left] })
	return selected
}
