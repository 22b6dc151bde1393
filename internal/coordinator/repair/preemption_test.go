package repair_test

import (
	"context"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/lab/links"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc/piecetest"
	"github.com/nimbara/nimbara/proto/repairpb"
)

// mediumSize has pieces that still share a job group.
const mediumSize = 1 << 20

func TestUrgentRepairPreemptsAMoveFromASlowNode(t *testing.T) {
	t.Parallel()
	const segmentCount = 24
	cluster := startCluster(t, 140, 0)
	cluster.addSegments(segmentCount, mediumSize, 70)
	// The copies take twice waitTimeout.
	cluster.links.GetLink(0).SetSpec(links.Spec{FromNodeBytesPerSecond: 7000})
	cluster.publishView(nil, map[string]string{"node.offline_timeout": "1h"})
	cluster.setFacts(1, fleet.Exiting)
	cluster.startWorker()
	cluster.waitUntil("the moves are leased", func(sum totals) bool { return sum.leased == segmentCount })
	testcheck.WaitUntil(t, "a copy has started", func() bool { return cluster.nodes[1].GetCount.Load() > 0 })
	cluster.setRangeFacts(2, 35, offlineBeyondGrace)
	cluster.waitUntilRepaired()
	if _, isSuspect := cluster.suspects.Load(ids.NodeAlias(1)); isSuspect {
		t.Error("the segments were repaired only after a copy had timed out")
	}
}

func TestFastWorkerTakesOverUrgentRepairsFromASlowOne(t *testing.T) {
	t.Parallel()
	const segmentCount = 24
	cluster := startCluster(t, 100, 0)
	cluster.addSegments(segmentCount, mediumSize, 36)
	checkTakeover(t, cluster, segmentCount)
}

func TestFastWorkerTakesOverUnderAnUnusedBandwidthLimit(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 100, 0)
	// The job takes 6 s at this limit, which exempts a throttled lease from takeovers for longer than waitTimeout.
	cluster.publishView(nil, map[string]string{"repair.bandwidth_limit": "10MB"})
	cluster.addSegments(1, 24*mediumSize, 36)
	checkTakeover(t, cluster, 1)
}

func checkTakeover(t *testing.T, cluster *testCluster, segmentCount uint64) {
	// The reads of the slow worker take twice waitTimeout.
	slowLinks := links.New(links.Config{Profile: links.Unlimited})
	t.Cleanup(func() { testcheck.RequireNoError(t, slowLinks.Close()) })
	slowLinks.SetClientRate(200_000)
	slowAddresses := map[string]string{}
	for _, node := range cluster.nodes[1:] {
		address, err := slowLinks.AddLink(node.Address)
		testcheck.RequireNoError(t, err)
		slowAddresses[node.row.Address] = address
	}
	stopSlowWorker := cluster.startWorkerWithPool(piecerpc.PoolConfig{
		Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, network, slowAddresses[address])
		},
	})
	defer stopSlowWorker()
	cluster.waitUntil("the slow worker has every lease", func(sum totals) bool { return sum.leased == segmentCount })
	cluster.startWorker()
	cluster.waitUntilRepaired()
	for _, added := range cluster.uploads {
		_, err := cluster.verifySegment(added)
		testcheck.RequireNoError(t, err)
	}
}

func TestSlowExitDoesNotDelayBackgroundRepair(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 140, 0)
	cluster.addSegments(24, mediumSize, 56)
	// Copies would take twice waitTimeout.
	cluster.links.GetLink(0).SetSpec(links.Spec{FromNodeBytesPerSecond: 7000})
	cluster.publishView(nil, map[string]string{"node.offline_timeout": "1h"})
	cluster.setFacts(1, fleet.Exiting)
	cluster.startWorker()
	cluster.waitUntilRepaired()
	for _, added := range cluster.uploads {
		if health, err := cluster.verifySegment(added); err != nil || health < 60 {
			t.Errorf("segment %s has health %d and error %v, expected at least 60", added.id, health, err)
		}
	}
}

func TestNewNodesOfAFullFleetReceivePiecesForVetting(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 120, 0)
	cluster.addSegments(1, smallSize, ids.TotalPieces)
	cluster.setRangeFacts(ids.TotalPieces+1, 120, fleet.Unvetted)
	cluster.setFacts(ids.TotalPieces, fleet.Full)
	cluster.startWorker()
	cluster.waitUntil("4 pieces are on new nodes", func(totals) bool {
		movedCount := 0
		for _, slot := range cluster.readSegment(cluster.uploads[0].id).Slots {
			if slot.Alias > ids.TotalPieces {
				movedCount++
			}
		}
		return movedCount == 4
	})
	cluster.waitUntilRepaired()
	cluster.checkPieces(ids.TotalPieces)
}

