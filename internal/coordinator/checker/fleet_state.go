package checker

import (
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ranking"
)

// fleetState is the Assessor of one fleet view, and its differences from the earlier ones. It is immutable.
type fleetState struct {
	assessor *ranking.Assessor
	// revision starts at 1, and increases with each change that can affect the rank of a segment.
	// policyRevision is that of the last change that can affect every segment.
	revision, policyRevision uint32
	revisedAt                time.Time
	// nodeStates is indexed by alias.
	nodeStates []nodeState
	// nodeCount omits the nodes that have left permanently.
	nodeCount int
	// changeCount sums the joins, and the changes of a node that can affect a rank. lossCount sums those that can
	// injure a segment, each by one piece.
	changeCount, lossCount int
}

// nodeState has the revision of a node's last change, and in the lowest bit whether it is healthy.
type nodeState uint32

func newNodeState(revision uint32, facts fleet.Facts) nodeState {
	if facts.IsHealthy() {
		return nodeState(revision<<1 | 1)
	}
	return nodeState(revision << 1)
}

func (state nodeState) getRevision() uint32 { return uint32(state >> 1) }

func (state nodeState) countHealthy() int { return int(state & 1) }

// hasLargeChangeSince counts a node once for each of its changes, unlike compareFleets.
func (state *fleetState) hasLargeChangeSince(earlier *fleetState) bool {
	changeCount := state.changeCount - earlier.changeCount
	return state.policyRevision > earlier.revision || (changeCount > 0 && changeCount*largeChangeDivisor >= state.nodeCount)
}

// fleetStateBuilder is not safe for concurrent use.
type fleetStateBuilder struct {
	// getFeatureVersion is that of the control group, which the shards follow within a second.
	getFeatureVersion func() uint32
	returns           ranking.ReturnMonitor
	outages           ranking.RegionOutages
}

// buildState must also be called periodically, because Policy.AreNodesReturning, Policy.KeepsHealthySlots and
// the failure of a region end without a change of the view. It returns previous if nothing has changed.
func (builder *fleetStateBuilder) buildState(view fleet.View, previous *fleetState) *fleetState {
	var state fleetState
	var assessor ranking.Assessor
	previousNodes := &fleet.Table{}
	if previous != nil {
		state = *previous
		assessor = *previous.assessor
		previousNodes = assessor.GetView().Nodes
	}
	if view.Nodes != previousNodes {
		assessor = *ranking.NewAssessor(view)
		state.applyDifferences(previousNodes, view.Nodes)
		builder.outages = builder.outages.WithNodes(view.Nodes, time.Now())
	}
	assessor.AreNodesReturning = builder.returns.ObserveView(view, time.Now())
	assessor.KeepsHealthySlots = builder.getFeatureVersion() < feature.Version4
	// The failing regions only reorder the queue, which justifies no revision and so no scan.
	failingRegions := builder.outages.ListFailingRegions(time.Now())
	state.assessor = assessor.WithFailingRegions(failingRegions)
	if previous == nil || !hasSamePolicy(previous.assessor, &assessor) {
		state.revision++
		state.policyRevision = state.revision
	} else if view.Nodes == previousNodes && slices.Equal(failingRegions, previous.assessor.GetFailingRegions()) {
		return previous
	}
	if previous == nil || state.revision != previous.revision {
		state.revisedAt = time.Now()
	}
	return &state
}

func hasSamePolicy(before, after *ranking.Assessor) bool {
	return before.Policy == after.Policy && before.GetGoals() == after.GetGoals()
}

func (state *fleetState) applyDifferences(nodesBefore, nodesAfter *fleet.Table) {
	revision := state.revision + 1
	addedCount := max(nodesAfter.GetAliasLimit()-len(state.nodeStates), 0)
	state.nodeStates = slices.Concat(state.nodeStates, make([]nodeState, addedCount))
	for before, after := range nodesBefore.AllDifferences(nodesAfter) {
		if before != nil && !before.Facts.IsFinal() {
			state.nodeCount--
		}
		if after != nil && !after.Facts.IsFinal() {
			state.nodeCount++
		}
		if before == nil {
			state.changeCount++
			state.nodeStates[after.Alias] = newNodeState(state.revision, after.Facts)
			continue
		}
		if !affectsRanking(before, after) {
			continue
		}
		facts := nodesAfter.GetFacts(before.Alias)
		state.revision = revision
		state.nodeStates[before.Alias] = newNodeState(revision, facts)
		state.changeCount++
		if preventsInjury(before.Facts) && (!preventsInjury(facts) || !hasSameDomains(before, after)) {
			state.lossCount++
		}
	}
}

// preventsInjury reports whether the node's pieces count toward repair.threshold.
func preventsInjury(facts fleet.Facts) bool { return facts.IsHealthy() || facts.IsWithinGrace() }

// affectsRanking takes an after of nil for a node whose join was lost in a recovery.
func affectsRanking(before, after *fleet.Node) bool {
	if after == nil {
		return true
	}
	if before.Facts.IsFinal() && after.Facts.IsFinal() {
		return false
	}
	return ranking.AffectsRanking(before.Facts, after.Facts) || !hasSameDomains(before, after)
}

func hasSameDomains(before, after *fleet.Node) bool {
	return before.Region == after.Region && before.Subnet == after.Subnet && before.Owner == after.Owner
}
