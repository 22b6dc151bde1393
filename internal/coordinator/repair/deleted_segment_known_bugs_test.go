package repair_test

import (
	"errors"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
)

// A restore within gc.trash_retention needs the segment, and one more failure would make it unreadable.
func TestDeletedSegmentIsRepairedWithinTheTrashRetention(t *testing.T) {
	bug := testcheck.KnownBug{Name: "followup-11", ExpectedError: errors.New("no piece is rebuilt")}
	runInVirtualTime(t, func(t *testing.T, cluster *virtualCluster) {
		cluster.addSegments(1, smallSize, ids.MinimumCommitPieces)
		cluster.deleteSegment(cluster.uploads[0].id)
		cluster.setFacts(ids.MinimumCommitPieces-ids.RequiredPieces, fleet.Disqualified)
		cluster.startWorker()
		time.Sleep(10 * time.Second)
		testcheck.ExpectFailure(t, bug, func() error {
			if _, putCount, _ := cluster.countTransfers(); putCount == 0 {
				return bug.ExpectedError
			}
			return nil
		})
	})
}
