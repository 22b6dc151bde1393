package e2e

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
	"github.com/nimbara/nimbara/internal/rpc/transfer"
)

const (
	operatedBucket      = "operated"
	operatedObjectCount = 40
	operatedObjectSize  = 200_000
)

// operatedCluster has 7 regions of equal size, and objects of one segment each.
type operatedCluster struct {
	*devtest.Cluster
	t     *testing.T
	nodes []devcluster.Process
}

func startOperatedCluster(t *testing.T, nodeCount, pieceCount int, settings map[string]string) operatedCluster {
	cluster := operatedCluster{Cluster: devtest.Start(t, devtest.NewShape(nodeCount), settings), t: t}
	var err error
	cluster.nodes, err = cluster.ListProcesses(devcluster.RoleNode)
	testcheck.RequireNoError(t, err)
	_, err = cluster.Client.CreateBucket(t.Context(), operatedBucket)
	testcheck.RequireNoError(t, err)
	for index := range operatedObjectCount {
		content := bytes.NewReader(generateSeededBytes(index, operatedObjectSize))
		_, err := cluster.Client.Put(transfer.WithPieceCount(t.Context(), pieceCount), operatedBucket,
			fmt.Sprint("object-", index), content, operatedObjectSize, client.PutOptions{})
		testcheck.RequireNoError(t, err)
	}
	return cluster
}

// checkAdminCommand requires each of fragments in the output or error of "nimbara admin line".
func (cluster operatedCluster) checkAdminCommand(line string, succeeds bool, fragments ...string) {
	cluster.t.Helper()
	output, err := cluster.NewCommand(cluster.t, "nimbara", strings.Fields("admin "+line)...).CombinedOutput()
	isMissing := func(fragment string) bool { return !strings.Contains(string(output), fragment) }
	if (err == nil) != succeeds || slices.ContainsFunc(fragments, isMissing) {
		cluster.t.Fatalf("admin %s returned %v and\n%s\nexpected success=%t and %q",
			line, err, output, succeeds, fragments)
	}
}

func (cluster operatedCluster) requireSuccess(line string, fragments ...string) {
	cluster.t.Helper()
	cluster.checkAdminCommand(line, true, fragments...)
}

func (cluster operatedCluster) requireRefusal(line string, fragments ...string) {
	cluster.t.Helper()
	cluster.checkAdminCommand(line, false, fragments...)
}

func (cluster operatedCluster) killRegions(regions ...string) {
	for _, region := range regions {
		names, err := cluster.ListRegion(region)
		testcheck.RequireNoError(cluster.t, errors.Join(err, cluster.Kill(names...)))
	}
}

func (cluster operatedCluster) waitForNodeCount(state fleet.State, nodeCount int) {
	cluster.t.Helper()
	cluster.WaitForStatus(cluster.t, fmt.Sprintf("%d %s nodes", nodeCount, state),
		func(status admin.Status) bool { return status.Nodes[state] == nodeCount })
}

// waitForWaitReason waits until segments are injured, and all of those wait for reason.
func (cluster operatedCluster) waitForWaitReason(reason admin.WaitReason) admin.Status {
	cluster.t.Helper()
	return cluster.WaitForStatus(cluster.t, "the wait reason "+string(reason), func(status admin.Status) bool {
		waiting := status.Repair.Waiting
		return len(waiting) == 1 && waiting[0].Reason == reason &&
			waiting[0].SegmentCount == status.Segments.BelowThreshold
	})
}

