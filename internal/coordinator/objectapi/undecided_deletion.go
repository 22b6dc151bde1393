package objectapi

import (
	"context"
	"errors"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/coordinator/controlapi"
	"github.com/nimbara/nimbara/internal/coordinator/metadata"
	"github.com/nimbara/nimbara/internal/model/controlerror"
	"github.com/nimbara/nimbara/internal/model/objecterror"
	"github.com/nimbara/nimbara/proto/shardpb"
)

const (
	// deletionOutcomeTimeout covers a failover of the control group, and is below a client's timeout.
	deletionOutcomeTimeout = 10 * time.Second
	// The delay between the proposals of a commit doubles from minSealRetryDelay to maxSealRetryDelay.
	minSealRetryDelay = 2 * time.Millisecond
	maxSealRetryDelay = 100 * time.Millisecond
)

// proposeUntilUnsealed repeats mutation while an attempt to delete its bucket has sealed the shard. A stored
// rejection would consume the ticket, and so fail the upload, even if the attempt is then refused.
//
// It returns ErrBucketSealed only from a proposal that stores it. The caller then repeats the write with
// a new ticket, and a delayed request with the old one must not apply it a second time.
func proposeUntilUnsealed(ctx context.Context, scope scope, mutation *shardpb.Mutation) (*shardpb.Result, error) {
	mutation.IsRepeatedAfterSeal = scope.authorizer != nil
	deadline := time.Now().Add(deletionOutcomeTimeout)
	for delay := minSealRetryDelay; ; delay = poll.DoubleDelay(delay, minSealRetryDelay, maxSealRetryDelay) {
		result, err := proposeWithinBudget(ctx, scope, mutation)
		if !mutation.GetIsRepeatedAfterSeal() || !errors.Is(err, objecterror.ErrBucketSealed) {
			return result, err
		}
		if err := poll.SleepFor(ctx, delay); err != nil {
			return nil, err
		}
		// The bucket may have been deleted, or the access key revoked. The rate limit has admitted this request.
		_, err = scope.authorizer.AuthorizeBucket(ctx, scope.bucket, controlapi.AccessWrite)
		if err != nil && !errors.Is(err, controlerror.ErrRateLimited) {
			return nil, err
		}
		metadata.SetWallTime(mutation, scope.group) // It may replace a write from the pause.
		mutation.IsRepeatedAfterSeal = time.Now().Before(deadline)
	}
}
