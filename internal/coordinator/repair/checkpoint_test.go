package repair_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc/piecetest"
)

const (
	// checkpointedHealth lacks 3 pieces to repair.urgent_threshold, and is 1 too low without lostHolderCount holders.
	checkpointedHealth = 38
	lostHolderCount    = checkpointedHealth - ids.RequiredPieces + 1
	// checkpointDelay covers the reads, the age from which a piece gets a checkpoint, and one review.
	checkpointDelay = 4 * time.Second
)

// runWithCheckpoints removes the directory after the last goroutine of test has ended.
func runWithCheckpoints(t *testing.T, test func(*testing.T, *virtualCluster)) {
	path := filepath.Join(t.TempDir(), "checkpoints")
	runInVirtualTime(t, func(t *testing.T, cluster *virtualCluster) {
		cluster.checkpointPath = path
		cluster.checkpointCapacity = 1 << 30
		test(t, cluster)
	})
}

func (cluster *virtualCluster) listCheckpointPaths() []string {
	paths, err := filepath.Glob(filepath.Join(cluster.checkpointPath, "*"))
	testcheck.RequireNoError(cluster.t, err)
	return paths
}

func (cluster *virtualCluster) waitUntilCheckpointsAreRemoved() {
	cluster.t.Helper()
	cluster.waitUntil("no checkpoint remains", func(totals) bool { return len(cluster.listCheckpointPaths()) == 0 })
}

// startWorkerWithFrozenTargets returns when the worker has had the time to write its checkpoints.
func (cluster *virtualCluster) startWorkerWithFrozenTargets() (stop context.CancelFunc) {
	cluster.setBehavior(checkpointedHealth+1, slowTargetNodeCount, piecetest.Frozen)
	stop = cluster.startWorker()
	time.Sleep(checkpointDelay)
	return stop
}

func (cluster *virtualCluster) resumeTargets() {
	cluster.setBehavior(checkpointedHealth+1, slowTargetNodeCount, piecetest.Honest)
}

func TestRebuiltPiecesOutlastRestartsOfTheirWorker(t *testing.T) {
	for name, segmentSize := range map[string]int{"small": smallSize, "large": largeSize} {
		t.Run(name, func(t *testing.T) {
			runWithCheckpoints(t, func(_ *testing.T, cluster *virtualCluster) {
				cluster.addSegments(2, segmentSize, checkpointedHealth)
				cluster.startWorkerWithFrozenTargets()()
				cluster.setFacts(lostHolderCount, fleet.Offline)
				// The second process recovers the pieces, and cannot store them either.
				cluster.startWorkerWithFrozenTargets()()
				cluster.resumeTargets()
				cluster.startWorker()
				cluster.waitUntil("the segments are repaired", func(totals) bool { return slices.Min(cluster.listHealths()) >= 60 })
				cluster.waitUntilCheckpointsAreRemoved()
			})
		})
	}
}

func TestSpooledPiecesOfSegmentsThatBecomeUrgentGetCheckpoints(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes over 10 s with the race detector")
	}
	const health, failedCount = 45, 18
	runWithCheckpoints(t, func(t *testing.T, cluster *virtualCluster) {
		cluster.workerMemoryBudget = 4 * largeSize
		cluster.addSegments(4, largeSize, health)
		cluster.setBehavior(health+1, slowTargetNodeCount, piecetest.Frozen)
		stop := cluster.startWorker()
		cluster.waitUntil("the segments are read", func(sum totals) bool { return sum.bytesRead >= 4*largeSize })
		time.Sleep(checkpointDelay)
		if spoolSize, paths := cluster.spool.GetSize(), cluster.listCheckpointPaths(); spoolSize == 0 || len(paths) > 0 {
			t.Fatalf("the spool has %d bytes beside %d checkpoints, expected only a spool", spoolSize, len(paths))
		}
		cluster.setFacts(failedCount, fleet.Offline)
		time.Sleep(checkpointDelay)
		stop()
		cluster.setBehavior(health+1, slowTargetNodeCount, piecetest.Honest)
		cluster.startWorker()
		cluster.waitUntil("the segments are repaired", func(totals) bool { return slices.Min(cluster.listHealths()) >= 60 })
	})
}

func TestDamagedAndObsoleteCheckpointsAreRemovedAndStoreNoWrongPiece(t *testing.T) {
	runWithCheckpoints(t, func(t *testing.T, cluster *virtualCluster) {
		cluster.addSegments(2, smallSize, checkpointedHealth)
		cluster.startWorkerWithFrozenTargets()()
		paths := cluster.listCheckpointPaths()
		if len(paths) != 2 {
			t.Fatalf("the checkpoints are %v, expected one of each segment", paths)
		}
		// Of three pieces, the first is intact, the second has a wrong bit, and the third is incomplete.
		for _, path := range paths {
			content, err := os.ReadFile(path)
			testcheck.RequireNoError(t, err)
			content[len(content)/2] ^= 1
			testcheck.RequireNoError(t, os.WriteFile(path, content[:len(content)-1], 0o600))
		}
		foreignPath := filepath.Join(cluster.checkpointPath, ids.NewSegmentID(shardCount, 1).String()+"-writer-1")
		testcheck.RequireNoError(t, os.WriteFile(foreignPath, []byte("a piece of another cluster"), 0o600))
		cluster.deleteSegment(cluster.uploads[1].id)
		cluster.uploads = cluster.uploads[:1]
		cluster.setFacts(lostHolderCount+1, fleet.Offline)
		cluster.resumeTargets()
		cluster.startWorker()
		cluster.waitUntilCheckpointsAreRemoved()
		if actual, expected := cluster.listHealths()[0], checkpointedHealth-lostHolderCount; actual != expected {
			t.Errorf("the health is %d, expected %d with the intact piece", actual, expected)
		}
	})
}

func TestRestartsAccumulateNoCheckpoints(t *testing.T) {
	const copyCount = 10
	runWithCheckpoints(t, func(t *testing.T, cluster *virtualCluster) {
		cluster.addSegments(1, smallSize, checkpointedHealth)
		cluster.startWorkerWithFrozenTargets()()
		// Each process can rebuild the pieces that it has also recovered.
		path := cluster.listCheckpointPaths()[0]
		for index := range copyCount {
			testcheck.RequireNoError(t, os.Link(path, fmt.Sprint(path, index)))
		}
		cluster.setFacts(lostHolderCount, fleet.Offline)
		cluster.startWorkerWithFrozenTargets()
		if paths := cluster.listCheckpointPaths(); len(paths) != 1 {
			t.Errorf("the checkpoints are %v, expected one", paths)
		}
	})
}
