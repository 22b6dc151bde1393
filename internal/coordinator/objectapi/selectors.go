package objectapi

import (
	"math/bits"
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

// selectorCache provides the selectors of the current fleet view.
type selectorCache struct {
	wholeFleet *placement.Cache

	mutex sync.Mutex
	// subsets were built from base at step.
	base    *placement.Selector
	step    int64
	subsets map[subsetKey]func() *placement.Selector
}

type subsetKey struct{ size, seed uint32 }

func newSelectorCache(source fleet.Source) *selectorCache {
	return &selectorCache{wholeFleet: placement.NewCache(source)}
}

// getSelector returns the selector for a caller with connectionLimit. The subset
// depends on control time now, so all shard leaders choose the same one.
func (cache *selectorCache) getSelector(connectionLimit, seed uint32, now clustertime.Time) *placement.Selector {
	base := cache.wholeFleet.GetSelector()
	limit := max(connectionLimit, minSubsetSize)
	if connectionLimit == 0 || int64(limit) >= int64(base.GetNodeCount()) {
		return base
	}
	key := subsetKey{size: 1 << (bits.Len32(limit) - 1), seed: seed % subsetSeedCount}
	step := getSubsetStep(now)

	cache.mutex.Lock()
	if cache.base != base || cache.step != step {
		cache.base = base
		cache.step = step
		cache.subsets = map[subsetKey]func() *placement.Selector{}
	}
	getSubset := cache.subsets[key]
	if getSubset == nil {
		getSubset = sync.OnceValue(func() *placement.Selector {
			return base.NewRotatingSubset(int(key.size), uint64(key.seed), float64(step)/subsetStepCount)
		})
		cache.subsets[key] = getSubset
	}
	cache.mutex.Unlock()
	return getSubset()
}

// listRing returns the selectable nodes. Every subset with seed is a prefix of them.
func (cache *selectorCache) listRing(seed uint32, now clustertime.Time) []*fleet.Node {
	return cache.wholeFleet.GetSelector().ListRing(
		uint64(seed%subsetSeedCount), float64(getSubsetStep(now))/subsetStepCount,
	)
}

func getSubsetStep(now clustertime.Time) int64 {
	return int64(now) / int64(subsetStepDuration) % subsetStepCount
}
