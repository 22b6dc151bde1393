package disks

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/node/piecestore"
)

// garbageStore has one full log of pieces of the mean size, on an enabled disk.
type garbageStore struct {
	*piecestore.Store
	state  *State
	disk   *Disk
	pieces []ids.PieceID
}

func openGarbageStore(b *testing.B, garbagePercent int) garbageStore {
	const pieceCount = 220
	state, err := OpenState(filepath.Join(b.TempDir(), "state"))
	testcheck.RequireNoError(b, err)
	disk := NewDisk(state, 4<<20)
	path, options := b.TempDir(), piecestore.Options{Allocation: 1 << 40, WrapFile: disk.WrapFile}
	store, err := piecestore.Open(path, options)
	testcheck.RequireNoError(b, err)
	piece := piecestore.Piece{Data: make([]byte, 1_160_000)}
	pieces := make([]ids.PieceID, pieceCount)
	for serial, position := range rand.New(rand.NewPCG(1, 1)).Perm(pieceCount) {
		binary.BigEndian.PutUint64(piece.ID.Segment[8:], uint64(serial))
		testcheck.RequireNoError(b, store.Put([]piecestore.Piece{piece})[0])
		pieces[position] = piece.ID
	}
	garbageCount := pieceCount * garbagePercent / 100
	testcheck.RequireNoError(b, errors.Join(store.Purge(pieces[:garbageCount]), store.Close()))
	// The new store has had no request, and has timed no read.
	store, err = piecestore.Open(path, options)
	testcheck.RequireNoError(b, err)
	b.Cleanup(func() { testcheck.RequireNoError(b, errors.Join(store.Close(), state.Close())) })
	state.SetEnabled(true)
	return garbageStore{Store: store, state: state, disk: disk, pieces: pieces[garbageCount:]}
}

func (store garbageStore) reportTimePerPiece(b *testing.B, diskTime time.Duration) {
	b.ReportMetric(diskTime.Seconds()*1000/float64(len(store.pieces)), "disk-ms/piece")
}

// BenchmarkCompaction reports the disk time for each copied piece of an idle node.
func BenchmarkCompaction(b *testing.B) {
	for _, garbagePercent := range []int{25, 30, 60} {
		b.Run(fmt.Sprintf("garbage=%d", garbagePercent), func(b *testing.B) {
			for b.Loop() {
				store := openGarbageStore(b, garbagePercent)
				testcheck.RequireNoError(b, store.Compact(b.Context()))
				store.reportTimePerPiece(b, store.state.GetUsage().GetBusyTime())
			}
		})
	}
}

// trafficRates has the requests of one second. A read takes one seek, and a put has 1 KiB.
type trafficRates struct{ reads, puts float64 }

// trafficResult has the latencies of the requests, in ascending order.
type trafficResult struct {
	reads, puts       []time.Duration
	busyTime, elapsed time.Duration
}

// BenchmarkTrafficDuringCompaction sends requests at random times while paced maintenance compacts a log. Compaction is
// charged all disk time beyond that which the same traffic takes without it.
func BenchmarkTrafficDuringCompaction(b *testing.B) {
	const baselineDuration = 15 * time.Second
	for _, rates := range []trafficRates{{reads: 1}, {reads: 20}, {reads: 20, puts: 5}, {reads: 20, puts: 19}} {
		b.Run(fmt.Sprintf("reads=%v,puts=%v", rates.reads, rates.puts), func(b *testing.B) {
			for b.Loop() {
				store := openGarbageStore(b, 25)
				loaded := store.sendTrafficDuringCompaction(b, rates)
				compactionTime := loaded.getTimeWithoutReads()
				if len(loaded.puts) > 0 {
					deadline := time.Now().Add(baselineDuration)
					baseline := store.sendTraffic(b, rates, func() bool { return time.Now().After(deadline) })
					compactionTime -= baseline.getTimeWithoutReads() / time.Duration(len(baseline.puts)) * time.Duration(len(loaded.puts))
					reportLatencies(b, "put", loaded.puts)
				}
				store.reportTimePerPiece(b, compactionTime)
				b.ReportMetric(compactionTime.Seconds()/loaded.elapsed.Seconds(), "disk-share")
				b.ReportMetric(loaded.elapsed.Seconds(), "seconds")
				reportLatencies(b, "read", loaded.reads)
			}
		})
	}
}

func (result trafficResult) getTimeWithoutReads() time.Duration {
	return result.busyTime - time.Duration(len(result.reads))*Usage{SeekCount: 1, ReadBytes: pageSize}.GetBusyTime()
}

func reportLatencies(b *testing.B, name string, latencies []time.Duration) {
	b.ReportMetric(latencies[len(latencies)*95/100].Seconds()*1000, "p95-"+name+"-ms")
	b.ReportMetric(slices.Max(latencies).Seconds()*1000, "max-"+name+"-ms")
}

func (store garbageStore) sendTrafficDuringCompaction(b *testing.B, rates trafficRates) trafficResult {
	ctx, cancel := context.WithCancel(b.Context())
	var maintenance sync.WaitGroup
	defer maintenance.Wait()
	defer cancel()
	initialBytes := store.GetUsage().DiskBytes
	maintenance.Go(func() { store.RunMaintenance(ctx) })
	return store.sendTraffic(b, rates, func() bool { return store.GetUsage().DiskBytes < initialBytes })
}

func (store garbageStore) sendTraffic(b *testing.B, rates trafficRates, isDone func() bool) (result trafficResult) {
	startedAt := time.Now()
	initialUsage := store.state.GetUsage()
	var requests sync.WaitGroup
	var mutex sync.Mutex
	for !isDone() {
		latencies, send := &result.reads, store.readUncachedPage
		if rand.Float64()*(rates.reads+rates.puts) < rates.puts {
			latencies, send = &result.puts, store.putSmallPiece
		}
		requests.Go(func() {
			sentAt := time.Now()
			send(b)
			mutex.Lock()
			defer mutex.Unlock()
			*latencies = append(*latencies, time.Since(sentAt))
		})
		time.Sleep(time.Duration(rand.ExpFloat64() / (rates.reads + rates.puts) * float64(time.Second)))
	}
	requests.Wait()
	result.elapsed = time.Since(startedAt)
	result.busyTime = store.state.GetUsage().Subtract(initialUsage).GetBusyTime()
	slices.Sort(result.reads)
	slices.Sort(result.puts)
	return result
}

// readUncachedPage stands for a read of another log. The store's own few pieces would often be cached.
func (store garbageStore) readUncachedPage(b *testing.B) {
	if _, err := store.OpenPiece(ids.PieceID{Number: 1}); !errors.Is(err, piecestore.ErrNotFound) {
		b.Errorf("OpenPiece of an absent piece returned %v, expected %v", err, piecestore.ErrNotFound)
	}
	time.Sleep(time.Until(store.disk.scheduleRead("other log", rand.Int64N(1<<30)*pageSize, pageSize)))
}

func (store garbageStore) putSmallPiece(b *testing.B) {
	piece := piecestore.Piece{Data: make([]byte, 1<<10)}
	binary.BigEndian.PutUint64(piece.ID.Segment[8:], rand.Uint64())
	if err := store.Put([]piecestore.Piece{piece})[0]; err != nil {
		b.Error(err)
	}
}
