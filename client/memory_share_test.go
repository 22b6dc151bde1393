package client

import (
	"bytes"
	"io"
	"math"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/nimbara/nimbara/internal/base/fairshare"
	"github.com/nimbara/nimbara/internal/base/membudget"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/coding/segment"
	"github.com/nimbara/nimbara/internal/model/ids"
	pb "github.com/nimbara/nimbara/proto/metadatapb"
)

func TestOneSegmentLeavesPlaintextMemoryToOtherAccounts(t *testing.T) {
	cluster := startFakeCluster(t, 0)
	cluster.options.MemoryLimit = 512 << 20
	budget := cluster.newClient(t).shared.plaintextMemory
	for index, size := range []int{ids.MaxSegmentSize, ids.MaxSegmentSize / 4} {
		if budget.TryReserve(fairshare.WithAccount(t.Context(), uint64(index+1)), size) == nil {
			t.Errorf("account %d could not reserve %d bytes, expected no wait", index+1, size)
		}
	}
}

func TestSlowUploadWithoutATemporaryDirectoryDelaysNoOtherAccount(t *testing.T) {
	cluster := startFakeCluster(t, 0)
	cluster.options.MemoryLimit = 512 << 20
	shared := cluster.newClient(t).shared
	t.Setenv("TMPDIR", filepath.Join(t.TempDir(), "missing"))
	// These sizes are within three quarters of the memory.
	for _, size := range []int{ids.MaxSegmentSize, ids.MaxSegmentSize / 4} {
		shared.plaintextMemory.TryReserve(fairshare.WithAccount(t.Context(), 1), size)
	}
	ctx := fairshare.WithAccount(t.Context(), 2)
	staged, err := shared.newStagedSegment(ctx, &stagingGate{}, 0, ids.MaxSegmentSize)
	testcheck.RequireNoError(t, err)
	staged.release()
	encodedSize := int64(requireValue(segment.NewLayout(ids.MaxSegmentSize)).GetEncodedSize())
	if freeSize := shared.pieceMemory.GetFreeLargeSize(); freeSize < encodedSize {
		t.Errorf("pieces have %d bytes, expected the %d of one segment", freeSize, encodedSize)
	}
}

func TestUploadThatWaitsForTheRateLimitYieldsItsMemory(t *testing.T) {
	cluster := startFakeCluster(t, ids.TotalPieces)
	client := cluster.newClient(t)
	var hasRefused atomic.Bool
	cluster.runLocked(func() {
		cluster.admitRequest = func(request any) error {
			if _, isBegin := request.(*pb.BeginSegmentRequest); !isBegin {
				return nil
			}
			hasRefused.Store(true)
			return ErrRateLimited
		}
	})
	content := makeContent(2 << 20)
	result := make(chan error, 1)
	go func() {
		ctx := fairshare.WithAccount(t.Context(), 1)
		_, err := client.Put(ctx, testBucket, "key", bytes.NewReader(content), int64(len(content)), PutOptions{})
		result <- err
	}()
	testcheck.WaitUntil(t, "a refused BeginSegment", hasRefused.Load)
	for _, budget := range []*membudget.Budget{client.shared.pieceMemory, client.shared.plaintextMemory} {
		reservation, err := budget.Reserve(fairshare.WithAccount(t.Context(), 2), math.MaxInt)
		testcheck.RequireNoError(t, err)
		reservation.Release()
	}
	cluster.runLocked(func() { cluster.admitRequest = nil })
	testcheck.RequireNoError(t, <-result)
	reader := requireValue(client.Get(t.Context(), testBucket, "key", GetOptions{}))
	defer reader.Close()
	if !bytes.Equal(requireValue(io.ReadAll(reader)), content) {
		t.Error("the object differs from the uploaded content")
	}
}

func TestDownloadWaitsForTheRateLimitWithoutMemory(t *testing.T) {
	cluster, client := startOverloadCluster(t)
	content := makeContent(2 * overloadSegmentSize)
	putContent(t, client, "key", content)
	reader := requireValue(client.Get(t.Context(), testBucket, "key", GetOptions{}))
	defer reader.Close()
	refusalCount := rateLimitAllCalls[*pb.GetObjectRequest](cluster)
	var actual bytes.Buffer
	result := make(chan error, 1)
	go func() {
		_, err := actual.ReadFrom(reader)
		result <- err
	}()
	testcheck.WaitUntil(t, "a repeatedly refused reader without memory", func() bool {
		return refusalCount.Load() >= 4 && client.shared.downloadMemory.GetReservedSize() == 0
	})
	cluster.runLocked(func() { cluster.admitRequest = nil })
	testcheck.RequireNoError(t, <-result)
	if !bytes.Equal(actual.Bytes(), content) {
		t.Errorf("the reader returned %d bytes that differ from the %d uploaded", actual.Len(), len(content))
	}
}
