package objectapi

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/nimbara/nimbara/internal/base/fairshare"
	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/coordinator/metadata"
	"github.com/nimbara/nimbara/proto/shardpb"
)

const (
	// applyBudgetRows bounds the customers' mutations that one shard has yet to apply. A row is one target of a
	// deletion or one part of a completion, so the budget is a few hundred milliseconds of the shard's time.
	applyBudgetRows = 1 << 14
	// rowsPerMutation is the cost of a mutation without those rows.
	rowsPerMutation = 4
	// attributesPerRow map entries of a request take as long to decode and to store as one row.
	attributesPerRow = 8
	// maxBulkRows bounds the deletions of several keys in all shards that a coordinator leads, while apply keeps up.
	maxBulkRows = 4 * applyBudgetRows
	// Each bulkAdjustmentInterval halves that bound, or raises it by a sixteenth and bulkRowIncrement.
	bulkAdjustmentInterval = 100 * time.Millisecond
	bulkRowIncrement       = 16
	// bulkProposalTimeout exceeds the time in which a leader without a quorum fails its proposals.
	bulkProposalTimeout = 30 * time.Second
	// A proposal that takes maxQuorumWait although apply keeps up awaits a quorum. It then leaves the bulk budget to
	// the other shards.
	maxQuorumWait = time.Second
)

// newApplyBudgets returns a semaphore of rows for each shard. A shard applies its entries in order, and its reads
// wait for them. So the excess of an account must wait before the log, where other accounts can pass it.
func newApplyBudgets(shardCount int) []*fairshare.Semaphore {
	budgets := make([]*fairshare.Semaphore, shardCount)
	for shard := range budgets {
		budgets[shard] = fairshare.NewSemaphore(applyBudgetRows)
	}
	return budgets
}

// adjustBulkBudget slows the bulk mutations while isApplyBehind holds, until ctx is canceled. Followers would
// otherwise fall behind without a limit, and a new leader serves only after it has applied its log. The smallest
// budget admits one mutation at a time.
func adjustBulkBudget(ctx context.Context, budget *fairshare.Semaphore, isApplyBehind func() bool) {
	poll.RunAtEachTick(ctx, bulkAdjustmentInterval, func() {
		delta := budget.GetCapacity()/16 + bulkRowIncrement
		if isApplyBehind() {
			delta = -budget.GetCapacity() / 2
		}
		budget.AdjustCapacity(delta, 1, maxBulkRows)
	})
}

func countAttributes(mutation *shardpb.Mutation) int {
	attributes := cmp.Or(
		mutation.GetCommitObject().GetAttributes(), mutation.GetUpdateObject().GetAttributes(), mutation.GetCreateUpload().GetAttributes(),
	)
	return len(attributes.GetContentHeaders()) + len(attributes.GetUserMetadata()) + len(attributes.GetTags())
}

// proposeWithinBudget is metadata.Propose that holds a part of the budgets of scope, if it has them.
func proposeWithinBudget(ctx context.Context, scope scope, mutation *shardpb.Mutation) (*shardpb.Result, error) {
	command := &shardpb.Command{Command: &shardpb.Command_Mutation{Mutation: mutation}}
	if scope.applyBudget == nil {
		return metadata.Propose(ctx, scope.group, command)
	}
	rowCount := len(mutation.GetDeleteObjects().GetTargets()) + len(mutation.GetCompleteUpload().GetParts())
	accountContext := fairshare.WithClass(ctx, uint64(scope.account))
	rows := int64(min(rowsPerMutation+rowCount+countAttributes(mutation)/attributesPerRow, applyBudgetRows/4))
	grant, err := scope.applyBudget.Acquire(accountContext, rows)
	if err != nil {
		return nil, err
	}
	defer grant.Release()
	if rowCount <= 1 {
		return metadata.Propose(ctx, scope.group, command)
	}
	// The uploads of its parts limit the rate of a completion, whose precheck of health could expire in this wait.
	if mutation.GetCompleteUpload() == nil {
		bulkGrant, err := scope.bulkBudget.Acquire(accountContext, rows)
		if err != nil {
			return nil, err
		}
		releaseBulkGrant := sync.OnceFunc(bulkGrant.Release)
		defer releaseBulkGrant()
		quorumTimer := time.AfterFunc(maxQuorumWait, func() {
			if scope.isApplyBehind != nil && !scope.isApplyBehind() {
				releaseBulkGrant()
			}
		})
		defer quorumTimer.Stop()
	}
	// The shard applies the entry even if its caller leaves, so the budgets stay held.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), bulkProposalTimeout)
	defer cancel()
	return metadata.Propose(ctx, scope.group, command)
}
