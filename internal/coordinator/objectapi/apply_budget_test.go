package objectapi

import (
	"context"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nimbara/nimbara/internal/base/fairshare"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/objectlimit"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/proto/metadatapb"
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
		target := scope{group: shard, applyBudget: newApplyBudgets(1)[0], bulkBudget: fairshare.NewSemaphore(maxBulkRows)}
		var requests sync.WaitGroup
		defer requests.Wait()
		defer close(shard.resumed)
		startDeletions := func(ctx context.Context, account ids.AccountID, requestCount int) {
			deletion := &shardpb.DeleteObjects{Targets: make([]*shardpb.DeleteObjects_Target, objectlimit.MaxDeleteKeys)}
			accountScope := target
			accountScope.account = account
			for range requestCount {
				requests.Go(func() {
					mutation := &shardpb.Mutation{Operation: &shardpb.Mutation_DeleteObjects{DeleteObjects: deletion}}
					_, _ = proposeUntilUnsealed(ctx, accountScope, mutation)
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

func TestBulkMutationsSlowDownWhileApplyIsBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requestCount = 50
		shard := &blockedShard{resumed: make(chan struct{})}
		target := scope{account: 1, group: shard, applyBudget: newApplyBudgets(1)[0], bulkBudget: fairshare.NewSemaphore(maxBulkRows)}
		var isBehind atomic.Bool
		isBehind.Store(true)
		ctx, cancel := context.WithCancel(t.Context())
		var tasks sync.WaitGroup
		defer tasks.Wait()
		defer cancel()
		defer close(shard.resumed)
		tasks.Go(func() { adjustBulkBudget(ctx, target.bulkBudget, isBehind.Load) })
		expectProposals := func(expectedCount int64) {
			time.Sleep(5 * time.Second)
			if count := shard.proposalCount.Load(); count != expectedCount {
				t.Errorf("the log has %d mutations, expected %d", count, expectedCount)
			}
		}
		startDeletion := func(keyCount int) {
			deletion := &shardpb.DeleteObjects{Targets: make([]*shardpb.DeleteObjects_Target, keyCount)}
			mutation := &shardpb.Mutation{Operation: &shardpb.Mutation_DeleteObjects{DeleteObjects: deletion}}
			tasks.Go(func() { _, _ = proposeUntilUnsealed(ctx, target, mutation) })
		}
		expectProposals(0)
		for range requestCount {
			startDeletion(8)
		}
		expectProposals(1)
		startDeletion(1)
		completion := &shardpb.Mutation_CompleteUpload{CompleteUpload: &shardpb.CompleteUpload{Parts: make([]*metadatapb.CompletedPart, 8)}}
		tasks.Go(func() { _, _ = proposeUntilUnsealed(ctx, target, &shardpb.Mutation{Operation: completion}) })
		expectProposals(3)
		isBehind.Store(false)
		expectProposals(requestCount + 2)
	})
}

func TestShardWithoutAWriteQuorumReturnsTheBulkBudget(t *testing.T) {
	for _, isBehind := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			bulkBudget := fairshare.NewSemaphore(1)
			var requests sync.WaitGroup
			defer requests.Wait()
			resumed := make(chan struct{})
			defer close(resumed)
			shards := []*blockedShard{{resumed: resumed}, {resumed: resumed}}
			for _, shard := range shards {
				target := scope{
					group: shard, applyBudget: newApplyBudgets(1)[0], bulkBudget: bulkBudget, isApplyBehind: func() bool { return isBehind },
				}
				deletion := &shardpb.DeleteObjects{Targets: make([]*shardpb.DeleteObjects_Target, 2)}
				mutation := &shardpb.Mutation{Operation: &shardpb.Mutation_DeleteObjects{DeleteObjects: deletion}}
				requests.Go(func() { _, _ = proposeUntilUnsealed(t.Context(), target, mutation) })
				synctest.Wait()
			}
			time.Sleep(2 * maxQuorumWait)
			if isProposed := shards[1].proposalCount.Load() == 1; isProposed == isBehind {
				t.Errorf("the second shard has its deletion: %t, expected %t", isProposed, !isBehind)
			}
		})
	}
}

func TestAttributesCountTowardTheApplyBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const entryCount = 4000
		shard := &blockedShard{resumed: make(chan struct{})}
		target := scope{group: shard, applyBudget: newApplyBudgets(1)[0]}
		attributes := &metadatapb.Attributes{ContentHeaders: map[string]string{}}
		for index := range entryCount {
			attributes.ContentHeaders[strconv.Itoa(index)] = ""
		}
		var requests sync.WaitGroup
		defer requests.Wait()
		defer close(shard.resumed)
		const maxCount = applyBudgetRows * attributesPerRow / entryCount
		for range 2 * maxCount {
			commit := &shardpb.Mutation_CommitObject{CommitObject: &shardpb.CommitObject{Attributes: attributes}}
			requests.Go(func() { _, _ = proposeUntilUnsealed(t.Context(), target, &shardpb.Mutation{Operation: commit}) })
		}
		synctest.Wait()
		if count := shard.proposalCount.Load(); count > maxCount {
			t.Errorf("the log has %d commits with %d attributes, expected at most %d", count, entryCount, maxCount)
		}
	})
}
