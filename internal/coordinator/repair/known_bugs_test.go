package repair_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/bandwidth"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc/piecetest"
	"github.com/nimbara/nimbara/proto/repairpb"
)

// expectLowHealth expects that a segment is below minHealth, because of the bug with bugName.
func (cluster *virtualCluster) expectLowHealth(bugName string, minHealth int) {
	bug := testcheck.KnownBug{Name: bugName, ExpectedError: errors.New("a segment has not been repaired")}
	testcheck.ExpectFailure(cluster.t, bug, func() error {
		if slices.Min(cluster.listHealths()) < minHealth {
			return bug.ExpectedError
		}
		return nil
	})
}

// The worker has no room for checkpoints.
func TestRebuiltPiecesOutlastARestartOfAWorkerWithAFullDisk(t *testing.T) {
	const health, failedCount = 38, 10
	runInVirtualTime(t, func(_ *testing.T, cluster *virtualCluster) {
		cluster.addSegments(1, smallSize, health)
		cluster.setBehavior(health+1, slowTargetNodeCount, piecetest.Frozen)
		stop := cluster.startWorker()
		time.Sleep(3 * time.Second)
		stop()
		cluster.setFacts(failedCount, fleet.Offline)
		cluster.setBehavior(health+1, slowTargetNodeCount, piecetest.Honest)
		cluster.startWorker()
		time.Sleep(20 * time.Second)
		cluster.expectLowHealth("K6", ids.RequiredPieces)
	})
}

func TestVeryLowBandwidthLimitHoldsInEveryWindow(t *testing.T) {
	const limit = 1000
	bug := testcheck.KnownBug{Name: "K43", ExpectedError: errors.New("one range exceeds the window")}
	runInVirtualTime(t, func(t *testing.T, cluster *virtualCluster) {
		cluster.publishView(nil, map[string]string{"repair.bandwidth_limit": "1000"})
		cluster.addSegments(1, largeSize, 45)
		cluster.startWorker()
		time.Sleep(bandwidth.Window)
		testcheck.ExpectFailure(t, bug, func() error {
			sum, err := cluster.getTotals()
			if float64(sum.bytesRead) > limit*bandwidth.Window.Seconds() {
				return bug.ExpectedError
			}
			return err
		})
	})
}

func TestSegmentsOfALostResponsePrecedeHealthierOnesOfASmallBatch(t *testing.T) {
	bug := testcheck.KnownBug{Name: "rebuild-4", ExpectedError: errors.New("a healthier segment was first")}
	runInVirtualTime(t, func(t *testing.T, cluster *virtualCluster) {
		testcheck.ExpectFailure(t, bug, func() error {
			if cluster.isOrderLostWithFirstResponse(12) {
				return bug.ExpectedError
			}
			return nil
		})
	})
}

func TestHungHoldersWithoutAVerdictDelayNoOtherRepair(t *testing.T) {
	const hungCount, blockedCount, segmentSize, health = 10, 4, 1 << 20, 45
	bug := testcheck.KnownBug{Name: "core-2", ExpectedError: errors.New("a segment that can be read has not been repaired")}
	runInVirtualTime(t, func(t *testing.T, cluster *virtualCluster) {
		cluster.workerMemoryBudget = 4 * segmentSize
		cluster.addSegments(blockedCount, segmentSize, ids.MinimumCommitPieces)
		cluster.addSegments(1, smallSize, health)
		cluster.setBehavior(1, hungCount, piecetest.Frozen)
		time.Sleep(2 * time.Second) // Both shards report their work, so that the lowest health is leased first.
		cluster.startWorker()
		time.Sleep(30 * time.Second)
		testcheck.ExpectFailure(t, bug, func() error {
			if cluster.listHealths()[blockedCount] == health {
				return bug.ExpectedError
			}
			return nil
		})
	})
}

func TestStoredPiecesWithoutACommitOutlastARestartOfTheirWorker(t *testing.T) {
	runWithCheckpoints(t, func(_ *testing.T, cluster *virtualCluster) {
		cluster.addSegments(1, smallSize, checkpointedHealth)
		cluster.setCommitHook(func(ctx context.Context, _ *repairpb.CommitResultsRequest) error {
			<-ctx.Done()
			return ctx.Err()
		})
		stop := cluster.startWorker()
		time.Sleep(checkpointDelay)
		stop()
		time.Sleep(time.Second) // The worker has ended.
		cluster.setFacts(lostHolderCount, fleet.Offline)
		cluster.setCommitHook(func(context.Context, *repairpb.CommitResultsRequest) error { return nil })
		cluster.startWorker()
		time.Sleep(20 * time.Second)
		cluster.expectLowHealth("resume-1", ids.RequiredPieces)
	})
}
