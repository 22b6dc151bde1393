package objectapi

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/objectlimit"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/proto/shardpb"
)

// blockedShard applies no proposal before resumed is closed.
type blockedShard struct {
	replication.Group
	proposalCount atomic.Int64
	resumed       chan struct{}
}

func (*blockedShard) GetFeatureVersion() uint32 { return feature.Latest }

func (shard *blockedShard) Propose(ctx context.Context, _ []byte) (any, error) {
	shard.proposalCount.Add(1)
	select {
	case <-shard.resumed:
		return &shardpb.Result{}, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func TestDeletionsOfOneAccountWaitBeforeTheLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shard := &blockedShard{resumed: make(chan struct{})}
		budget := newApplyBudgets(1)[0]
		var requests sync.WaitGroup
		defer requests.Wait()
		defer close(shard.resumed)
		startDeletions := func(ctx context.Context, account ids.AccountID, requestCount int) {
			deletion := &shardpb.DeleteObjects{Targets: make([]*shardpb.DeleteObjects_Target, objectlimit.MaxDeleteKeys)}
			for range requestCount {
				requests.Go(func() {
					mutation := &shardpb.Mutation{Operation: &shardpb.Mutation_DeleteObjects{DeleteObjects: deletion}}
					_, _ = proposeUntilUnsealed(ctx, scope{account: account, group: shard, applyBudget: budget}, mutation)
				})
			}
			synctest.Wait()
		}
		ctx, cancel := context.WithCancel(t.Context())
		startDeletions(ctx, 1, 50)
		cancel() // The entries of these callers remain in the log.
		startDeletions(t.Context(), 1, 50)
		count := shard.proposalCount.Load()
		if count*objectlimit.MaxDeleteKeys > applyBudgetRows {
			t.Errorf("the log has %d deletions of %d keys, expected at most %d keys", count, objectlimit.MaxDeleteKeys, applyBudgetRows)
		}
		startDeletions(t.Context(), 2, 1)
		if shard.proposalCount.Load() != count+1 {
			t.Error("the deletion of another account waits, expected it in the log")
		}
	})
}
