package e2e

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/node/piecestore"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/operator/backup"
	"github.com/nimbara/nimbara/internal/operator/cli/gcadmin"
	"github.com/nimbara/nimbara/internal/operator/cli/ledgeradmin"
	"github.com/nimbara/nimbara/internal/operator/clustersetup"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
	"github.com/nimbara/nimbara/internal/operator/verify"
	"github.com/nimbara/nimbara/proto/shardpb"
)

// issuedIDs are the identifiers that a cluster gave to the same requests.
type issuedIDs struct {
	alias           ids.NodeAlias
	account, bucket uint64
}

func issueIDs(t *testing.T, cluster *auditCluster, node ids.NodeID) (issued issuedIDs) {
	t.Helper()
	account, err := cluster.Admin.CreateAccount(t.Context(), "later", admin.AccountLimits{})
	testcheck.RequireNoError(t, err)
	_, err = cluster.Client.CreateBucket(t.Context(), "later")
	testcheck.RequireNoError(t, err)
	bucket, err := verify.CallInspection(
		t.Context(),
		cluster.Router,
		ids.ControlGroup,
		shardpb.InspectionClient.ResolveBucket,
		&shardpb.ResolveBucketRequest{Name: "later"},
	)
	testcheck.RequireNoError(t, err)
	issued.account, issued.bucket = account.ID, bucket.BucketId
	devtest.WaitUntil(t, func(ctx context.Context) error {
		members, err := cluster.Admin.ListMembers(ctx)
		index := slices.IndexFunc(members, func(member admin.Member) bool { return member.NodeID == node })
		if index < 0 {
			return fmt.Errorf("node %s has not joined (error: %s)", node, fmt.Sprint(err))
		}
		issued.alias = members[index].Alias
		return nil
	})
	return issued
}

func waitForFilterResults(
	t *testing.T, cluster *auditCluster, description string, matches func(piecestore.FilterResult) bool,
) (sum piecestore.FilterResult) {
	t.Helper()
	devtest.WaitUntil(t, func(context.Context) error {
		if sum = sumFilterResults(t, cluster.Cluster, cluster.nodes); !matches(sum) {
			return fmt.Errorf("the filter results are %+v, expected %s", sum, description)
		}
		return nil
	})
	return sum
}

// deleteAndCountPieces returns the number of pieces that the objects had, less one per
// object: a piece that an exit has moved keeps a commit deadline of many minutes.
func deleteAndCountPieces(t *testing.T, cluster *devtest.Cluster, firstIndex, endIndex int) int {
	t.Helper()
	before := runVerify(t, cluster)
	deleteAuditObjects(t, cluster, firstIndex, endIndex)
	return int(before.VerifiedPieces-runVerify(t, cluster).VerifiedPieces) - (endIndex - firstIndex)
}

// restoreCoordinators leaves the coordinators in omittedNames untouched and out of the new cluster.
func restoreCoordinators(t *testing.T, cluster *devtest.Cluster, backupDirectory string, omittedNames ...string) {
	t.Helper()
	restoreCoordinatorsWith(t, cluster, backupDirectory, nil, omittedNames...)
}

