package e2e

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/lab/coordinatorbench"
	"github.com/nimbara/nimbara/internal/lab/coordinatorbench/dataset"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
)

// RunLocal itself fails on a wrong answer, a lost upload or an incorrect count of injured segments.
func TestCoordinatorBenchmarkCompletesEveryPhase(t *testing.T) {
	t.Parallel()
	const segmentCount = 2000
	binaryDirectory := devtest.Reserve(t).BinaryDirectory
	ctx, cancel := context.WithTimeout(t.Context(), 4*devtest.WaitTimeout)
	defer cancel()
	result, err := coordinatorbench.RunLocal(ctx, coordinatorbench.LocalOptions{
		Plan: coordinatorbench.Plan{
			Shape:      dataset.Shape{NodeCount: 200, SegmentCount: segmentCount, AccountCount: 10, MinHealth: 52},
			ShardCount: 2, ReplicaCount: 3, Settings: map[string]string{"node.offline_timeout": "15s"},
		},
		CoordinatorCount: 3,
		Rates:            coordinatorbench.Rates{Uploads: 10, Downloads: 30},
		Duration:         time.Second,
		BinaryDirectory:  binaryDirectory,
		ParentDirectory:  t.TempDir(),
		Logger:           slog.New(slog.NewTextHandler(t.Output(), nil)),
	})
	testcheck.RequireNoError(t, err)
	if result.RowCount != segmentCount || result.QueuedCount == 0 || result.PieceCount < 52*segmentCount ||
		result.UploadsReadBack == 0 {
		t.Errorf("the benchmark reported %+v, expected scans and filters of %d segments, a queue and uploads",
			result, segmentCount)
	}
}
