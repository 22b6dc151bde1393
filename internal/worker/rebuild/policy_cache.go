package rebuild

import (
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

// policyCache holds what the jobs derive from one fleet view. A change of settings also
// replaces the view's table. It is safe for concurrent use.
type policyCache struct {
	mutex    sync.Mutex
	assessor *ranking.Assessor
	targets  *targetPolicy
}

// targetPolicy is the state from which targets are selected. It is immutable.
type targetPolicy struct {
	view      fleet.View
	expiresAt time.Time
	// responsive omits the nodes whose transfers fail, and getFallback includes them. Both have the goals of view,
	// which the shards enforce.
	responsive  *placement.Selector
	getFallback func() *placement.Selector
}

func (cache *policyCache) getAssessor(view fleet.View) *ranking.Assessor {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if cache.assessor == nil || cache.assessor.GetView().Nodes != view.Nodes {
		cache.assessor = ranking.NewAssessor(view)
	}
	return cache.assessor
}

func (cache *policyCache) getTargetPolicy(view fleet.View, listFailingNodes func() []ids.NodeAlias) *targetPolicy {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	cached := cache.targets
	if cached == nil || cached.view.Nodes != view.Nodes || time.Now().After(cached.expiresAt) {
		cache.targets = newTargetPolicy(view, listFailingNodes())
	}
	return cache.targets
}

func newTargetPolicy(view fleet.View, failingNodes []ids.NodeAlias) *targetPolicy {
	var changes []fleet.Node
	for _, alias := range failingNodes {
		if node := view.Nodes.GetNode(alias); node != nil {
			excluded := *node
			excluded.Facts |= fleet.Full
			changes = append(changes, excluded)
		}
	}
	responsiveView := view
	responsiveView.Nodes = view.Nodes.WithChanges(view.Nodes.GetEpoch(), changes)
	lifetime := max(minTargetPolicyLifetime, time.Duration(view.Nodes.GetAliasLimit())*targetPolicyLifetimePerNode)
	return &targetPolicy{
		view:        view,
		expiresAt:   time.Now().Add(lifetime),
		responsive:  placement.NewSelector(responsiveView).WithGoals(placement.NewGoals(view)),
		getFallback: sync.OnceValue(func() *placement.Selector { return placement.NewSelector(view) }),
	}
}
