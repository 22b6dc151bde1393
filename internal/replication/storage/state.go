package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication/kv"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

const (
	// prefixSize is the size of the generation that starts every key. Generation 0
	// holds one pb.ReplicaRecord per group, which names the generation of its rows.
	// A snapshot is written into a new generation and installed by switching the
	// record, so open views are unaffected.
	prefixSize = 4

	// minReadPermits keeps several disk reads in flight on a machine with few processors.
	minReadPermits = 4

	// stateMemTableSize holds the rows that the host applies between its flushes. A smaller one
	// causes additional flushes.
	stateMemTableSize = 128 << 20
	// flushesPerCompaction share one rewrite of the base level. Until then, each adds a filter to a point read.
	// journal/coordinator-cost.md compares 2, 4 and 8.
	flushesPerCompaction = 4
	baseLevelSize        = 512 << 20
	// stateBlockSize trades the cost of a point read that misses the cache against
	// the per-block cost of a scan; see journal/metadata-replication.md.
	stateBlockSize = 8 << 10
	indexBlockSize = 32 << 10
	tableSize      = 64 << 20
)

// State stores the rows and the applied state of all groups.
type State struct {
	*failureSignal
	database         *pebble.DB
	options          *pebble.Options
	stagingDirectory string
	lastGeneration   atomic.Uint32
	groups           []*GroupStore
	// readPermits bounds the concurrent point reads of views. Each one that misses the
	// block cache write-locks a part of it. With hundreds of readers, each handover of that
	// lock waits for the run queue, and so do the reads of transactions, which need no permit.
	readPermits chan struct{}
	// deletedRangeBytes is the memory of the deletedRanges of all groups.
	deletedRangeBytes atomic.Int64

	// index is nil if no rows are indexed.
	index           *kv.Index
	emptyRanges     emptyRanges
	backgroundTasks sync.WaitGroup
	isClosing       atomic.Bool
}

// OpenState is OpenIndexedState without an index. It deletes a stored one.
func OpenState(
	fileSystem vfs.FS, directory string, groupCount int, cacheSize int64, logger *slog.Logger,
) (*State, error) {
	return OpenIndexedState(fileSystem, directory, groupCount, cacheSize, nil, logger)
}

// OpenIndexedState opens or creates the state database in directory, and builds index if it is not stored.
func OpenIndexedState(
	fileSystem vfs.FS, directory string, groupCount int, cacheSize int64, index *kv.Index, logger *slog.Logger,
) (*State, error) {
	failure := newFailureSignal(directory)
	options := newOptions(fileSystem, failure, logger)
	options.DisableWAL = true
	options.CacheSize = cacheSize + stateMemTableSize // Pebble charges its memtables to the cache.
	options.MemTableSize = stateMemTableSize
	options.MemTableStopWritesThreshold = 3
	options.L0CompactionThreshold = 2 * flushesPerCompaction // Pebble counts each sublevel twice.
	options.L0StopWritesThreshold = 64
	options.LBaseMaxBytes = baseLevelSize
	options.TargetFileSizes[0] = 8 << 20
	options.MaxOpenFiles = 4000
	options.CompactionConcurrencyRange = func() (int, int) { return 1, max(1, runtime.GOMAXPROCS(0)/4) }
	options.Experimental.ReadSamplingMultiplier = -1 // Periodic scans would trigger endless compactions.
	// A flushable ingestion relies on the write-ahead log.
	options.Experimental.DisableIngestAsFlushable = func() bool { return true }
	options.Levels[0].BlockSize = stateBlockSize
	options.Levels[0].IndexBlockSize = indexBlockSize
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	options.EnsureDefaults()
	database, err := openDatabase(options, failure)
	if err != nil {
		return nil, fmt.Errorf("open state database %s: %w", directory, err)
	}
	state := &State{
		failureSignal: failure, database: database, options: options, index: index,
		stagingDirectory: fileSystem.PathJoin(directory, "staging"),
	}
	state.readPermits = make(chan struct{}, max(minReadPermits, runtime.GOMAXPROCS(0)))
	if err := state.load(groupCount, logger); err != nil {
		err = errors.Join(err, state.runUntilFailure(database.Close))
		return nil, fmt.Errorf("open state database %s: %w", directory, err)
	}
	return state, nil
}

func encodePrefix(generation uint32) []byte { return binary.BigEndian.AppendUint32(nil, generation) }

func encodeRecordKey(group ids.GroupID) []byte {
	return binary.BigEndian.AppendUint32(encodePrefix(0), uint32(group))
}

