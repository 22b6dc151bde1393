package repair_test

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/spillfile"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc/piecetest"
)

var errStillUrgent = errors.New("a segment is still urgent")

// expectStalledRepair freezes all targets of an urgent repair for 15 s, so that the worker spools their pieces.
// The spool hangs after maxEntryCount writes, and at each read.
func expectStalledRepair(t *testing.T, bugName string, maxEntryCount int) {
	const segmentCount, initialHealth, urgentThreshold = 6, 30, 41
	runInVirtualTime(t, func(t *testing.T, cluster *virtualCluster) {
		cluster.spool = &hungSpool{Spool: spillfile.NewSpool(t.TempDir(), 1<<30), t: t, maxEntryCount: maxEntryCount}
		// A job does not fit beside the pieces of one write to the spool.
		cluster.workerMemoryBudget = 7 * largeSize / 2
		cluster.addSegments(segmentCount, largeSize, ids.MinimumCommitPieces)
		cluster.setRangeFacts(initialHealth+1, ids.MinimumCommitPieces, fleet.Offline)
		cluster.setBehavior(ids.MinimumCommitPieces+1, slowTargetNodeCount, piecetest.Frozen)
		cluster.startWorker()
		time.Sleep(15 * time.Second)
		cluster.setBehavior(ids.MinimumCommitPieces+1, slowTargetNodeCount, piecetest.Honest)
		time.Sleep(2 * time.Minute)
		testcheck.ExpectFailure(t, testcheck.KnownBug{Name: bugName, ExpectedError: errStillUrgent}, func() error {
			if healths := cluster.listHealths(); slices.Min(healths) < urgentThreshold {
				return fmt.Errorf("the healths are %v: %w", healths, errStillUrgent)
			}
			return nil
		})
	})
}

func TestUrgentRepairContinuesWhileSpoolWritesHang(t *testing.T) {
	expectStalledRepair(t, "scale-11", 0)
}

func TestUrgentRepairContinuesWhileSpoolReadsHang(t *testing.T) {
	expectStalledRepair(t, "scale-12", math.MaxInt)
}
