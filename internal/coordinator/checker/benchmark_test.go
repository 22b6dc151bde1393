package checker

import (
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/coordinator/audit/sample"
	"github.com/nimbara/nimbara/internal/coordinator/metadata"
	"github.com/nimbara/nimbara/internal/coordinator/repair/queue"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/ranking"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/internal/replication/replicationtest"
	"github.com/nimbara/nimbara/internal/replication/storage"
	"github.com/nimbara/nimbara/proto/replicationpb"
)

// The benchmarks compare the scan with a node-to-segment index, which the product does
// not have. journal/scan-versus-reverse-index.md has the results.
const (
	benchmarkNodeCount    = 50_000
	benchmarkOfflineCount = 7500
	benchmarkRowCount     = 1_400_000
	// The index is built for fewer rows, because it takes 80 writes a row.
	indexedRowCount = 50_000
)

func makeIndexPrefix(alias ids.NodeAlias) []byte {
	return binary.BigEndian.AppendUint32([]byte{'x'}, uint32(alias))
}

// loadStore returns a flushed store of rowCount segments and the time that it took to write.
func loadStore(b *testing.B, rowCount, holderCount int, hasIndex bool) (*storage.View, time.Duration) {
	state, err := storage.OpenState(vfs.Default, b.TempDir(), 1, 64<<20, slog.New(slog.DiscardHandler))
	testcheck.RequireNoError(b, err)
	b.Cleanup(func() { testcheck.RequireNoError(b, state.Close()) })
	testcheck.RequireNoError(b, state.Install(storage.Replacement{ReplicaID: 1, State: &replicationpb.AppliedState{}}))
	random := rand.New(rand.NewPCG(1, 2))
	var writeTime time.Duration
	const rowsPerTransaction = 100
	for start := 0; start < rowCount; start += rowsPerTransaction {
		rows := make([]record.View, rowsPerTransaction)
		for index := range rows {
			segment := newRandomSegment(random, benchmarkNodeCount, holderCount, 60_000)
			binary.BigEndian.PutUint64(segment.ID[:], uint64(start+index))
			rows[index] = encodeView(b, segment)
		}
		startedAt := time.Now()
		transaction := state.GetGroup(0).Begin()
		for _, row := range rows {
			id := row.GetID()
			transaction.Set(makeSegmentKey(id), row.GetBytes())
			for number := ids.PieceNumber(0); hasIndex && number < ids.TotalPieces; number++ {
				if slot := row.GetSlot(number); !slot.IsEmpty() {
					transaction.Set(append(makeIndexPrefix(slot.Alias), id[:]...), nil)
				}
			}
		}
		testcheck.RequireNoError(b, transaction.Commit(&replicationpb.AppliedState{}))
		transaction.Close()
		writeTime += time.Since(startedAt)
	}
	startedAt := time.Now()
	_, err = state.Flush()
	testcheck.RequireNoError(b, err)
	view := state.GetGroup(0).OpenView()
	b.Cleanup(func() { _ = view.Close() })
	return view, writeTime + time.Since(startedAt)
}

func readCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	testcheck.RequireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkScan adds the stages of a scan one at a time. It reports the CPU time of the process.
func BenchmarkScan(b *testing.B) {
	view := fleet.View{Nodes: newOfflineTable(benchmarkNodeCount, 0)}
	injuredView := fleet.View{Nodes: newOfflineTable(benchmarkNodeCount, benchmarkOfflineCount)}
	store, writeTime := loadStore(b, benchmarkRowCount, 64, false)
	runScans := func(name string, scan func() error) {
		b.Run(name, func(b *testing.B) {
			testcheck.RequireNoError(b, scan())
			startTime := readCPUTime(b)
			for b.Loop() {
				testcheck.RequireNoError(b, scan())
			}
			b.ReportMetric(float64(readCPUTime(b)-startTime)/float64(b.N)/benchmarkRowCount, "cpu-ns/row")
			b.ReportMetric(float64(writeTime)/benchmarkRowCount, "write-ns/row")
		})
	}
	ignoreSegment := func(record.View) error { return nil }
	runScans("iterator", func() error { return metadata.ScanSegments(store, ignoreSegment) })
	aggregate := func(view fleet.View, repairQueue *queue.Queue, samples *sample.Set) error {
		var row assessedRow
		counter := newAggregator(Scan{Fleet: view}, ranking.NewAssessor(view), newQueueRanker(repairQueue))
		return metadata.ScanSegments(store, func(segment record.View) error {
			if observeSegment(counter, &row, segment); samples != nil {
				samples.AddSegment(segment.GetID(), segment.GetPieceSize(), row.holders.GetAliases())
			}
			return nil
		})
	}
	repairQueue := queue.New(DefaultQueueCapacity, time.Now())
	runScans("counters", func() error { return aggregate(view, repairQueue, nil) })
	capacity := sample.GetCapacity(replication.DefaultShardCount)
	samples := sample.NewSet(sample.NewSecureRandom(), 0, capacity, nil)
	sampleAndAggregate := func(view fleet.View) error {
		previous := samples
		samples = sample.NewSet(sample.NewSecureRandom(), benchmarkNodeCount+1, capacity, nil)
		samples.InheritThresholds(previous)
		return aggregate(view, repairQueue, samples)
	}
	runScans("samples", func() error { return sampleAndAggregate(view) })
	runScans("injured", func() error { return sampleAndAggregate(injuredView) })
}

func BenchmarkReverseIndex(b *testing.B) {
	store, writeTime := loadStore(b, indexedRowCount, ids.TotalPieces, true)
	for name, offlineCount := range map[string]int{"node": 1, "region": benchmarkOfflineCount} {
		assessor := ranking.NewAssessor(fleet.View{Nodes: newOfflineTable(benchmarkNodeCount, offlineCount)})
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				isAssessed := map[ids.SegmentID]bool{}
				for alias := range ids.NodeAlias(offlineCount) {
					prefix := makeIndexPrefix(alias + 1)
					testcheck.RequireNoError(b, kv.ScanPrefix(store, prefix, func(key, _ []byte) error {
						id := ids.SegmentID(key[len(prefix):])
						if isAssessed[id] {
							return nil
						}
						isAssessed[id] = true
						stored, err := metadata.ReadSegmentView(store, id)
						if err == nil {
							assessor.AssessRecord(stored)
						}
						return err
					}))
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N)/indexedRowCount, "ns/row")
			b.ReportMetric(float64(writeTime)/indexedRowCount, "write-ns/row")
		})
	}
}

// BenchmarkTablePass ranks the table of a shard of 8 million segments on 50,000 nodes after a loss.
func BenchmarkTablePass(b *testing.B) {
	const nodeCount, rowCount = 50_000, 800_000
	table := newHealthTable()
	table.capacity = rowCount
	random := rand.New(rand.NewPCG(1, 2))
	for index := range rowCount {
		segment := &record.Segment{ShareSize: 4096, PlaintextSize: 1, PieceSize: testPieceSize}
		binary.BigEndian.PutUint64(segment.ID[8:], uint64(index))
		for number := range 52 + index%3 {
			segment.Slots[number].Alias = ids.NodeAlias(1 + random.IntN(nodeCount/ids.TotalPieces)*ids.TotalPieces + number)
		}
		stored := encodeView(b, segment)
		table.writeSegment(stored, readHolders(stored), func() int { return countHolders(stored) })
	}
	for name, offlineCount := range map[string]int{"node": 1, "region": nodeCount * 15 / 100} {
		source := &fixture{view: fleet.View{Nodes: newOfflineTable(nodeCount, 0)}}
		groups := replicationtest.NewGroups(replication.DefaultShardCount,
			func(ids.GroupID) replication.StateMachine { return rowWriter{} })
		checker := New(Config{Groups: groups, Fleet: source})
		checker.tables[0].Store(table)
		ranked := checker.fleet.GetCurrent()
		source.view.Nodes = newOfflineTable(nodeCount, offlineCount)
		state := checker.fleet.GetCurrent()
		b.Run(name, func(b *testing.B) {
			startTime := readCPUTime(b)
			for b.Loop() {
				newTerm(b.Context(), checker, 0, nil).offerRows(state, ranked)
			}
			b.ReportMetric(float64(readCPUTime(b)-startTime)/float64(b.N)/rowCount, "cpu-ns/row")
		})
	}
}
