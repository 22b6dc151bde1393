package e2e

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/node/storagenode"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/operator/cli/gcadmin"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
)

func startUploadWithPart(
	t *testing.T, cluster *devtest.Cluster, key string, content []byte,
) (uploadID string, part client.Part) {
	t.Helper()
	uploadID, err := cluster.Client.CreateUpload(t.Context(), auditBucket, key, client.Attributes{}, client.Checksum{})
	testcheck.RequireNoError(t, err)
	part, err = cluster.Client.PutPart(
		t.Context(), auditBucket, key, uploadID, 1, bytes.NewReader(content), int64(len(content)), client.PartOptions{},
	)
	testcheck.RequireNoError(t, err)
	return uploadID, part
}

func TestGCFreesTheSpaceOfDeletedObjectsAndAbandonedUploads(t *testing.T) {
	t.Parallel()
	cluster := startAuditCluster(t, getFastGCSettings(map[string]string{"upload.multipart_timeout": "10s"}))
	const keptCount = 10
	startUploadWithPart(t, cluster.Cluster, "abandoned", generateSeededBytes(1, 8<<20))
	deleteAuditObjects(t, cluster.Cluster, keptCount, auditObjectCount)
	bytesBefore, err := measurePieceDirectories(cluster.nodes)
	testcheck.RequireNoError(t, err)

	// Compaction leaves at most a quarter of garbage; the factor also covers headers,
	// hashes, index and trash files. The abandoned part alone is three times this limit.
	const expectedLimit = 2 * keptCount * auditObjectSize * ids.TotalPieces / ids.RequiredPieces
	var bytesAfter int64
	devtest.WaitUntil(t, func(context.Context) (err error) {
		if bytesAfter, err = measurePieceDirectories(cluster.nodes); err == nil && bytesAfter > expectedLimit {
			err = fmt.Errorf("the nodes use %d bytes, expected at most %d", bytesAfter, expectedLimit)
		}
		return err
	})
	t.Logf("disk use fell from %d to %d bytes", bytesBefore, bytesAfter)

	status := decodeAdminOutput[gcadmin.Status](t, cluster.Cluster, "gc", "run")
	var segmentCount uint64
	for _, pass := range status.Shards {
		segmentCount += pass.Segments
	}
	report := runVerify(t, cluster.Cluster)
	if segmentCount != keptCount || report.Segments != keptCount || report.MissingPieces != 0 {
		t.Fatalf("gc run saw %d segments and verify returned %+v, expected %d segments and no missing piece",
			segmentCount, report, keptCount)
	}
	requireAuditObjects(t, cluster.Cluster, 0, keptCount)
	cluster.requireNoPenalty()
}

