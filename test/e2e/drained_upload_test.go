package e2e

import (
	"bytes"
	"crypto/rand"
	"sync"
	"testing"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
)

func TestUploadsFinishWhileTheirHoldersAreDrained(t *testing.T) {
	t.Parallel()
	const bucketName, segmentSize = "drained", 1 << 20
	const nodeCount, spareCount, drainedCount = 63, 14, 21
	ctx := t.Context()
	cluster := devtest.Start(t, devtest.NewShape(nodeCount), map[string]string{"repair.paused": "true"})
	bucket := newCheckedBucket(t, cluster, bucketName, 1, 0)
	// The spare nodes hold no piece before the drain, and let the stream store its last segment after it.
	testcheck.RequireNoError(t, cluster.Kill(formatNodeNames(0, spareCount)...))
	waitForOfflineCount(t, cluster, spareCount)
	members, err := cluster.Admin.ListMembers(ctx)
	testcheck.RequireNoError(t, err)
	holders := admin.FilterMembers(members, func(member admin.Member) bool { return member.Facts.IsHealthy() })
	clientOptions, err := client.LoadOptionsFile(cluster.GetClientConfigPath())
	testcheck.RequireNoError(t, err)
	clientOptions.SegmentSize = segmentSize
	uploader, err := client.New(clientOptions)
	testcheck.RequireNoError(t, err)
	defer uploader.Close()
	stream := make([]byte, 2*segmentSize+100_000)
	rand.Read(stream)
	contents := map[string][]byte{"stream": stream, "multipart": stream[:100_000]}

	uploadID, err := cluster.Client.CreateUpload(ctx, bucketName, "multipart", client.Attributes{}, client.Checksum{})
	testcheck.RequireNoError(t, err)
	partBody := bytes.NewReader(contents["multipart"])
	part, err := cluster.Client.PutPart(
		ctx, bucketName, "multipart", uploadID, 1, partBody, partBody.Size(), client.PartOptions{},
	)
	testcheck.RequireNoError(t, err)

	drainHolders := func(*client.PutOptions) error {
		cluster.WaitForStatus(t, "3 segments", func(status admin.Status) bool { return status.Segments.Total >= 3 })
		testcheck.RequireNoError(t, cluster.Start(formatNodeNames(0, spareCount)...))
		waitForOfflineCount(t, cluster, 0)
		if err := cluster.Admin.DrainNodes(ctx, holders[:drainedCount]); err != nil {
			return err
		}
		cluster.WaitForStatus(t, "a health below the minimum of a commit", func(status admin.Status) bool {
			return status.Nodes[fleet.StateExiting] == drainedCount && status.Segments.MinHealth < ids.MinimumCommitPieces
		})
		return nil
	}
	options := client.PutOptions{Finalize: drainHolders}
	_, err = uploader.Put(ctx, bucketName, "stream", bytes.NewReader(stream), int64(len(stream)), options)
	if err != nil {
		t.Errorf("Put returned %v, expected no error", err)
	}
	parts := []client.CompletedPart{{Number: 1, ETag: part.ETag}}
	_, err = cluster.Client.CompleteUpload(ctx, bucketName, "multipart", uploadID, parts, client.CompleteOptions{})
	testcheck.RequireNoError(t, err)

	for key, expected := range contents {
		var actual bytes.Buffer
		testcheck.RequireNoError(t, bucket.gateway.Get(ctx, bucketName, key, &actual))
		if !bytes.Equal(actual.Bytes(), expected) {
			t.Errorf("the %d bytes of object %s differ from the %d uploaded", actual.Len(), key, len(expected))
		}
	}
}

func TestUploadIsStoredAgainIfItsTargetsAreDrainedBeforeItsCommit(t *testing.T) {
	t.Parallel()
	const bucketName = "drained"
	const nodeCount, spareCount, drainedCount = 63, 14, 21
	ctx := t.Context()
	cluster := devtest.Start(t, devtest.NewShape(nodeCount), map[string]string{"repair.paused": "true"})
	bucket := newCheckedBucket(t, cluster, bucketName, 1, 0)
	testcheck.RequireNoError(t, cluster.Kill(formatNodeNames(0, spareCount)...))
	waitForOfflineCount(t, cluster, spareCount)
	members, err := cluster.Admin.ListMembers(ctx)
	testcheck.RequireNoError(t, err)
	targets := admin.FilterMembers(members, func(member admin.Member) bool { return member.Facts.IsHealthy() })

	// The check runs between the last receipt and the commit.
	drainTargets := sync.OnceValue(func() error {
		testcheck.RequireNoError(t, cluster.Start(formatNodeNames(0, spareCount)...))
		waitForOfflineCount(t, cluster, 0)
		if err := cluster.Admin.DrainNodes(ctx, targets[:drainedCount]); err != nil {
			return err
		}
		cluster.WaitForStatus(t, "the drain", func(status admin.Status) bool {
			return status.Nodes[fleet.StateExiting]+status.Nodes[fleet.StateExited] == drainedCount
		})
		return nil
	})
	// The content has two ranges, and pieces whose memory is freed with their receipts.
	expected := make([]byte, 5<<20)
	rand.Read(expected)
	result, err := cluster.Client.Put(client.WithCommitCheck(ctx, drainTargets), bucketName, "key",
		bytes.NewReader(expected), int64(len(expected)), client.PutOptions{})
	if err != nil || result.PieceCount < ids.MinimumCommitPieces {
		t.Fatalf("Put returned %d pieces and %v, expected at least %d", result.PieceCount, err, ids.MinimumCommitPieces)
	}
	var actual bytes.Buffer
	testcheck.RequireNoError(t, bucket.gateway.Get(ctx, bucketName, "key", &actual))
	if !bytes.Equal(actual.Bytes(), expected) {
		t.Errorf("the %d bytes of the object differ from the %d uploaded", actual.Len(), len(expected))
	}
}
