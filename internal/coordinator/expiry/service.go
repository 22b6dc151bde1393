// Package expiry applies the lifecycle rules of buckets in the shards that a coordinator leads.
package expiry

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/coordinator/metadata"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/lifecycle"
	"github.com/nimbara/nimbara/internal/model/objectlimit"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/proto/controlpb"
	"github.com/nimbara/nimbara/proto/shardpb"
)

const (
	checkInterval = time.Second
	// stepRowLimit is the number of rows that one step reads, and maxTargetCount keeps the apply time
	// of one entry at about 2 ms.
	stepRowLimit   = 1024
	maxTargetCount = 128
	// idleFactor times the duration of a step is the pause after it. A coordinator runs one step at a time,
	// so each replica spends at most a tenth of one core on one leader's steps, and less while it is slow.
	idleFactor = 9
)

var (
	expiredTotal = promauto.NewCounter(prometheus.CounterOpts{
		Name: "nimbara_lifecycle_expired_total", Help: "Versions, delete markers and uploads that lifecycle rules expired.",
	})
	errPaused = errors.New("lifecycle.paused is true")
)

// Control is the part of control.State that a Service reads.
type Control interface {
	fleet.Source
	ListBucketsWithLifecycle() []*controlpb.Bucket
	GetAccount(ids.AccountID) *controlpb.Account
	ToWallTime(controlTime int64) (unixNanos int64)
}

// Service passes over each shard once a day, and over a bucket whenever its configuration changes or a date passes.
// It stores nothing, so a new leader repeats the pass.
type Service struct {
	Groups  replication.Groups
	Control Control
	// SynchronizeControl returns once Control has every acknowledged command.
	SynchronizeControl func(context.Context) error
	// CheckWritable returns an error while the coordinator may not acknowledge a customer's write.
	CheckWritable func() error
	Logger        *slog.Logger
}

// progress describes the completed passes over one shard.
type progress struct {
	day int64
	// revision is the highest one of the buckets that those of day have covered.
	revision uint64
	// passedDateCounts has the buckets in which dates had passed. The control time can reach one after its midnight.
	passedDateCounts map[uint64]int
}

// Run returns when ctx is canceled.
func (service *Service) Run(ctx context.Context) error {
	completed := make([]progress, service.Groups.GetShardCount())
	poll.RunAtEachTick(ctx, checkInterval, func() { service.runDuePasses(ctx, completed) })
	return nil
}

func (service *Service) getSettings() settings.Values {
	view, _ := service.Control.GetView()
	return view.Settings
}

func (service *Service) checkEnabled() error {
	if settings.LifecyclePaused.Get(service.getSettings()) {
		return errPaused
	}
	return service.CheckWritable()
}

func (service *Service) runDuePasses(ctx context.Context, completed []progress) {
	controlGroup := service.Groups.GetGroup(ids.ControlGroup)
	due := progress{
		day:              controlGroup.GetConfirmedWallTime().UnixNano() / int64(settings.LifecycleDay.Get(service.getSettings())),
		passedDateCounts: map[uint64]int{},
	}
	buckets := service.Control.ListBucketsWithLifecycle()
	for _, bucket := range buckets {
		due.revision = max(due.revision, bucket.GetConfiguration().GetRevision())
		if count := service.newPolicy(bucket).CountPassedDates(); count > 0 {
			due.passedDateCounts[bucket.Id] = count
		}
	}
	for shard := range ids.ShardID(len(completed)) {
		if completed[shard].day != due.day {
			completed[shard] = progress{day: due.day}
		}
		isLeader := service.Groups.GetGroup(shard.Group()).CheckLeader() == nil
		if !isLeader || service.checkEnabled() != nil ||
			completed[shard].revision >= due.revision && maps.Equal(completed[shard].passedDateCounts, due.passedDateCounts) {
			continue
		}
		dueBuckets := slices.DeleteFunc(slices.Clone(buckets), func(bucket *controlpb.Bucket) bool {
			return bucket.GetConfiguration().GetRevision() <= completed[shard].revision &&
				due.passedDateCounts[bucket.Id] <= completed[shard].passedDateCounts[bucket.Id]
		})
		err := service.runPass(ctx, shard, dueBuckets)
		switch {
		case err == nil:
			completed[shard] = due
		case ctx.Err() != nil:
			return
		case !errors.Is(err, errPaused):
			service.Logger.Warn("failed to apply the lifecycle rules in a shard", "shard", shard, "error", err)
		}
	}
}

