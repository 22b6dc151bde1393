package e2e

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/node/storagenode"
	"github.com/nimbara/nimbara/internal/node/storagenode/nodetest"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/operator/backup"
	"github.com/nimbara/nimbara/internal/operator/cli/gcadmin"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
	"github.com/nimbara/nimbara/proto/metadatapb"
)

func isReconciliationPending(status admin.Status) bool {
	return slices.ContainsFunc(status.Alerts, func(alert admin.Alert) bool {
		return alert.Name == "reconciliation_pending"
	})
}

func requireAuditsCannotResume(t *testing.T, cluster *devtest.Cluster) {
	t.Helper()
	output, err := cluster.NewCommand(t, "nimbara", "admin", "set", "audit.paused=false").CombinedOutput()
	if err == nil || !strings.Contains(string(output), "admin reconcile") {
		t.Fatalf("admin set printed %q, expected a refusal that asks for reconciliation", output)
	}
}

func TestReconcileAdoptsPiecesRebuiltAfterTheBackup(t *testing.T) {
	t.Parallel()
	const nodeCount, regionSize, lostRegionCount, objectCount = 140, 20, 5, 60
	cluster := devtest.Start(t, devtest.NewShape(nodeCount), map[string]string{"audit.paused": "true"})
	bucket := newCheckedBucket(t, cluster, "rebuilt", 1000, objectCount)
	backupDirectory := createBackup(t, cluster)
	offlineCount := 0
	for region := range lostRegionCount {
		offlineCount += killRegions(t, cluster, fmt.Sprint("region-", region))
		waitForOfflineCount(t, cluster, offlineCount)
		// This many pieces survive the next region.
		requiredCount := ids.RequiredPieces + regionSize
		if region == lostRegionCount-1 {
			requiredCount = ids.RequiredPieces
		}
		devtest.WaitUntil(t, func(context.Context) error {
			if count := runVerify(t, cluster).MinVerifiedPieces; count < requiredCount {
				return fmt.Errorf("a segment has %d pieces with %d nodes offline, expected %d",
					count, offlineCount, requiredCount)
			}
			return nil
		})
	}

	restoreCoordinators(t, cluster, backupDirectory)
	if report := runVerify(t, cluster); report.Unrecoverable < objectCount/2 {
		t.Fatalf("%d segments of the backup are unrecoverable, expected most of %d", report.Unrecoverable, objectCount)
	}
	if cluster.NewCommand(t, "nimbara", "admin", "reconcile").Run() == nil {
		t.Error("reconcile succeeded, expected a failure for the pieces of the offline nodes")
	}
	requireAuditsCannotResume(t, cluster)
	result := decodeAdminOutput[backup.Reconciliation](t, cluster, "reconcile", "--mark-unread")
	if result.UnrecoverableSegments != 0 || result.UnlistedNodes != offlineCount {
		t.Fatalf("reconcile returned %+v, expected no unrecoverable segment and %d unlisted nodes",
			result, offlineCount)
	}
	t.Logf("%+v", result)
	bucket.requireAllReadable(t)

	// A node that returns later gets no filter until a further run, which needs no pause.
	resumeAfterRestore(t, cluster)
	testcheck.RequireNoError(t, cluster.Start("node-0"))
	cluster.WaitForStatus(t, "an alert for the returned node", func(status admin.Status) bool {
		return status.Nodes[fleet.StateOffline] == offlineCount-1 && isReconciliationPending(status)
	})
	status := decodeAdminOutput[gcadmin.Status](t, cluster, "gc", "status")
	if int(status.WithheldNodes) < offlineCount {
		t.Errorf("garbage collection is %+v, expected %d nodes without filters", status, offlineCount)
	}
	result = decodeAdminOutput[backup.Reconciliation](t, cluster, "reconcile")
	if result.UnlistedNodes != offlineCount-1 {
		t.Errorf("reconcile returned %+v, expected %d unlisted nodes", result, offlineCount-1)
	}
	cluster.WaitForStatus(t, "no such alert", func(status admin.Status) bool {
		return !isReconciliationPending(status)
	})
}

