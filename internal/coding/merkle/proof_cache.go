package merkle

import (
	"hash/maphash"
	"sync/atomic"

	"github.com/nimbara/nimbara/internal/model/ids"
)

const (
	// groupLeafCount is the number of leaves under one cached hash. It is a power of
	// two, so every group is a subtree of the piece tree.
	groupLeafCount = 32
	// proofCacheSize bounds the memory of a ProofCache to about 80 KiB.
	proofCacheSize = 128
)

var proofCacheSeed = maphash.MakeSeed()

// ProofCache keeps the upper level of recently used piece trees. A download requests
// consecutive ranges of one piece, and each proof would otherwise hash nearly the whole
// tree (journal/data-path-speed.md).
//
// An entry is identified by the content of its leaves, so a piece that is damaged or
// rewritten needs no invalidation. The zero value is valid and safe for concurrent use.
type ProofCache struct {
	entries [proofCacheSize]atomic.Pointer[groupLevel]
}

// groupLevel holds the subtree hash of each group of leaves. It is immutable.
type groupLevel struct {
	fingerprint uint64
	hashes      [(MaxStripeCount + groupLeafCount - 1) / groupLeafCount * HashSize]byte
}

// AppendProof has the result of the function AppendProof.
func (cache *ProofCache) AppendProof(
	proof []byte, geometry Geometry, stripes StripeRange, leaves, path []byte,
) ([]byte, error) {
	// An audit reads one share of a random piece, which would only evict an entry.
	if stripes.Count == 1 || geometry.GetStripeCount() <= groupLeafCount {
		return AppendProof(proof, geometry, stripes, leaves, path)
	}
	var level *groupLevel
	return appendOuterHashes(proof, geometry, stripes, leaves, path, func(start, end int) ids.Hash {
		if end-start < groupLeafCount {
			return hashSubtree(leaves, start, end)
		}
		if level == nil {
			level = cache.getLevel(leaves)
		}
		return hashSubtree(level.hashes[:], start/groupLeafCount, (end+groupLeafCount-1)/groupLeafCount)
	})
}

func (cache *ProofCache) getLevel(leaves []byte) *groupLevel {
	fingerprint := maphash.Bytes(proofCacheSeed, leaves)
	entry := &cache.entries[fingerprint%proofCacheSize]
	level := entry.Load()
	if level == nil || level.fingerprint != fingerprint {
		level = &groupLevel{fingerprint: fingerprint}
		var storage levelStorage
		for width := 1; width < groupLeafCount; width *= 2 {
			leaves = storage.hashLevel(leaves)
		}
		copy(level.hashes[:], leaves)
		entry.Store(level)
	}
	return level
}
