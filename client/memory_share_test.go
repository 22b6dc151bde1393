package client

import (
	"testing"

	"github.com/nimbara/nimbara/internal/base/fairshare"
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
