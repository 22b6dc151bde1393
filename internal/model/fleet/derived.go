package fleet

import (
	"context"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
)

const (
	// Derived.Get waits for a build that visits at most awaitedNodeCount nodes, which takes about 0.3 ms, plus
	// awaitedNodesPerChange for each changed one.
	awaitedNodeCount      = 512
	awaitedNodesPerChange = 8
	// Derived.Run pauses for buildPauseFactor times the duration of a build, so it takes a tenth of a core at most.
	// maxBuildPause bounds the lag after a build that was descheduled.
	buildPauseFactor = 9
	maxBuildPause    = 250 * time.Millisecond
)

// Derived maintains a value whose construction visits every node of a Source. Run builds it in the background, so
// that a small change of a large fleet delays no caller of Get. It is safe for concurrent use.
type Derived[Value comparable] struct {
	source     Source
	build      func(view View, previous Value) Value
	buildMutex sync.Mutex
	version    atomic.Pointer[derivedVersion[Value]]
}

type derivedVersion[Value comparable] struct {
	value Value
	// view has no table before the first build.
	view View
	// similarNodes is a later table for which Get may return value.
	similarNodes atomic.Pointer[Table]
	// replaced is closed by the next build whose result differs from value.
	replaced chan struct{}
}

// NewDerived returns a Derived that follows source. The calls of build never overlap. The first receives the zero
// Value, and each later one the result of the preceding one. A result must be immutable.
func NewDerived[Value comparable](source Source, build func(view View, previous Value) Value) *Derived[Value] {
	derived := &Derived[Value]{source: source, build: build}
	derived.version.Store(&derivedVersion[Value]{replaced: make(chan struct{})})
	return derived
}

// Run builds the value of each new view, or of the last of several, until ctx is canceled.
func (derived *Derived[Value]) Run(ctx context.Context) {
	for {
		_, changed := derived.source.GetView()
		startedAt := time.Now()
		derived.GetCurrent()
		if poll.SleepFor(ctx, min(buildPauseFactor*time.Since(startedAt), maxBuildPause)) != nil {
			return
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}

// Get returns the value of the current view, or of an earlier one that has the same settings and differs in a small
// part of a large fleet.
func (derived *Derived[Value]) Get() Value {
	version := derived.version.Load()
	view, _ := derived.source.GetView()
	// A change of settings also replaces the table, because it advances the epoch.
	if version.view.Nodes == view.Nodes || version.similarNodes.Load() == view.Nodes {
		return version.value
	}
	if !isSimilar(version.view, view) {
		return derived.GetCurrent()
	}
	version.similarNodes.Store(view.Nodes)
	return version.value
}

// Watch returns the result of Get, and a channel that is closed when another value has been built.
func (derived *Derived[Value]) Watch() (value Value, replaced <-chan struct{}) {
	derived.Get()
	version := derived.version.Load()
	return version.value, version.replaced
}

// GetCurrent returns the value of a view that is at least as new as the call.
func (derived *Derived[Value]) GetCurrent() Value {
	view, _ := derived.source.GetView()
	before := derived.version.Load()
	if before.view.Nodes == view.Nodes {
		return before.value
	}
	derived.buildMutex.Lock()
	defer derived.buildMutex.Unlock()
	version := derived.version.Load()
	latestView, _ := derived.source.GetView()
	if version.view.Nodes == view.Nodes || version.view.Nodes == latestView.Nodes {
		return version.value
	}
	return derived.buildVersion(latestView)
}

// Refresh repeats the last build, for a value that also depends on something else than the view.
func (derived *Derived[Value]) Refresh() {
	derived.buildMutex.Lock()
	defer derived.buildMutex.Unlock()
	if view := derived.version.Load().view; view.Nodes != nil {
		derived.buildVersion(view)
	}
}

// buildVersion requires buildMutex.
func (derived *Derived[Value]) buildVersion(view View) Value {
	previous := derived.version.Load()
	built := &derivedVersion[Value]{value: derived.build(view, previous.value), view: view, replaced: previous.replaced}
	if built.value != previous.value {
		built.replaced = make(chan struct{})
		defer close(previous.replaced)
	}
	derived.version.Store(built)
	return built.value
}

// isSimilar reports whether a build for after would cost much more than its differences from before.
func isSimilar(before, after View) bool {
	if before.Nodes == nil || after.Nodes.GetEpoch() < before.Nodes.GetEpoch() {
		return false
	}
	excessCount := after.Nodes.GetAliasLimit() - awaitedNodeCount
	for range before.Nodes.AllDifferences(after.Nodes) {
		excessCount -= awaitedNodesPerChange
		if excessCount <= 0 {
			break
		}
	}
	return excessCount > 0 && maps.Equal(before.Settings.GetOverrides(), after.Settings.GetOverrides())
}
