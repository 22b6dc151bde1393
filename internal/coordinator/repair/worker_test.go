package repair_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc/piecetest"
	"github.com/nimbara/nimbara/proto/repairpb"
)

// largeSize has pieces of two ranges, so each segment is a job group of its own.
const largeSize = 4 << 20

func (cluster *testCluster) countForegroundPuts() (count int64) {
	for _, node := range cluster.nodes[1:] {
		count += node.ForegroundPutCount.Load()
	}
	return count
}

func TestUrgentSegmentOvertakesJobsThatFillTheMemory(t *testing.T) {
	cluster := startCluster(t, 100, 0)
	cluster.workerMemoryBudget = 24 << 20
	cluster.addSegments(12, largeSize, 50)
	// Each large job takes 9 s of the limit.
	cluster.publishView(nil, map[string]string{"repair.bandwidth_limit": "1MB"})
	cluster.startWorker()
	cluster.waitUntil("large jobs are reading", func(sum totals) bool { return sum.bytesRead > 0 })
	cluster.addSegments(1, smallSize, 36)
	sum := cluster.waitUntil("a segment is repaired", func(sum totals) bool { return sum.repaired > 0 })
	health, err := cluster.verifySegment(cluster.uploads[12])
	if err != nil || health == 36 || sum.bytesRead > largeSize {
		t.Errorf("the urgent segment has health %d and error %v after %d bytes were read, expected it to be first",
			health, err, sum.bytesRead)
	}
}

func TestLargeJobEndsWhenItsSegmentIsDeleted(t *testing.T) {
	cluster := startCluster(t, 100, 0)
	cluster.addSegments(1, largeSize, 50)
	// The reads alone take 16 s of the limit.
	cluster.publishView(nil, map[string]string{"repair.bandwidth_limit": "250kB"})
	cluster.startWorker()
	cluster.waitUntil("the job is reading", func(sum totals) bool { return sum.bytesRead > 0 })
	cluster.deleteSegment(cluster.uploads[0].id)
	cluster.waitUntil("the lease has ended", func(sum totals) bool { return sum.leased == 0 })
	if _, putCount, _ := cluster.countTransfers(); putCount > 0 {
		t.Errorf("the job wrote %d pieces of the deleted segment, expected none", putCount)
	}
}

func TestRunningJobIsNotLeasedAgainAfterAFailover(t *testing.T) {
	const health = 50
	cluster := startCluster(t, 100, 0)
	cluster.addSegments(1, largeSize, health)
	// The job takes 4 s of the limit.
	cluster.publishView(nil, map[string]string{"repair.bandwidth_limit": "2MB"})
	cluster.startWorker()
	cluster.startWorker()
	cluster.waitUntil("the job is reading", func(sum totals) bool { return sum.bytesRead > 0 })
	group := cluster.groups.GetTestGroup(cluster.uploads[0].id.Shard().Group())
	// The pause keeps the result independent of firstReportDelay, which a slow machine can exceed.
	cluster.publishView(nil, map[string]string{"repair.paused": "true"})
	group.SetLeader(false)
	group.SetLeader(true)
	cluster.waitUntil("the new leader has the lease", func(sum totals) bool {
		return sum.leased == 1 && sum.bytesWritten > 0
	})
	cluster.publishView(nil, map[string]string{"repair.paused": "false"})
	sum := cluster.waitUntilRepaired()
	if limit := largeSize * 11 / 10; int(sum.bytesRead) > limit {
		t.Errorf("repair read %d bytes, expected at most %d", sum.bytesRead, limit)
	}
	cluster.checkPieces(ids.TotalPieces)
}

func TestRunningJobIsPromotedWhenItsSegmentBecomesUrgent(t *testing.T) {
	cluster := startCluster(t, 120, 0)
	cluster.addSegments(1, largeSize, 50)
	cluster.publishView(nil, map[string]string{"repair.bandwidth_limit": "2MB"})
	cluster.startWorker()
	cluster.waitUntil("the job is reading", func(sum totals) bool { return sum.bytesRead > 0 })
	cluster.setFacts(15, offlineBeyondGrace)
	cluster.waitUntilRepaired()
	if _, putCount, _ := cluster.countTransfers(); cluster.countForegroundPuts() != putCount {
		t.Errorf("%d of %d puts had foreground priority, expected all", cluster.countForegroundPuts(), putCount)
	}
}

