package client

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/proto/clusterpb"
	pb "github.com/nimbara/nimbara/proto/metadatapb"
)

// ListObjects is that of feature version 3, which ignores the scope. Each shard has one key.
func (*fakeCluster) ListObjects(_ context.Context, request *pb.ListObjectsRequest) (*pb.ListObjectsResponse, error) {
	return &pb.ListObjectsResponse{Objects: []*pb.Object{{Key: fmt.Sprint("shard-", request.GetShard())}}}, nil
}

func requireKeyOfEachShard(t *testing.T, client *Client) {
	t.Helper()
	page, err := client.List(t.Context(), testBucket, ListOptions{})
	testcheck.RequireNoError(t, err)
	keys := convertAll(page.Objects, func(object Object) string { return object.Key })
	if expected := []string{"shard-0", "shard-1", "shard-2", "shard-3"}; !slices.Equal(keys, expected) {
		t.Errorf("List returned %q, expected %q", keys, expected)
	}
}

func TestListingIncludesEveryShardOfAnOlderCoordinator(t *testing.T) {
	requireKeyOfEachShard(t, startFailingCoordinator(t, startFakeCluster(t, 0), faultNone).client)
}

// The shards of a paused coordinator get their new leader one after another.
func TestListingFollowsAFailoverWithoutAFurtherTimeout(t *testing.T) {
	const firstElection, electionInterval, maxDelay = 610 * time.Millisecond, 210 * time.Millisecond, 60 * time.Millisecond
	runInVirtualTime(t, 0, func(t *testing.T, cluster *fakeCluster) {
		coordinator := startFailingCoordinator(t, cluster, faultPaused)
		var electedAt time.Time
		for index := range 3 {
			delay := firstElection + time.Duration(index)*electionInterval
			electedAt = time.Now().Add(delay)
			time.AfterFunc(delay, func() {
				cluster.runLocked(func() {
					cluster.otherGroups = slices.Clone(cluster.otherGroups)
					cluster.otherGroups[index] = &clusterpb.Leadership{Leader: "coordinator", Term: 2}
				})
			})
		}
		requireKeyOfEachShard(t, coordinator.client)
		if delay := time.Since(electedAt); delay > maxDelay {
			t.Errorf("the listing ended %s after the last election, expected at most %s", delay, maxDelay)
		}
	})
}
