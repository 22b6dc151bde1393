package objectapi

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/proto/shardpb"
)

// stalledGroups has groups whose snapshots block for a minute in each scan.
type stalledGroups struct{ replication.ShardGroups }

type stalledGroup struct{ replication.Group }

type stalledSnapshot struct{ replication.Snapshot }

func (groups stalledGroups) GetGroup(id ids.GroupID) replication.Group {
	return stalledGroup{groups.ShardGroups.GetGroup(id)}
}

func (group stalledGroup) OpenSnapshot(ctx context.Context) (replication.Snapshot, error) {
	snapshot, err := group.Group.OpenSnapshot(ctx)
	return stalledSnapshot{snapshot}, err
}

func (snapshot stalledSnapshot) NewIterator(lower, upper []byte) (kv.Iterator, error) {
	time.Sleep(time.Minute)
	return snapshot.Snapshot.NewIterator(lower, upper)
}

func TestPauseDuringACountDoesNotFreezeIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 140)
		service := &inspectionService{server: &Server{config: Config{Groups: stalledGroups{f.groups}}}}
		checkCount := func(expected uint64) {
			t.Helper()
			response, err := service.CountObjects(t.Context(), &shardpb.CountObjectsRequest{})
			f.expectError(err, nil)
			if response.GetObjectCount() != expected {
				t.Errorf("the object count is %d, expected %d", response.GetObjectCount(), expected)
			}
		}
		checkCount(0)
		f.commitObject(newCommit(f.storePieces(f.beginSegment(), 0, 60)))
		checkCount(0) // The first count is still cached.
		time.Sleep(30 * time.Second)
		checkCount(1)
	})
}
