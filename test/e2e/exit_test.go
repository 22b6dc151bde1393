package e2e

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/node/storagenode"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
)

func requestNodeExit(t *testing.T, cluster *devtest.Cluster, node devcluster.Process) {
	t.Helper()
	cluster.Run(t, "nimbara-node", "exit", "--data-dir", node.DataDirectory)
}

// waitForOwnerStatus returns the first output of "nimbara-node status" that matches.
func waitForOwnerStatus(
	t *testing.T,
	cluster *devtest.Cluster,
	node devcluster.Process,
	description string,
	matches func(*storagenode.NetworkStatus) bool,
) (status *storagenode.NetworkStatus) {
	t.Helper()
	devtest.WaitUntil(t, func(context.Context) error {
		status = decodeCommandOutput[storagenode.Status](
			t, cluster, "nimbara-node", "status", "--data-dir", node.DataDirectory,
		).NetworkStatus
		if status == nil || !matches(status) {
			return fmt.Errorf("%s: expected %s, got %+v", node.Name, description, status)
		}
		return nil
	})
	return status
}

func isFinalStatus(status *storagenode.NetworkStatus) bool {
	return status.State == string(fleet.StateExited) || status.State == string(fleet.StateDisqualified)
}

// requireNoListedPiece reads every record and fails if a slot names one of nodes. It
// stops them, so that "admin verify" counts such a slot as unread.
func requireNoListedPiece(t *testing.T, cluster *devtest.Cluster, nodes ...string) {
	t.Helper()
	testcheck.RequireNoError(t, cluster.Kill(nodes...))
	if report := runVerify(t, cluster); report.UnreadPieces != 0 {
		t.Fatalf("verify returned %+v after stopping %v, expected no piece on them", report, nodes)
	}
}

func TestExitCompletesThroughRestartsAndUploads(t *testing.T) {
	t.Parallel()
	cluster := startAuditCluster(t, map[string]string{"repair.bandwidth_limit": "500KB"})
	honest, damaged := cluster.nodes[0], cluster.nodes[1]
	cluster.restartNode(1, "", "--drop", "0.15")
	var isDone atomic.Bool
	var uploads errgroup.Group
	uploads.Go(func() (err error) {
		for index := 0; err == nil && !isDone.Load(); index++ {
			err = cluster.putObject(t.Context(), auditObjectCount+index%20)
		}
		return err
	})
	requestNodeExit(t, cluster.Cluster, honest)
	requestNodeExit(t, cluster.Cluster, damaged)
	waitForOwnerStatus(t, cluster.Cluster, honest, "an exit in progress", func(status *storagenode.NetworkStatus) bool {
		return status.State == string(fleet.StateExiting) && status.Exit.RemainingPieceCount > 0 &&
			status.Exit.InitialPieceCount >= status.Exit.RemainingPieceCount
	})
	restartControlLeader(t, cluster.Cluster)

	if status := waitForOwnerStatus(
		t, cluster.Cluster, honest, "a final state", isFinalStatus,
	); status.State != string(fleet.StateExited) ||
		status.AuditsFailed != 0 {
		t.Fatalf("the honest node ended as %+v, expected an exit without a failed audit", status)
	}
	requireNoListedPiece(t, cluster.Cluster, honest.Name)
	status := waitForOwnerStatus(t, cluster.Cluster, damaged, "a final state", isFinalStatus)
	if status.State != string(fleet.StateDisqualified) {
		t.Errorf("the node without 15%% of its pieces ended as %s, expected a disqualification", status.State)
	}
	isDone.Store(true)
	testcheck.RequireNoError(t, uploads.Wait())
	requireAuditObjects(t, cluster.Cluster, 0, auditObjectCount)
}

func TestExitIsBlockedUntilThereIsASpareNode(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.NewShape(ids.TotalPieces), map[string]string{"repair.threshold": "80"})
	bucket := newCheckedBucket(t, cluster, "exits", 10_000, 20)
	cluster.WaitForStatus(t, "20 complete segments", func(status admin.Status) bool {
		return status.Segments.Total == 20 && status.Segments.MinHealth == ids.TotalPieces
	})
	nodes, err := cluster.ListProcesses(devcluster.RoleNode)
	testcheck.RequireNoError(t, err)
	requestNodeExit(t, cluster, nodes[0])
	waitForOwnerStatus(t, cluster, nodes[0], "a blocked exit", func(status *storagenode.NetworkStatus) bool {
		return status.State == string(fleet.StateExiting) && status.Exit.RemainingPieceCount == 20 &&
			strings.Contains(status.Exit.Blocker, "no eligible node")
	})
	startAdditionalNode(t, nodes[0])
	waitForOwnerStatus(t, cluster, nodes[0], "a completed exit", func(status *storagenode.NetworkStatus) bool {
		return status.State == string(fleet.StateExited)
	})
	requireNoListedPiece(t, cluster, nodes[0].Name)
	bucket.requireAllReadable(t)
}

func TestExitOfWipedNodeEndsInDisqualification(t *testing.T) {
	t.Parallel()
	cluster := startAuditCluster(
		t, map[string]string{"containment.deadline": "5s", "reputation.disqualify_delay": "2s"},
	)
	wiped := cluster.nodes[0]
	cluster.restartNode(0, "error", "--drop", "1")
	waitForNodeListener(t, wiped.Address)
	requestNodeExit(t, cluster.Cluster, wiped)
	status := waitForOwnerStatus(t, cluster.Cluster, wiped, "a final state", isFinalStatus)
	if status.State != string(fleet.StateDisqualified) || status.AuditsFailed == 0 {
		t.Fatalf("the wiped node ended as %+v, expected failed audits and a disqualification", status)
	}
	// A disqualified node's slots are replaced only below the threshold.
	applyConfirmedAssignments(t, cluster.Cluster, "repair.threshold=80")
	cluster.WaitForStatus(t, "complete segments", func(status admin.Status) bool {
		return status.Segments.MinHealth == ids.TotalPieces
	})
	requireNoListedPiece(t, cluster.Cluster, wiped.Name)
}
