package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	pb "github.com/nimbara/nimbara/proto/metadatapb"
)

func TestUploadsThatWaitForAShardDelayNoOthers(t *testing.T) {
	const uploadCount = 100
	runInVirtualTime(t, 40, func(t *testing.T, cluster *fakeCluster) {
		cluster.options.MetadataTimeout = time.Hour
		client := cluster.newClient(t)
		begunKeys := map[string]bool{}
		cluster.runLocked(func() {
			// The outage ends only once every upload has been admitted.
			cluster.admitRequest = func(request any) error {
				if begin, isBegin := request.(*pb.BeginSegmentRequest); isBegin {
					begunKeys[begin.GetKey()] = true
					if len(begunKeys) < uploadCount {
						return ErrUnavailable
					}
				}
				return nil
			}
		})
		ctx := newTestContext(t)
		var uploads errgroup.Group
		for index := range uploadCount {
			uploads.Go(func() error {
				_, err := client.Put(ctx, testBucket, strconv.Itoa(index), bytes.NewReader(makeContent(2000)), 2000, PutOptions{})
				return err
			})
		}
		testcheck.RequireNoError(t, uploads.Wait())
	})
}

// The fake cluster has a leader only for the first shard.
func TestUnavailableShardsDelayNoDeletionInAnotherShard(t *testing.T) {
	cluster := startFakeCluster(t, 0)
	cluster.options.MetadataTimeout = time.Hour
	client := cluster.newClient(t)
	bucket := resolvedBucket{name: testBucket, id: cluster.bucketID, shardCount: 16}
	client.shared.buckets.put(bucket)
	deletions := make([]Deletion, 5000)
	for index := range deletions {
		deletions[index].Key = fmt.Sprintf("%0900d", index)
	}
	for range 2 { // The order of the shards is random.
		ctx, cancel := context.WithCancel(newTestContext(t))
		cluster.runLocked(func() {
			cluster.admitRequest = func(request any) error {
				if _, isCommit := request.(*pb.DeleteObjectsRequest); isCommit {
					cancel()
				}
				return nil
			}
		})
		requireValue(client.DeleteMany(ctx, testBucket, deletions))
		if !errors.Is(ctx.Err(), context.Canceled) {
			t.Errorf("the context ended with %v, expected its cancellation by a commit in the available shard", ctx.Err())
		}
		cancel()
	}
}
