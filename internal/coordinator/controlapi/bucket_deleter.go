package controlapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/model/controlerror"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/objecterror"
	"github.com/nimbara/nimbara/internal/model/objectlimit"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/controlpb"
	"github.com/nimbara/nimbara/proto/shardpb"
)

const (
	// shardCallTimeout bounds one round of calls to all shards.
	shardCallTimeout = 10 * time.Second
	// resumeInterval is the period at which the leader looks for interrupted deletions.
	resumeInterval       = time.Second
	maxConcurrentResumes = 16
)

// SealFunc applies seal in shard. It is idempotent. A seal fails with
// objecterror.ErrBucketHasObjects, or with objecterror.ErrStaleSealAttempt once its
// attempt has been refused or unsealed in that shard.
type SealFunc func(ctx context.Context, shard ids.ShardID, seal *shardpb.SetSeal) error

func newRoutedSealFunc(coordinators *router.Router) SealFunc {
	return func(ctx context.Context, shard ids.ShardID, seal *shardpb.SetSeal) error {
		_, err := router.CallMethod(
			ctx,
			coordinators,
			shard.Group(),
			shardpb.NewShardsClient,
			shardpb.ShardsClient.SetBucketSeal,
			&shardpb.SetBucketSealRequest{Shard: uint32(shard), Seal: seal},
		)
		return err
	}
}

// bucketDeleter drives the seal protocol on the control leader. The bucket's record
// holds the whole state, and each step is conditional on it, so requests, the resume
// loop and a deposed leader may drive one deletion concurrently.
type bucketDeleter struct {
	replica *replica
	setSeal SealFunc
	rounds  shardRounds
	logger  *slog.Logger
}

// deleteBucket returns nil once id is deleted. Once an attempt that began during the call has been
// undone, it returns objecterror.ErrApplyDeadlineExceeded or controlerror.ErrBucketNotEmpty.
// An applyDeadline of 0 counts from now. Only the step that begins an attempt is proposed with orderedContext.
func (deleter *bucketDeleter) deleteBucket(ctx, orderedContext context.Context, id ids.BucketID, applyDeadline int64) error {
	group := deleter.replica.group
	applyDeadline = cmp.Or(applyDeadline, int64(group.GetTime().Add(objectlimit.ApplyTimeout)))
	firstAttempt := deleter.replica.state.GetBucket(id).GetDeletionAttempt() + 1
	for {
		var err error
		switch bucket := deleter.replica.state.GetBucket(id); {
		case bucket == nil:
			return nil
		case bucket.Phase != controlpb.BucketPhase_BUCKET_PHASE_ACTIVE:
			err = deleter.advanceDeletion(ctx, bucket)
		case control.IsDeadlineExceeded(applyDeadline, group.GetTime()):
			err = fmt.Errorf("delete bucket %q: %w", bucket.Name, objecterror.ErrApplyDeadlineExceeded)
		case bucket.DeletionAttempt >= firstAttempt && !deleter.isAttemptExpired(bucket):
			err = fmt.Errorf("delete bucket %q: %w", bucket.Name, controlerror.ErrBucketNotEmpty)
		default:
			begin := &controlpb.AdvanceBucketDeletion{
				Step: controlpb.DeletionStep_DELETION_STEP_BEGIN, ApplyDeadline: applyDeadline,
			}
			err = deleter.proposeStep(orderedContext, bucket, begin)
		}
		if err != nil {
			return err
		}
	}
}

func (deleter *bucketDeleter) isAttemptExpired(bucket *controlpb.Bucket) bool {
	return control.IsDeadlineExceeded(bucket.DeletionDeadline, deleter.replica.group.GetTime())
}

// advanceDeletion performs the shard calls of the bucket's phase and then records the
// next phase. After a crash in between, the next leader repeats the calls.
func (deleter *bucketDeleter) advanceDeletion(ctx context.Context, bucket *controlpb.Bucket) error {
	release, err := deleter.rounds.admitRound(ctx, bucket)
	if err != nil {
		return err
	}
	defer release()
	if deleter.hasAdvanced(bucket) {
		return nil
	}
	var step controlpb.DeletionStep
	switch bucket.Phase {
	case controlpb.BucketPhase_BUCKET_PHASE_ACTIVE:
		return nil // Only a request begins a deletion.
	case controlpb.BucketPhase_BUCKET_PHASE_SEALING:
		if deleter.isAttemptExpired(bucket) {
			step = controlpb.DeletionStep_DELETION_STEP_ABORT
			break
		}
		step = controlpb.DeletionStep_DELETION_STEP_COMMIT
		err = deleter.setSeals(ctx, bucket, shardpb.SetSeal_ACTION_SEAL)
		// One refusal decides, even if another shard is unreachable.
		if errors.Is(err, objecterror.ErrBucketHasObjects) || errors.Is(err, objecterror.ErrStaleSealAttempt) {
			step = controlpb.DeletionStep_DELETION_STEP_ABORT
			err = nil
		}
	case controlpb.BucketPhase_BUCKET_PHASE_UNSEALING:
		step = controlpb.DeletionStep_DELETION_STEP_RESTORE
		err = deleter.setSeals(ctx, bucket, shardpb.SetSeal_ACTION_UNSEAL)
	case controlpb.BucketPhase_BUCKET_PHASE_PURGING:
		step = controlpb.DeletionStep_DELETION_STEP_REMOVE
		err = deleter.setSeals(ctx, bucket, shardpb.SetSeal_ACTION_PURGE)
	case controlpb.BucketPhase_BUCKET_PHASE_REMOVING:
		step = controlpb.DeletionStep_DELETION_STEP_REMOVE
		err = deleter.setSeals(ctx, bucket, shardpb.SetSeal_ACTION_REMOVE)
	}
	if err == nil {
		return deleter.proposeStep(ctx, bucket, &controlpb.AdvanceBucketDeletion{Step: step})
	}
	if deleter.hasAdvanced(bucket) {
		return nil // Another driver has made this step, so the shards may refuse its calls.
	}
	if errors.Is(err, objecterror.ErrStaleSealAttempt) {
		err = fmt.Errorf("%w: %s", rpcerror.ErrUnavailable, err.Error()) // This replica lacks a new leader's step.
	}
	return fmt.Errorf("delete bucket %q: %w", bucket.Name, err)
}

