package client

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nimbara/nimbara/internal/base/fairshare"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/objecterror"
	"github.com/nimbara/nimbara/internal/rpc/admission"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc/piecetest"
	"github.com/nimbara/nimbara/proto/controlpb"
	pb "github.com/nimbara/nimbara/proto/metadatapb"
)

// rateLimitNextCall refuses the next call whose request has the type Request.
func rateLimitNextCall[Request any](cluster *fakeCluster) {
	hasRefused := false
	cluster.runLocked(func() {
		cluster.admitRequest = func(request any) error {
			if _, isMatch := request.(Request); !isMatch || hasRefused {
				return nil
			}
			hasRefused = true
			return ErrRateLimited
		}
	})
}

// rateLimitAllCalls refuses every call whose request has the type Request.
func rateLimitAllCalls[Request any](cluster *fakeCluster) (refusalCount *atomic.Int64) {
	refusalCount = new(atomic.Int64)
	cluster.runLocked(func() {
		cluster.admitRequest = func(request any) error {
			if _, isMatch := request.(Request); !isMatch {
				return nil
			}
			refusalCount.Add(1)
			return ErrRateLimited
		}
	})
	return refusalCount
}

func TestOnlyTheFirstCallOfADeletionFailsAtTheRateLimit(t *testing.T) {
	cluster := startFakeCluster(t, 0)
	client := cluster.newClient(t)
	rateLimitNextCall[*pb.DeleteObjectsRequest](cluster)
	testcheck.RequireNoError(t, client.Delete(t.Context(), testBucket, "first", Conditions{}))

	rateLimitNextCall[*pb.BeginMutationRequest](cluster)
	if err := client.Delete(t.Context(), testBucket, "first", Conditions{}); !errors.Is(err, ErrRateLimited) {
		t.Fatalf("Delete returned %v, expected %v", err, ErrRateLimited)
	}
}

func TestBulkDeletionWaitsForTheRateLimitInBothRounds(t *testing.T) {
	cluster := startFakeCluster(t, ids.TotalPieces)
	client := cluster.newClient(t)
	deletions := []Deletion{{Key: "first"}, {Key: "second"}}
	for _, refuseNextCall := range []func(*fakeCluster){
		rateLimitNextCall[*pb.BeginMutationRequest], rateLimitNextCall[*pb.DeleteObjectsRequest],
	} {
		for _, deletion := range deletions {
			putContent(t, client, deletion.Key, makeContent(10))
		}
		refuseNextCall(cluster)
		results := requireValue(client.DeleteMany(t.Context(), testBucket, deletions))
		testcheck.RequireNoError(t, errors.Join(results...))
	}
}

func TestRenewalWaitsForTheRateLimitBeyondTheMetadataTimeout(t *testing.T) {
	cluster := startFakeCluster(t, 0)
	cluster.options.MetadataTimeout = 3 * time.Second
	var limitedUntil time.Time
	cluster.runLocked(func() {
		cluster.admitRequest = func(request any) error {
			_, isCommit := request.(*pb.DeleteObjectsRequest)
			switch {
			case isCommit && limitedUntil.IsZero():
				limitedUntil = time.Now().Add(cluster.options.MetadataTimeout + time.Second)
				return objecterror.ErrApplyDeadlineExceeded
			case time.Now().Before(limitedUntil):
				return ErrRateLimited
			default:
				return nil
			}
		}
	})
	testcheck.RequireNoError(t, cluster.newClient(t).Delete(t.Context(), testBucket, "key", Conditions{}))
}

func TestFirstCallWaitsForTheRateLimitWithRetries(t *testing.T) {
	cluster := startFakeCluster(t, 0)
	rateLimitNextCall[*controlpb.ResolveBucketRequest](cluster)
	ctx := admission.WithRetries(t.Context())
	testcheck.RequireNoError(t, cluster.newClient(t).Delete(ctx, testBucket, "key", Conditions{}))
}

