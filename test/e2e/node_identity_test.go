package e2e

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/node/piecestore"
	"github.com/nimbara/nimbara/internal/node/storagenode"
	"github.com/nimbara/nimbara/internal/node/storagenode/nodetest"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
	"github.com/nimbara/nimbara/proto/metadatapb"
)

// requireRunRefusal runs the node in dataDirectory until it exits with the expected reason.
func requireRunRefusal(t *testing.T, cluster *devtest.Cluster, dataDirectory, expected string) {
	t.Helper()
	var output strings.Builder
	command := cluster.NewCommand(t, "nimbara-node", "run", "--data-dir", dataDirectory)
	command.Stderr = &output
	testcheck.RequireNoError(t, command.Start())
	timeout := time.AfterFunc(devtest.WaitTimeout, func() { _ = command.Process.Kill() })
	defer timeout.Stop()
	if err := command.Wait(); err == nil || !strings.Contains(output.String(), expected) {
		t.Fatalf("node ended with %v and the log %q, expected a failure with %q", err, output.String(), expected)
	}
}

// copyFirstNode returns a copy of the first node's data directory, made during a restart.
func copyFirstNode(t *testing.T, cluster *smallCluster) string {
	original := cluster.nodes[0]
	copyDirectory := filepath.Join(t.TempDir(), "copy")
	testcheck.RequireNoError(t, cluster.Terminate(original.Name))
	testcheck.RequireNoError(t, os.CopyFS(copyDirectory, os.DirFS(original.DataDirectory)))
	testcheck.RequireNoError(t, cluster.Start(original.Name))
	waitForNodeListener(t, original.Address)
	return copyDirectory
}

func TestOutdatedCopyOfNodeStaysRefusedUntilAdopted(t *testing.T) {
	t.Parallel()
	const reason = "outdated copy"
	cluster := startSmallCluster(t, nil)
	original := cluster.nodes[0]
	copyDirectory := copyFirstNode(t, cluster)
	waitForOriginal := func(isRunning bool, problem string) {
		t.Helper()
		devtest.WaitUntil(t, func(ctx context.Context) error {
			status, err := storagenode.GetStatus(ctx, original.DataDirectory, storagenode.ProbeWrites)
			actual := status.HeartbeatProblem
			matchesProblem := strings.Contains(actual, problem) && (problem != "" || actual == "")
			if err == nil && (status.Running != isRunning || !matchesProblem) {
				return fmt.Errorf("status is %q, expected running=%t and problem %q", status, isRunning, problem)
			}
			return err
		})
	}
	waitForOriginal(true, "")
	cluster.Run(t, "nimbara-node", "configure", "--data-dir", copyDirectory, "--address", nodetest.FindFreeAddress(t))
	requireRunRefusal(t, cluster.Cluster, copyDirectory, reason)

	// The refusal needs neither the original's process nor a coordinator's memory.
	testcheck.RequireNoError(t, cluster.Kill(original.Name, cluster.coordinator.Name))
	testcheck.RequireNoError(t, cluster.Start(cluster.coordinator.Name))
	requireRunRefusal(t, cluster.Cluster, copyDirectory, reason)
	testcheck.RequireNoError(t, cluster.Start(original.Name))
	waitForOriginal(true, "")
	cluster.waitForState(0, fleet.StateOnline)

	if cluster.NewCommand(t, "nimbara-node", "adopt", "--data-dir", copyDirectory).Run() == nil {
		t.Fatal("adopt succeeded without --yes")
	}
	requireRunRefusal(t, cluster.Cluster, copyDirectory, reason)
	cluster.Run(t, "nimbara-node", "adopt", "--data-dir", copyDirectory, "--yes")
	adopted := cluster.NewCommand(t, "nimbara-node", "run", "--data-dir", copyDirectory)
	testcheck.RequireNoError(t, adopted.Start())
	t.Cleanup(func() { _ = adopted.Wait() }) // The end of the test kills the process.
	waitForOriginal(false, reason)
}

