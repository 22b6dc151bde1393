package e2e

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/lab/links"
	"github.com/nimbara/nimbara/internal/lab/workload"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
)

// newRegionShape gives each region consecutive nodes.
func newRegionShape(regionSizes ...int) devcluster.Shape {
	var regionIndexes []int
	for region, size := range regionSizes {
		regionIndexes = append(regionIndexes, slices.Repeat([]int{region}, size)...)
	}
	shape := devtest.NewShape(len(regionIndexes))
	shape.RegionCount = len(regionSizes)
	shape.GetRegionIndex = func(nodeIndex int) int { return regionIndexes[nodeIndex] }
	return shape
}

func waitForNamedAlert(t *testing.T, cluster *devtest.Cluster, name string) {
	t.Helper()
	cluster.WaitForStatus(t, "the alert "+name, func(status admin.Status) bool {
		return slices.ContainsFunc(status.Alerts, func(alert admin.Alert) bool { return alert.Name == name })
	})
}

// setAllocations restarts the nodes from firstIndex on with allocation.
func setAllocations(t *testing.T, cluster *devtest.Cluster, firstIndex int, allocation string) {
	t.Helper()
	nodes, err := cluster.ListProcesses(devcluster.RoleNode)
	names := formatNodeNames(firstIndex, len(nodes))
	testcheck.RequireNoError(t, errors.Join(err, cluster.Kill(names...)))
	for _, node := range nodes[firstIndex:] {
		cluster.Run(t, "nimbara-node", "configure", "--data-dir", node.DataDirectory, "--allocation", allocation)
	}
	testcheck.RequireNoError(t, cluster.Start(names...))
	waitForOfflineCount(t, cluster, 0)
}

func TestSegmentsSurviveTheTwoLargestRegionsAfterChangesOfTopology(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, newRegionShape(24, 22, 18, 16, 16, 15, 15), nil)
	bucket := newAgedBucket(t, cluster, 29<<10, 300, workload.HealthRange{Min: 60, Max: 64})
	nodes, err := cluster.ListProcesses(devcluster.RoleNode)
	testcheck.RequireNoError(t, err)
	// Each assignment takes a quarter of the nodes of the five smaller regions.
	for offset, flag := range []string{"--set-owner=acme", "--set-region=region-0"} {
		arguments := []string{"admin", "node", "assign", "--yes", flag}
		for index := 46 + offset; index < len(nodes); index += 4 {
			arguments = append(arguments, nodes[index].NodeID)
		}
		repairedBefore := waitForScannedStatus(t, cluster, "an empty queue", isRepairIdle).Repair.SegmentsRepaired
		cluster.Run(t, "nimbara", arguments...)
		waitForScannedStatus(t, cluster, "repairs that restore the guarantee", func(status admin.Status) bool {
			return status.Repair.SegmentsRepaired > repairedBefore && status.Segments.MinHealth >= 60 &&
				status.Segments.BelowTwoRegionGuarantee == 0
		})
	}

	applyAssignments(t, cluster, "repair.paused=true")
	members, err := cluster.Admin.ListMembers(t.Context())
	testcheck.RequireNoError(t, err)
	isDestroyed := map[string]bool{}
	for _, member := range members {
		isDestroyed[member.NodeID.String()] = member.Region == "region-0" || member.Region == "region-1"
	}
	names, err := cluster.ListNames(func(process devcluster.Process) bool { return isDestroyed[process.NodeID] })
	testcheck.RequireNoError(t, errors.Join(err, cluster.Kill(names...)))
	waitForOfflineCount(t, cluster, 66)
	bucket.requireAllReadable(t)
}

func TestUploadsThatWouldNotSurviveARegionAreRefused(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, newRegionShape(36, 24, 24), nil)
	newCheckedBucket(t, cluster, "refused", 1000, 1)
	waitForNamedAlert(t, cluster, "two_region_guarantee_unavailable")

	setAllocations(t, cluster, 36, "16MiB")
	applyAssignments(t, cluster, "node.minimum_free_space=32MiB")
	waitForNamedAlert(t, cluster, "uploads_refused")
	_, err := cluster.Client.Put(t.Context(), "refused", "key", strings.NewReader("content"), 7, client.PutOptions{})
	if !errors.Is(err, client.ErrTooFewNodes) {
		t.Fatalf("Put with free space in only one region returned %v, expected %v", err, client.ErrTooFewNodes)
	}
	nodes, err := cluster.ListProcesses(devcluster.RoleNode)
	testcheck.RequireNoError(t, err)
	for index, expectedNotice := range map[int]string{0: "uploads_refused: ", 36: "full: "} {
		output := string(cluster.Run(t, "nimbara-node", "status", "--data-dir", nodes[index].DataDirectory))
		if !strings.Contains(output, expectedNotice) {
			t.Errorf("the status of node %d is %q, expected the notice %q", index, output, expectedNotice)
		}
	}
}

// The first 60 receipts include the 40 of the nearest region, and would not survive its loss.
func TestUploadWaitsForEnoughPiecesOutsideItsNearestRegion(t *testing.T) {
	t.Parallel()
	const nearNodeCount = 42
	shape := newRegionShape(nearNodeCount, 19, 19)
	cluster := devtest.StartWithLinks(t, shape, nil, links.Config{Profile: links.Unlimited})
	for index := range shape.NodeCount - nearNodeCount {
		roundTrip := time.Duration(index+1) * 20 * time.Millisecond
		cluster.Links.GetLink(nearNodeCount + index).SetSpec(links.NewSpec(100, 100, roundTrip))
	}
	_, err := cluster.Client.CreateBucket(t.Context(), "near")
	testcheck.RequireNoError(t, err)
	for range 5 {
		_, err := cluster.Client.Put(t.Context(), "near", "key", strings.NewReader("content"), 7, client.PutOptions{})
		testcheck.RequireNoError(t, err)
	}
}

func TestNewRegionsLowerNoHealthAndReceiveTheirShare(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, newRegionShape(42, 42, 42), nil)
	bucket := newCheckedBucket(t, cluster, "growth", 1000, 20)
	cluster.WaitForStatus(t, "the retained caps", func(admin.Status) bool {
		return strings.Contains(string(cluster.Run(t, "nimbara", "admin", "settings")), "27,0")
	})
	applyAssignments(t, cluster, "repair.paused=true")
	nodes, err := cluster.ListProcesses(devcluster.RoleNode)
	testcheck.RequireNoError(t, err)
	// The first region stays as it is, so each segment has over 25 pieces there when the cap falls to 14.
	for region, members := range slices.Collect(slices.Chunk(nodes[42:], 14))[1:] {
		arguments := []string{"admin", "node", "assign", "--yes", fmt.Sprint("--set-region=new-", region)}
		for _, node := range members {
			arguments = append(arguments, node.NodeID)
		}
		cluster.Run(t, "nimbara", arguments...)
	}
	isUnchanged := func(status admin.Status) bool { return status.Segments.Total == 20 && status.Segments.MinHealth == 80 }
	waitForScannedStatus(t, cluster, "an unchanged health", isUnchanged)

	applyConfirmedAssignments(t, cluster, "placement.retained_caps=", "repair.background_threshold=74")
	waitForScannedStatus(t, cluster, "the health under the lower cap", func(status admin.Status) bool {
		return status.Segments.MinHealth < 70
	})
	applyAssignments(t, cluster, "repair.paused=false")
	waitForScannedStatus(t, cluster, "rebalanced segments", isUnchanged)
	bucket.requireAllReadable(t)
}
