package client

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/objectlimit"
	pb "github.com/nimbara/nimbara/proto/metadatapb"
)

// makeDeletions returns batchCount batches, two of which fit maxActiveBatchBytes.
func makeDeletions(batchCount int) []Deletion {
	deletions := make([]Deletion, batchCount*objectlimit.MaxDeleteKeys)
	for index := range deletions {
		deletions[index].Key = fmt.Sprintf("%0100d", index)
	}
	return deletions
}

func TestLargeDeletionHasFewBatchesInProgress(t *testing.T) {
	cluster := startFakeCluster(t, 0)
	var activeCount, maxActiveCount int
	cluster.runLocked(func() {
		cluster.admitRequest = func(request any) error {
			switch request.(type) {
			case *pb.BeginMutationRequest:
				activeCount++
			case *pb.DeleteObjectsRequest:
				activeCount--
			}
			maxActiveCount = max(maxActiveCount, activeCount)
			return nil
		}
	})
	results := requireValue(cluster.newClient(t).DeleteMany(t.Context(), testBucket, makeDeletions(40)))
	testcheck.RequireNoError(t, errors.Join(results...))
	cluster.runLocked(func() {
		if maxActiveCount > 2 {
			t.Errorf("%d batches were in progress, expected at most 2", maxActiveCount)
		}
	})
}

func TestBatchesOfALargeDeletionTimeOutConcurrently(t *testing.T) {
	const batchCount = 100
	runInVirtualTime(t, 0, func(t *testing.T, cluster *fakeCluster) {
		cluster.options.MetadataTimeout = time.Second
		client := cluster.newClient(t)
		client.shared.buckets.put(resolvedBucket{name: testBucket, id: cluster.bucketID, shardCount: 1})
		cluster.runLocked(func() { cluster.admitRequest = func(any) error { return ErrUnavailable } })
		startedAt := time.Now()
		results := requireValue(client.DeleteMany(t.Context(), testBucket, makeDeletions(batchCount)))
		// In pairs, they would take twice maxDuration.
		maxDuration := batchCount / 4 * cluster.options.MetadataTimeout
		if duration := time.Since(startedAt); !errors.Is(results[0], ErrUnavailable) || duration > maxDuration {
			t.Errorf("DeleteMany returned %v after %s, expected %v within %s", results[0], duration, ErrUnavailable, maxDuration)
		}
	})
}
