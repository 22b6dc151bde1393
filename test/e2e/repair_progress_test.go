package e2e

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/lab/workload"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
)

// newAgedBucket creates a bucket whose objects are spread evenly over health.
func newAgedBucket(
	t *testing.T, cluster *devtest.Cluster, objectSize, objectCount int, health workload.HealthRange,
) checkedBucket {
	t.Helper()
	bucket := newCheckedBucket(t, cluster, "aged", objectSize, 0)
	testcheck.RequireNoError(t, workload.ForEachIndex(objectCount, checkedConcurrency, func(index int) error {
		store := workload.ClientStore{Client: cluster.Client, MaxPieces: health.Min + index%(health.Max-health.Min+1)}
		return bucket.Put(t.Context(), store, bucket.AddKey())
	}))
	return bucket
}

// waitForScannedStatus is WaitForStatus for scans that start after the call.
func waitForScannedStatus(
	t *testing.T, cluster *devtest.Cluster, description string, matches func(admin.Status) bool,
) admin.Status {
	t.Helper()
	calledAt := time.Now()
	return cluster.WaitForStatus(t, description, func(status admin.Status) bool {
		return status.Segments.ScanAgeSeconds < time.Since(calledAt).Seconds() && matches(status)
	})
}

func isRepairIdle(status admin.Status) bool { return status.Repair.Queued == 0 }

func TestUnrecoverableSegmentsDoNotStarveRecoverableOnes(t *testing.T) {
	t.Parallel()
	const objectCount, wipedCount = 500, 45
	cluster := devtest.Start(t, devtest.NewShape(100), map[string]string{
		"repair.background_threshold": "0", "repair.bandwidth_limit": "2MB", "repair.paused": "true",
	})
	newAgedBucket(t, cluster, 29<<10, objectCount, workload.HealthRange{Min: 52, Max: 60})
	nodes, err := cluster.ListProcesses(devcluster.RoleNode)
	testcheck.RequireNoError(t, errors.Join(err, cluster.Kill(formatNodeNames(0, wipedCount)...)))
	for _, node := range nodes[:wipedCount] {
		cluster.Run(t, "nimbara-lab", "damage", "--data-dir", node.DataDirectory, "--drop", "1")
	}
	testcheck.RequireNoError(t, cluster.Start(formatNodeNames(0, wipedCount)...))
	waitForOfflineCount(t, cluster, 0)
	lostCount := uint64(runVerify(t, cluster).Unrecoverable)
	if lostCount == 0 || lostCount > objectCount/2 {
		t.Fatalf("%d of %d segments are unrecoverable, expected about a fifth", lostCount, objectCount)
	}

	applyAssignments(t, cluster, "repair.paused=false")
	description := fmt.Sprintf("only the %d unrecoverable segments below the threshold", lostCount)
	status := cluster.WaitForStatus(t, description, func(status admin.Status) bool {
		return status.Segments.BelowThreshold == lostCount && status.Segments.Unrecoverable == lostCount
	})
	// A repair reads 29 pieces, and writes to the about 23 intact nodes that hold none.
	if status.Repair.BytesRead > 3*status.Repair.BytesWritten {
		t.Errorf("repair is %+v, expected at most 3 bytes read for each byte written", status.Repair)
	}
	t.Logf("repair is %+v", status.Repair)
}

func TestRepairReadsNothingUntilEnoughTargetsExist(t *testing.T) {
	t.Parallel()
	const objectCount, absentCount = 20, 6
	cluster := devtest.Start(t, devtest.NewShape(52), nil)
	testcheck.RequireNoError(t, cluster.Kill(formatNodeNames(0, absentCount)...))
	waitForOfflineCount(t, cluster, absentCount)
	newAgedBucket(t, cluster, 29<<10, objectCount, workload.HealthRange{Min: 46, Max: 46})
	for index, name := range formatNodeNames(0, absentCount) {
		status := waitForScannedStatus(t, cluster, "only deferred segments", func(status admin.Status) bool {
			return status.Repair.Deferred == objectCount
		})
		if status.Repair.BytesRead != 0 {
			t.Fatalf("repair read %d bytes with %d targets, expected 0", status.Repair.BytesRead, index)
		}
		testcheck.RequireNoError(t, cluster.Start(name))
		waitForOfflineCount(t, cluster, absentCount-index-1)
	}
	finishRepair(t, cluster, objectCount)
}

// Without 36 of 98 nodes, health is about 50: most segments are injured, and none is urgent.
func TestReturningNodesCauseNoRepairThatIsNotUrgent(t *testing.T) {
	t.Parallel()
	const objectCount, pausedCount, firstCount, returnDuration = 200, 44, 8, 8 * time.Second
	cluster := devtest.Start(t, devtest.NewShape(98), map[string]string{"repair.paused": "true"})
	newCheckedBucket(t, cluster, "paused", 29<<10, objectCount)
	names := formatNodeNames(0, pausedCount)
	testcheck.RequireNoError(t, cluster.Pause(names...))
	waitForOfflineCount(t, cluster, pausedCount)
	testcheck.RequireNoError(t, cluster.Resume(names[:firstCount]...))
	waitForOfflineCount(t, cluster, pausedCount-firstCount)
	waitForScannedStatus(t, cluster, "an empty queue", isRepairIdle)
	applyAssignments(t, cluster, "repair.paused=false")
	ticker := time.NewTicker(returnDuration / pausedCount)
	defer ticker.Stop()
	for _, name := range names[firstCount:] {
		<-ticker.C
		testcheck.RequireNoError(t, cluster.Resume(name))
	}
	waitForOfflineCount(t, cluster, 0)
	status := waitForScannedStatus(t, cluster, "an empty queue", isRepairIdle)
	if status.Repair.SegmentsRepaired > objectCount/10 {
		t.Fatalf("%d of %d segments were repaired, although no piece was lost",
			status.Repair.SegmentsRepaired, objectCount)
	}
}

func TestExitCopiesItsPiecesAfterAShortOutageBesideTinyRegions(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, newRegionShape(30, 30, 30, 1, 1), map[string]string{
		"repair.offline_grace": "10m", "repair.paused": "true",
	})
	bucket := newAgedBucket(t, cluster, 29<<10, 50, workload.HealthRange{Min: ids.TotalPieces, Max: ids.TotalPieces})
	nodes, err := cluster.ListProcesses(devcluster.RoleNode)
	testcheck.RequireNoError(t, err)
	requestNodeExit(t, cluster, nodes[0])
	testcheck.RequireNoError(t, cluster.Kill(nodes[0].Name))
	waitForOfflineCount(t, cluster, 1)
	applyAssignments(t, cluster, "repair.paused=false")
	status := waitForScannedStatus(t, cluster, "an empty queue", isRepairIdle)
	if status.Repair.BytesRead != 0 || status.Segments.MinHealth < 60 {
		t.Fatalf("repair read %d bytes within the grace and the lowest health is %d, expected 0 and at least 60",
			status.Repair.BytesRead, status.Segments.MinHealth)
	}

	testcheck.RequireNoError(t, cluster.Start(nodes[0].Name))
	status = cluster.WaitForStatus(t, "an exited node", func(status admin.Status) bool {
		return status.Nodes[fleet.StateExited] == 1
	})
	if status.Repair.BytesRead > 2*status.Repair.BytesWritten {
		t.Errorf("repair is %+v, expected copies that read as much as they write", status.Repair)
	}
	bucket.requireAllReadable(t)
}
