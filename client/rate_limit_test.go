package client

import (
	"errors"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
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
	rateLimitNextCall[*pb.BeginMutationRequest](cluster)
	results := requireValue(client.DeleteMany(t.Context(), testBucket, []Deletion{{Key: "first"}, {Key: "second"}}))
	testcheck.RequireNoError(t, errors.Join(results...))
}
