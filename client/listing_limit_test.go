package client

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/fairshare"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/proto/controlpb"
)

// fillLimit takes every permit that group can get.
func fillLimit(t *testing.T, limit *fairshare.Semaphore, group ids.GroupID) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel() // A call that would wait fails instead.
	for err := error(nil); err == nil; {
		_, err = acquireCallPermit(ctx, limit, group)
	}
}

func TestExcessListingIsRefusedAsOverload(t *testing.T) {
	cluster := startFakeCluster(t, 0)
	cluster.options.MetadataTimeout = 100 * time.Millisecond
	client := cluster.newClient(t)
	client.shared.buckets.put(resolvedBucket{name: testBucket, id: cluster.bucketID, shardCount: 1})
	fillLimit(t, client.shared.keyCalls, listingClass)
	if _, err := client.List(t.Context(), testBucket, ListOptions{}); !errors.Is(err, ErrResourceExhausted) {
		t.Errorf("List returned %v, expected %v", err, ErrResourceExhausted)
	}
}

func TestExcessDeletionsAndReadsAreRefusedAsOverload(t *testing.T) {
	cluster := startFakeCluster(t, 0)
	cluster.options.MetadataTimeout = 100 * time.Millisecond
	client := cluster.newClient(t)
	client.shared.buckets.put(resolvedBucket{name: testBucket, id: cluster.bucketID, shardCount: 1})
	results := map[string]error{}
	fillLimit(t, client.shared.keyCalls, ids.ShardID(0).Group())
	_, results["Head"] = client.Head(t.Context(), testBucket, "key")
	results["Delete"] = client.Delete(t.Context(), testBucket, "key", Conditions{})
	for name, err := range results {
		if !errors.Is(err, ErrResourceExhausted) || errors.Is(err, ErrUnavailable) {
			t.Errorf("%s returned %v, expected only %v", name, err, ErrResourceExhausted)
		}
	}
}

func TestBulkDeletionWaitsForEarlierBatches(t *testing.T) {
	client := startFakeCluster(t, 0).newClient(t)
	startedAt := time.Now()
	for range maxDeletionBatches {
		requireValue(client.shared.deletionBatches.AcquirePermit(t.Context(), false))
	}
	results := requireValue(client.DeleteMany(t.Context(), testBucket, []Deletion{{Key: "first"}, {Key: "second"}}))
	if err := errors.Join(results...); err != nil || time.Since(startedAt) < time.Second {
		t.Errorf("DeleteMany returned %v after %s, expected success after the permits' lease of 1s",
			err, time.Since(startedAt))
	}
}

func TestResolutionOfABucketNeedsAPermit(t *testing.T) {
	cluster := startFakeCluster(t, 0)
	cluster.options.MetadataTimeout = time.Second
	client := cluster.newClient(t)
	callCount := rateLimitAllCalls[*controlpb.ResolveBucketRequest](cluster)
	fillLimit(t, client.shared.keyCalls, ids.ControlGroup)
	_, err := client.Head(t.Context(), testBucket, "key")
	if !errors.Is(err, ErrResourceExhausted) || callCount.Load() != 0 {
		t.Errorf("Head returned %v after %d calls, expected %v and no call", err, callCount.Load(), ErrResourceExhausted)
	}
}
