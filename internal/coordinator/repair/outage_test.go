package repair_test

import (
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/proto/repairpb"
)

// leaseSegments returns the number of segments up to maxRank that the shards lease, once they have assessed the fleet.
func (cluster *virtualCluster) leaseSegments(maxRank uint32) (segmentCount int) {
	time.Sleep(500 * time.Millisecond)
	for shard := range uint32(shardCount) {
		request := &repairpb.LeaseSegmentsRequest{Shard: shard, MaxRank: maxRank, MaxSegments: 100, MaxBytes: 1 << 30}
		response, err := cluster.LeaseSegments(cluster.t.Context(), request)
		testcheck.RequireNoError(cluster.t, err)
		segmentCount += len(response.Records)
	}
	return segmentCount
}

func TestSegmentThatBecomesUrgentInABatchIsLeasedAgain(t *testing.T) {
	const batchSize, health, urgentAlias = 20, 50, 70
	runInVirtualTime(t, func(t *testing.T, cluster *virtualCluster) {
		cluster.commitSegmentFromAlias(cluster.encodeSegment(7000), urgentAlias, health)
		cluster.addSegments(batchSize-1, 7000, health)
		if leasedCount := cluster.leaseSegments(health); leasedCount != batchSize {
			t.Fatalf("the batch has %d segments, expected %d", leasedCount, batchSize)
		}
		cluster.setRangeFacts(urgentAlias, urgentAlias+10, offlineBeyondGrace)
		if leasedCount := cluster.leaseSegments(health); leasedCount != 1 {
			t.Errorf("the next batch has %d segments, expected the urgent one", leasedCount)
		}
	})
}

func TestSegmentThatAnOutageIsAboutToMakeUrgentIsLeasedFirst(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, cluster *virtualCluster) {
		// Region 1 has 7 holders of each segment, and 12 of its other nodes go offline.
		cluster.addSegments(1, 7000, 47)
		cluster.addSegments(5, 7000, 48)
		var rows []fleet.Node
		for _, node := range cluster.nodes[57:] {
			if row := node.row; row.Region == 1 {
				row.Facts = offlineBeyondGrace
				rows = append(rows, row)
			}
		}
		time.Sleep(time.Second)
		cluster.publishView(rows, nil)
		request := &repairpb.PlanBatchRequest{IsUrgentOnly: true, MaxSegments: 100, MaxBytes: 1 << 30}
		plan, err := cluster.PlanBatch(t.Context(), request)
		testcheck.RequireNoError(t, err)
		if len(plan.Assignments) != 1 || plan.Assignments[0].MaxSegments != 1 {
			t.Errorf("a request for urgent work has the assignments %v, expected 1 segment", plan.Assignments)
		}
		if leasedCount := cluster.leaseSegments(urgentThreshold); leasedCount != 1 {
			t.Errorf("%d segments have the lowest rank that is not urgent, expected 1", leasedCount)
		}
	})
}
