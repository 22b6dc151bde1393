package e2e

import (
	"context"
	"errors"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/lab/demo"
	"github.com/nimbara/nimbara/internal/lab/workload"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
	"github.com/nimbara/nimbara/internal/rpc/router"
)

func TestReadsNeedExactly29GoodPieces(t *testing.T) {
	t.Parallel()
	// With 80 nodes and a pass of repair at threshold 80, every node holds a piece of every segment.
	cluster := devtest.Start(t, devtest.NewShape(ids.TotalPieces), map[string]string{"repair.threshold": "80"})
	buckets := []checkedBucket{
		newCheckedBucket(t, cluster, "one-byte", 1, 4),
		newCheckedBucket(t, cluster, "one-stripe", 29<<10, 8),
		newCheckedBucket(t, cluster, "two-segments", ids.MaxSegmentSize+12345, 1),
	}
	cluster.WaitForStatus(t, "14 segments of health 80", func(status admin.Status) bool {
		return status.Segments.HealthHistogram[ids.TotalPieces] == 14
	})
	cluster.Run(t, "nimbara", "admin", "set", "repair.paused=true")

	testcheck.RequireNoError(t, cluster.Kill(formatNodeNames(0, 51)...))
	for _, bucket := range buckets {
		bucket.requireAllReadable(t)
	}

	// The 29th holder now answers every request promptly, with corrupt shares.
	nodes, err := cluster.ListProcesses(devcluster.RoleNode)
	testcheck.RequireNoError(t, errors.Join(err, cluster.Kill("node-51")))
	waitForOfflineCount(t, cluster, 52)
	cluster.Run(t, "nimbara-lab", "damage", "--data-dir", nodes[51].DataDirectory, "--corrupt", "1")
	testcheck.RequireNoError(t, cluster.Start("node-51"))
	waitForOfflineCount(t, cluster, 51)
	for _, bucket := range buckets {
		result := bucket.CheckAll(t.Context(), bucket.gateway, checkedConcurrency)
		if result.LostCount != bucket.CountKeys() || result.WrongCount != 0 {
			t.Errorf("with 28 good pieces, %d of %d reads failed and %d were wrong, expected all to fail",
				result.LostCount, bucket.CountKeys(), result.WrongCount)
		}
	}
	report := runVerify(t, cluster)
	if report.Unrecoverable != 14 || report.MinVerifiedPieces != 28 || report.CorruptPieces != 14 {
		t.Errorf("admin verify reported %+v, expected 14 segments with 28 verified pieces and 1 corrupt piece each",
			report)
	}

	testcheck.RequireNoError(t, cluster.Start("node-0"))
	waitForOfflineCount(t, cluster, 50)
	for _, bucket := range buckets {
		bucket.requireAllReadable(t)
	}
}

func TestUploadsNeedExactly35Nodes(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.NewShape(ids.MinimumCommitPieces), nil)
	bucket := newCheckedBucket(t, cluster, "minimum", 1000, 1)
	requireRefusal := func(expected error) {
		t.Helper()
		_, err := cluster.Client.Put(
			t.Context(), "minimum", "refused", strings.NewReader("content"), 7, client.PutOptions{},
		)
		if !errors.Is(err, client.ErrTooFewNodes) && !errors.Is(err, expected) {
			t.Fatalf("Put with 34 usable nodes returned %v, expected %v", err, expected)
		}
		if _, err := cluster.Client.Head(t.Context(), "minimum", "refused"); !errors.Is(err, client.ErrObjectNotFound) {
			t.Fatalf("Head of the refused object returned %v, expected %v", err, client.ErrObjectNotFound)
		}
	}
	testcheck.RequireNoError(t, cluster.Kill("node-0"))
	requireRefusal(client.ErrTooFewPieces)
	waitForOfflineCount(t, cluster, 1)
	requireRefusal(client.ErrTooFewNodes)
	err := bucket.gateway.Put(t.Context(), "minimum", "refused", []byte("content"))
	if err == nil || !strings.Contains(err.Error(), "503") {
		t.Fatalf("S3 PUT with 34 usable nodes returned %v, expected status 503", err)
	}

	testcheck.RequireNoError(t, cluster.Start("node-0"))
	waitForOfflineCount(t, cluster, 0)
	testcheck.RequireNoError(t, bucket.Put(t.Context(), bucket.gateway, bucket.AddKey()))
	bucket.requireAllReadable(t)
}

// startCappedRepair takes every segment of a new bucket below the threshold, and
// returns when repair, slowed by a bandwidth cap, is under way.
func startCappedRepair(t *testing.T, objectCount int) (*devtest.Cluster, checkedBucket) {
	t.Helper()
	cluster := devtest.Start(t, devtest.NewShape(98), map[string]string{"repair.bandwidth_limit": "1MB"})
	bucket := newCheckedBucket(t, cluster, "repaired", 29<<10, objectCount)
	waitForOfflineCount(t, cluster, killRegions(t, cluster, "region-0", "region-1", "region-2"))
	cluster.WaitForStatus(t, "repair in progress", func(status admin.Status) bool {
		return status.Repair.SegmentsRepaired > 0 && status.Repair.Queued > uint64(objectCount/3)
	})
	return cluster, bucket
}

