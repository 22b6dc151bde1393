package client

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/nimbara/nimbara/internal/model/rpcerror"
	pb "github.com/nimbara/nimbara/proto/metadatapb"
)

func (cluster *fakeCluster) DeleteObjects(
	_ context.Context, request *pb.DeleteObjectsRequest,
) (*pb.DeleteObjectsResponse, error) {
	response := &pb.DeleteObjectsResponse{}
	for index, object := range request.Objects {
		if cluster.maxDeletionCount > 0 && index >= cluster.maxDeletionCount {
			response.Outcomes = append(response.Outcomes, pb.DeleteOutcome_DELETE_OUTCOME_DEFERRED)
			continue
		}
		delete(cluster.objects, object.Key)
		response.Outcomes = append(response.Outcomes, pb.DeleteOutcome_DELETE_OUTCOME_DELETED)
	}
	if afterDelete := cluster.afterDelete; afterDelete != nil {
		cluster.afterDelete = nil
		return nil, afterDelete()
	}
	return response, nil
}

func TestDeferredDeletionsAreRepeatedUntilOneIsRefused(t *testing.T) {
	cluster := startFakeCluster(t, 0)
	client := cluster.newClient(t)
	putContent(t, client, "key", nil)
	var requestSizes []int
	cluster.runLocked(func() {
		cluster.maxDeletionCount = 2
		cluster.admitRequest = func(request any) error {
			deletion, isDeletion := request.(*pb.DeleteObjectsRequest)
			if !isDeletion {
				return nil
			}
			requestSizes = append(requestSizes, len(deletion.Objects))
			if len(deletion.Objects) == 1 {
				return rpcerror.ErrInvalidArgument
			}
			return nil
		}
	})
	errs, err := client.DeleteMany(newTestContext(t), testBucket, slices.Repeat([]Deletion{{Key: "key"}}, 5))
	if err != nil || errors.Join(errs[:4]...) != nil || !errors.Is(errs[4], rpcerror.ErrInvalidArgument) {
		t.Errorf("DeleteMany returned %v and %v, expected only the last deletion to be refused", errs, err)
	}
	cluster.runLocked(func() {
		if expected := []int{5, 3, 1}; !slices.Equal(requestSizes, expected) {
			t.Errorf("the requests had %v objects, expected %v", requestSizes, expected)
		}
	})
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
