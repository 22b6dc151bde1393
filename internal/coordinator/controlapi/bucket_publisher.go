package controlapi

import (
	"context"
	"fmt"
	"log/slog"

	"golang.org/x/sync/errgroup"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/controlpb"
	"github.com/nimbara/nimbara/proto/shardpb"
)

// ConfigureFunc applies command in shard. It is idempotent, and a lower revision has no effect.
type ConfigureFunc func(ctx context.Context, shard ids.ShardID, command *shardpb.ConfigureBucket) error

func newRoutedConfigureFunc(coordinators *router.Router) ConfigureFunc {
	return func(ctx context.Context, shard ids.ShardID, command *shardpb.ConfigureBucket) error {
		_, err := router.CallMethod(ctx, coordinators, shard.Group(), shardpb.NewShardsClient,
			shardpb.ShardsClient.ConfigureBucket, &shardpb.ConfigureBucketRequest{Shard: uint32(shard), Command: command})
		return err
	}
}

// bucketPublisher copies buckets' configurations from the control group to every shard's log. Requests, the
// resume loop and a deposed leader may publish one bucket concurrently.
type bucketPublisher struct {
	replica        *replica
	configureShard ConfigureFunc
	rounds         shardRounds
	logger         *slog.Logger
}

func newBucketPublisher(local *replica, config Config, rounds shardRounds) *bucketPublisher {
	publisher := &bucketPublisher{
		replica: local, configureShard: config.ConfigureShard, rounds: rounds,
		logger: config.Logger,
	}
	if publisher.configureShard == nil {
		publisher.configureShard = newRoutedConfigureFunc(config.Router)
	}
	return publisher
}

// publishConfiguration returns nil once the configuration of bucket id is not pending.
func (publisher *bucketPublisher) publishConfiguration(ctx context.Context, id ids.BucketID) error {
	for {
		bucket := publisher.replica.state.GetBucket(id)
		if !bucket.GetIsConfigurationPending() {
			return nil
		}
		if err := publisher.publishLatestRevision(ctx, bucket); err != nil {
			return err // The configuration takes effect later.
		}
	}
}

func (publisher *bucketPublisher) publishLatestRevision(ctx context.Context, bucket *controlpb.Bucket) error {
	release, err := publisher.rounds.admitRound(ctx, bucket)
	if err != nil {
		return err
	}
	defer release()
	bucket = publisher.replica.state.GetBucket(ids.BucketID(bucket.Id))
	if !bucket.GetIsConfigurationPending() {
		return nil
	}
	if err := publisher.configureShards(ctx, bucket); err != nil {
		return err
	}
	confirmation := &controlpb.ConfirmBucketConfiguration{BucketId: bucket.Id, Revision: bucket.Configuration.Revision}
	return publisher.proposeConfirmation(ctx, confirmation)
}

// probeShards returns nil if every shard accepts the present configuration of bucket.
func (publisher *bucketPublisher) probeShards(ctx context.Context, bucket *controlpb.Bucket) error {
	release, err := publisher.rounds.admitRound(ctx, bucket)
	if err != nil {
		return err
	}
	defer release()
	return publisher.configureShards(ctx, bucket)
}

func (publisher *bucketPublisher) proposeConfirmation(ctx context.Context, confirmation *controlpb.ConfirmBucketConfiguration) error {
	_, err := control.ProposeCore(ctx, publisher.replica.group, &controlpb.Command{
		Operation: &controlpb.Command_ConfirmBucketConfiguration{ConfirmBucketConfiguration: confirmation},
	})
	return err
}

// configureShards returns rpcerror.ErrUnavailable, whatever the cause, unless every shard has applied the configuration.
func (publisher *bucketPublisher) configureShards(ctx context.Context, bucket *controlpb.Bucket) error {
	ctx, cancel := context.WithTimeout(ctx, shardCallTimeout)
	defer cancel()
	command := &shardpb.ConfigureBucket{BucketId: bucket.Id, Configuration: bucket.Configuration}
	var calls errgroup.Group
	for shard := range ids.ShardID(publisher.rounds.shardCount) {
		calls.Go(func() error { return publisher.configureShard(ctx, shard, command) })
	}
	if err := calls.Wait(); err != nil {
		return fmt.Errorf("%w: configure bucket %q: %s", rpcerror.ErrUnavailable, bucket.Name, err.Error())
	}
	return nil
}

// resumePublications completes the publications whose request or leader has ended.
func (publisher *bucketPublisher) resumePublications(ctx context.Context) {
	poll.RunNowAndAtEachTick(ctx, resumeInterval, func() {
		var resumes errgroup.Group
		resumes.SetLimit(maxConcurrentResumes)
		for _, bucket := range publisher.replica.state.ListBucketsWithPendingConfiguration() {
			resumes.Go(func() error { return publisher.publishConfiguration(ctx, ids.BucketID(bucket.Id)) })
		}
		if err := resumes.Wait(); err != nil && ctx.Err() == nil {
			publisher.logger.Warn("a bucket's configuration is waiting for a shard", "error", err)
		}
	})
}