func TestExitingNodeThatServesNothingDelaysNoOtherExit(t *testing.T) {
	const segmentCount = 10
	cluster := startCluster(t, 100, 0)
	cluster.addSegments(segmentCount, smallSize, 70)
	cluster.publishView(nil, map[string]string{"node.offline_timeout": "1h"})
	cluster.nodes[1].SetBehavior(piecetest.Failing)
	cluster.setFacts(6, fleet.Exiting)
	cluster.startWorker()
	cluster.waitUntil("only the failing node has pieces", func(sum totals) bool {
		return sum.remainingExitPieces == segmentCount
	})
	if getCount := cluster.nodes[2].GetCount.Load(); getCount != segmentCount {
		t.Errorf("an honest exiting node served %d reads, expected %d", getCount, segmentCount)
	}
	// No auditor runs, so only the timeout ends the wait for a challenge.
	cluster.publishView(nil, map[string]string{"node.offline_timeout": "3s"})
	cluster.waitUntilRepaired()
	cluster.checkPieces(70)
}

func TestJobsThatWaitForStalledHoldersLeaveTheLimitToOthers(t *testing.T) {
	const stalledCount, readableCount = 4, 2
	cluster := startCluster(t, 120, 0)
	cluster.addSegments(stalledCount, largeSize, 42)
	cluster.addSegments(readableCount, smallSize, 50)
	cluster.setBehavior(1, 14, piecetest.Frozen)
	cluster.publishView(nil, map[string]string{"repair.bandwidth_limit": "10MB"})
	var hasStalledJobEnded atomic.Bool
	cluster.setCommitHook(func(_ context.Context, request *repairpb.CommitResultsRequest) error {
		for _, stalled := range cluster.uploads[:stalledCount] {
			if stalled.id == ids.SegmentID(request.Results[0].SegmentId) {
				hasStalledJobEnded.Store(true)
			}
		}
		return nil
	})
	cluster.startWorker()
	cluster.waitUntil("the readable segments are repaired", func(sum totals) bool {
		return sum.repaired == readableCount
	})
	if hasStalledJobEnded.Load() {
		t.Error("the readable segments were repaired only after a stalled job had timed out")
	}
}

func TestOneInconsistentResultDoesNotEndTheRepairOfASegment(t *testing.T) {
	cluster := startCluster(t, 100, 0)
	cluster.addSegments(1, smallSize, 45)
	var hasFailed atomic.Bool
	cluster.setCommitHook(func(_ context.Context, request *repairpb.CommitResultsRequest) error {
		if result := request.Results[0]; !hasFailed.Load() {
			result.Replacements = nil
			result.IsInconsistent = !result.IsPartial
			hasFailed.Store(result.IsInconsistent)
		}
		return nil
	})
	cluster.startWorker()
	cluster.waitUntilRepaired()
}

func TestNewLeaderLeasesNoSegmentBeforeTheWorkersCanRestoreTheirLeases(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, cluster *virtualCluster) {
		cluster.limitUplinks(slowTargetNodeCount, 10_000)
		cluster.addSegments(1, largeSize, 50)
		cluster.startWorker()
		cluster.waitUntil("the job is reading", func(sum totals) bool { return sum.leased == 1 })
		shard := cluster.uploads[0].id.Shard()
		group := cluster.groups.GetTestGroup(shard.Group())
		group.SetLeader(false)
		group.SetLeader(true)
		request := &repairpb.LeaseSegmentsRequest{Shard: uint32(shard), MaxRank: 51, MaxSegments: 1, WorkerId: 1}
		for range 100 {
			time.Sleep(10 * time.Millisecond)
			// The service is unavailable at first.
			if response, _ := cluster.LeaseSegments(t.Context(), request); len(response.GetRecords()) > 0 {
				t.Fatal("another worker has leased the segment, expected the running job to keep it")
			}
		}
		cluster.waitUntilRepaired()
	})
}

func TestSlowReadsOfASegmentOutlastTheCommitWindow(t *testing.T) {
	if testing.Short() {
		t.Skip("it codes a segment of 64 MiB")
	}
	// Each piece takes 625 s.
	const health, bytesPerSecond = 29, 3700
	runInVirtualTime(t, func(_ *testing.T, cluster *virtualCluster) {
		cluster.limitUplinks(ids.MinimumCommitPieces, bytesPerSecond)
		cluster.addSegments(1, ids.MaxSegmentSize, ids.MinimumCommitPieces)
		cluster.setRangeFacts(health+1, ids.MinimumCommitPieces, fleet.Offline)
		cluster.startWorker()
		for range 15 {
			time.Sleep(time.Minute)
			cluster.groups.AdvanceTime(time.Minute)
		}
		cluster.checkLowestHealth(60)
	})
}
