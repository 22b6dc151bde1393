package reconciliation

import (
	"context"
	"errors"
	"maps"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/coordinator/metadata"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/proto/controlpb"
	"github.com/nimbara/nimbara/proto/shardpb"
)

const (
	incarnationPollInterval = 500 * time.Millisecond
	// sealScanInterval is the time between two passes over a shard's seals. A pass over its
	// objects, at one seek per bucket, runs once per cluster incarnation.
	sealScanInterval = 10 * time.Second
	// A ticket lives at most ticketLifetimeFactor times upload.commit_timeout, and a lagging
	// control replica may issue one for up to authorizationLag after a bucket's deletion.
	ticketLifetimeFactor = 4
	authorizationLag     = time.Minute
)

// Run makes the shards that this coordinator leads agree with the control group's buckets,
// until ctx is canceled. They disagree after a deletion, and after a group has lost entries.
func (server *Server) Run(ctx context.Context) error {
	objectPassLock := semaphore.NewWeighted(1)
	replication.RunWhileShardLeader(ctx, server.Groups, func(leaderContext context.Context, shard ids.ShardID) {
		server.runTerm(leaderContext, shard, objectPassLock)
	})
	return nil
}

// runTerm passes over the objects of shard only while it holds objectPassLock.
func (server *Server) runTerm(ctx context.Context, shard ids.ShardID, objectPassLock *semaphore.Weighted) {
	group := server.Groups.GetGroup(shard.Group())
	var sealsScannedAt time.Time
	var reconciledIncarnation *ids.Incarnation
	var configuredHistory controlHistory
	runDuePasses := func() error {
		history := server.getControlHistory()
		canAdopt := server.Groups.GetGroup(ids.ControlGroup).GetFeatureVersion() >= feature.Version5
		if canAdopt && history != configuredHistory {
			if err := server.reconcileConfigurations(ctx, group); err != nil {
				return err
			}
			configuredHistory = history
		}
		if time.Since(sealsScannedAt) >= sealScanInterval {
			if err := server.reconcileSeals(ctx, group); err != nil {
				return err
			}
			sealsScannedAt = time.Now()
		}
		incarnation := server.Control.GetIncarnation()
		if reconciledIncarnation != nil && *reconciledIncarnation == incarnation {
			return nil
		}
		if err := objectPassLock.Acquire(ctx, 1); err != nil {
			return err
		}
		defer objectPassLock.Release(1)
		if err := server.reconcileObjects(ctx, group, incarnation); err != nil {
			return err
		}
		reconciledIncarnation = &incarnation
		return nil
	}
	poll.RunNowAndAtEachTick(ctx, incarnationPollInterval, func() {
		if err := runDuePasses(); err != nil && ctx.Err() == nil {
			server.Logger.Warn("failed to reconcile the buckets of a shard", "shard", shard, "error", err)
		}
	})
}

// sealsByBucket has nil for a bucket without a seal.
type sealsByBucket = map[ids.BucketID]*shardpb.SealRow

func (server *Server) reconcileSeals(ctx context.Context, group replication.Group) error {
	var buckets sealsByBucket
	err := group.Read(ctx, func(store kv.Reader, _ clustertime.Time) (err error) {
		buckets, err = metadata.ReadSeals(store)
		return err
	})
	if err != nil {
		return err
	}
	maps.DeleteFunc(buckets, func(bucket ids.BucketID, seal *shardpb.SealRow) bool {
		return server.planCorrection(bucket, seal) == nil
	})
	return server.correctBuckets(ctx, group, buckets)
}

// reconcileObjects corrects every bucket with objects or uploads, unless a leader has done so in incarnation.
func (server *Server) reconcileObjects(ctx context.Context, group replication.Group, incarnation ids.Incarnation,
) error {
	var isReconciled bool
	var buckets sealsByBucket
	err := group.Read(ctx, func(store kv.Reader, _ clustertime.Time) (err error) {
		isReconciled, err = metadata.IsReconciled(store, incarnation)
		if err != nil || isReconciled {
			return err
		}
		buckets, err = readOccupiedBuckets(store)
		return err
	})
	if err != nil || isReconciled {
		return err
	}
	if err := server.correctBuckets(ctx, group, buckets); err != nil {
		return err
	}
	command := &shardpb.Command_RecordReconciliation{
		RecordReconciliation: &shardpb.RecordReconciliation{Incarnation: uint64(incarnation)},
	}
	_, err = metadata.Propose(ctx, group, &shardpb.Command{Command: command})
	return err
}

func (server *Server) correctBuckets(ctx context.Context, group replication.Group, buckets sealsByBucket) error {
	if len(buckets) == 0 {
		return nil
	}
	loadCount := server.Control.GetLoadCount()
	// The control state must be newer than the shard's, or a new bucket would seem deleted.
	if err := server.SynchronizeControl(ctx); err != nil {
		return err
	}
	var commands []*shardpb.Command
	for bucket, seal := range buckets {
		if command := server.planCorrection(bucket, seal); command != nil {
			commands = append(commands, command)
		}
	}
	// In the empty state of a deleted replica, every bucket would seem deleted.
	if server.Control.GetLoadCount() != loadCount {
		return errors.New("the local control replica was replaced or deleted during the pass")
	}
	for _, command := range commands {
		if removal := command.GetRemoveBucket(); removal != nil && group.GetFeatureVersion() >= feature.Version4 {
			removal.WallUnixNanos = group.GetConfirmedWallTime().UnixNano()
		}
		if _, err := metadata.Propose(ctx, group, command); err != nil {
			return err
		}
	}
	return nil
}

func readOccupiedBuckets(store kv.Reader) (sealsByBucket, error) {
	seals, err := metadata.ReadSeals(store)
	if err != nil {
		return nil, err
	}
	occupiedBuckets, err := metadata.ListOccupiedBuckets(store)
	buckets := make(sealsByBucket, len(occupiedBuckets))
	for _, bucket := range occupiedBuckets {
		buckets[bucket] = seals[bucket]
	}
	return buckets, err
}

// planCorrection returns the command that a shard with rows of bucket needs, or nil.
func (server *Server) planCorrection(bucket ids.BucketID, seal *shardpb.SealRow) *shardpb.Command {
	record := server.Control.GetBucket(bucket)
	switch {
	case record == nil && seal.GetAttempt() != metadata.RemovalAttempt:
		view, _ := server.Control.GetView()
		retention := ticketLifetimeFactor*settings.UploadCommitTimeout.Get(view.Settings) + authorizationLag
		removal := &shardpb.RemoveBucket{BucketId: uint64(bucket), SealRetentionNanos: int64(retention)}
		return &shardpb.Command{Command: &shardpb.Command_RemoveBucket{RemoveBucket: removal}}
	case record != nil && record.Phase == controlpb.BucketPhase_BUCKET_PHASE_ACTIVE && seal.GetIsSealed():
		// The control group has lost or abandoned the attempt.
		unseal := &shardpb.SetSeal{
			BucketId: uint64(bucket), Attempt: seal.Attempt, Action: shardpb.SetSeal_ACTION_UNSEAL,
		}
		return &shardpb.Command{Command: &shardpb.Command_SetSeal{SetSeal: unseal}}
	default:
		return nil
	}
}
