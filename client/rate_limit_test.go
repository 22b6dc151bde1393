package client

import (
	"errors"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/objecterror"
	"github.com/nimbara/nimbara/internal/rpc/admission"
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
