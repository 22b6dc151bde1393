package transfer

import (
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
)

func requireClass(t *testing.T, estimate *latencyEstimate, now time.Duration, expected int) {
	t.Helper()
	if actual := estimate.getClass(now); actual != expected {
		t.Fatalf("class at %s is %d, expected %d", now, actual, expected)
	}
}

func TestRepeatedStallsExtendAvoidance(t *testing.T) {
	var estimate latencyEstimate
	estimate.recordStall(0)
	estimate.recordStall(time.Millisecond)
	requireClass(t, &estimate, time.Second, stalledClass)
	retryTime := stalledClass * classDecayInterval
	requireClass(t, &estimate, retryTime, 0)
	estimate.recordStall(retryTime)
	requireClass(t, &estimate, retryTime, stalledClass+stallClassIncrement)
	estimate.recordRead(retryTime, time.Millisecond, time.Millisecond)
	requireClass(t, &estimate, retryTime, 0)
}

func TestSlowReadsRaiseClassGradually(t *testing.T) {
	var estimate latencyEstimate
	for _, expected := range []int{1, 2, 2} {
		estimate.recordRead(0, 5*time.Millisecond, time.Millisecond)
		requireClass(t, &estimate, 0, expected)
	}
}

func TestAnsweredPutEndsOnlyStallsThatPutsObserved(t *testing.T) {
	var estimate latencyEstimate
	estimate.recordPut(0, false)
	estimate.recordPut(0, true)
	requireClass(t, &estimate, 0, 0)
	estimate.recordStall(0)
	estimate.recordPut(0, true)
	requireClass(t, &estimate, 0, stalledClass)
}

func TestHedgeFactorStaysWithinBounds(t *testing.T) {
	var factor hedgeFactor
	for _, test := range []struct {
		wasHedgeUnnecessary bool
		expected            time.Duration
	}{{true, maxHedgeFactor}, {false, minHedgeFactor}} {
		for range 1000 {
			factor.recordFetch(test.wasHedgeUnnecessary)
		}
		if actual := factor.scale(1000); actual != test.expected {
			t.Fatalf("factor is %d thousandths, expected %d", actual, test.expected)
		}
	}
}

func TestGraceExcludesANodeOnlyAfterItsSlowPut(t *testing.T) {
	var estimate latencyEstimate
	for _, step := range []struct {
		latency, quorumLatency time.Duration
		expected               bool
	}{
		{time.Second, 0, true},
		{500 * time.Millisecond, 10 * time.Millisecond, false},
		{500 * time.Millisecond, 200 * time.Millisecond, true},
		{minSlowPutLatency, time.Millisecond, true},
	} {
		estimate.recordPutLatency(step.latency, step.quorumLatency)
		if actual := estimate.isExpectedInGrace(); actual != step.expected {
			t.Errorf("isExpectedInGrace after %+v returned %t", step, actual)
		}
		requireClass(t, &estimate, 0, 0)
	}
}

func TestHandshakeRanksBetweenSlowAndStalledNodes(t *testing.T) {
	costs := []uint32{
		computeReadCost(0, piecerpc.Connected), computeReadCost(stalledClass-1, piecerpc.Connected),
		computeReadCost(0, piecerpc.Expected), computeReadCost(0, piecerpc.Disconnected),
		computeReadCost(stalledClass, piecerpc.Connected), computeReadCost(maxClass, piecerpc.Disconnected), rankOffline >> rankCostShift,
	}
	for index := range costs[1:] {
		if costs[index] >= costs[index+1] {
			t.Errorf("costs are %v, expected them to increase", costs)
		}
	}
}
