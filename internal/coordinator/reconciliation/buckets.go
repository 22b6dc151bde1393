package reconciliation

import (
	"context"
	"maps"
	"sync"
	"time"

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
	// objects, at one seek per bucket, follows only a new leader or a new incarnation.
	sealScanInterval = 10 * time.Second
	// A pass over objects is followed by a pause of objectPassPauseFactor times its duration, up
	// to sealScanInterval. Otherwise the passes of a failed coordinator's shards overload its peers.
	objectPassPauseFactor = 9
	// A ticket lives at most ticketLifetimeFactor times upload.commit_timeout, and a lagging
	// control replica may issue one for up to authorizationLag after a bucket's deletion.
	ticketLifetimeFactor = 4
	authorizationLag     = time.Minute
)

// Run makes the shards that this coordinator leads agree with the control group's buckets,
// until ctx is canceled. They disagree after a deletion, and after a group has lost entries.
func (server *Server) Run(ctx context.Context) error {
	var loops sync.WaitGroup
	var objectPassLock sync.Mutex
	for shard := range ids.ShardID(server.Groups.GetShardCount()) {
		group := server.Groups.GetGroup(shard.Group())
		loops.Go(func() {
			group.RunWhileLeader(ctx, func(leaderContext context.Context) {
				server.runTerm(leaderContext, shard, &objectPassLock)
			})
		})
	}
	loops.Wait()
	return nil
}

// runTerm passes over the objects of shard only while it holds objectPassLock.
func (server *Server) runTerm(ctx context.Context, shard ids.ShardID, objectPassLock *sync.Mutex) {
	group := server.Groups.GetGroup(shard.Group())
	tryPass := func(scansObjects bool) bool {
		err := server.reconcileBuckets(ctx, group, scansObjects)
		if err != nil && ctx.Err() == nil {
			server.Logger.Warn("failed to reconcile the buckets of a shard", "shard", shard, "error", err)
		}
		return err == nil
	}
	var sealsScannedAt time.Time
	var scannedIncarnation *ids.Incarnation
	poll.RunNowAndAtEachTick(ctx, incarnationPollInterval, func() {
		if group.GetFeatureVersion() < feature.Version2 {
			return
		}
		if time.Since(sealsScannedAt) >= sealScanInterval && tryPass(false) {
			sealsScannedAt = time.Now()
		}
		incarnation := server.Control.GetIncarnation()
		if scannedIncarnation != nil && *scannedIncarnation == incarnation {
			return
		}
		if !objectPassLock.TryLock() {
			return
		}
		defer objectPassLock.Unlock()
		startedAt := time.Now()
		if tryPass(true) {
			scannedIncarnation = &incarnation
		}
		pause := min(objectPassPauseFactor*time.Since(startedAt), sealScanInterval)
		_ = poll.SleepFor(ctx, pause) // An error means that the term has ended.
	})
}

func (server *Server) reconcileBuckets(ctx context.Context, group replication.Group, scansObjects bool) error {
	buckets, err := readBuckets(ctx, group, scansObjects)
	if err != nil {
		return err
	}
	if !scansObjects {
		maps.DeleteFunc(buckets, func(bucket ids.BucketID, seal *shardpb.SealRow) bool {
			return server.planCorrection(bucket, seal) == nil
		})
	}
	if len(buckets) == 0 {
		return nil
	}
	// The control state must be newer than the shard's, or a new bucket would seem deleted.
	if err := server.SynchronizeControl(ctx); err != nil {
		return err
	}
	for bucket, seal := range buckets {
		if command := server.planCorrection(bucket, seal); command != nil {
			if _, err := metadata.Propose(ctx, group, command); err != nil {
				return err
			}
		}
	}
	return nil
}

// readBuckets maps the buckets of a shard to their seal, which may be nil.
func readBuckets(ctx context.Context, group replication.Group, scansObjects bool,
) (buckets map[ids.BucketID]*shardpb.SealRow, err error) {
	err = group.Read(ctx, func(store kv.Reader, _ clustertime.Time) (err error) {
		buckets, err = metadata.ReadSeals(store)
		if err != nil || !scansObjects {
			return err
		}
		occupiedBuckets, err := metadata.ListOccupiedBuckets(store)
		for _, bucket := range occupiedBuckets {
			if _, hasSeal := buckets[bucket]; !hasSeal {
				buckets[bucket] = nil
			}
		}
		return err
	})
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
