package client

import (
	"context"
	"errors"
	"testing"

	"github.com/nimbara/nimbara/internal/model/rpcerror"
	pb "github.com/nimbara/nimbara/proto/metadatapb"
)

func (cluster *fakeCluster) DeleteObjects(
	_ context.Context, request *pb.DeleteObjectsRequest,
) (*pb.DeleteObjectsResponse, error) {
	response := &pb.DeleteObjectsResponse{}
	for _, object := range request.Objects {
		delete(cluster.objects, object.Key)
		response.Outcomes = append(response.Outcomes, pb.DeleteOutcome_DELETE_OUTCOME_DELETED)
	}
	if afterDelete := cluster.afterDelete; afterDelete != nil {
		cluster.afterDelete = nil
		return nil, afterDelete()
	}
	return response, nil
}

func TestRetriedDeleteDoesNotApplyToRecreatedBucket(t *testing.T) {
	for _, refusal := range []error{ErrBucketNotFound, ErrPermissionDenied} {
		cluster := startFakeCluster(t, 0)
		client := cluster.newClient(t)
		putContent(t, client, "key", nil)
		cluster.runLocked(func() {
			cluster.outdatedIDError = refusal
			// The reply is lost. Before the retry, another client recreates the bucket and the key.
			cluster.afterDelete = func() error {
				cluster.bucketID, cluster.objects["key"] = 2, fakeObject{}
				return rpcerror.ErrUnavailable
			}
		})
		err := client.Delete(newTestContext(t), testBucket, "key", Conditions{})
		cluster.runLocked(func() {
			if _, isPresent := cluster.objects["key"]; !isPresent || !errors.Is(err, ErrUnavailable) {
				t.Errorf("after %q, Delete returned %v and the new object's presence is %t, expected %v and true",
					refusal, err, isPresent, ErrUnavailable)
			}
		})
		// A call that starts with an outdated cached ID still reaches the new bucket.
		cluster.runLocked(func() { cluster.bucketID = 3 })
		if err := client.Delete(newTestContext(t), testBucket, "key", Conditions{}); err != nil {
			t.Errorf("the next Delete returned %v, expected nil", err)
		}
	}
}
