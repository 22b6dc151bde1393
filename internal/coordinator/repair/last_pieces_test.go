package repair_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/spillfile"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc/piecetest"
)

// limitedSpool refuses new entries once isFull is set.
type limitedSpool struct {
	*spillfile.Spool
	isFull atomic.Bool
}

func (spool *limitedSpool) AddEntry(blocks [][]byte) (*spillfile.Entry, error) {
	if spool.isFull.Load() {
		return nil, spillfile.ErrSpoolFull
	}
	return spool.Spool.AddEntry(blocks)
}

// A worker drops pending pieces only if its spool has no room. The pieces of exiting nodes are readable but add
// no health, so the waiting segment has a lower health than the unrecoverable ones.
func TestFullSpoolKeepsThePendingPiecesOfUnrecoverableSegments(t *testing.T) {
	const offlineCount, firstSlowAlias, lastSlowAlias = 12, 41, 44
	const firstHolderAlias, holderCount, exitingCount = 60, 60, 33
	// pressureDelay exceeds the time after which a worker drops pieces for a job.
	const pressureDelay = 8 * time.Second
	runInVirtualTime(t, func(t *testing.T, cluster *virtualCluster) {
		spool := &limitedSpool{Spool: spillfile.NewSpool(t.TempDir(), 1<<30)}
		cluster.spool = spool
		cluster.fillMemoryWithStragglers(4)
		stragglingUploads := cluster.uploads
		cluster.waitUntil("every job has committed", func(sum totals) bool {
			return sum.repaired >= uint64(len(stragglingUploads))
		})
		spool.isFull.Store(true)
		cluster.setFacts(offlineCount, fleet.Offline)
		cluster.commitSegmentFromAlias(cluster.encodeSegment(largeSize*7/4), firstHolderAlias, holderCount)
		cluster.setRangeFacts(firstHolderAlias, firstHolderAlias+exitingCount-1, fleet.Exiting)
		time.Sleep(pressureDelay)
		if cluster.worker.GetSpoolProblem() == "" {
			t.Fatal("GetSpoolProblem returned no problem, expected a full spool")
		}
		cluster.setBehavior(firstSlowAlias, lastSlowAlias, piecetest.Honest)
		cluster.waitUntilRecoverable(stragglingUploads)
	})
}