func TestPiecesReturnToVettedNodesAfterTheirOutage(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 150, 0)
	// The aliases from 50 to 129 are vetted, and have 31 of the pieces.
	cluster.addSegments(2, smallSize, ids.TotalPieces)
	cluster.setFacts(49, fleet.Unvetted)
	cluster.setRangeFacts(130, 150, fleet.Unvetted)
	cluster.setRangeFacts(50, 129, fleet.OfflineBeyondEveryGrace)
	cluster.startWorker()
	waitForVettedPieces := func(description string, isExpected func(vettedCount int) bool) {
		cluster.waitUntil(description, func(totals) bool {
			for _, added := range cluster.uploads {
				vettedCount := 0
				for _, slot := range cluster.readSegment(added.id).Slots {
					if slot.Alias >= 50 && slot.Alias <= 129 {
						vettedCount++
					}
				}
				if !isExpected(vettedCount) {
					return false
				}
			}
			return true
		})
	}
	waitForVettedPieces("at most 20 vetted slots remain", func(vettedCount int) bool { return vettedCount <= 20 })
	cluster.waitUntilRepaired()
	cluster.setRangeFacts(50, 129, 0)
	waitForVettedPieces("at least 29 pieces are on vetted nodes", func(vettedCount int) bool {
		return vettedCount >= ids.RequiredPieces
	})
	cluster.waitUntilRepaired()
	cluster.checkPieces(ids.TotalPieces)
}

func TestRegionMoveReplacesFailedTargetsOutsideTheRegion(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 200, 0)
	// The aliases from 41 to 185 are region 0. The others have 40 of the pieces, and the last 15 fail every put.
	var rows []fleet.Node
	for _, node := range cluster.nodes[1:] {
		node.row.Region = 0
		if node.row.Alias <= 40 || node.row.Alias > 185 {
			node.row.Region = fleet.RegionID(1 + node.row.Alias%2)
		}
		rows = append(rows, node.row)
	}
	cluster.publishView(rows, map[string]string{"placement.region_cap": "80"})
	cluster.addSegments(4, smallSize, ids.TotalPieces)
	cluster.setBehavior(186, 200, piecetest.Failing)
	cluster.setRangeFacts(186, 200, fleet.OfflineBeyondEveryGrace)
	cluster.setFacts(40, fleet.OfflineBeyondEveryGrace)
	cluster.startWorker()
	countOutsidePieces := func() (counts []int) {
		for _, added := range cluster.uploads {
			outsideCount := 0
			for _, slot := range cluster.readSegment(added.id).Slots {
				if cluster.nodes[slot.Alias].row.Region != 0 {
					outsideCount++
				}
			}
			counts = append(counts, outsideCount)
		}
		return counts
	}
	cluster.waitUntil("at most 20 slots are outside region 0", func(totals) bool {
		return slices.Max(countOutsidePieces()) <= 20
	})
	cluster.waitUntilRepaired()
	before, err := cluster.getTotals()
	testcheck.RequireNoError(t, err)
	cluster.publishView(rows, nil)
	cluster.waitUntil("at least 29 slots are outside region 0", func(totals) bool {
		return slices.Min(countOutsidePieces()) >= ids.RequiredPieces
	})
	cluster.waitUntilRepaired()
	if counts := countOutsidePieces(); slices.Min(counts) != ids.MinimumCommitPieces {
		t.Errorf("the segments have %v slots outside region 0, expected %d each", counts, ids.MinimumCommitPieces)
	}
	// A job that is reported as a repair keeps its lease when its segment is injured.
	after, err := cluster.getTotals()
	testcheck.RequireNoError(t, err)
	if after.repaired != before.repaired {
		t.Errorf("the moves raised the repaired count from %d to %d, expected no change", before.repaired, after.repaired)
	}
}

func TestFailingExitDoesNotBlockSalvage(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 140, 0)
	cluster.addSegments(4, smallSize, 60)
	cluster.nodes[1].SetBehavior(piecetest.Failing)
	cluster.setFacts(40, fleet.Suspended)
	cluster.setFacts(1, fleet.Exiting)
	cluster.startWorker()
	cluster.waitUntilRepaired()
}

func TestShardThatDoesNotCommitDelaysNoOtherShard(t *testing.T) {
	t.Parallel()
	const blockedShard = 0
	cluster := startCluster(t, 140, 0)
	// The second segment, which is in the other shard, needs the frozen holders. So it finishes later.
	cluster.addSegments(1, smallSize, 40)
	cluster.addSegments(1, smallSize, 36)
	cluster.setBehavior(1, 8, piecetest.Frozen)
	var thaw sync.Once
	cluster.setCommitHook(func(ctx context.Context, request *repairpb.CommitResultsRequest) error {
		if request.Shard != blockedShard {
			return nil
		}
		thaw.Do(func() { cluster.setBehavior(1, 8, piecetest.Honest) })
		<-ctx.Done()
		return ctx.Err()
	})
	cluster.waitUntil("both shards have reported", func(totals) bool { return cluster.haveAllShardsReported() })
	cluster.startWorker()
	cluster.waitUntil("the segment of the other shard is repaired", func(sum totals) bool { return sum.repaired == 1 })
}

func TestIdleWorkerTakesOverALargeRepairFromASlowOneSoon(t *testing.T) {
	const health = 45
	runInVirtualTime(t, func(t *testing.T, cluster *virtualCluster) {
		cluster.addSegments(1, largeSize, health)
		// A piece takes 35 s.
		cluster.startWorkerWithPool(piecerpc.PoolConfig{
			StallTimeout: time.Hour,
			Dial: func(ctx context.Context, _, address string) (net.Conn, error) {
				connection, err := cluster.listenersByAddress[address].DialContext(ctx)
				return &slowConnection{Conn: connection, ctx: t.Context(), bytesPerSecond: 4 << 10}, err
			},
		})
		cluster.waitUntil("the slow worker has the lease", func(sum totals) bool { return sum.leased == 1 })
		cluster.startWorker()
		time.Sleep(25 * time.Second)
		cluster.checkLowestHealth(health + 1)
	})
}