func TestRepeatedFirstCallAdmitsItsOperation(t *testing.T) {
	client := startFakeCluster(t, 0).newClient(t)
	ctx := admission.WithOperation(admission.WithRetries(t.Context()))
	results := []error{ErrRateLimited, ErrRateLimited, nil}
	_, err := callWithinRateLimit(ctx, client, func(context.Context) (struct{}, error) {
		result := results[0]
		results = results[1:]
		return struct{}{}, result
	})
	if err != nil || !admission.IsAdmitted(ctx) {
		t.Errorf("the call returned %v and admitted is %t, expected nil and true", err, admission.IsAdmitted(ctx))
	}
}

func TestCloseEndsTheWaitOfLateReceiptsForTheRateLimit(t *testing.T) {
	cluster := startFakeCluster(t, ids.TotalPieces)
	cluster.options.MetadataTimeout = 3 * time.Second
	cluster.setBehavior(0, 10, piecetest.Frozen)
	client := cluster.newClient(t)
	refusalCount := rateLimitAllCalls[*pb.AddReceiptsRequest](cluster)
	putContent(t, client, "key", makeContent(100))
	cluster.setBehavior(0, 10, piecetest.Honest)
	testcheck.WaitUntil(t, "a refused AddReceipts", func() bool { return refusalCount.Load() > 0 })
	startedAt := time.Now()
	testcheck.RequireNoError(t, client.Close())
	if duration := time.Since(startedAt); duration < cluster.options.MetadataTimeout || duration > time.Minute {
		t.Errorf("Close took %s, expected slightly more than %s", duration, cluster.options.MetadataTimeout)
	}
}

func TestWaitingBulkDeletionsPollAtABoundedRate(t *testing.T) {
	const callCount, waitSeconds = 20 * maxConcurrentShardCalls, 30
	client := startFakeCluster(t, 0).newClient(t).withShardCount(maxConcurrentShardCalls)
	synctest.Test(t, func(t *testing.T) {
		var attemptCount atomic.Int64
		runLimitedCall := func(ctx context.Context, accountID uint64, limitedUntil time.Time) {
			ctx = admission.WithAdmittedOperation(fairshare.WithAccount(ctx, accountID))
			_, err := callWithinRateLimit(ctx, client, func(context.Context) (struct{}, error) {
				attemptCount.Add(1)
				if time.Now().Before(limitedUntil) {
					return struct{}{}, ErrRateLimited
				}
				return struct{}{}, nil
			})
			if delay := time.Since(limitedUntil); err != nil || delay > maxRateLimitDelay {
				t.Errorf("a call of account %d returned %v at %s after its limit, expected success within %s",
					accountID, err, delay, maxRateLimitDelay)
			}
		}
		var calls sync.WaitGroup
		for range callCount {
			calls.Go(func() { runLimitedCall(t.Context(), 1, time.Now().Add(waitSeconds*time.Second)) })
		}
		synctest.Wait()
		runLimitedCall(t.Context(), 2, time.Now().Add(time.Second))
		runLimitedCall(admission.WithCommitPhase(t.Context()), 1, time.Now().Add(time.Second))
		calls.Wait()
		if maxCount := int64(2*callCount + 2*maxPollingBulkCalls*waitSeconds); attemptCount.Load() > maxCount {
			t.Errorf("the calls made %d attempts, expected at most %d", attemptCount.Load(), maxCount)
		}
	})
}

func TestRateLimitMatchesResourceExhausted(t *testing.T) {
	cluster := startFakeCluster(t, 0)
	rateLimitAllCalls[*controlpb.ResolveBucketRequest](cluster)
	_, err := cluster.newClient(t).Head(t.Context(), testBucket, "key")
	if !errors.Is(err, ErrRateLimited) || !errors.Is(err, ErrResourceExhausted) {
		t.Errorf("Head returned %v, expected both %v and %v", err, ErrRateLimited, ErrResourceExhausted)
	}
}
