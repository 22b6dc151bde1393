package storm

import (
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/lab/measure"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
	"github.com/nimbara/nimbara/proto/repairpb"
	"github.com/nimbara/nimbara/proto/replicationpb"
)

func TestSecondsToHealthEndAfterTheLastLowerSegment(t *testing.T) {
	var line timeline
	for second, minHealth := range []int{52, 33, 42, 40, 45, 52} {
		histogram := make([]uint64, 81)
		histogram[minHealth] = 1
		current := newObservation([]*repairpb.ShardReport{{}, {HealthHistogram: histogram}})
		current.time = time.Unix(int64(second), 0)
		line = append(line, current)
	}
	for health, expected := range map[int]float64{33: 0, 35: 2, 41: 4, 52: 5} {
		if actual := line.getSecondsToHealth(line[0].time, health); actual != expected {
			t.Errorf("health %d was reached after %v s, expected %v", health, actual, expected)
		}
	}
}

func TestTrafficFiguresCompareEachOperationWithItsBaseline(t *testing.T) {
	figures := SummarizeTraffic(measure.Samples{
		{ScheduledAt: time.Unix(1, 0), Latency: time.Second},
		{ScheduledAt: time.Unix(12, 0), Latency: 3 * time.Second, HasFailed: true},
		{ScheduledAt: time.Unix(15, 0), Latency: time.Minute, IsWrite: true},
	}, time.Unix(0, 0), time.Unix(10, 0), time.Unix(10, 0), time.Unix(20, 0))
	if ratios := figures.LatencyOverBaseline; len(ratios) != 1 || ratios["storm_read"] != (QuantileRatios{3, 3, 3}) {
		t.Errorf("the ratios are %v, expected only 3 for reads", ratios)
	}
	if figures.LastFailureSeconds != 2 {
		t.Errorf("LastFailureSeconds is %v, expected 2", figures.LastFailureSeconds)
	}
}

func TestMissingStatusesCountAsLostVotersAndNotAsLeaderChanges(t *testing.T) {
	newStatus := func(term uint64, isSecondVoter bool) *replicationpb.ReplicationStatus {
		return &replicationpb.ReplicationStatus{Groups: []*replicationpb.GroupStatus{
			{Term: term, IsActiveVoter: true}, {Term: 1, IsActiveVoter: isSecondVoter},
		}}
	}
	first := newReplicationSample([]*replicationpb.ReplicationStatus{newStatus(5, true)})
	empty := newReplicationSample(nil)
	last := newReplicationSample([]*replicationpb.ReplicationStatus{newStatus(7, true), newStatus(6, false)})
	empty.retainTerms(first)
	last.retainTerms(empty)
	if before, after := empty.countNewTerms(first), last.countNewTerms(empty); before != 0 || after != 2 {
		t.Errorf("the intervals have %d and %d new terms, expected 0 and 2", before, after)
	}
	if groupCount := last.countGroupsBelow(2, 2); groupCount != 1 {
		t.Errorf("%d groups have fewer than 2 voters, expected 1", groupCount)
	}
}

func TestInvalidZonesAreRefused(t *testing.T) {
	shape := devcluster.Shape{CoordinatorCount: 9, WorkerCount: 3, GatewayCount: 3}
	if err := (ZoneOptions{Count: 3, LostName: "zone-2", IsDestroyed: true}).validateShape(shape); err != nil {
		t.Errorf("validateShape returned %v for the last of 3 zones, expected nil", err)
	}
	for _, zones := range []ZoneOptions{
		{Count: -1}, {Count: 4}, {LostName: "zone-0"}, {Count: 1, LostName: "zone-0"}, {Count: 3, LostName: "zone-3"},
		{Count: 3, IsDestroyed: true}, {Count: 3, RoundTrips: []time.Duration{-1}},
	} {
		if zones.validateShape(shape) == nil {
			t.Errorf("validateShape accepted %+v, expected an error", zones)
		}
	}
}

func TestReadTimeCountsNoLineBeyondThePiecesThatItHolds(t *testing.T) {
	for readBytes, expected := range map[float64]float64{55: 0.5, 110: 1, 150: 5} {
		sources := []sourceLine{{bytesPerSecond: 10, heldBytes: 100}, {bytesPerSecond: 100, heldBytes: 100}}
		if actual := computeReadSeconds(sources, readBytes); actual != expected {
			t.Errorf("computeReadSeconds of %v bytes returned %v, expected %v", readBytes, actual, expected)
		}
	}
}

func TestPeakRateOmitsTheBytesBeforeTheDetection(t *testing.T) {
	const earlierBytes, bytesPerSecond = 1000, 10
	line := timeline{{time: time.Unix(0, 0)}}
	for second := range int64(20) {
		line = append(line, observation{time: time.Unix(second+1, 0), transferBytes: uint64(earlierBytes + second*bytesPerSecond)})
	}
	if actual := line.getPeakBytesPerSecond(Window); actual != bytesPerSecond {
		t.Errorf("getPeakBytesPerSecond returned %v, expected %d", actual, bytesPerSecond)
	}
}
