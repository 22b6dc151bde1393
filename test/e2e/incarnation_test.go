package e2e

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/objecterror"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
	"github.com/nimbara/nimbara/proto/metadatapb"
)

func createBackup(t *testing.T, cluster *devtest.Cluster) string {
	t.Helper()
	directory := filepath.Join(t.TempDir(), "backup")
	cluster.Run(t, "nimbara", "admin", "backup", directory)
	return directory
}

func resumeAfterRestore(t *testing.T, cluster *devtest.Cluster) {
	t.Helper()
	applyAssignments(t, cluster, "audit.paused=false", "gc.paused=false")
	cluster.Run(t, "nimbara", "admin", "ledger", "resume", "--none-paid")
}

func TestDeleteOfTheLostHistoryIsNotReplayed(t *testing.T) {
	t.Parallel()
	const key = "replayed"
	cluster := startSmallCluster(t, nil)
	testcheck.RequireNoError(t, putText(t.Context(), cluster.Client, auditBucket, key, "first", client.Conditions{}))
	backupDirectory := createBackup(t, cluster.Cluster)

	// The second round replays a request of the first restored incarnation.
	for range 2 {
		ctx := cluster.newOwnerContext(t)
		mutation, err := cluster.metadata.BeginMutation(ctx,
			&metadatapb.BeginMutationRequest{BucketId: cluster.bucketID, Keys: []string{key}})
		testcheck.RequireNoError(t, err)
		deletion := &metadatapb.DeleteObjectsRequest{
			BucketId: cluster.bucketID, Ticket: mutation.GetTicket(), Objects: []*metadatapb.ObjectToDelete{{Key: key}},
		}
		_, err = cluster.metadata.DeleteObjects(ctx, deletion)
		testcheck.RequireNoError(t, err)

		restoreCoordinators(t, cluster.Cluster, backupDirectory)
		testcheck.RequireNoError(
			t, putText(t.Context(), cluster.Client, auditBucket, key, "second", client.Conditions{}),
		)
		cluster.metadata = metadatapb.NewMetadataClient(cluster.dialCoordinator(t, nil))
		_, err = cluster.metadata.DeleteObjects(ctx, deletion)
		requireErrorIs(t, err, objecterror.ErrTicketExpired)
		requireObjectBytes(t, cluster.Cluster, key, []byte("second"))
	}
}

// Each restore gives the same alias to another node, and starts from the same fleet epoch.
func TestProcessesOutliveRepeatedRestoresOfOneBackup(t *testing.T) {
	t.Parallel()
	cluster := startSmallCluster(t, nil)
	kept := newCheckedBucket(t, cluster.Cluster, "kept", 1000, 5)
	backupDirectory := createBackup(t, cluster.Cluster)
	for round := range 3 {
		t.Run(fmt.Sprint("restore ", round), func(t *testing.T) {
			restoreCoordinators(t, cluster.Cluster, backupDirectory)
			cluster.Run(t, "nimbara", "admin", "reconcile")
			resumeAfterRestore(t, cluster.Cluster)
			kept.requireAllReadable(t)

			newNode := startAdditionalNode(t, cluster.nodes[0])
			recreated := newCheckedBucket(t, cluster.Cluster, "recreated", 1000, 1)
			devtest.WaitUntil(t, func(ctx context.Context) error {
				testcheck.RequireNoError(t, recreated.Put(ctx, recreated.gateway, recreated.AddKey()))
				audit, err := cluster.Admin.GetNodeAudit(ctx, newNode.String())
				if err == nil && audit.AuditsPassed == 0 {
					return fmt.Errorf(
						"the new node is %+v, expected a piece from the gateway and an audit by the worker", audit,
					)
				}
				return err
			})
			recreated.requireAllReadable(t)
		})
	}
}

func waitForSupersededExit(t *testing.T, cluster *devtest.Cluster, name string) {
	t.Helper()
	devtest.WaitUntil(t, func(context.Context) error {
		isRunning, err := cluster.IsRunning(name)
		if isRunning {
			return fmt.Errorf("%s is running, expected it to stop", name)
		}
		return err
	})
	if lastLine := cluster.ReadLogTail(name, 1); !strings.Contains(lastLine, "the cluster was restored") {
		t.Errorf("%s stopped with %q, expected the restore as the reason", name, lastLine)
	}
}