func TestMassActionsNeedConfirmation(t *testing.T) {
	t.Parallel()
	cluster := startOperatedCluster(t, 70, 70, nil)
	cluster.requireRefusal("node suspend --region region-0,region-1,region-2,region-3,region-4",
		"suspend 50 of 70 nodes", "40 of 40 segments", "40 unreadable; lowest health 20", "--yes")
	cluster.requireRefusal("set placement.distinct_subnets=true", "40 become injured", "--yes")
	cluster.requireRefusal("node assign --region region-0 --set-owner=Not/Valid --yes", "owner name")
	cluster.requireRefusal("node drain --region region-0 --owner=", "expected a name")
	cluster.requireRefusal("node drain --region region-0", "drain 10 of 70 nodes", "not enough", "--yes")
	cluster.requireRefusal("node retire --region region-0 --yes", "are online")
	cluster.requireSuccess("node drain --subnet 127.0.0.0/8 --yes --dry-run", "drain 70 of 70 nodes")
	cluster.requireSuccess("region set 127.0.0.0/8 local", "0 nodes moved", "70 nodes keep the region")

	cluster.requireSuccess("node maintenance --region region-0 --for 1h")
	cluster.requireRefusal("node maintenance --region region-1 --for 1h", "40 become injured", "lowest health 50")
	cluster.requireSuccess("at-risk --region region-1", "40 objects")
	cluster.requireSuccess("node maintenance --subnet 127.0.0.0/8 --for 1h --yes")
	cluster.requireRefusal("set placement.distinct_subnets=true", "40 become injured", "--yes")
	cluster.requireSuccess("node maintenance --subnet 127.0.0.0/8 --for 0s")
	cluster.requireRefusal("set repair.threshold=75", "40 become injured", "--yes")
	cluster.requireSuccess("set repair.threshold=53")
	cluster.requireSuccess("set repair.threshold=52")
	cluster.requireRefusal("set gc.trash_retention=0s", "older backups would lose objects", "--yes")

	for _, node := range cluster.nodes[:7] {
		cluster.requireSuccess("node suspend "+node.NodeID, "suspended")
	}
	cluster.requireRefusal("node suspend "+cluster.nodes[7].NodeID, "8 nodes would be suspended in all")
	cluster.requireSuccess("node suspend --yes " + cluster.nodes[7].NodeID)
	cluster.killRegions("region-0")
	cluster.WaitForStatus(t, "10 offline nodes, 2 of them suspended", func(status admin.Status) bool {
		return *status.OfflineNodes == 10 && status.Nodes[fleet.StateOffline] == 8
	})
	cluster.requireSuccess("nodes --state offline", cluster.nodes[7].NodeID[:16]+"  suspended,offline")
	cluster.requireSuccess("node reinstate --subnet 127.0.0.0/8", "Reinstated 8 nodes")

	cluster.requireRefusal("set node.offline_disqualify_after=1m",
		"disqualification of 10 of 70 nodes", "40 of 40 segments", "--yes")
	for _, setting := range decodeAdminOutput[[]admin.Setting](t, cluster.Cluster, "settings") {
		if setting.Name == "node.offline_disqualify_after" && setting.Value != setting.Default {
			t.Fatalf("setting is %+v after a refusal, expected its default", setting)
		}
	}
	cluster.requireSuccess("set node.offline_disqualify_after=20d repair.bandwidth_limit=50MB")
	cluster.waitForNodeCount(fleet.StateOnline, 60)
}

func TestDrainedOwnerLeavesNoPieceAndMaintenanceExpires(t *testing.T) {
	t.Parallel()
	cluster := startOperatedCluster(t, 77, 56, map[string]string{"repair.background_threshold": "0"})
	drained := cluster.nodes[1:3]
	cluster.requireSuccess("node assign --set-owner leaving " + drained[0].NodeID + " " + drained[1].NodeID)
	cluster.requireSuccess("node drain --owner leaving --yes", "Started the exit of 2 nodes")
	cluster.waitForNodeCount(fleet.StateExited, 2)
	for _, node := range decodeAdminOutput[[]admin.Node](t, cluster.Cluster, "nodes", "--owner", "leaving") {
		if node.State != fleet.StateExited || node.PieceCount != 0 {
			t.Errorf("drained node is %+v, expected it to have exited without a piece", node)
		}
	}
	cluster.WaitForCoordinatorLog(t, "node="+drained[0].NodeID+" from=exiting to=exited")

	cluster.requireSuccess("node maintenance --region region-0 --for 1h --yes", "11 nodes are in maintenance")
	cluster.killRegions("region-0")
	cluster.waitForNodeCount(fleet.StateOffline, 11)
	if status := cluster.waitForWaitReason(admin.WaitGrace); status.Repair.SegmentsRepaired+status.Repair.Queued > 0 {
		t.Fatalf("repair is %+v during maintenance, expected none", status.Repair)
	}
	cluster.requireSuccess("node maintenance --region region-0 --for 1s")
	cluster.WaitForStatus(t, "repair after the expiry", func(status admin.Status) bool {
		return status.Segments.BelowThreshold == 0
	})
}

