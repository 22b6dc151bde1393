package e2e

import (
	"testing"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/node/piecestore"
)

func TestReconcileRestoresRecentPiecesFromTheTrash(t *testing.T) {
	t.Parallel()
	cluster := startSmallCluster(t, getFastGCSettings(map[string]string{"gc.trash_retention": "1h"}))
	operated := operatedCluster{Cluster: cluster.Cluster, t: t}
	restoreAndReconcile := func(backupDirectory string) (restoredCount int) {
		restoreCoordinators(t, cluster.Cluster, backupDirectory)
		operated.waitForNodeCount(fleet.StateOnline, smallClusterNodeCount)
		previousCount := sumFilterResults(t, cluster.Cluster, cluster.nodes).RestoredCount
		operated.requireSuccess("reconcile")
		return sumFilterResults(t, cluster.Cluster, cluster.nodes).RestoredCount - previousCount
	}
	// Listings cover every piece since the first restore, however late the second backup is.
	restoreAndReconcile(createBackup(t, cluster.Cluster))
	resumeAfterRestore(t, cluster.Cluster)
	testcheck.RequireNoError(t, putText(t.Context(), cluster.Client, auditBucket, "object-0", "text", client.Conditions{}))
	pieceCount := int(runVerify(t, cluster.Cluster).VerifiedPieces)
	backupDirectory := createBackup(t, cluster.Cluster)
	deleteAuditObjects(t, cluster.Cluster, 0, 1)
	waitForFilterResults(t, cluster.auditCluster, "every piece in the trash", func(sum piecestore.FilterResult) bool {
		return sum.TrashedCount-sum.RestoredCount >= pieceCount
	})

	// Garbage collection is paused after a restore, so no filter restores a piece.
	if actual := restoreAndReconcile(backupDirectory); actual < pieceCount || pieceCount == 0 {
		t.Errorf("reconcile restored %d pieces from the trash, expected %d", actual, pieceCount)
	}
}