func TestNodeThatTheBackupLacksIsReconciledWheneverItRejoins(t *testing.T) {
	t.Parallel()
	const objectCount = 10
	cluster := startSmallCluster(t, nil)
	newCheckedBucket(t, cluster.Cluster, "moved", 1000, objectCount)
	backupDirectory := createBackup(t, cluster.Cluster)

	config, err := storagenode.LoadConfig(cluster.nodes[0].DataDirectory)
	testcheck.RequireNoError(t, err)
	config.Address = nodetest.FindFreeAddress(t)
	directory := filepath.Join(t.TempDir(), "node")
	_, err = storagenode.Init(directory, config)
	testcheck.RequireNoError(t, err)
	startLateNode := func() (kill func()) {
		command := cluster.NewCommand(t, "nimbara-node", "run", "--data-dir", directory)
		command.Stderr = t.Output()
		testcheck.RequireNoError(t, command.Start())
		return func() {
			testcheck.RequireNoError(t, command.Process.Kill())
			_ = command.Wait() // It reports the signal.
		}
	}
	killLateNode := startLateNode()
	cluster.Run(t, "nimbara-node", "exit", "--data-dir", cluster.nodes[0].DataDirectory)
	cluster.waitForState(0, fleet.StateExited)
	killLateNode()
	testcheck.RequireNoError(t, cluster.Kill(cluster.nodes[0].Name))

	restoreCoordinators(t, cluster.Cluster, backupDirectory)
	first := decodeAdminOutput[backup.Reconciliation](t, cluster.Cluster, "reconcile", "--mark-unread")
	resumeAfterRestore(t, cluster.Cluster)
	defer startLateNode()()
	cluster.WaitForStatus(t, "an alert for the rejoined node", isReconciliationPending)
	second := decodeAdminOutput[backup.Reconciliation](t, cluster.Cluster, "reconcile")
	if second.AdoptedPieces == 0 || second.AdoptedPieces < first.MarkedPieces {
		t.Errorf("reconcile adopted %d pieces, expected the %d that the exit moved",
			second.AdoptedPieces, first.MarkedPieces)
	}
}

func TestUnrecoverableUnfinishedUploadIsNamedAndAborted(t *testing.T) {
	t.Parallel()
	cluster := startSmallCluster(t, nil)
	startUploadWithPart(t, cluster.Cluster, "multipart", []byte("content"))
	commit := cluster.beginUpload(t, "stream", 1000).storePieces(t)
	_, err := cluster.metadata.CommitSegment(cluster.newOwnerContext(t), &metadatapb.CommitSegmentRequest{
		BucketId: cluster.bucketID,
		Key:      "stream",
		StreamId: make([]byte, 16),
		Segment:  commit.GetContent().GetSegment(),
	})
	testcheck.RequireNoError(t, err)
	cluster.Run(t, "nimbara", "admin", "lost-uploads", "--abort") // Both are recoverable, and stay.

	testcheck.RequireNoError(t, cluster.Kill(formatNodeNames(ids.RequiredPieces-1, smallClusterNodeCount)...))
	cluster.WaitForStatus(t, "2 unrecoverable segments", func(status admin.Status) bool {
		return status.Segments.Unrecoverable == 2
	})
	output := string(cluster.Run(t, "nimbara", "admin", "at-risk"))
	for _, expected := range []string{"2 unfinished uploads", "lost-uploads --abort", auditBucket, `"multipart"`} {
		if !strings.Contains(output, expected) {
			t.Errorf("at-risk printed %q, expected %q in it", output, expected)
		}
	}
	output = string(cluster.Run(t, "nimbara", "admin", "lost-uploads", "--abort"))
	if expected := "0 were aborted, and 2 may still recover"; !strings.Contains(output, expected) {
		t.Errorf("lost-uploads printed %q before the nodes were retired, expected %q in it", output, expected)
	}
	cluster.Run(t, "nimbara", "admin", "node", "retire", "--subnet", "127.0.0.0/8", "--yes")
	cluster.Run(t, "nimbara", "admin", "lost-uploads", "--abort")
	cluster.WaitForStatus(t, "no segment", func(status admin.Status) bool { return status.Segments.Total == 0 })
}
