package client

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	pb "github.com/nimbara/nimbara/proto/metadatapb"
)

// The fake coordinator answers one call at a time, so its delay represents a link that all calls share.
func TestConcurrentDownloadsSucceedOverASlowLink(t *testing.T) {
	const downloadCount, callDuration = 50, 20 * time.Millisecond
	runInVirtualTime(t, 0, func(t *testing.T, cluster *fakeCluster) {
		cluster.options.MetadataTimeout = downloadCount / 2 * callDuration
		client := cluster.newClient(t)
		client.shared.buckets.put(resolvedBucket{name: testBucket, id: cluster.bucketID, shardCount: 1})
		ctx := t.Context()
		link := sharedLink{cluster: cluster}
		cluster.runLocked(func() {
			cluster.objects["key"] = fakeObject{object: &pb.Object{Key: "key"}}
			cluster.admitRequest = func(any) error { return link.transmitCall(ctx, callDuration) }
		})
		var downloads errgroup.Group
		for range downloadCount {
			downloads.Go(func() error {
				_, err := readContent(ctx, client, "key", GetOptions{})
				return err
			})
		}
		testcheck.RequireNoError(t, downloads.Wait())
	})
}

func TestQueuedDownloadsOfAnUnavailableShardTimeOutConcurrently(t *testing.T) {
	const roundCount = 40
	runInVirtualTime(t, 0, func(t *testing.T, cluster *fakeCluster) {
		cluster.options.MetadataTimeout = time.Second
		coordinator := startFailingCoordinator(t, cluster, faultStalled)
		startedAt := time.Now()
		var downloads sync.WaitGroup
		for _, key := range coordinator.makeKeys(1, roundCount*minLookupLimit/2) {
			downloads.Go(func() {
				if _, err := coordinator.client.Get(t.Context(), testBucket, key, GetOptions{}); !errors.Is(err, ErrUnavailable) {
					t.Errorf("Get returned %v, expected %v", err, ErrUnavailable)
				}
			})
		}
		downloads.Wait()
		if duration, maxDuration := time.Since(startedAt), roundCount/4*time.Second; duration > maxDuration {
			t.Errorf("the downloads failed after %s, expected at most %s", duration, maxDuration)
		}
	})
}

func TestLookupLimitFollowsTheLatency(t *testing.T) {
	const maxDelay = time.Second
	limit := newLookupLimit(new(atomic.Int64))
	ctx, cancel := context.WithCancel(t.Context())
	var waiters sync.WaitGroup
	defer waiters.Wait()
	defer cancel()
	for range 100 {
		waiters.Go(func() { _, _ = acquireCallPermit(ctx, limit.calls, 0) })
	}
	testcheck.WaitUntil(t, "fast answers admit every waiter", func() bool {
		limit.recordResult(0, time.Minute, maxDelay, nil) // A long round trip is no queueing delay.
		return limit.calls.GetHeldSize() == 100
	})
	for range maxKeyCalls {
		limit.recordResult(0, time.Minute+2*maxDelay, maxDelay, nil)
	}
	if limit.calls.GetCapacity() != minLookupLimit {
		t.Errorf("the limit is %d after slow answers, expected %d", limit.calls.GetCapacity(), minLookupLimit)
	}
}

func TestTimedOutLookupIsRepeatedWhilePiecesCongestTheLink(t *testing.T) {
	runInVirtualTime(t, 0, func(t *testing.T, cluster *fakeCluster) {
		cluster.options.MetadataTimeout = time.Second
		coordinator := startFailingCoordinator(t, cluster, faultStalled)
		limit := coordinator.client.shared.lookups
		var download errgroup.Group
		download.Go(func() error {
			_, err := coordinator.client.Get(t.Context(), testBucket, coordinator.makeKeys(1, 1)[0], GetOptions{})
			coordinator.fault.Store(faultNone)
			return err
		})
		limit.recordResult(0, 0, 0, nil)
		testcheck.WaitUntil(t, "the lookup is repeated or has failed", func() bool {
			limit.recordResult(0, time.Second, 0, nil)
			limit.receivedSize.Add(1)
			return coordinator.failedCallCount.Load() > 1 || coordinator.fault.Load() == faultNone
		})
		coordinator.fault.Store(faultNone)
		if err := download.Wait(); !errors.Is(err, ErrObjectNotFound) {
			t.Errorf("Get returned %v, expected %v", err, ErrObjectNotFound)
		}
	})
}
