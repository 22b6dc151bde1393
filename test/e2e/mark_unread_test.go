package e2e

import (
	"testing"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/operator/backup"
)

func TestPiecesThatWereMarkedUnreadCountAgainWhenTheirNodesReturn(t *testing.T) {
	t.Parallel()
	// Repair would otherwise rebuild the marked pieces before the checks.
	cluster := startSmallCluster(t, map[string]string{"repair.paused": "true"}).Cluster
	testcheck.RequireNoError(t, putText(t.Context(), cluster.Client, auditBucket, "key", "text", client.Conditions{}))
	backupDirectory := createBackup(t, cluster)
	absentNames := formatNodeNames(ids.RequiredPieces-1, smallClusterNodeCount)
	testcheck.RequireNoError(t, cluster.Kill(absentNames...))
	restoreCoordinators(t, cluster, backupDirectory)
	marking := decodeAdminOutput[backup.Reconciliation](t, cluster, "reconcile", "--mark-unread")
	resumeAfterRestore(t, cluster)
	waitForOfflineCount(t, cluster, len(absentNames))
	result := decodeAdminOutput[backup.Reconciliation](t, cluster, "reconcile")
	if result.Segments != 1 || result.UnrecoverableSegments != 1 {
		t.Errorf("reconcile returned %+v while audits run, expected 1 segment that is unrecoverable", result)
	}

	testcheck.RequireNoError(t, cluster.Start(absentNames...))
	operated := operatedCluster{Cluster: cluster, t: t}
	operated.waitForNodeCount(fleet.StateOnline, smallClusterNodeCount)
	operated.requireRefusal("delete-lost --yes --ignore-unknown-nodes "+auditBucket+"/key", "not permanently lost")
	result = decodeAdminOutput[backup.Reconciliation](t, cluster, "reconcile")
	if result.AdoptedPieces < marking.MarkedPieces || result.Segments != 1 || result.UnrecoverableSegments != 0 {
		t.Errorf("reconcile returned %+v, expected %d adoptions and a recoverable segment", result, marking.MarkedPieces)
	}
}

func TestMarkingUnreadPiecesMakesAListedNodeUnlisted(t *testing.T) {
	t.Parallel()
	cluster := startSmallCluster(t, map[string]string{"repair.paused": "true"}).Cluster
	operated := operatedCluster{Cluster: cluster, t: t}
	testcheck.RequireNoError(t, putText(t.Context(), cluster.Client, auditBucket, "key", "text", client.Conditions{}))
	restoreCoordinators(t, cluster, createBackup(t, cluster))
	operated.waitForNodeCount(fleet.StateOnline, smallClusterNodeCount)
	operated.requireSuccess("reconcile")
	absentNames := formatNodeNames(ids.RequiredPieces-1, smallClusterNodeCount)
	testcheck.RequireNoError(t, cluster.Kill(absentNames...))
	marking := decodeAdminOutput[backup.Reconciliation](t, cluster, "reconcile", "--mark-unread")
	if marking.MarkedPieces == 0 || marking.UnlistedNodes != marking.MarkedPieces {
		t.Errorf("reconcile returned %+v, expected an unlisted node for each marked piece", marking)
	}
	resumeAfterRestore(t, cluster)
	waitForOfflineCount(t, cluster, len(absentNames))

	testcheck.RequireNoError(t, cluster.Start(absentNames...))
	operated.waitForNodeCount(fleet.StateOnline, smallClusterNodeCount)
	result := decodeAdminOutput[backup.Reconciliation](t, cluster, "reconcile")
	if result.AdoptedPieces < marking.MarkedPieces || result.UnlistedNodes != 0 || result.UnrecoverableSegments != 0 {
		t.Errorf("reconcile returned %+v, expected %d adoptions and a recoverable segment", result, marking.MarkedPieces)
	}
}

func TestCommandsThatReachNoOnlineNodeChangeNothing(t *testing.T) {
	t.Parallel()
	cluster := startSmallCluster(t, map[string]string{"node.offline_timeout": "1h", "audit.paused": "true"}).Cluster
	testcheck.RequireNoError(t, putText(t.Context(), cluster.Client, auditBucket, "key", "text", client.Conditions{}))
	testcheck.RequireNoError(t, cluster.Kill(formatNodeNames(0, smallClusterNodeCount)...))
	operated := operatedCluster{Cluster: cluster, t: t}
	for _, line := range []string{
		"reconcile --mark-unread", "lost-uploads --abort", "delete-lost --yes " + auditBucket + "/key",
	} {
		operated.requireRefusal(line, "this host reaches none of")
	}
}