func (s *State) load(groupCount int, logger *slog.Logger) error {
	generations := []uint32{0, math.MaxUint32}
	for group := range ids.GroupID(groupCount) {
		record := &pb.ReplicaRecord{}
		if _, err := getMessage(s.database, encodeRecordKey(group), record); err != nil {
			return err
		}
		if membership := record.State.GetMembership(); membership != nil && len(membership.Assignments) != groupCount {
			return fmt.Errorf("the cluster has %d shards, but the configuration has %d",
				len(membership.Assignments)-1, groupCount-1)
		}
		s.groups = append(s.groups, &GroupStore{database: s.database, state: s, group: group})
		s.groups[group].replaceRecord(record)
		generations = append(generations, record.Generation)
	}
	slices.Sort(generations)
	generations = slices.Compact(generations)
	s.lastGeneration.Store(generations[len(generations)-2])
	hasIndex, err := s.hasCompleteIndex()
	if err != nil {
		return err
	}
	if hasIndex {
		generations = slices.Insert(generations, len(generations)-1, indexGeneration)
	}
	// Unreferenced generations are left by snapshots that a crash interrupted.
	for index, end := range generations[1:] {
		first := generations[index] + 1
		if hasIndex {
			err = s.deleteEntries(first, end)
		}
		if err == nil {
			err = s.deleteGenerations(first, end)
		}
		if err != nil {
			return err
		}
	}
	if !hasIndex && s.index != nil {
		if err := s.buildIndex(logger); err != nil {
			return err
		}
	}
	if err := s.loadDeletedRanges(); err != nil {
		return err
	}
	if err := s.options.FS.RemoveAll(s.stagingDirectory); err != nil {
		return err
	}
	return s.options.FS.MkdirAll(s.stagingDirectory, 0o700)
}

// findGeneration returns the lowest generation from first to before end that has rows.
func (s *State) findGeneration(first, end uint32) (generation uint32, found bool, err error) {
	if first >= end {
		return 0, false, nil
	}
	iterator, err := s.database.NewIter(
		&pebble.IterOptions{LowerBound: encodePrefix(first), UpperBound: encodePrefix(end)},
	)
	if err != nil {
		return 0, false, err
	}
	found = iterator.First()
	if found {
		generation = binary.BigEndian.Uint32(iterator.Key())
	}
	return generation, found, iterator.Close()
}

// deleteGenerations writes a range tombstone only if the range has rows, because
// each tombstone slows reads until it is compacted.
func (s *State) deleteGenerations(first, end uint32) error {
	if _, hasRows, err := s.findGeneration(first, end); err != nil || !hasRows {
		return err
	}
	return s.database.DeleteRange(encodePrefix(first), encodePrefix(end), pebble.NoSync)
}

// GetGroup returns the store of group.
func (s *State) GetGroup(group ids.GroupID) *GroupStore { return s.groups[group] }

// GetUsedBytes returns the size of the database on disk.
func (s *State) GetUsedBytes() uint64 { return s.database.Metrics().DiskSpaceUsage() }

// Flush makes the state durable and returns, per group, a record that is durable.
func (s *State) Flush() ([]*pb.ReplicaRecord, error) {
	records := make([]*pb.ReplicaRecord, len(s.groups))
	for group, store := range s.groups {
		records[group] = store.GetRecord()
		store.releaseSnapshot()
	}
	flushed, err := s.database.AsyncFlush()
	if err != nil {
		return nil, fmt.Errorf("flush state: %w", err)
	}
	select {
	case <-flushed:
		return records, nil
	case <-s.WatchFailure():
		return nil, s.GetFailure()
	}
}

// Replacement is the new content of a group. With a Tombstone instead of the
// other fields, it deletes the replica.
type Replacement struct {
	Group     ids.GroupID
	ReplicaID uint64
	State     *pb.AppliedState
	Tombstone *pb.Configuration
	// Rows is nil for an empty store.
	Rows *StagedRows
}

// Install applies replacements atomically and durably. No transaction of their
// groups may be open.
func (s *State) Install(replacements ...Replacement) error {
	batch := s.database.NewBatch()
	defer batch.Close()
	records := make([]*pb.ReplicaRecord, len(replacements))
	for index, replacement := range replacements {
		record := &pb.ReplicaRecord{
			ReplicaId: replacement.ReplicaID,
			State:     replacement.State,
			Tombstone: replacement.Tombstone,
		}
		if replacement.Rows != nil {
			record.Generation = replacement.Rows.generation
		} else if replacement.State != nil {
			record.Generation = s.lastGeneration.Add(1)
		}
		records[index] = record
		if err := setMessage(batch, encodeRecordKey(replacement.Group), record); err != nil {
			return err
		}
	}
	if err := batch.Commit(pebble.NoSync); err != nil {
		return fmt.Errorf("install replica: %w", err)
	}
	// The old rows are deleted only after no new view can refer to them.
	for index, replacement := range replacements {
		if old := s.groups[replacement.Group].replaceRecord(records[index]).Generation; old != 0 {
			if err := s.removeGeneration(old); err != nil {
				return fmt.Errorf("delete replaced rows of group %s: %w", replacement.Group, err)
			}
		}
	}
	_, err := s.Flush()
	return err
}

// Close flushes and releases the database. Every view must be closed.
func (s *State) Close() error {
	s.isClosing.Store(true)
	s.backgroundTasks.Wait()
	_, err := s.Flush()
	return errors.Join(err, s.database.Close())
}