func TestCoordinatorsThatMissedARestoreServeNothing(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.NewShape(smallClusterNodeCount), nil)
	bucket := newCheckedBucket(t, cluster, "split", 1000, 10)
	putObjects := func() {
		for range 50 {
			testcheck.RequireNoError(t, bucket.Put(t.Context(), bucket.gateway, bucket.AddKey()))
		}
	}
	backupDirectory := createBackup(t, cluster)
	oldQuorum := []string{"coordinator-1", "coordinator-2"}
	testcheck.RequireNoError(t, cluster.Pause(oldQuorum...))
	restoreCoordinators(t, cluster, backupDirectory, oldQuorum...)
	putObjects()

	testcheck.RequireNoError(
		t, errors.Join(cluster.Kill("gateway-0"), cluster.Resume(oldQuorum...), cluster.Start("gateway-0")),
	)
	devtest.WaitUntil(t, func(ctx context.Context) error { return bucket.Get(ctx, bucket.gateway, 0) })
	bucket.requireAllReadable(t)
	putObjects()

	for _, name := range oldQuorum {
		waitForSupersededExit(t, cluster, name)
	}
	bucket.requireAllReadable(t)
	// Their directories stay refused without a peer to tell them.
	testcheck.RequireNoError(t, errors.Join(cluster.Kill("coordinator-0"), cluster.Start(oldQuorum[0])))
	waitForSupersededExit(t, cluster, oldQuorum[0])
}

// With more coordinators than replicas, the survivors have a current control group and an outdated shard.
func TestOverridePurgesObjectsOfADeletedBucket(t *testing.T) {
	t.Parallel()
	const keptCount = 10
	shape := devtest.NewShape(ids.MinimumCommitPieces)
	shape.CoordinatorCount, shape.ReplicaCount, shape.ShardCount = 4, 3, 2
	cluster := devtest.Start(t, shape, nil)
	kept := newCheckedBucket(t, cluster, "kept", 1000, keptCount)
	deleted := newCheckedBucket(t, cluster, "deleted", 1000, 30)

	type groupRow struct{ Voters []string }
	groups := decodeAdminOutput[struct{ Groups []groupRow }](t, cluster, "coordinator", "list", "--groups").Groups
	// The outdated survivor has both shards. The current one lacks the first.
	firstVoters := groups[1].Voters
	outdatedIndex := slices.IndexFunc(firstVoters, func(name string) bool {
		return slices.Contains(groups[2].Voters, name)
	})
	outdated := firstVoters[outdatedIndex]
	excluded := slices.Delete(firstVoters, outdatedIndex, outdatedIndex+1)

	testcheck.RequireNoError(t, cluster.Terminate(outdated))
	for index := range deleted.CountKeys() {
		testcheck.RequireNoError(t, deleted.Delete(t.Context(), deleted.gateway, index))
	}
	testcheck.RequireNoError(t, cluster.Client.DeleteBucket(t.Context(), "deleted"))
	cluster.WaitForStatus(t, "only the kept segments", func(status admin.Status) bool {
		return status.Segments.Total == keptCount
	})
	testcheck.RequireNoError(t, errors.Join(cluster.Kill(excluded...), cluster.Start(outdated)))
	devtest.WaitUntil(t, func(context.Context) error {
		arguments := append([]string{"admin", "coordinator", "override-recovery", "--accept-data-loss"}, excluded...)
		output, err := cluster.NewCommand(t, "nimbara", arguments...).CombinedOutput()
		if err != nil || !strings.Contains(string(output), "are paused") {
			return fmt.Errorf("the override printed %q, expected it to report the pause", output)
		}
		return nil
	})
	cluster.Run(t, "nimbara", "admin", "access", "unlock", "--yes")

	devtest.WaitUntil(t, func(context.Context) error {
		if segmentCount := runVerify(t, cluster).Segments; segmentCount != keptCount {
			return fmt.Errorf("the cluster has %d segments, expected %d", segmentCount, keptCount)
		}
		return nil
	})
	kept.requireAllReadable(t)
	testcheck.RequireNoError(t, cluster.Start(excluded...))
	runCoordinatorAdmin(t, cluster, "wait")
	kept.requireAllReadable(t)
}
