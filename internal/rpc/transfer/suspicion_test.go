package transfer_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/objecterror"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc/piecetest"
	"github.com/nimbara/nimbara/internal/rpc/transfer"
)

// isInLostThird holds for one region, and for a fifth of the other nodes.
func isInLostThird(index int) bool { return index%regionCount == 0 || index%5 == 1 }

// connectAll gives the uploader a connection to every node, as a gateway has.
func (uploader *testUploader) connectAll() {
	stored := newSegment(uploader.cluster.t, 1000, 1000)
	var writes []*transfer.Write
	for _, holder := range uploader.cluster.holders {
		holder.Number = 0
		writes = append(writes, stored.newWrites([]transfer.Holder{holder})...)
	}
	runWrites(uploader.cluster.t, uploader.scheduler, writes)
}

func TestOnlyTheFirstUploadWaitsForLostNodes(t *testing.T) {
	for name, size := range map[string]int{"small": 29 << 10, "large": 2 << 20} {
		t.Run(name, func(t *testing.T) {
			runWithFleet(t, 140, []nodeProfile{fastProfile}, func(t *testing.T, cluster *testFleet) {
				uploader := cluster.newUploader()
				uploader.connectAll()
				var baseline time.Duration
				for range 5 {
					baseline = uploader.timeUpload(size, 60)
				}
				if count := uploader.selectionCount.Load(); count != 0 {
					t.Errorf("uploads to healthy nodes asked for others %d times, expected 0", count)
				}
				cluster.cutOff(isInLostThird)
				checkAtMost(t, "the first upload", uploader.timeUpload(size, 60), 3*baseline)
				// Puts that become overdue at one instant are handled in any order, so the first upload may have
				// needed fewer replacements than the second. The second then is the first to call some lost nodes.
				time.Sleep(3 * time.Second)
				knownCount := uploader.selectedAliasCount.Load()
				duration, limit := uploader.timeUpload(size, 60), baseline*3/2
				if uploader.selectedAliasCount.Load() > knownCount {
					limit = 2 * baseline
				}
				checkAtMost(t, "the second upload", duration, limit)
				for range 4 {
					time.Sleep(3 * time.Second)
					checkAtMost(t, "a later upload", uploader.timeUpload(size, 60), baseline*3/2)
				}
			})
		})
	}
}

func TestUploadWithoutSpareNodesDoesNotRepeatATimeout(t *testing.T) {
	runWithFleet(t, ids.TotalPieces, []nodeProfile{fastProfile}, func(t *testing.T, cluster *testFleet) {
		uploader := cluster.newUploader()
		uploader.connectAll()
		baseline := uploader.timeUpload(1000, ids.TotalPieces)
		cluster.cutOff(func(index int) bool { return index < 25 })
		if duration := uploader.timeUpload(1000, 55); duration < 2*time.Second {
			t.Errorf("the first upload gave up its quorum after %s, expected at least 2s", duration)
		}
		time.Sleep(time.Second)
		checkAtMost(t, "the second upload", uploader.timeUpload(1000, 55), 2*baseline)
	})
}

func TestUploadAwaitsSuspectedNodesThatAnswerAgain(t *testing.T) {
	runWithFleet(t, ids.TotalPieces, []nodeProfile{nearProfile, fastProfile}, func(t *testing.T, cluster *testFleet) {
		uploader := cluster.newUploader()
		for index := 1; index < 60; index += 2 {
			cluster.links[index].refusesDials.Store(true)
		}
		uploader.timeUpload(1000, 50)
		time.Sleep(5 * time.Second)
		for _, link := range cluster.links {
			link.refusesDials.Store(false)
		}
		uploader.timeUpload(1000, 60)
	})
}

func TestReadAvoidsASuspectedRegionUntilItAnswers(t *testing.T) {
	// The nodes of region 0 are the nearest.
	profiles := append([]nodeProfile{nearProfile}, slices.Repeat([]nodeProfile{fastProfile}, regionCount-1)...)
	runWithFleet(t, ids.TotalPieces, profiles, func(t *testing.T, cluster *testFleet) {
		stored := cluster.storeSegment(29 << 10)
		uploader := cluster.newUploader()
		uploader.connectAll()
		config := transfer.SessionConfig{IsCustomer: true}
		timeRead := func(holders []transfer.Holder) time.Duration {
			return timeReads(t, uploader.scheduler, config, stored.newReads(holders, ids.RequiredPieces)...)
		}
		baseline := timeRead(cluster.holders[:40])
		for index := 0; index < ids.TotalPieces; index += regionCount {
			cluster.nodes[index].SetBehavior(piecetest.Frozen)
		}
		checkAtMost(t, "the first read", timeRead(cluster.holders[:40]), 3*baseline)
		if regions := uploader.scheduler.ListSuspectedRegions(); !slices.Equal(regions, []uint32{0}) {
			t.Errorf("the suspected regions are %v, expected [0]", regions)
		}
		checkAtMost(t, "a read from other nodes", timeRead(cluster.holders[40:]), baseline*5/4)

		cluster.setBehavior(0, ids.TotalPieces, piecetest.Honest)
		time.Sleep(time.Second)
		timeRead(cluster.holders[:40])
		if regions := uploader.scheduler.ListSuspectedRegions(); len(regions) > 0 {
			t.Errorf("regions %v are suspected after their answers, expected none", regions)
		}
	})
}

func TestRegionWithAnAnsweringNodeIsNotSuspected(t *testing.T) {
	runWithFleet(t, ids.TotalPieces, []nodeProfile{fastProfile}, func(t *testing.T, cluster *testFleet) {
		uploader := cluster.newUploader()
		uploader.connectAll()
		cluster.cutOff(func(index int) bool { return index%regionCount == 0 && index > 0 })
		store := uploader.newStore(1000, 0)
		defer store.Close()
		if _, err := store.Send(t.Context()); err != nil {
			t.Errorf("Send returned %v", err)
		}
		store.CollectLateReceipts(t.Context(), nil)
		if regions := uploader.scheduler.ListSuspectedRegions(); len(regions) > 0 {
			t.Errorf("regions %v are suspected, expected none", regions)
		}
	})
}

func TestUploadWithoutSpareNodesDialsANodeThatJustRefused(t *testing.T) {
	runWithFleet(t, ids.MinimumCommitPieces, []nodeProfile{nearProfile}, func(t *testing.T, cluster *testFleet) {
		uploader := cluster.newUploader()
		cluster.links[0].refusesDials.Store(true)
		store := uploader.newStore(1000, 0)
		defer store.Close()
		if _, err := store.Send(t.Context()); !errors.Is(err, objecterror.ErrTooFewPieces) {
			t.Errorf("Send returned %v, expected %v", err, objecterror.ErrTooFewPieces)
		}
		cluster.links[0].refusesDials.Store(false)
		uploader.timeUpload(1000, ids.MinimumCommitPieces)
	})
}
