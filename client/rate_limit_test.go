package client

import (
	"errors"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/ids"
	pb "github.com/nimbara/nimbara/proto/metadatapb"
)

func (cluster *fakeCluster) rateLimitNextDeletion() {
	hasRefused := false
	cluster.runLocked(func() {
		cluster.admitRequest = func(request any) error {
			if _, isDeletion := request.(*pb.DeleteObjectsRequest); !isDeletion || hasRefused {
				return nil
			}
			hasRefused = true
			return ErrRateLimited
		}
	})
}

func TestOnlyABulkDeletionWaitsForTheRateLimit(t *testing.T) {
	cluster := startFakeCluster(t, ids.TotalPieces)
	client := cluster.newClient(t)
	putContent(t, client, "first", makeContent(10))
	putContent(t, client, "second", makeContent(10))

	cluster.rateLimitNextDeletion()
	if err := client.Delete(t.Context(), testBucket, "first", Conditions{}); !errors.Is(err, ErrRateLimited) {
		t.Fatalf("Delete returned %v, expected %v", err, ErrRateLimited)
	}
	cluster.rateLimitNextDeletion()
	results := requireValue(client.DeleteMany(t.Context(), testBucket, []Deletion{{Key: "first"}, {Key: "second"}}))
	testcheck.RequireNoError(t, errors.Join(results...))
}
