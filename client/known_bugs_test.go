package client

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	pb "github.com/nimbara/nimbara/proto/metadatapb"
)

// The fake coordinator answers one call at a time, so its delay represents a link that all calls share.
func TestConcurrentDownloadsSucceedOverASlowLink(t *testing.T) {
	const downloadCount, callDuration = 50, 20 * time.Millisecond
	cluster := startFakeCluster(t, 0)
	cluster.options.MetadataTimeout = downloadCount / 2 * callDuration
	client := cluster.newClient(t)
	client.shared.buckets.put(resolvedBucket{name: testBucket, id: cluster.bucketID, shardCount: 1})
	ctx := t.Context()
	cluster.runLocked(func() {
		cluster.objects["key"] = fakeObject{object: &pb.Object{Key: "key"}}
		cluster.admitRequest = func(any) error { return poll.SleepFor(ctx, callDuration) }
	})
	bug := testcheck.KnownBug{Name: "sdk-3", Symptom: errors.New("the lookups timed out behind each other")}
	testcheck.ExpectFailure(t, bug, func() error {
		var downloads errgroup.Group
		for range downloadCount {
			downloads.Go(func() error {
				_, err := readContent(ctx, client, "key", GetOptions{})
				return err
			})
		}
		err := downloads.Wait()
		if errors.Is(err, ErrUnavailable) {
			return fmt.Errorf("%w: %w", bug.Symptom, err)
		}
		return err
	})
}