// shardPass applies the rules of buckets in one shard.
type shardPass struct {
	*Service
	shard ids.ShardID
	group replication.Group
	// buckets are those that remain, and scan is that of the first, or nil.
	buckets []*controlpb.Bucket
	scan    *metadata.ExpiryScan
}

func (service *Service) runPass(ctx context.Context, shard ids.ShardID, buckets []*controlpb.Bucket) error {
	if err := service.SynchronizeControl(ctx); err != nil { // A recovery may have paused the rules.
		return err
	}
	pass := shardPass{Service: service, shard: shard, group: service.Groups.GetGroup(shard.Group()), buckets: buckets}
	for len(pass.buckets) > 0 {
		startedAt := time.Now()
		if err := pass.runStep(ctx); err != nil {
			return err
		}
		if err := poll.SleepFor(ctx, min(idleFactor*time.Since(startedAt), objectlimit.ApplyTimeout)); err != nil {
			return err
		}
	}
	return nil
}

func (pass *shardPass) runStep(ctx context.Context) error {
	if err := pass.checkEnabled(); err != nil {
		return err
	}
	var bucket *controlpb.Bucket
	var targets []*shardpb.ExpireVersions_Target
	err := pass.group.Read(ctx, func(store kv.Reader, now clustertime.Time) (err error) {
		bucket, targets, err = pass.findTargets(store, now)
		return err
	})
	if err != nil {
		return err
	}
	for batch := range slices.Chunk(targets, maxTargetCount) {
		// The rules may have been paused, or the account suspended, since the scan.
		if err := cmp.Or(pass.SynchronizeControl(ctx), pass.checkEnabled()); err != nil || !pass.isAccountUsable(bucket) {
			return err
		}
		if err := pass.proposeExpiry(ctx, bucket, batch); err != nil {
			return err
		}
	}
	return nil
}

// findTargets continues the scan until it has targets or has read stepRowLimit rows, so that one quorum
// round serves many small buckets.
func (pass *shardPass) findTargets(store kv.Reader, now clustertime.Time,
) (bucket *controlpb.Bucket, targets []*shardpb.ExpireVersions_Target, err error) {
	// seekCost is the time of an empty page, in rows.
	const seekCost = 4
	for rowBudget := stepRowLimit; err == nil && len(targets) == 0 && rowBudget > 0 && len(pass.buckets) > 0; {
		bucket = pass.buckets[0]
		if pass.scan == nil {
			pass.scan = metadata.NewExpiryScan(ids.BucketID(bucket.Id), pass.newPolicy(bucket))
		}
		var rowCount int
		targets, rowCount, err = pass.scan.ScanPage(store, now, rowBudget)
		rowBudget -= rowCount + seekCost
		if pass.scan.IsDone() || !pass.isAccountUsable(bucket) {
			pass.buckets = pass.buckets[1:]
			pass.scan = nil
		}
	}
	return bucket, targets, err
}

// isAccountUsable reports whether the owner of bucket could change its rules and its objects.
func (service *Service) isAccountUsable(bucket *controlpb.Bucket) bool {
	return control.IsAccountServed(service.Control.GetAccount(ids.AccountID(bucket.AccountId)))
}

func (service *Service) newPolicy(bucket *controlpb.Bucket) lifecycle.Policy {
	controlGroup := service.Groups.GetGroup(ids.ControlGroup)
	return lifecycle.Policy{
		Rules:       bucket.GetProperties().GetLifecycle().GetRules(),
		Day:         settings.LifecycleDay.Get(service.getSettings()),
		WallTime:    controlGroup.GetConfirmedWallTime(),
		ControlTime: controlGroup.GetTime(),
		Suspensions: service.Control.GetAccount(ids.AccountID(bucket.AccountId)).GetSuspensions(),
		ToWallTime:  service.Control.ToWallTime,
	}
}

func (pass *shardPass) proposeExpiry(
	ctx context.Context, bucket *controlpb.Bucket, targets []*shardpb.ExpireVersions_Target,
) error {
	now := pass.group.GetTime()
	id := ids.NewSegmentID(pass.shard, now)
	mutation := &shardpb.Mutation{
		Id: id[:], Deadline: int64(now.Add(objectlimit.ApplyTimeout)),
		BucketId: bucket.Id, BucketConfiguration: bucket.Configuration,
		Operation: &shardpb.Mutation_ExpireVersions{ExpireVersions: &shardpb.ExpireVersions{Targets: targets}},
	}
	metadata.SetWallTime(mutation, pass.group)
	result, err := metadata.Propose(ctx, pass.group, &shardpb.Command{Command: &shardpb.Command_Mutation{Mutation: mutation}})
	expiredTotal.Add(float64(result.GetExpiredCount()))
	return err
}
