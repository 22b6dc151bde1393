package client

import (
	"context"
	"path/filepath"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/fairshare"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/ids"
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
	slowSegment := requireValue(shared.newStagedSegment(fairshare.WithAccount(t.Context(), 1), 0, ids.MaxSegmentSize))
	defer slowSegment.release()

	testcheck.ExpectFailure(t, testcheck.KnownBug{Name: "s3-11", Symptom: context.DeadlineExceeded}, func() error {
		ctx, cancel := context.WithTimeout(fairshare.WithAccount(t.Context(), 2), 100*time.Millisecond)
		defer cancel()
		segment, err := shared.newStagedSegment(ctx, 0, ids.MaxSegmentSize/2)
		segment.release()
		return err
	})
}
