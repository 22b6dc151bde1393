package e2e

import (
	"context"
	"io"
	"path/filepath"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/operator/backup"
	"github.com/nimbara/nimbara/internal/operator/cli"
	"github.com/nimbara/nimbara/internal/operator/verify"
	"github.com/nimbara/nimbara/internal/rpc/fleetwatch"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
)

func TestInterruptedReconciliationResumes(t *testing.T) {
	t.Parallel()
	const objectCount = 20
	cluster := startSmallCluster(t, nil).Cluster
	newCheckedBucket(t, cluster, "resumed", 1000, objectCount)
	restoreCoordinators(t, cluster, createBackup(t, cluster))
	operatedCluster{Cluster: cluster, t: t}.waitForNodeCount(fleet.StateOnline, smallClusterNodeCount)
	watcher, err := fleetwatch.New(t.Context(), cluster.Router, cli.NewLogger())
	testcheck.RequireNoError(t, err)
	pool := piecerpc.NewPool(piecerpc.PoolConfig{})
	defer pool.Close()

	// Each run is interrupted after one batch.
	segmentCounts := map[string]int{}
	checkpoint := &verify.CheckpointFile{Path: filepath.Join(t.TempDir(), "checkpoint"), Log: io.Discard}
	for runCount := 1; ; runCount++ {
		ctx, cancel := context.WithCancel(t.Context())
		result, err := backup.Reconcile(ctx, cluster.Router, verify.Config{
			Cluster: watcher, Pool: pool, Checkpoint: checkpoint, BatchSegmentCount: 1,
			ObservePage: func(step string, page []record.View) {
				segmentCounts[step] += len(page)
				cancel()
			},
		}, false)
		cancel()
		if err == nil && runCount > 2 && result == (backup.Reconciliation{Segments: objectCount}) {
			break
		}
		if err == nil || runCount > 2*objectCount {
			t.Fatalf("run %d returned %+v and %v, expected %d intact segments after 2 interruptions or more", runCount, result, err, objectCount)
		}
	}
	for step, segmentCount := range segmentCounts {
		if segmentCount != objectCount {
			t.Errorf("%s processed %d segments, expected %d", step, segmentCount, objectCount)
		}
	}
	resumeAfterRestore(t, cluster)
}
