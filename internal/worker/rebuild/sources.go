package rebuild

import (
	"bytes"
	"time"

	"github.com/nimbara/nimbara/internal/coding/merkle"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/transfer"
)

// sourceLifetime covers the detection of an outage, and the start of a group of new nodes.
const sourceLifetime = 10 * time.Minute

// sourceRange is the same verified stripes of at least ids.RequiredPieces pieces.
type sourceRange struct {
	stripes merkle.StripeRange
	pieces  []transfer.Range
	// read owns the memory of pieces. It is nil after copyData and after release.
	read *transfer.Read
}

func (source *sourceRange) release() {
	if source.read != nil {
		source.read.Release()
	}
	source.read = nil
	source.pieces = nil
}

// copyData ends the references to the responses, which small segments share.
func (source *sourceRange) copyData() {
	copies := make([]transfer.Range, len(source.pieces))
	for index, piece := range source.pieces {
		copies[index] = transfer.Range{
			Data: bytes.Clone(piece.Data), Path: bytes.Clone(piece.Path), PieceRoot: piece.PieceRoot, Number: piece.Number,
		}
	}
	source.release()
	source.pieces = copies
}

func releaseSources(sources []sourceRange) {
	for index := range sources {
		sources[index].release()
	}
}

// sourceCache holds all ranges of segments that may soon need further pieces. The zero value is empty.
type sourceCache struct {
	entries   map[ids.SegmentID]cachedSources
	byteCount int64
}

type cachedSources struct {
	sources   []sourceRange
	byteCount int64
	expiresAt time.Time
}

// takeSources passes an entry to the caller. It returns nil if there is none.
func (cache *sourceCache) takeSources(id ids.SegmentID) []sourceRange {
	entry := cache.entries[id]
	delete(cache.entries, id)
	cache.byteCount -= entry.byteCount
	return entry.sources
}

// shrinkTo evicts arbitrary entries.
func (cache *sourceCache) shrinkTo(byteCount int64) {
	for id := range cache.entries {
		if cache.byteCount <= byteCount {
			return
		}
		releaseSources(cache.takeSources(id))
	}
}

func (budget *memoryBudget) hasRoomInCache(byteCount int64) bool {
	budget.mutex.Lock()
	defer budget.mutex.Unlock()
	return budget.firstWaiter == nil && budget.cache.byteCount+byteCount <= budget.getFreeBytes()
}

// cacheSources takes the ownership of sources.
func (budget *memoryBudget) cacheSources(id ids.SegmentID, sources []sourceRange, byteCount int64) {
	budget.applyChange(func() {
		cache := &budget.cache
		releaseSources(cache.takeSources(id))
		if cache.entries == nil {
			cache.entries = map[ids.SegmentID]cachedSources{}
		}
		cache.entries[id] = cachedSources{sources: sources, byteCount: byteCount, expiresAt: time.Now().Add(sourceLifetime)}
		cache.byteCount += byteCount
	})
}

func (budget *memoryBudget) hasCachedSources(id ids.SegmentID) bool {
	budget.mutex.Lock()
	defer budget.mutex.Unlock()
	_, found := budget.cache.entries[id]
	return found
}

func (budget *memoryBudget) takeCachedSources(id ids.SegmentID) []sourceRange {
	budget.mutex.Lock()
	defer budget.mutex.Unlock()
	return budget.cache.takeSources(id)
}

func (budget *memoryBudget) expireCachedSources(now time.Time) {
	budget.mutex.Lock()
	defer budget.mutex.Unlock()
	for id, entry := range budget.cache.entries {
		if now.After(entry.expiresAt) {
			releaseSources(budget.cache.takeSources(id))
		}
	}
}