// restoreCoordinatorsWith passes extraArguments to the command, and returns what that prints.
func restoreCoordinatorsWith(
	t testing.TB, cluster *devtest.Cluster, backupDirectory string, extraArguments []string, omittedNames ...string,
) string {
	t.Helper()
	coordinators, err := cluster.ListProcesses(devcluster.RoleCoordinator)
	testcheck.RequireNoError(t, err)
	coordinators = slices.DeleteFunc(coordinators, func(process devcluster.Process) bool {
		return slices.Contains(omittedNames, process.Name)
	})
	outputDirectory := filepath.Join(t.TempDir(), "restored")
	arguments := []string{
		"cluster",
		"restore",
		"--replace",
		"--dir",
		cluster.Directory,
		"--backup",
		backupDirectory,
		"--output",
		outputDirectory,
	}
	for _, coordinator := range coordinators {
		arguments = append(arguments, "--coordinator", coordinator.Name+"="+coordinator.Address)
		testcheck.RequireNoError(t, cluster.Kill(coordinator.Name))
		testcheck.RequireNoError(t, os.RemoveAll(coordinator.DataDirectory))
	}
	output, err := cluster.NewCommand(t, "nimbara", append(arguments, extraArguments...)...).CombinedOutput()
	if err != nil {
		t.Fatalf("the restore printed %q and returned %v", output, err)
	}
	for _, coordinator := range coordinators {
		testcheck.RequireNoError(
			t,
			os.Rename(
				filepath.Join(outputDirectory, coordinator.Name, clustersetup.DataDirectoryName),
				coordinator.DataDirectory,
			),
		)
		testcheck.RequireNoError(t, cluster.Start(coordinator.Name))
	}
	for _, coordinator := range coordinators {
		devtest.WaitUntil(t, func(ctx context.Context) error {
			_, err := coordinator.FetchPage(ctx, "/ready")
			return err
		})
	}
	clients, err := devcluster.NewClients(filepath.Join(outputDirectory, "admin", clustersetup.ConfigFileName))
	testcheck.RequireNoError(t, err)
	options := admin.UnlockOptions{AreOldCoordinatorsStopped: len(omittedNames) == 0}
	testcheck.RequireNoError(t, errors.Join(clients.Admin.UnlockAccess(t.Context(), options), clients.Close()))
	return string(output)
}