func TestCopyOfNodeIsOutdatedByLaterUploads(t *testing.T) {
	t.Parallel()
	cluster := startSmallCluster(t, nil)
	original := cluster.nodes[0]
	copyDirectory := copyFirstNode(t, cluster)
	for index := range 5 {
		devtest.WaitUntil(t, func(ctx context.Context) error { return cluster.putObject(ctx, index) })
	}
	// Two rounds of audits span the two heartbeats that advance and report the counter.
	cluster.requireNoPenalty()
	cluster.requireNoPenalty()
	testcheck.RequireNoError(t, cluster.Kill(original.Name))
	requireRunRefusal(t, cluster.Cluster, copyDirectory, "outdated copy")

	// The comparison must not depend on pay, which stops with the node.
	cluster.waitForState(0, fleet.StateOffline)
	cluster.Run(t, "nimbara", "admin", "ledger", "close")
	output, _ := cluster.NewCommand(t, "nimbara-node", "adopt", "--data-dir", copyDirectory).Output()
	if !regexp.MustCompile(`The network lists [1-9]`).Match(output) {
		t.Errorf("adopt printed %q, expected the listed pieces of the offline node", output)
	}

	// Without its manifest the copy does not pass for a store from before manifests.
	manifestPath := filepath.Join(storagenode.GetPieceDirectory(copyDirectory), piecestore.ManifestFileName)
	testcheck.RequireNoError(t, os.Remove(manifestPath))
	requireRunRefusal(t, cluster.Cluster, copyDirectory, "mount the node's disk")
}

func TestAcceptedCopyOfNodeHasItsMissingPiecesMarkedLostWithoutPenalty(t *testing.T) {
	t.Parallel()
	const objectCount = 4
	// As at a node of production size, no challenge reaches these few pieces.
	cluster := startSmallCluster(t, map[string]string{
		"audit.challenges_per_day": "1", "audit.stripes_per_minute": "0", "repair.paused": "true",
		"service.interval": "10m", "service.challenge_interval": "30d", "node.offline_timeout": "30s",
	})
	copyDirectory := copyFirstNode(t, cluster)
	for index := range objectCount {
		devtest.WaitUntil(t, func(ctx context.Context) error { return cluster.putObject(ctx, index) })
	}
	testcheck.RequireNoError(t, cluster.Kill(cluster.nodes[0].Name))
	// The copy is accepted as if the original had crashed before it reported a new counter.
	store, err := storagenode.OpenStore(copyDirectory, slog.New(slog.DiscardHandler))
	testcheck.RequireNoError(t, err)
	testcheck.RequireNoError(t, errors.Join(store.SaveManifest(math.MaxInt64/2), store.Close()))

	result := make(chan error, 1)
	options := storagenode.Options{ScrubInterval: 500 * time.Millisecond}
	go func() { result <- storagenode.Run(t.Context(), copyDirectory, options) }()
	t.Cleanup(func() { testcheck.RequireNoError(t, <-result) })
	devtest.WaitUntil(t, func(context.Context) error {
		lostCount := 0
		for index := range objectCount {
			request := &metadatapb.GetObjectRequest{BucketId: cluster.bucketID, Key: fmt.Sprint("object-", index)}
			object, err := cluster.metadata.GetObject(cluster.newOwnerContext(t), request)
			if err != nil {
				return err
			}
			lostStatus := []byte{byte(metadatapb.HolderStatus_HOLDER_STATUS_LOST)}
			lostCount += bytes.Count(object.GetSegment().GetHolderStatuses(), lostStatus)
		}
		// An upload can omit the node.
		if lostCount == 0 || lostCount > objectCount {
			return fmt.Errorf("%d pieces are lost, expected 1 to %d", lostCount, objectCount)
		}
		return nil
	})
	if node := cluster.runNodeCommand("show", 0); node.AuditsFailed > 0 {
		t.Fatalf("the node has failed %d audits, expected 0", node.AuditsFailed)
	}
}