// hasAdvanced reports whether another driver has ended the phase of bucket.
func (deleter *bucketDeleter) hasAdvanced(bucket *controlpb.Bucket) bool {
	latest := deleter.replica.state.GetBucket(ids.BucketID(bucket.Id))
	return latest.GetPhase() != bucket.Phase || latest.GetDeletionAttempt() != bucket.DeletionAttempt
}

// proposeStep makes advance conditional on the attempt of bucket, and replicates it.
func (deleter *bucketDeleter) proposeStep(
	ctx context.Context, bucket *controlpb.Bucket, advance *controlpb.AdvanceBucketDeletion,
) error {
	advance.BucketId = bucket.Id
	advance.ExpectedAttempt = bucket.DeletionAttempt
	_, err := control.ProposeCore(ctx, deleter.replica.group,
		&controlpb.Command{Operation: &controlpb.Command_AdvanceBucketDeletion{AdvanceBucketDeletion: advance}})
	if errors.Is(err, controlerror.ErrConflict) || errors.Is(err, controlerror.ErrBucketNotFound) {
		return nil // Another driver has made this step.
	}
	return err
}

// setSeals applies action in every shard and returns the first error. A refused seal
// cancels the other calls; the unseal that follows fences any that still arrive.
func (deleter *bucketDeleter) setSeals(
	ctx context.Context, bucket *controlpb.Bucket, action shardpb.SetSeal_Action,
) error {
	ctx, cancel := context.WithTimeout(ctx, shardCallTimeout)
	defer cancel()
	seal := &shardpb.SetSeal{BucketId: bucket.Id, Attempt: bucket.DeletionAttempt, Action: action}
	calls := &errgroup.Group{}
	if action == shardpb.SetSeal_ACTION_SEAL {
		calls, ctx = errgroup.WithContext(ctx)
	}
	for shard := range ids.ShardID(deleter.rounds.shardCount) {
		calls.Go(func() error { return deleter.setSeal(ctx, shard, seal) })
	}
	return calls.Wait()
}

// resumeDeletions completes or undoes the deletions whose request or leader has ended. Each account
// has its own round, because the purge of one can take minutes.
func (deleter *bucketDeleter) resumeDeletions(ctx context.Context) {
	var rounds sync.WaitGroup
	defer rounds.Wait()
	var activeAccounts sync.Map
	poll.RunNowAndAtEachTick(ctx, resumeInterval, func() {
		bucketsByAccount := map[uint64][]ids.BucketID{}
		for _, bucket := range deleter.replica.state.ListBucketsInDeletion() {
			bucketsByAccount[bucket.AccountId] = append(bucketsByAccount[bucket.AccountId], ids.BucketID(bucket.Id))
		}
		for account, buckets := range bucketsByAccount {
			if _, isActive := activeAccounts.LoadOrStore(account, true); !isActive {
				rounds.Go(func() {
					defer activeAccounts.Delete(account)
					deleter.resumeBuckets(ctx, buckets)
				})
			}
		}
	})
}

func (deleter *bucketDeleter) resumeBuckets(ctx context.Context, buckets []ids.BucketID) {
	var resumes errgroup.Group
	resumes.SetLimit(maxConcurrentResumes)
	for _, id := range buckets {
		resumes.Go(func() error {
			for {
				bucket := deleter.replica.state.GetBucket(id)
				if bucket.GetPhase() == controlpb.BucketPhase_BUCKET_PHASE_ACTIVE {
					return nil
				}
				if err := deleter.advanceDeletion(ctx, bucket); err != nil {
					return err
				}
			}
		})
	}
	if err := resumes.Wait(); err != nil && ctx.Err() == nil {
		deleter.logger.Warn("a bucket deletion is waiting for a shard", "error", err)
	}
}