func TestOnlyPermanentlyLostObjectsCanBeDeleted(t *testing.T) {
	t.Parallel()
	cluster := startOperatedCluster(t, 42, 42, nil)
	const deletion = "delete-lost " + operatedBucket + "/object-0"
	const regions = "region-0,region-1,region-2"
	cluster.requireRefusal(deletion+" --yes", "not permanently lost")
	cluster.requireSuccess("at-risk --without-region "+regions, "40 of them are lost", "lose 18 of 42 nodes")
	object := decodeAdminOutput[struct{ Segments []struct{ ID ids.SegmentID } }](t, cluster.Cluster,
		"object", operatedBucket+"/object-0")

	cluster.killRegions(strings.Split(regions, ",")...)
	cluster.waitForNodeCount(fleet.StateOffline, 18)
	cluster.waitForWaitReason(admin.WaitUnrecoverable)
	cluster.WaitForCoordinatorLog(t, `"segment is unrecoverable" segment=`+object.Segments[0].ID.String())
	cluster.requireRefusal(deletion+" --yes", "not permanently lost")

	cluster.requireRefusal("node retire --subnet 127.0.0.0/8", "retire 18 of 42 nodes", "--yes")
	cluster.requireSuccess("node retire --subnet 127.0.0.0/8 --reason flood --yes", "Retired 18 nodes")
	cluster.requireSuccess("node show "+cluster.nodes[0].NodeID, "disqualified", "retired: flood")
	cluster.requireRefusal(deletion, "--yes")
	cluster.requireSuccess(deletion + " --yes")
	cluster.requireRefusal("object "+operatedBucket+"/object-0", "not found")
	cluster.WaitForStatus(t, "one object fewer", func(status admin.Status) bool {
		const expectedCount = operatedObjectCount - 1
		return status.Objects != nil && *status.Objects == expectedCount &&
			status.Segments.StoredBytes == expectedCount*operatedObjectSize
	})
}

func TestHazardCheckSeesSegmentsThatNoScanHas(t *testing.T) {
	t.Parallel()
	cluster := operatedCluster{Cluster: devtest.Start(t, devtest.NewShape(42), nil), t: t}
	_, err := cluster.Client.CreateBucket(t.Context(), operatedBucket)
	testcheck.RequireNoError(t, err)
	cluster.waitForNodeCount(fleet.StateOnline, 42)
	_, err = cluster.Client.Put(t.Context(), operatedBucket, "object", strings.NewReader("x"), 1, client.PutOptions{})
	testcheck.RequireNoError(t, err)
	cluster.requireRefusal("set placement.distinct_subnets=true", "1 segments would fall to a health below 35")
}

func TestObjectIsDeletedAsLostOnceItsHoldersAnswerWithoutItsPieces(t *testing.T) {
	t.Parallel()
	const wipedCount = 14
	cluster := startOperatedCluster(t, 42, 42, map[string]string{"reputation.disqualify_delay": "2s"})
	const deletion = "delete-lost --yes " + operatedBucket + "/object-0"
	cluster.requireRefusal(deletion, "not permanently lost")
	testcheck.RequireNoError(t, cluster.Kill(formatNodeNames(0, wipedCount)...))
	for _, node := range cluster.nodes[:wipedCount] {
		cluster.Run(t, "nimbara-lab", "damage", "--data-dir", node.DataDirectory, "--drop", "1")
	}
	testcheck.RequireNoError(t, cluster.Start(formatNodeNames(0, wipedCount)...))
	// The nodes are online, so they cannot be retired. Repair or audits must first record their loss.
	devtest.WaitUntil(t, func(context.Context) error {
		output, err := cluster.NewCommand(t, "nimbara", strings.Fields("admin "+deletion)...).CombinedOutput()
		if err != nil {
			return fmt.Errorf("%w: %s", err, output)
		}
		return nil
	})
}
