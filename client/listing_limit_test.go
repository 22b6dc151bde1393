package client

import (
	"errors"
	"testing"
	"time"
)

func TestExcessListingIsRefusedAsOverload(t *testing.T) {
	cluster := startFakeCluster(t, 0)
	cluster.options.MetadataTimeout = 100 * time.Millisecond
	client := cluster.newClient(t)
	client.shared.buckets.put(resolvedBucket{name: testBucket, id: cluster.bucketID, shardCount: 1})
	client.shared.listingCalls.TryAcquire(maxListingCalls)
	if _, err := client.List(t.Context(), testBucket, ListOptions{}); !errors.Is(err, ErrResourceExhausted) {
		t.Errorf("List returned %v, expected %v", err, ErrResourceExhausted)
	}
}
