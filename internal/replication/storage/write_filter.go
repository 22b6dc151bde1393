package storage

import (
	"hash/maphash"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// writeFilterSize is ten times the keys that uploads write between two flushes.
const writeFilterSize = 1 << 21

// flushEpoch numbers the intervals between the calls of State.Flush, from 1.
type flushEpoch uint32

// maxEpoch is the highest flushEpoch that was passed to raiseTo, or 0.
type maxEpoch struct{ value atomic.Uint32 }

func (highest *maxEpoch) getEpoch() flushEpoch { return flushEpoch(highest.value.Load()) }

func (highest *maxEpoch) raiseTo(epoch flushEpoch) {
	for {
		previous := highest.value.Load()
		if previous >= uint32(epoch) || highest.value.CompareAndSwap(previous, uint32(epoch)) {
			return
		}
	}
}

// writeFilter tells a point read that it can skip the memtables, which have no Bloom filter
// and take a quarter of its time. Every batch of the state database must be committed through it.
type writeFilter struct {
	seed maphash.Seed
	// commitMutex is read-locked by commits, so that an epoch ends only after all of its commits.
	commitMutex sync.RWMutex
	current     maxEpoch
	// flushed is an epoch whose commits are all in tables. Invariant: it is below current.
	flushed maxEpoch
	// lastWrites is indexed by the hash of a key, and is raised before a write of it is visible.
	lastWrites        []maxEpoch
	lastRangeDeletion maxEpoch
}

func newWriteFilter() *writeFilter {
	filter := &writeFilter{seed: maphash.MakeSeed(), lastWrites: make([]maxEpoch, writeFilterSize)}
	filter.current.raiseTo(1)
	return filter
}

func (filter *writeFilter) getLastWrite(key []byte) *maxEpoch {
	return &filter.lastWrites[maphash.Bytes(filter.seed, key)%writeFilterSize]
}

func (filter *writeFilter) recordWrite(key []byte) {
	filter.getLastWrite(key).raiseTo(filter.current.getEpoch())
}

// isUnchangedAfter reports whether key has certainly not been written in an epoch above epoch.
func (filter *writeFilter) isUnchangedAfter(key []byte, epoch flushEpoch) bool {
	return filter.getLastWrite(key).getEpoch() <= epoch && filter.lastRangeDeletion.getEpoch() <= epoch
}

// commitBatch makes batch visible, without making it durable.
func (filter *writeFilter) commitBatch(batch *pebble.Batch) error {
	filter.commitMutex.RLock()
	defer filter.commitMutex.RUnlock()
	for reader := batch.Reader(); ; {
		kind, key, _, hasWrite, err := reader.Next()
		switch {
		case err != nil:
			return err
		case !hasWrite:
			return batch.Commit(pebble.NoSync)
		case kind == pebble.InternalKeyKindRangeDelete:
			filter.lastRangeDeletion.raiseTo(filter.current.getEpoch())
		default:
			filter.recordWrite(key)
		}
	}
}

// endEpoch returns the epoch that a flush which starts now will complete.
func (filter *writeFilter) endEpoch() flushEpoch {
	filter.commitMutex.Lock()
	defer filter.commitMutex.Unlock()
	ended := filter.current.getEpoch()
	filter.current.raiseTo(ended + 1)
	return ended
}
