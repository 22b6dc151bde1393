package placement

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"github.com/nimbara/nimbara/internal/model/fleet"
)

// Cache builds one Selector per view of a fleet.Source, on first use.
type Cache struct {
	source     fleet.Source
	buildMutex sync.Mutex
	selector   atomic.Pointer[Selector]
}

// NewCache returns a cache that follows source.
func NewCache(source fleet.Source) *Cache { return &Cache{source: source} }

// GetSelector returns the selector of the source's current view.
func (cache *Cache) GetSelector() *Selector {
	if selector, _ := cache.findCurrent(); selector != nil {
		return selector
	}
	cache.buildMutex.Lock()
	defer cache.buildMutex.Unlock()
	selector, view := cache.findCurrent()
	if selector == nil {
		selector = NewSelector(view)
		cache.selector.Store(selector)
	}
	return selector
}

func (cache *Cache) findCurrent() (*Selector, fleet.View) {
	view, _ := cache.source.GetView()
	// A change of settings also replaces the table, because it advances the epoch.
	if selector := cache.selector.Load(); selector != nil && selector.view.Nodes == view.Nodes {
		return selector, view
	}
	return nil, view
}

// SharedRandom draws from the runtime's per-thread ChaCha8 generator. Unlike other
// rand.Rand values it is safe for concurrent use.
var SharedRandom = rand.New(runtimeSource{})

type runtimeSource struct{}

func (runtimeSource) Uint64() uint64 { return rand.Uint64() }
