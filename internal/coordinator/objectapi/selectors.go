package objectapi

import (
	"maps"
	"math/bits"
	"slices"
	"sync"
	"time"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/placement"
)

const (
	// minSubsetSize stops a customer from concentrating uploads on a few nodes.
	minSubsetSize = 512
	// subsetSeedCount bounds the subsets that customers can make a coordinator build.
	subsetSeedCount = 16
	// A subset moves through the fleet in subsetStepCount steps of subsetStepDuration:
	// one revolution in 6 hours, or 56 new connections a minute at 20,000 nodes.
	subsetStepCount    = 360
	subsetStepDuration = time.Minute
)

// selectorCache provides the selectors of a recent fleet view.
type selectorCache struct{ *fleet.Derived[*selectorSet] }

// selectorSet has the selectors of one view.
type selectorSet struct {
	wholeFleet           *placement.Selector
	hasTooFewOnlineNodes bool

	mutex sync.Mutex
	// subsets were built from wholeFleet at step.
	step    int64
	subsets map[subsetKey]func() *placement.Selector
}

type subsetKey struct{ size, seed uint32 }

func newSelectorCache(source fleet.Source) selectorCache {
	return selectorCache{fleet.NewDerived(source, newSelectorSet)}
}

// newSelectorSet also builds the subsets that uploads have requested from previous, so that none waits for them.
func newSelectorSet(view fleet.View, previous *selectorSet) *selectorSet {
	set := &selectorSet{wholeFleet: placement.NewSelector(view), hasTooFewOnlineNodes: hasTooFewOnlineNodes(view.Nodes)}
	if previous == nil {
		return set
	}
	previous.mutex.Lock()
	step := previous.step
	keys := slices.Collect(maps.Keys(previous.subsets))
	previous.mutex.Unlock()
	for _, key := range keys {
		set.getSubset(key, step)
	}
	return set
}

func (set *selectorSet) getSubset(key subsetKey, step int64) *placement.Selector {
	set.mutex.Lock()
	if set.subsets == nil || set.step != step {
		set.step = step
		set.subsets = map[subsetKey]func() *placement.Selector{}
	}
	getSubset := set.subsets[key]
	if getSubset == nil {
		getSubset = sync.OnceValue(func() *placement.Selector {
			return set.wholeFleet.NewRotatingSubset(int(key.size), uint64(key.seed), float64(step)/subsetStepCount)
		})
		set.subsets[key] = getSubset
	}
	set.mutex.Unlock()
	return getSubset()
}

func (cache selectorCache) getWholeFleet() *placement.Selector { return cache.Get().wholeFleet }

// getSelector returns the selector for a caller with connectionLimit. The subset
// depends on control time now, so all shard leaders choose the same one.
func (cache selectorCache) getSelector(connectionLimit, seed uint32, now clustertime.Time) *placement.Selector {
	set := cache.Get()
	size := getSubsetSize(connectionLimit, set.wholeFleet.GetNodeCount())
	if size == set.wholeFleet.GetNodeCount() {
		return set.wholeFleet
	}
	return set.getSubset(subsetKey{size: uint32(size), seed: seed % subsetSeedCount}, getSubsetStep(now))
}

// getSubsetSize returns how many of nodeCount selectable nodes the uploads of a caller with connectionLimit use.
func getSubsetSize(connectionLimit uint32, nodeCount int) int {
	limit := max(connectionLimit, minSubsetSize)
	if connectionLimit == 0 || int64(limit) >= int64(nodeCount) {
		return nodeCount
	}
	return 1 << (bits.Len32(limit) - 1)
}

// listRing returns the selectable nodes. Every subset with seed is a prefix of them.
func (cache selectorCache) listRing(seed uint32, now clustertime.Time) []*fleet.Node {
	return cache.getWholeFleet().ListRing(uint64(seed%subsetSeedCount), float64(getSubsetStep(now))/subsetStepCount)
}

func getSubsetStep(now clustertime.Time) int64 {
	return int64(now) / int64(subsetStepDuration) % subsetStepCount
}
