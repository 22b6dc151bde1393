package transfer_test

import (
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc/piecetest"
)

// loadedProfile is saturated by 200 uploads of 10 KiB a second.
var loadedProfile = nodeProfile{bytesPerSecond: 1 * megabit, roundTrip: 10 * time.Millisecond}

// measurePiecesPerCall starts uploadCount uploads of size bytes, 200 a second.
func (uploader *testUploader) measurePiecesPerCall(uploadCount, size int) float64 {
	node := uploader.cluster.nodes[0]
	previousPieceCount, previousCallCount := node.PutCount.Load(), node.PutCallCount.Load()
	var uploads sync.WaitGroup
	for range uploadCount {
		uploads.Go(func() { uploader.timeUpload(size, 60) })
		time.Sleep(5 * time.Millisecond)
	}
	uploads.Wait()
	return float64(node.PutCount.Load()-previousPieceCount) / float64(node.PutCallCount.Load()-previousCallCount)
}

func TestUploadsShareCallsOnlyWhileTheyWaitForTheNodes(t *testing.T) {
	for name, test := range map[string]struct {
		profile  nodeProfile
		size     int
		isShared bool
	}{
		"loaded nodes":     {loadedProfile, 10 << 10, true},
		"distant nodes":    {mediumProfile, 10 << 10, false},
		"slow, idle nodes": {nodeProfile{bytesPerSecond: 2 * megabit}, 10 << 10, false},
		"large pieces":     {slowProfile, 200 << 10, false},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFleet(t, ids.TotalPieces, []nodeProfile{test.profile}, func(t *testing.T, cluster *testFleet) {
				uploader := cluster.newUploader()
				uploader.connectAll()
				uploader.measurePiecesPerCall(40, test.size)
				actual := uploader.measurePiecesPerCall(20, test.size)
				if test.isShared && actual < 2 || !test.isShared && actual != 1 {
					t.Errorf("a call has %.2f pieces, expected shared calls: %t", actual, test.isShared)
				}
			})
		})
	}
}

func TestSequentialUploadsAreNotDelayed(t *testing.T) {
	runWithFleet(t, ids.TotalPieces, []nodeProfile{loadedProfile}, func(t *testing.T, cluster *testFleet) {
		uploader := cluster.newUploader()
		uploader.connectAll()
		baseline := uploader.timeUpload(29<<10, 60)
		for range 40 {
			if duration := uploader.timeUpload(29<<10, 60); duration > baseline {
				t.Fatalf("an upload took %s, expected at most the %s of the first", duration, baseline)
			}
		}
		uploader.measurePiecesPerCall(40, 10<<10)
		time.Sleep(time.Second)
		checkAtMost(t, "an upload after a burst", uploader.timeUpload(29<<10, 60), baseline)
	})
}

func TestCanceledUploadNeitherWaitsForItsBatchNorHarmsIt(t *testing.T) {
	runWithFleet(t, ids.TotalPieces, []nodeProfile{loadedProfile}, func(t *testing.T, cluster *testFleet) {
		uploader := cluster.newUploader()
		uploader.connectAll()
		uploader.measurePiecesPerCall(60, 10<<10)
		// The calls of the batch take a second.
		for _, link := range cluster.links {
			link.toNode.enqueueBytes(int(loadedProfile.bytesPerSecond))
		}
		previousCallCount := cluster.nodes[0].PutCallCount.Load()
		var uploads sync.WaitGroup
		uploads.Go(func() { uploader.timeUpload(10<<10, ids.TotalPieces) })
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		startedAt := time.Now()
		store := uploader.newStore(10<<10, 1)
		if _, err := store.Send(ctx); err == nil {
			t.Error("Send returned no error, expected that of its context")
		}
		store.Close()
		checkAtMost(t, "the canceled upload", time.Since(startedAt), 100*time.Millisecond)
		uploads.Wait()
		checkAtMost(t, "the number of calls", cluster.nodes[0].PutCallCount.Load()-previousCallCount, 1)
	})
}

// A piece whose memory is reused too early arrives invalid.
func TestBatchedUploadsSurviveRandomFreezesAndCancellations(t *testing.T) {
	runWithFleet(t, 110, []nodeProfile{loadedProfile, nearProfile}, func(t *testing.T, cluster *testFleet) {
		random := rand.New(rand.NewPCG(1, 2))
		uploader := cluster.newUploader()
		// The calls to these nodes reference their pieces for a long time, because they wait for a dial.
		for _, link := range cluster.links[:10] {
			link.acceptDelay.Store(int64(500 * time.Millisecond))
		}
		var uploads sync.WaitGroup
		for index := range 120 {
			if index%30 == 29 {
				cluster.setBehavior(0, len(cluster.nodes), piecetest.Honest)
				cluster.setBehavior(random.IntN(50), 28, piecetest.Frozen)
			}
			size := 1 + random.IntN(20<<10)
			timeout := time.Duration(random.IntN(400)) * time.Millisecond
			uploads.Go(func() {
				if timeout > 100*time.Millisecond {
					uploader.timeUpload(size, 60)
					return
				}
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				defer cancel()
				store := uploader.newStore(size, 1)
				defer store.Close()
				_, _ = store.Send(ctx) // It may succeed or be canceled.
			})
			time.Sleep(5 * time.Millisecond)
		}
		uploads.Wait()
		cluster.setBehavior(0, len(cluster.nodes), piecetest.Honest)
		for index, node := range cluster.nodes {
			if count := node.InvalidPieceCount.Load(); count > 0 {
				t.Errorf("node %d received %d invalid pieces, expected 0", index, count)
			}
		}
	})
}
