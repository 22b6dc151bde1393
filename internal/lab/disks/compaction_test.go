package disks

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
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
	pieces []ids.PieceID
}

func openGarbageStore(b *testing.B, garbagePercent int) garbageStore {
	const pieceCount = 220
	state, err := OpenState(filepath.Join(b.TempDir(), "state"))
	testcheck.RequireNoError(b, err)
	path, options := b.TempDir(), piecestore.Options{Allocation: 1 << 40, WrapFile: NewDisk(state, 4<<20).WrapFile}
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
	return garbageStore{Store: store, state: state, pieces: pieces[garbageCount:]}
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

// BenchmarkReadsDuringCompaction opens random pieces at random times while paced maintenance compacts their log.
func BenchmarkReadsDuringCompaction(b *testing.B) {
	for _, readsPerSecond := range []float64{1, 20} {
		b.Run(fmt.Sprintf("rate=%v", readsPerSecond), func(b *testing.B) {
			for b.Loop() {
				measureReadsDuringCompaction(b, openGarbageStore(b, 25), readsPerSecond)
			}
		})
	}
}

func measureReadsDuringCompaction(b *testing.B, store garbageStore, readsPerSecond float64) {
	ctx, cancel := context.WithCancel(b.Context())
	var maintenance sync.WaitGroup
	defer maintenance.Wait()
	defer cancel()
	initialBytes, startedAt := store.GetUsage().DiskBytes, time.Now()
	var readCount int
	var maxDuration time.Duration
	for store.GetUsage().DiskBytes >= initialBytes {
		readStartedAt := time.Now()
		reader, err := store.OpenPiece(store.pieces[rand.N(len(store.pieces))])
		testcheck.RequireNoError(b, err)
		reader.Close()
		maxDuration = max(maxDuration, time.Since(readStartedAt))
		if readCount == 0 {
			maintenance.Go(func() { store.RunMaintenance(ctx) })
		}
		readCount++
		time.Sleep(time.Duration(rand.ExpFloat64() / readsPerSecond * float64(time.Second)))
	}
	compactionTime := store.state.GetUsage().GetBusyTime() - time.Duration(readCount)*seekTime
	store.reportTimePerPiece(b, compactionTime)
	b.ReportMetric(compactionTime.Seconds()/time.Since(startedAt).Seconds(), "disk-share")
	b.ReportMetric(maxDuration.Seconds()*1000, "max-read-ms")
}
