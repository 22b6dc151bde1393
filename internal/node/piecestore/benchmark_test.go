package piecestore

import (
	"errors"
	"flag"
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/ids"
)

var benchmarkPieceCount = flag.Int("piece-count", 1_000_000, "pieces in the store of BenchmarkLargeStore")

var benchmarkDirectory = flag.String("store-directory", "", "empty directory in which BenchmarkOpenManyLogs leaves its store")

func openBenchmarkStore(b *testing.B, path string) *Store {
	store, err := Open(path, Options{Allocation: 1 << 40})
	testcheck.RequireNoError(b, err)
	return store
}

func BenchmarkPut(b *testing.B) {
	for _, shape := range [][2]int{{1, 1024}, {32, 1024}, {1, 2 << 20}} {
		b.Run(fmt.Sprintf("pieces=%d/size=%d", shape[0], shape[1]), func(b *testing.B) {
			store, batch, serial := openBenchmarkStore(b, b.TempDir()), newPieces(shape[0], shape[1]), 0
			defer store.Close()
			b.SetBytes(int64(shape[0] * shape[1]))
			for b.Loop() {
				for index := range batch {
					batch[index].ID, serial = newPieceID(0, serial), serial+1
				}
				testcheck.RequireNoError(b, errors.Join(store.Put(batch)...))
			}
		})
	}
}

func BenchmarkReadSmallPiece(b *testing.B) {
	store, pieces := openBenchmarkStore(b, b.TempDir()), newPieces(10_000, 1024)
	defer store.Close()
	testcheck.RequireNoError(b, errors.Join(store.Put(pieces)...))
	buffer := make([]byte, 1024)
	b.ReportAllocs()
	for index := 0; b.Loop(); index++ {
		reader, err := store.OpenPiece(pieces[index*7919%len(pieces)].ID)
		if err != nil || reader.ReadData(buffer, 0) != nil {
			b.Fatalf("read failed: %v", err)
		}
		reader.Close()
	}
}

// BenchmarkLargeStore measures a start, and then the collection of half of the
// pieces. Its records are smaller than real ones, to limit the disk space.
func BenchmarkLargeStore(b *testing.B) {
	const shardCount, batchLength = 16, 10_000
	path, batch := b.TempDir(), slices.Repeat([]Piece{{Data: make([]byte, 16)}}, batchLength)
	store := openBenchmarkStore(b, path)
	for serial := 0; serial < *benchmarkPieceCount; {
		for index := range batch {
			batch[index].ID, serial = newPieceID(ids.ShardID(serial/2%shardCount), serial), serial+1
		}
		testcheck.RequireNoError(b, errors.Join(store.Put(batch)...))
	}
	testcheck.RequireNoError(b, store.Compact(b.Context()))
	for b.Loop() {
		testcheck.RequireNoError(b, store.Close())
		store = openBenchmarkStore(b, path)
	}
	defer store.Close()
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapInuse)/float64(store.GetUsage().PieceCount), "heap-bytes/piece")

	startedAt := time.Now()
	for round := range 2 * shardCount {
		filter := Filter{
			Shard: ids.ShardID(round % shardCount),
			Time:  clustertime.Time(1 + round),
			Contains: func(id ids.PieceID) bool {
				return id.Number%2 == 0
			},
		}
		_, err := store.ApplyFilter(filter)
		testcheck.RequireNoError(b, err)
	}
	b.ReportMetric(time.Since(startedAt).Seconds()/2, "filter-seconds")
	startedAt = time.Now()
	testcheck.RequireNoError(b, store.Compact(b.Context()))
	b.ReportMetric(time.Since(startedAt).Seconds(), "compaction-seconds")
}

// BenchmarkCompactManyLogs purges half of a store whose logs hold 235 pieces each, as they
// do with pieces of the mean size.
func BenchmarkCompactManyLogs(b *testing.B) {
	for b.Loop() {
		b.StopTimer()
		store := openBenchmarkStore(b, b.TempDir())
		batch := make([]Piece, 235)
		store.logSizeLimit = int64(len(batch) * headerSize)
		var purged []ids.PieceID
		for serial := 0; serial < *benchmarkPieceCount; serial += len(batch) {
			for index := range batch {
				batch[index].ID = newPieceID(ids.ShardID(index%16), serial+index)
				if index%2 == 0 {
					purged = append(purged, batch[index].ID)
				}
			}
			testcheck.RequireNoError(b, errors.Join(store.Put(batch)...))
		}
		testcheck.RequireNoError(b, errors.Join(store.Compact(b.Context()), store.Purge(purged)))
		b.StartTimer()
		testcheck.RequireNoError(b, errors.Join(store.Compact(b.Context()), store.Close()))
	}
}
