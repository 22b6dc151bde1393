package e2e

import (
	"strings"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/node/piecestore"
)

func TestUploadWhosePiecesArePurgedIsAbortedAfterARestore(t *testing.T) {
	t.Parallel()
	cluster := startSmallCluster(t, getFastGCSettings(nil))
	uploadID, _ := startUploadWithPart(t, cluster.Cluster, "purged", []byte("content"))
	pieceCount := int(runVerify(t, cluster.Cluster).VerifiedPieces)
	backupDirectory := createBackup(t, cluster.Cluster)
	testcheck.RequireNoError(t, cluster.Client.AbortUpload(t.Context(), auditBucket, "purged", uploadID))
	waitForFilterResults(t, cluster.auditCluster, "every piece purged", func(sum piecestore.FilterResult) bool {
		return sum.PurgedCount >= pieceCount
	})

	restoreCoordinatorsWith(t, cluster.Cluster, backupDirectory, []string{"--accept-expired-backup"})
	operated := operatedCluster{Cluster: cluster.Cluster, t: t}
	operated.waitForNodeCount(fleet.StateOnline, smallClusterNodeCount)
	for _, expected := range []string{"No unfinished upload", "1 were aborted, and 0 may still recover"} {
		output := string(cluster.Run(t, "nimbara", "admin", "lost-uploads", "--abort", "--ignore-unknown-nodes"))
		if !strings.Contains(output, expected) {
			t.Errorf("lost-uploads printed %q, expected %q in it", output, expected)
		}
		operated.requireSuccess("reconcile")
	}
}
