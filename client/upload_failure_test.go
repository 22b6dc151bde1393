package client

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc/piecetest"
	"github.com/nimbara/nimbara/proto/metadatapb"
)

func TestRefusedCommitIsRepeatedWithTheRemainingReceipts(t *testing.T) {
	const invalidCount, slowCount = 26, 20
	cluster := startFakeCluster(t, ids.TotalPieces)
	cluster.setBehavior(0, slowCount, piecetest.Frozen)
	cluster.setBehavior(slowCount, invalidCount, piecetest.ForgingReceipts)
	cluster.runLocked(func() {
		cluster.admitRequest = func(request any) error {
			commit, isCommit := request.(*metadatapb.CommitObjectRequest)
			if !isCommit || len(commit.Content.Segment.Receipts.Aliases)-invalidCount >= ids.MinimumCommitPieces {
				return nil
			}
			cluster.setBehavior(0, slowCount, piecetest.Honest)
			return ErrTooFewPieces
		}
	})
	client := cluster.newClient(t)
	content := makeContent(5000)
	putContent(t, client, "key", content)
	requireContent(t, client, "key", content)
	requireMemoryReleased(t, client)
}

func TestIdleUploadWithoutTemporaryFileFailsInsteadOfBlockingOthers(t *testing.T) {
	cluster := startFakeCluster(t, 40)
	cluster.options.MemoryLimit = minMemoryLimit
	client := cluster.newClient(t)
	ctx := newTestContext(t)
	t.Setenv("TMPDIR", filepath.Join(t.TempDir(), "missing"))
	body, writer := io.Pipe()
	defer writer.Close()
	idleResult := make(chan error, 1)
	go func() {
		_, err := client.Put(ctx, testBucket, "idle", body, UnknownSize, PutOptions{})
		idleResult <- err
	}()
	content := makeContent(3 * readBufferSize)
	requireValue(writer.Write(content))

	_, err := client.Put(ctx, testBucket, "active", bytes.NewReader(content), UnknownSize, PutOptions{})
	testcheck.RequireNoError(t, err)
	requireContent(t, client, "active", content)
	testcheck.RequireNoError(t, writer.Close())
	if err := <-idleResult; !errors.Is(err, ErrResourceExhausted) || !errors.Is(err, os.ErrNotExist) {
		t.Errorf("the idle Put returned %v, expected %v and %v", err, ErrResourceExhausted, os.ErrNotExist)
	}
	if _, err := readContent(ctx, client, "idle", GetOptions{}); !errors.Is(err, ErrObjectNotFound) {
		t.Errorf("Get of the failed upload returned %v, expected %v", err, ErrObjectNotFound)
	}
	requireMemoryReleased(t, client)
}

func TestFailedSegmentIsNotReportedAsCancellationAfterTheDeadline(t *testing.T) {
	t.Parallel()
	cluster := startFakeCluster(t, 40)
	cluster.options.SegmentSize = readBufferSize * 3 / 4
	cluster.runLocked(func() {
		cluster.admitRequest = func(request any) error {
			if _, isCommit := request.(*metadatapb.CommitSegmentRequest); isCommit {
				return ErrPermissionDenied
			}
			return nil
		}
	})
	client := cluster.newClient(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	// The first segment fails while Put waits for the end of the body.
	remainder, writer := io.Pipe()
	context.AfterFunc(ctx, func() { _ = writer.Close() })
	body := io.MultiReader(bytes.NewReader(makeContent(readBufferSize)), remainder)
	_, err := client.Put(ctx, testBucket, "key", body, UnknownSize, PutOptions{})
	if !errors.Is(err, ErrPermissionDenied) && !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("Put returned %v, expected %v or %v", err, ErrPermissionDenied, context.DeadlineExceeded)
	}
}

func TestTransfersInterruptedByCloseReturnErrClosed(t *testing.T) {
	cluster := startFakeCluster(t, 40)
	content := makeContent(5000)
	putContent(t, cluster.newClient(t), "key", content)
	cluster.setBehavior(0, len(cluster.nodes), piecetest.Frozen)
	ctx := newTestContext(t)
	for name, runTransfer := range map[string]func(*Client) error{
		"Get": func(client *Client) error {
			_, err := readContent(ctx, client, "key", GetOptions{})
			return err
		},
		"Put": func(client *Client) error {
			_, err := client.Put(ctx, testBucket, "key", bytes.NewReader(content), UnknownSize, PutOptions{})
			return err
		},
	} {
		client := cluster.newClient(t)
		result := make(chan error, 1)
		go func() { result <- runTransfer(client) }()
		testcheck.WaitUntil(t, "a node is dialed", func() bool { return client.shared.pool.GetConnectionCount() > 0 })
		testcheck.RequireNoError(t, client.Close())
		if err := <-result; !errors.Is(err, ErrClosed) {
			t.Errorf("%s returned %v, expected %v", name, err, ErrClosed)
		}
	}
}
