package metadata

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/placement"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/proto/shardpb"
)

const (
	// A delta is an entry in every shard, and a larger fleet changes more often, so the interval between two grows
	// with the fleet. A commit that needs a later epoch does not wait for it.
	minFleetDeltaInterval     = 20 * time.Millisecond
	maxFleetDeltaInterval     = time.Second
	fleetDeltaIntervalPerNode = 100 * time.Microsecond
	// sweepInterval is the delay between sweeps, and after a failed proposal.
	sweepInterval = time.Second
	// sweepRowLimit keeps the apply time of one sweep at a few milliseconds.
	sweepRowLimit = 1024
)

// UploadGraceFunc returns the shardpb.Sweep.BucketGraceNanos of every one of bucketIDs, for the multipart timeout.
type UploadGraceFunc func(ctx context.Context, bucketIDs []uint64, timeout time.Duration) map[uint64]int64

// Maintainer runs the leader loops of the shards: one copies fleet changes into a
// shard's log, and one runs its due timers.
type Maintainer struct {
	// GetUploadGraces is set before Run. If it is nil, no suspension keeps an upload.
	GetUploadGraces UploadGraceFunc

	groups replication.Groups
	fleet  fleet.Source
	// goals has a new pointer only for different goals. They may lag the view, so a delta may have earlier ones.
	goals  *fleet.Derived[*placement.Goals]
	logger *slog.Logger
	feeds  []fleetFeed
}

type fleetFeed struct {
	// proposing admits one delta at a time.
	proposing *semaphore.Weighted
	// appliedEpoch is the last epoch that the shard was seen to have applied.
	appliedEpoch atomic.Uint64
	// stored is what the shard was last seen to have, or nil.
	stored atomic.Pointer[storedGoals]
}

// storedGoals is a value of Maintainer.goals in the encoding of featureVersion.
type storedGoals struct {
	goals          *placement.Goals
	featureVersion uint32
}

// NewMaintainer returns the maintainer of all shards of groups.
func NewMaintainer(groups replication.Groups, source fleet.Source, logger *slog.Logger) *Maintainer {
	feeds := make([]fleetFeed, groups.GetShardCount())
	for index := range feeds {
		feeds[index].proposing = semaphore.NewWeighted(1)
	}
	return &Maintainer{
		groups: groups,
		fleet:  source,
		goals:  fleet.NewDerived(source, deriveGoals),
		logger: logger,
		feeds:  feeds,
	}
}

func deriveGoals(view fleet.View, previous *placement.Goals) *placement.Goals {
	goals := placement.NewGoals(view)
	if previous != nil && *previous == goals {
		return previous
	}
	return &goals
}

// Run maintains the shards that this coordinator leads until ctx is canceled.
func (maintainer *Maintainer) Run(ctx context.Context) error {
	var loops sync.WaitGroup
	loops.Go(func() { maintainer.goals.Run(ctx) })
	loops.Go(func() { replication.RunWhileShardLeader(ctx, maintainer.groups, maintainer.feedFleet) })
	loops.Go(func() { replication.RunWhileShardLeader(ctx, maintainer.groups, maintainer.sweepShard) })
	loops.Go(func() { replication.RunWhileShardLeader(ctx, maintainer.groups, maintainer.upgradeGoals) })
	loops.Wait()
	return nil
}

// SyncFleet returns once shard has applied at least epoch, which comes from a view
// of the maintainer's source, and has the placement goals that this program derives.
// It costs nothing if that is already known.
func (maintainer *Maintainer) SyncFleet(ctx context.Context, shard ids.ShardID, epoch fleet.Epoch) error {
	if err := maintainer.syncEpoch(ctx, shard, epoch); err != nil {
		return err
	}
	return maintainer.syncGoals(ctx, shard)
}

