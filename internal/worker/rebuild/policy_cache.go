package rebuild

import (
	"slices"
	"sync"
	"time"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/placement"
	"github.com/nimbara/nimbara/internal/model/ranking"
)

// The lifetime of a targetPolicy is the delay with which selection learns of a failing node.
// Building one takes about 1% of targetPolicyLifetimePerNode for each node of the fleet.
const (
	minTargetPolicyLifetime     = 100 * time.Millisecond
	targetPolicyLifetimePerNode = 50 * time.Microsecond
)

// policyCache is the worker's fleet.Source. It shows a view once the assessor and the selector of that view have
// been built, so a small change of a large fleet delays no job. It is safe for concurrent use.
type policyCache struct {
	*fleet.Derived[*viewPolicies]
	listFailingNodes func() []ids.NodeAlias
}

// viewPolicies is what the jobs derive from one fleet view.
type viewPolicies struct {
	assessor *ranking.Assessor
	outages  ranking.RegionOutages
	// mutex guards targets, which is replaced when it expires.
	mutex   sync.Mutex
	targets *targetPolicy
}

// targetPolicy is the state from which targets are selected. It is immutable.
type targetPolicy struct {
	view      fleet.View
	expiresAt time.Time
	// failingRegions is the result of ranking.RegionOutages.ListFailingRegions.
	failingRegions []fleet.RegionID
	// responsive omits those and the nodes whose transfers fail, and fallback includes them. Both have the goals of
	// view, which the shards enforce.
	responsive *placement.Selector
	fallback   *placement.Selector
}

func newPolicyCache(source fleet.Source, listFailingNodes func() []ids.NodeAlias) *policyCache {
	buildPolicies := func(view fleet.View, previous *viewPolicies) *viewPolicies {
		policies := &viewPolicies{assessor: ranking.NewAssessor(view)}
		if previous != nil {
			policies.outages = previous.outages
		}
		policies.outages = policies.outages.WithNodes(view.Nodes, time.Now())
		policies.updateTargets(listFailingNodes())
		return policies
	}
	return &policyCache{Derived: fleet.NewDerived(source, buildPolicies), listFailingNodes: listFailingNodes}
}

// GetView implements fleet.Source.
func (cache *policyCache) GetView() (fleet.View, <-chan struct{}) {
	policies, replaced := cache.Watch()
	return policies.assessor.GetView(), replaced
}

// getAssessor returns the assessor of view, which is a result of GetView, or of a later one.
func (cache *policyCache) getAssessor(view fleet.View) *ranking.Assessor {
	if assessor := cache.Get().assessor; assessor.GetView().Nodes.GetEpoch() >= view.Nodes.GetEpoch() {
		return assessor
	}
	return cache.GetCurrent().assessor
}

func (cache *policyCache) getTargetPolicy() *targetPolicy {
	policies := cache.Get()
	policies.mutex.Lock()
	defer policies.mutex.Unlock()
	if time.Now().After(policies.targets.expiresAt) {
		policies.updateTargets(cache.listFailingNodes())
	}
	return policies.targets
}

func (policies *viewPolicies) updateTargets(failingNodes []ids.NodeAlias) {
	policies.targets = newTargetPolicy(policies.assessor.GetSelector(), failingNodes, policies.outages.ListFailingRegions(time.Now()))
}

func newTargetPolicy(selector *placement.Selector, failingNodes []ids.NodeAlias, failingRegions []fleet.RegionID) *targetPolicy {
	view := selector.GetView()
	if len(failingRegions) > 0 {
		for node := range view.Nodes.AllNodes() {
			if slices.Contains(failingRegions, node.Region) {
				failingNodes = append(failingNodes, node.Alias)
			}
		}
	}
	var changes []fleet.Node
	for _, alias := range failingNodes {
		if node := view.Nodes.GetNode(alias); node != nil && node.Facts.IsSelectable() {
			excluded := *node
			excluded.Facts |= fleet.Full
			changes = append(changes, excluded)
		}
	}
	responsive := selector
	if len(changes) > 0 {
		responsiveView := view
		responsiveView.Nodes = view.Nodes.WithChanges(view.Nodes.GetEpoch(), changes)
		responsive = placement.NewSelector(responsiveView).WithGoals(selector.GetGoals())
	}
	lifetime := max(minTargetPolicyLifetime, time.Duration(view.Nodes.GetAliasLimit())*targetPolicyLifetimePerNode)
	return &targetPolicy{
		view:           view,
		expiresAt:      time.Now().Add(lifetime),
		failingRegions: failingRegions,
		responsive:     responsive,
		fallback:       selector,
	}
}
