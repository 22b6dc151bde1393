package metadata

import (
	"context"
	"testing"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/replication/kv"
)

// staleLeader answers unconfirmed reads from staleStore, and counts the others.
type staleLeader struct {
	replication.Group
	staleStore         kv.Reader
	confirmedReadCount int
}

func (leader *staleLeader) Read(ctx context.Context, visit func(kv.Reader, clustertime.Time) error) error {
	if replication.AllowsUnconfirmedReads(ctx) {
		return visit(leader.staleStore, 0)
	}
	leader.confirmedReadCount++
	return leader.Group.Read(ctx, visit)
}

func TestOnlyTheAbsenceOfASegmentIsConfirmedBeforeAChange(t *testing.T) {
	shard := newTestShard(t)
	known := shard.createSegment(ids.TotalPieces)
	leader := &staleLeader{Group: shard, staleStore: shard.CloneStore()}
	later := shard.createSegment(ids.TotalPieces)
	for expectedCount, id := range []ids.SegmentID{known.ID, later.ID} {
		segments, err := GetSegmentsForChange(t.Context(), leader, []ids.SegmentID{id})
		shard.expectError(err, nil)
		if segments[0] == nil || leader.confirmedReadCount != expectedCount {
			t.Errorf("segment %s is %v after %d confirmed reads, expected its record after %d",
				id, segments[0], leader.confirmedReadCount, expectedCount)
		}
	}
}