func TestGCKeepsPiecesOfUploadsAndRepairsInProgress(t *testing.T) {
	t.Parallel()
	cluster := startAuditCluster(
		t, getFastGCSettings(map[string]string{"upload.commit_timeout": "30s", "audit.timeout": "20s"}),
	)
	partContent, slowContent := generateSeededBytes(1, 1<<20), generateSeededBytes(2, 1<<20)
	uploadID, part := startUploadWithPart(t, cluster.Cluster, "multipart", partContent)

	// With 70 slow nodes fewer than 35 pieces are stored at once, and those wait for the
	// commit through several cycles.
	slowNames := cluster.listNames(0, 70)
	testcheck.RequireNoError(t, cluster.Kill(slowNames...))
	for _, node := range cluster.nodes[:len(slowNames)] {
		testcheck.RequireNoError(
			t,
			cluster.StartWith(
				node.Name,
				"nimbara-lab",
				"node",
				"--data-dir",
				node.DataDirectory,
				"--behavior",
				"slow",
				"--delay",
				"4s",
			),
		)
	}
	for _, node := range cluster.nodes[:len(slowNames)] {
		waitForNodeListener(t, node.Address)
	}
	waitForOfflineCount(t, cluster.Cluster, 0)
	var upload errgroup.Group
	upload.Go(func() error {
		_, err := cluster.Client.Put(
			t.Context(),
			auditBucket,
			"slow",
			bytes.NewReader(slowContent),
			int64(len(slowContent)),
			client.PutOptions{},
		)
		return err
	})
	waitForGCCycles(t, cluster.Cluster, 2)
	testcheck.RequireNoError(t, upload.Wait())
	testcheck.RequireNoError(t, cluster.Kill(slowNames...))
	testcheck.RequireNoError(t, cluster.Start(slowNames...))

	applyAssignments(t, cluster.Cluster, "repair.bandwidth_limit=4MB")
	applyConfirmedAssignments(t, cluster.Cluster, "repair.threshold=78")
	killRegions(t, cluster.Cluster, "region-0")
	cluster.WaitForStatus(t, "a repair in progress", func(status admin.Status) bool {
		return status.Repair.SegmentsRepaired > 0
	})
	restartControlLeader(t, cluster.Cluster)
	cluster.WaitForStatus(t, "a finished repair", func(status admin.Status) bool {
		return status.Nodes["offline"] == auditNodeCount/7 && status.Segments.BelowThreshold == 0
	})
	waitForGCCycles(t, cluster.Cluster, 5)

	if report := runVerify(t, cluster.Cluster); report.MissingPieces != 0 {
		t.Fatalf("verify returned %+v, expected no missing piece", report)
	}
	_, err := cluster.Client.CompleteUpload(
		t.Context(),
		auditBucket,
		"multipart",
		uploadID,
		[]client.CompletedPart{{Number: 1, ETag: part.ETag}},
		client.CompleteOptions{},
	)
	testcheck.RequireNoError(t, err)
	requireObjectBytes(t, cluster.Cluster, "multipart", partContent)
	requireObjectBytes(t, cluster.Cluster, "slow", slowContent)
	requireAuditObjects(t, cluster.Cluster, 0, auditObjectCount)
}

func TestScrubReportRepairsDamageWithoutPenalty(t *testing.T) {
	t.Parallel()
	cluster := startAuditCluster(t, map[string]string{"repair.threshold": "80"})
	cluster.WaitForStatus(t, "complete segments", func(status admin.Status) bool {
		return status.Segments.BelowThreshold == 0
	})
	// With audits paused only the scrub, a minute after the node starts, finds the damage.
	applyAssignments(t, cluster.Cluster, "audit.paused=true")
	testcheck.RequireNoError(t, cluster.Kill(cluster.nodes[0].Name))
	flipStoredBit(t, storagenode.GetPieceDirectory(cluster.nodes[0].DataDirectory))
	testcheck.RequireNoError(t, cluster.Start(cluster.nodes[0].Name))
	repairedBefore := cluster.WaitForStatus(t, "a status", func(admin.Status) bool {
		return true
	}).Repair.SegmentsRepaired
	cluster.WaitForStatus(t, "a repair", func(status admin.Status) bool {
		return status.Repair.SegmentsRepaired > repairedBefore && status.Segments.BelowThreshold == 0
	})
	if report := runVerify(t, cluster.Cluster); report.MinVerifiedPieces != ids.TotalPieces {
		t.Fatalf("verify returned %+v, expected %d valid pieces in every segment", report, ids.TotalPieces)
	}
	applyAssignments(t, cluster.Cluster, "audit.paused=false")
	cluster.requireNoPenalty()
}

// flipStoredBit changes one bit in the middle of the first log, as a failing disk does.
func flipStoredBit(t *testing.T, pieceDirectory string) {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(pieceDirectory, "*.log"))
	if err != nil || len(paths) == 0 {
		t.Fatalf("found the logs %v in %s with error %v, expected at least one", paths, pieceDirectory, err)
	}
	content, err := os.ReadFile(paths[0])
	testcheck.RequireNoError(t, err)
	// A quarter of a share past the middle avoids the header of a record that starts there.
	content[len(bytes.TrimRight(content, "\x00"))/2+1024] ^= 1
	testcheck.RequireNoError(t, os.WriteFile(paths[0], content, 0o600))
}

func waitForNodeListener(t *testing.T, address string) {
	t.Helper()
	devtest.WaitUntil(t, func(context.Context) error {
		connection, err := net.Dial("tcp", address)
		if err != nil {
			return err
		}
		return connection.Close()
	})
}