// finishRepair lifts the cap and requires segmentCount segments at or above the threshold.
func finishRepair(t *testing.T, cluster *devtest.Cluster, segmentCount int) {
	t.Helper()
	cluster.Run(t, "nimbara", "admin", "set", "repair.bandwidth_limit=0")
	cluster.WaitForStatus(t, "an empty queue and the expected segment count", func(status admin.Status) bool {
		return status.Segments.BelowThreshold == 0 && status.Repair.Queued == 0 &&
			status.Segments.Total == uint64(segmentCount)
	})
	report := runVerify(t, cluster)
	if report.Segments != segmentCount || report.BelowThreshold != 0 || report.MissingPieces+report.CorruptPieces != 0 {
		t.Fatalf("admin verify reported %+v, expected %d segments at or above the threshold", report, segmentCount)
	}
}

func TestRepairNeverRevivesDeletedOrOverwrittenObjects(t *testing.T) {
	t.Parallel()
	const objectCount = 300
	cluster, bucket := startCappedRepair(t, objectCount)
	change := func(firstIndex, endIndex int) {
		testcheck.RequireNoError(
			t,
			workload.ForEachIndex(endIndex-firstIndex, checkedConcurrency, func(offset int) error {
				switch index := firstIndex + offset; index % 3 {
				case 0:
					return bucket.Delete(t.Context(), bucket.gateway, index)
				case 1:
					return bucket.Put(t.Context(), bucket.gateway, index)
				default:
					return nil
				}
			}),
		)
	}
	// A paused worker commits its leased segments after they have changed.
	testcheck.RequireNoError(t, cluster.Pause("worker-0"))
	change(0, objectCount/2)
	testcheck.RequireNoError(t, cluster.Resume("worker-0"))
	change(objectCount/2, objectCount)
	finishRepair(t, cluster, objectCount*2/3)
	bucket.requireAllReadable(t)
}

func TestRepairSurvivesLeaderDeaths(t *testing.T) {
	t.Parallel()
	cluster, bucket := startCappedRepair(t, 600)
	for _, group := range []ids.GroupID{ids.ControlGroup, ids.ShardID(0).Group()} {
		status := cluster.WaitForStatus(t, "3 online coordinators", func(status admin.Status) bool {
			return countOnlineCoordinators(status) == 3
		})
		if status.Repair.Queued == 0 {
			t.Fatalf("the queue is empty before the death of the leader of %s, expected repair in progress", group)
		}
		waitForCoordinatorsReady(t, cluster)
		topology, err := cluster.Router.GetTopology(t.Context())
		testcheck.RequireNoError(t, errors.Join(err, cluster.Kill(topology.Leaders[group])))
		testcheck.RequireNoError(t, workload.ForEachIndex(24, checkedConcurrency, func(int) error {
			return bucket.Put(t.Context(), bucket.gateway, bucket.AddKey())
		}))
		testcheck.RequireNoError(t, cluster.Start(topology.Leaders[group]))
	}
	finishRepair(t, cluster, bucket.CountKeys())
	bucket.requireAllReadable(t)
}

func countOnlineCoordinators(status admin.Status) (count int) {
	for _, coordinator := range status.Coordinators {
		if coordinator.State == router.StateOnline {
			count++
		}
	}
	return count
}

func waitForCoordinatorsReady(t *testing.T, cluster *devtest.Cluster) {
	t.Helper()
	coordinators, err := cluster.ListProcesses(devcluster.RoleCoordinator)
	testcheck.RequireNoError(t, err)
	for _, coordinator := range coordinators {
		devtest.WaitUntil(t, func(ctx context.Context) error {
			_, err := coordinator.FetchPage(ctx, "/ready")
			return err
		})
	}
}

func TestFullRestartKeepsAllData(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.NewShape(60), nil)
	bucket := newCheckedBucket(t, cluster, "restarted", 200<<10, 50)
	testcheck.RequireNoError(t, bucket.Delete(t.Context(), bucket.gateway, 0))
	testcheck.RequireNoError(t, bucket.Put(t.Context(), bucket.gateway, 1))

	cluster.Run(t, "nimbara", "dev", "down", "--dir", cluster.Directory)
	bucket.gateway.Close()
	cluster.Run(t, "nimbara", "dev", "up", "--dir", cluster.Directory, "--detach")

	bucket.requireAllReadable(t)
	testcheck.RequireNoError(t, bucket.Put(t.Context(), bucket.gateway, bucket.AddKey()))
	finishRepair(t, cluster, 50)
}

func TestDemoPasses(t *testing.T) {
	t.Parallel()
	var output strings.Builder
	goRoot, err := exec.Command("go", "env", "GOROOT").Output()
	testcheck.RequireNoError(t, err)
	sourceDirectory := filepath.Join(strings.TrimSpace(string(goRoot)), "src", "go")
	if err := demo.Run(t.Context(), sourceDirectory, devtest.Reserve(t), &output); err != nil {
		t.Fatalf("the demo failed: %v\n%s", err, output.String())
	}
}
