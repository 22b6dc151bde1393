package control

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/controlerror"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/objecterror"
	"github.com/nimbara/nimbara/proto/controlpb"
)

// MaxBucketsPerAccount bounds the memory that one account uses on every coordinator.
const MaxBucketsPerAccount = 1000

// IsDeadlineExceeded reports whether now follows applyDeadline, which is 0 for no deadline.
func IsDeadlineExceeded(applyDeadline int64, now clustertime.Time) bool {
	return applyDeadline != 0 && int64(now) > applyDeadline
}

func (change *Change) createBucket(command *controlpb.CreateBucket) (uint64, error) {
	state := change.state
	accountID := ids.AccountID(command.AccountId)
	if err := ValidateBucketName(command.Name); err != nil {
		return 0, err
	}
	switch existing := state.FindBucket(command.Name); {
	case IsDeadlineExceeded(command.ApplyDeadline, change.Time):
		return 0, fmt.Errorf("create bucket %q: %w", command.Name, objecterror.ErrApplyDeadlineExceeded)
	case !IsAccountActive(state.GetAccount(accountID)):
		return 0, fmt.Errorf("account %d: %w", accountID, controlerror.ErrNotFound)
	case existing != nil && existing.AccountId == command.AccountId:
		return 0, fmt.Errorf("create bucket %q: %w", command.Name, controlerror.ErrBucketAlreadyOwned)
	case existing != nil:
		return 0, fmt.Errorf("create bucket %q: %w", command.Name, controlerror.ErrBucketExists)
	case len(state.ListBuckets(accountID)) >= MaxBucketsPerAccount:
		return 0, fmt.Errorf("create bucket %q: the limit is %d: %w",
			command.Name, MaxBucketsPerAccount, controlerror.ErrTooManyBuckets)
	}
	bucket := &controlpb.Bucket{
		Id:        state.counters.LastBucketId + 1,
		Name:      command.Name,
		AccountId: command.AccountId,
		CreatedAt: int64(change.Time),
	}
	for _, requested := range command.Changes {
		if err := change.applyBucketChange(bucket, requested); err != nil {
			return 0, fmt.Errorf("create bucket %q: %w", command.Name, err)
		}
	}
	state.counters.LastBucketId = bucket.Id
	state.buckets.put(change.Store, bucket)
	return bucket.Id, nil
}

// advanceBucketDeletion makes one step of the seal protocol. The attempt number and
// the phase make COMMIT and ABORT of one attempt mutually exclusive, also between
// an old and a new leader.
func (change *Change) advanceBucketDeletion(command *controlpb.AdvanceBucketDeletion) error {
	const (
		active    = controlpb.BucketPhase_BUCKET_PHASE_ACTIVE
		sealing   = controlpb.BucketPhase_BUCKET_PHASE_SEALING
		unsealing = controlpb.BucketPhase_BUCKET_PHASE_UNSEALING
		purging   = controlpb.BucketPhase_BUCKET_PHASE_PURGING
		removing  = controlpb.BucketPhase_BUCKET_PHASE_REMOVING
	)
	bucket := change.state.buckets.get(command.BucketId)
	if bucket == nil {
		return fmt.Errorf("bucket ID %d: %w", command.BucketId, controlerror.ErrBucketNotFound)
	}
	bucket = proto.CloneOf(bucket)
	isAt := func(phase controlpb.BucketPhase) bool {
		return bucket.Phase == phase && bucket.DeletionAttempt == command.ExpectedAttempt
	}
	switch step := command.Step; {
	case step == controlpb.DeletionStep_DELETION_STEP_BEGIN && isAt(active):
		if IsDeadlineExceeded(command.ApplyDeadline, change.Time) {
			return fmt.Errorf("delete bucket %q: %w", bucket.Name, objecterror.ErrApplyDeadlineExceeded)
		}
		bucket.Phase = sealing
		bucket.DeletionAttempt++
		bucket.DeletionDeadline = command.ApplyDeadline
	case step == controlpb.DeletionStep_DELETION_STEP_COMMIT && isAt(sealing):
		// This step makes the deletion take effect, so a late one undoes the attempt instead.
		bucket.Phase = purging
		if IsDeadlineExceeded(bucket.DeletionDeadline, change.Time) {
			bucket.Phase = unsealing
		}
	case step == controlpb.DeletionStep_DELETION_STEP_REMOVE && (isAt(purging) || isAt(removing)):
		change.state.buckets.remove(change.Store, bucket)
		change.finishAccountDeletion(ids.AccountID(bucket.AccountId))
		return nil
	case step == controlpb.DeletionStep_DELETION_STEP_ABORT && isAt(sealing):
		bucket.Phase = unsealing
	case step == controlpb.DeletionStep_DELETION_STEP_RESTORE && isAt(unsealing):
		bucket.Phase = active
	default:
		return fmt.Errorf("%s of attempt %d: bucket %q is in %s of attempt %d: %w",
			step, command.ExpectedAttempt, bucket.Name, bucket.Phase, bucket.DeletionAttempt, controlerror.ErrConflict)
	}
	change.state.buckets.put(change.Store, bucket)
	return nil
}
