package storage

import (
	"encoding/binary"
	"flag"
	"io"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/replication/kv"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

var (
	benchmarkRowCount  = flag.Int("storage.rows", 1_000_000, "rows in the benchmark's store")
	benchmarkCacheSize = flag.Int64("storage.cache", 256<<20, "block cache size in bytes")
)

const benchmarkValueSize = 500

func encodeBenchmarkKey(index int) []byte {
	return binary.BigEndian.AppendUint64(make([]byte, 9), uint64(index))
}

// measureCPU reports the rate per CPU-second of the whole process, garbage collection included.
func measureCPU(b *testing.B, rowsPerCall int, call func()) {
	readCPU := func() time.Duration {
		var usage syscall.Rusage
		testcheck.RequireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	start := readCPU()
	for b.Loop() {
		call()
	}
	b.ReportMetric(float64(b.N*rowsPerCall)/(readCPU()-start).Seconds(), "rows/cpu-s")
}

func BenchmarkState(b *testing.B) {
	state, err := OpenState(vfs.Default, b.TempDir(), 2, *benchmarkCacheSize, discardLogger)
	testcheck.RequireNoError(b, err)
	defer state.Close()
	createReplicas(b, state)
	store, random, value := state.GetGroup(0), rand.NewChaCha8([32]byte{}), make([]byte, benchmarkValueSize)
	for index := 0; index < *benchmarkRowCount; {
		transaction := store.Begin()
		for end := min(index+1000, *benchmarkRowCount); index < end; index++ {
			_, _ = random.Read(value) // ChaCha8.Read never fails.
			transaction.Set(encodeBenchmarkKey(index), value)
		}
		testcheck.RequireNoError(b, transaction.Commit(&pb.AppliedState{}))
		transaction.Close()
	}
	testcheck.RequireNoError(b, state.database.Compact(b.Context(), []byte{0}, []byte{0xff}, true))
	view := store.OpenView()
	defer view.Close()

	b.Run("scan", func(b *testing.B) {
		measureCPU(b, *benchmarkRowCount, func() {
			byteCount := 0
			testcheck.RequireNoError(b, kv.ScanPrefix(view, nil, func(_, value []byte) error {
				byteCount += len(value)
				return nil
			}))
			if expected := *benchmarkRowCount * benchmarkValueSize; byteCount != expected {
				b.Fatalf("scanned %d bytes, expected %d", byteCount, expected)
			}
		})
	})
	b.Run("get", func(b *testing.B) {
		measureCPU(b, 1, func() {
			_, found, err := view.Get(encodeBenchmarkKey(int(random.Uint64() % uint64(*benchmarkRowCount))))
			if err != nil || !found {
				b.Fatalf("Get returned found=%t and error %v", found, err)
			}
		})
	})
	b.Run("snapshot", func(b *testing.B) {
		measureCPU(b, *benchmarkRowCount, func() {
			reader, writer := io.Pipe()
			go func() { writer.CloseWithError(WriteDump(writer, &pb.SnapshotHeader{State: view.Record.State}, view)) }()
			dump, err := NewDumpReader(reader)
			testcheck.RequireNoError(b, err)
			rows, err := state.Stage(b.Context(), dump)
			testcheck.RequireNoError(b, err)
			testcheck.RequireNoError(
				b, state.Install(Replacement{Group: 1, ReplicaID: 1, State: view.Record.State, Rows: rows}),
			)
		})
	})
}