func (maintainer *Maintainer) syncEpoch(ctx context.Context, shard ids.ShardID, epoch fleet.Epoch) error {
	feed := &maintainer.feeds[shard]
	if feed.appliedEpoch.Load() >= uint64(epoch) {
		return nil
	}
	if err := feed.proposing.Acquire(ctx, 1); err != nil {
		return err
	}
	defer feed.proposing.Release(1)
	if feed.appliedEpoch.Load() >= uint64(epoch) {
		return nil
	}
	group := maintainer.groups.GetGroup(shard.Group())
	// Another leader may have advanced the epoch, which shortens the delta.
	var applied fleet.Epoch
	err := group.Read(ctx, func(store kv.Reader, _ clustertime.Time) (err error) {
		applied, err = ReadFleetEpoch(store)
		return err
	})
	if err != nil {
		return err
	}
	if view, _ := maintainer.fleet.GetView(); view.Nodes.GetEpoch() > applied {
		result, err := Propose(ctx, group, newFleetDelta(view, *maintainer.goals.Get(), group.GetFeatureVersion(), applied))
		if err != nil {
			return err
		}
		applied = fleet.Epoch(result.GetFleetEpoch())
	}
	feed.appliedEpoch.Store(uint64(applied))
	if applied < epoch {
		return fmt.Errorf("shard %d is at fleet epoch %d, expected at least %d", shard, applied, epoch)
	}
	return nil
}

func (maintainer *Maintainer) feedFleet(ctx context.Context, shard ids.ShardID) {
	for {
		view, changed := maintainer.fleet.GetView()
		_, goalsChanged := maintainer.goals.Watch()
		if err := maintainer.SyncFleet(ctx, shard, view.Nodes.GetEpoch()); err != nil {
			if poll.SleepFor(ctx, sweepInterval) != nil {
				return
			}
			maintainer.logger.Warn("failed to send fleet changes to a shard", "shard", shard, "error", err)
			continue
		}
		interval := time.Duration(view.Nodes.GetAliasLimit()) * fleetDeltaIntervalPerNode
		if poll.SleepFor(ctx, min(max(interval, minFleetDeltaInterval), maxFleetDeltaInterval)) != nil {
			return
		}
		select {
		case <-ctx.Done():
			return
		case <-changed:
		case <-goalsChanged:
		}
	}
}

func (maintainer *Maintainer) sweepShard(ctx context.Context, shard ids.ShardID) {
	for poll.SleepFor(ctx, sweepInterval) == nil {
		view, _ := maintainer.fleet.GetView()
		err := proposeSweeps(ctx, maintainer.groups.GetGroup(shard.Group()), view.Settings, maintainer.GetUploadGraces)
		if err != nil && ctx.Err() == nil {
			maintainer.logger.Warn("failed to sweep a shard", "shard", shard, "error", err)
		}
	}
}

// proposeSweeps runs the due timers of a shard's group in entries of bounded size. It
// proposes nothing if none is due, unless the clock needs a checkpoint.
func proposeSweeps(ctx context.Context, group replication.Group, values settings.Values, getUploadGraces UploadGraceFunc) error {
	sweep := &shardpb.Sweep{RowLimit: sweepRowLimit}
	sweep.UploadGraceNanos = int64(settings.UploadMultipartTimeout.Get(values))
	sweep.StreamGraceNanos = int64(settings.UploadStreamTimeout.Get(values))
	sweep.RequiresBucketGrace = getUploadGraces != nil && group.GetFeatureVersion() >= feature.Version5
	var hasMore bool
	err := group.Read(ctx, func(store kv.Reader, now clustertime.Time) (err error) {
		_, hasMore, err = readDueTimers(store, now, 0)
		if err == nil && !hasMore {
			hasMore, err = isCheckpointDue(store, now)
		}
		return err
	})
	for err == nil && hasMore {
		var result *shardpb.Result
		result, err = Propose(ctx, group, &shardpb.Command{Command: &shardpb.Command_Sweep{Sweep: sweep}})
		hasMore = result.GetHasMore()
		sweep.BucketGraceNanos = nil
		if bucketIDs := result.GetUploadBucketIds(); len(bucketIDs) > 0 {
			sweep.BucketGraceNanos = getUploadGraces(ctx, bucketIDs, time.Duration(sweep.UploadGraceNanos))
		}
	}
	return err
}
