package controlapi

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/controlpb"
	"github.com/nimbara/nimbara/proto/shardpb"
)

const (
	// legalHoldPostponement is arbitrary, because a hold ends only after an undelete.
	legalHoldPostponement = 24 * time.Hour
	// maxPostponement keeps a retention until the year 9999 within a time.Duration.
	maxPostponement = 3650 * 24 * time.Hour
)

// purgeDueAccounts runs on the control leader. Each proposal is conditional on the end of the
// account's grace period when it is applied, so a concurrent undelete is safe.
func (server *Server) purgeDueAccounts(ctx context.Context) {
	replica := server.replica
	poll.RunAtEachTick(ctx, resumeInterval, func() {
		for _, account := range replica.state.ListAccountsDueForPurge(replica.group.GetTime()) {
			postponement, err := server.getLockDuration(ctx, replica.state.ListLockableBuckets(ids.AccountID(account.Id)))
			if err != nil {
				continue // The next tick asks the shards again.
			}
			purge := &controlpb.Command_PurgeAccount{PurgeAccount: &controlpb.PurgeAccount{
				AccountId: account.Id, ExpectedPurgeAt: account.PurgeAt, Postponement: int64(postponement),
			}}
			if _, err := control.ProposeCore(ctx, replica.group, &controlpb.Command{Operation: purge}); err != nil {
				return // The next tick or the next leader repeats the proposal.
			}
		}
	})
}

// getLockDuration returns 0 if no version in the buckets has a compliance retention or a legal hold. The shards
// enforce the locks themselves; this check keeps the account restorable while they would refuse its removal.
func (server *Server) getLockDuration(ctx context.Context, bucketIDs []uint64) (time.Duration, error) {
	if len(bucketIDs) == 0 {
		return 0, nil
	}
	ctx, cancel := context.WithTimeout(ctx, shardCallTimeout)
	defer cancel()
	durations := make([]time.Duration, server.config.Groups.GetShardCount())
	var calls errgroup.Group
	for shard := range ids.ShardID(len(durations)) {
		calls.Go(func() error {
			response, err := router.CallMethod(ctx, server.config.Router, shard.Group(), shardpb.NewShardsClient,
				shardpb.ShardsClient.GetLockDuration, &shardpb.GetLockDurationRequest{Shard: uint32(shard), BucketIds: bucketIDs})
			durations[shard] = time.Duration(min(response.GetRetentionMillis(), maxPostponement.Milliseconds())) * time.Millisecond
			if response.GetHasLegalHold() {
				durations[shard] = max(durations[shard], legalHoldPostponement)
			}
			return err
		})
	}
	err := calls.Wait()
	return slices.Max(durations), err
}