// The objects below purgedEnd are deleted and purged after the backup. Those from there
// to trashedEnd are deleted and only trashed, so the restore makes live pieces of trash.
func TestRestoreFromOldBackup(t *testing.T) {
	t.Parallel()
	const purgedEnd, trashedEnd = 20, 100
	cluster := startAuditCluster(
		t, getFastGCSettings(map[string]string{"gc.false_positive_rate": "0.0001", "accounting.interval": "500ms"}),
	)
	// Reconciliation takes a piece out of the trash if its commit deadline follows the backup. A filter trashes
	// a piece only after that deadline, so this waits for the deadlines of all earlier uploads.
	testcheck.RequireNoError(t, cluster.putObject(t.Context(), auditObjectCount))
	markerPieceCount := deleteAndCountPieces(t, cluster.Cluster, auditObjectCount, auditObjectCount+1)
	waitForFilterResults(t, cluster, "its pieces to be purged", func(sum piecestore.FilterResult) bool {
		return sum.PurgedCount >= markerPieceCount
	})
	backupDirectory := filepath.Join(t.TempDir(), "backup")
	cluster.Run(t, "nimbara", "admin", "backup", backupDirectory)

	// Node 0 hands over and collects all its pieces, which the backup still lists on it.
	nodes := cluster.waitForAllNodes("a record", nil, func(admin.Node) bool { return true })
	exitedPieceCount := int(nodes[slices.IndexFunc(nodes, func(node admin.Node) bool {
		return node.NodeID.String() == cluster.nodes[0].NodeID
	})].PieceCount)
	requestNodeExit(t, cluster.Cluster, cluster.nodes[0])
	cluster.waitForState(0, fleet.StateExited)
	purgedCount := markerPieceCount + exitedPieceCount + deleteAndCountPieces(t, cluster.Cluster, 0, purgedEnd)
	purged := waitForFilterResults(
		t,
		cluster,
		fmt.Sprint(purgedCount, " purged pieces"),
		func(sum piecestore.FilterResult) bool {
			return sum.PurgedCount >= purgedCount
		},
	)
	applyAssignments(t, cluster.Cluster, "gc.trash_retention=1h")
	waitForGCCycles(t, cluster.Cluster, 1)
	trashedCount := deleteAndCountPieces(t, cluster.Cluster, purgedEnd, trashedEnd)
	// Each filter takes a few pieces out of the trash again, as false positives.
	trashedCount -= trashedCount / 50
	waitForFilterResults(
		t,
		cluster,
		fmt.Sprint(trashedCount, " more trashed pieces"),
		func(sum piecestore.FilterResult) bool {
			return sum.TrashedCount-sum.RestoredCount >= purged.PurgedCount+trashedCount
		},
	)
	testcheck.RequireNoError(t, cluster.putObject(t.Context(), auditObjectCount))
	lateNode := startAdditionalNode(t, cluster.nodes[1])
	before := issueIDs(t, cluster, lateNode)
	lastTime := getOpenLedgerPeriod(t, cluster.Cluster).End

	restoreCoordinators(t, cluster.Cluster, backupDirectory)
	frozenPeriod := getOpenLedgerPeriod(t, cluster.Cluster)
	frozenGC := decodeAdminOutput[gcadmin.Status](t, cluster.Cluster, "gc", "status")
	frozenNodes := cluster.waitForAllNodes("a record", nil, func(admin.Node) bool { return true })
	after := issueIDs(t, cluster, lateNode)
	if after.alias <= before.alias || after.account <= before.account || after.bucket <= before.bucket {
		t.Errorf("the restored cluster issued %+v, expected values above %+v", after, before)
	}
	requireAuditObjects(t, cluster.Cluster, purgedEnd, auditObjectCount)
	requireAuditsCannotResume(t, cluster.Cluster)
	restoredBefore := sumFilterResults(t, cluster.Cluster, cluster.nodes).RestoredCount
	result := decodeAdminOutput[backup.Reconciliation](t, cluster.Cluster, "reconcile")
	if result.Segments != auditObjectCount || result.UnrecoverableSegments != purgedEnd {
		t.Fatalf("reconcile returned %+v, expected %d segments of which %d are unrecoverable",
			result, auditObjectCount, purgedEnd)
	}
	atRisk := decodeAdminOutput[struct{ Objects []struct{ Key string } }](
		t, cluster.Cluster, "at-risk", "--below", "29",
	)
	for index := range purgedEnd {
		key := fmt.Sprint("object-", index)
		if len(atRisk.Objects) != purgedEnd || !slices.Contains(atRisk.Objects, struct{ Key string }{key}) {
			t.Fatalf("at-risk listed %v, expected %d objects including %s", atRisk.Objects, purgedEnd, key)
		}
	}
	for _, arguments := range [][]string{{"admin", "gc", "run"}, {"admin", "ledger", "close"}} {
		if output, err := cluster.NewCommand(t, "nimbara", arguments...).CombinedOutput(); err == nil {
			t.Errorf("%v printed %q, expected a refusal while frozen", arguments, output)
		}
	}
	ledger := decodeAdminOutput[ledgeradmin.PeriodList](t, cluster.Cluster, "ledger", "periods")
	gcStatus := decodeAdminOutput[gcadmin.Status](t, cluster.Cluster, "gc", "status")
	if !ledger.Paused || ledger.Periods[len(ledger.Periods)-1] != frozenPeriod || !gcStatus.Paused ||
		gcStatus.Generation != frozenGC.Generation {
		t.Errorf("the ledger is %+v and garbage collection is %+v, expected no progress while frozen", ledger, gcStatus)
	}
	for index, node := range cluster.waitForAllNodes("a record", nil, func(admin.Node) bool {
		return true
	})[:auditNodeCount] {
		if node.AuditsPassed != frozenNodes[index].AuditsPassed {
			t.Errorf("node %s passed an audit while audits were frozen", node.NodeID)
		}
	}

	// Most listed pieces were in the trash, and audits of them must pass. Node 0 and
	// the late node have no piece to be audited on until the next uploads.
	applyAssignments(t, cluster.Cluster, "audit.paused=false")
	cluster.Run(t, "nimbara", "admin", "ledger", "resume", "--none-paid")
	if period := getOpenLedgerPeriod(t, cluster.Cluster); !period.Start.After(lastTime) {
		t.Errorf("the restored cluster starts at %s, expected after %s", period.Start, lastTime)
	}
	for index := range 10 {
		testcheck.RequireNoError(t, cluster.putObject(t.Context(), auditObjectCount+index))
	}
	cluster.requireNoPenalty()
	waitForLedgerIntervals(t, cluster.Cluster, 1)
	applyConfirmedAssignments(t, cluster.Cluster, "gc.paused=false", "gc.trash_retention=0s")
	// Some of the trashed pieces are replacements of node 0's, which only reconciliation has listed.
	waitForFilterResults(t, cluster, "the listed pieces to leave the trash", func(sum piecestore.FilterResult) bool {
		return sum.RestoredCount-restoredBefore >= trashedCount-exitedPieceCount
	})
	waitForGCCycles(t, cluster.Cluster, 3)
	requireAuditObjects(t, cluster.Cluster, purgedEnd, auditObjectCount+10)
	cluster.requireNoPenalty()
}
