package checker

import (
	"cmp"
	"context"
	"encoding/binary"
	"flag"
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/coordinator/audit/sample"
	"github.com/nimbara/nimbara/internal/coordinator/metadata"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/replication/replicationtest"
	"github.com/nimbara/nimbara/internal/replication/storage"
	"github.com/nimbara/nimbara/proto/replicationpb"
)

var (
	shardRowCount  = flag.Int("shard.rows", 6_000_000, "rows of BenchmarkShardScan, each of which takes 460 bytes of disk")
	shardDirectory = flag.String("shard.directory", "", "keeps the store of BenchmarkShardScan for the next run")
)

// benchmarkRegionCount is that of newTable.
const benchmarkRegionCount = 7

// openShardStore returns a store whose segments have 52 to 80 holders, spread evenly over the regions.
func openShardStore(b *testing.B) *storage.GroupStore {
	state, err := storage.OpenState(vfs.Default, cmp.Or(*shardDirectory, b.TempDir()), 1, 512<<20, slog.New(slog.DiscardHandler))
	testcheck.RequireNoError(b, err)
	b.Cleanup(func() { testcheck.RequireNoError(b, state.Close()) })
	store := state.GetGroup(0)
	if store.GetRecord().State != nil {
		return store
	}
	testcheck.RequireNoError(b, state.Install(storage.Replacement{ReplicaID: 1, State: &replicationpb.AppliedState{}}))
	random := rand.New(rand.NewPCG(1, 2))
	const rowsPerTransaction = 1000
	for start := 0; start < *shardRowCount; start += rowsPerTransaction {
		transaction := store.Begin()
		for index := range rowsPerTransaction {
			segment := newSpreadSegment(random, uint64(start+index))
			transaction.Set(makeSegmentKey(segment.ID), encodeView(b, segment).GetBytes())
		}
		testcheck.RequireNoError(b, transaction.Commit(&replicationpb.AppliedState{}))
		transaction.Close()
	}
	_, err = state.Flush()
	testcheck.RequireNoError(b, err)
	return store
}

func newSpreadSegment(random *rand.Rand, index uint64) *record.Segment {
	segment := newRandomSegment(random, benchmarkNodeCount, 0, 60_000)
	binary.BigEndian.PutUint64(segment.ID[:], index)
	const aliasStride = 12 * benchmarkRegionCount
	missingCount := 52 + random.IntN(29)
	for number := range segment.Slots {
		if random.IntN(ids.TotalPieces-number) < missingCount {
			segment.Slots[number].Alias = ids.NodeAlias(1 + random.IntN(benchmarkNodeCount/aliasStride)*aliasStride + number)
			missingCount--
		}
	}
	return segment
}

// storedGroup takes its snapshots from a real store.
type storedGroup struct {
	replication.Group
	store *storage.GroupStore
}

func (group storedGroup) OpenSnapshot(context.Context) (replication.Snapshot, error) {
	return group.store.OpenView(), nil
}

// sampleObserver renews the audit samples in each scan.
type sampleObserver struct{ samples *sample.Set }

func (observer *sampleObserver) BeginScan(Scan) Pass {
	previous := observer.samples
	capacity := sample.GetCapacity(replication.DefaultShardCount)
	observer.samples = sample.NewSet(sample.NewSecureRandom(), benchmarkNodeCount+1, capacity, nil)
	if previous != nil {
		observer.samples.InheritThresholds(previous)
	}
	return observer
}

func (observer *sampleObserver) ObserveSegment(segment record.View, holders []ids.NodeAlias) {
	observer.samples.AddSegment(segment.GetID(), segment.GetPieceSize(), holders)
}

func (*sampleObserver) Complete()  {}
func (*sampleObserver) Fail(error) {}

// BenchmarkShardScan times the complete scans of one of 128 shards: before the loss of a region, and the first after it.
func BenchmarkShardScan(b *testing.B) {
	store := openShardStore(b)
	measureScan := func(name string, scan func() error) {
		startTime := readCPUTime(b)
		startElapsed := b.Elapsed()
		testcheck.RequireNoError(b, scan())
		b.ReportMetric(float64(readCPUTime(b)-startTime)/float64(*shardRowCount), name+"-cpu-ns/row")
		b.ReportMetric(float64(b.Elapsed()-startElapsed)/float64(*shardRowCount), name+"-ns/row")
	}
	for b.Loop() {
		source := &fixture{view: fleet.View{Nodes: newOfflineTable(benchmarkNodeCount, 0)}}
		groups := replicationtest.NewGroups(replication.DefaultShardCount,
			func(ids.GroupID) replication.StateMachine { return rowWriter{} })
		checker := New(Config{Groups: groups, Fleet: source, Observers: []Observer{&sampleObserver{}}})
		checker.cores <- struct{}{}
		shardTerm := newTerm(b.Context(), checker, 0, storedGroup{store: store})
		scanShard := func() error {
			_, err := shardTerm.scanShard(b.Context(), checker.cores, func() bool { return false })
			return err
		}
		measureScan("iterator", func() error {
			view := store.OpenView()
			defer view.Close()
			return metadata.ScanSegments(view, func(record.View) error { return nil })
		})
		measureScan("first", scanShard)
		measureScan("periodic", scanShard)
		source.view.Nodes = newTable(benchmarkNodeCount, func(alias int) fleet.Facts {
			if alias%benchmarkRegionCount == 1 {
				return fleet.OfflineBeyondEveryGrace
			}
			return 0
		})
		measureScan("loss", scanShard)
	}
}
