package servicescore

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
)

// report is what a reporter sees of the first node in every interval. The others serve it.
type report struct {
	reporter       Reporter
	reads          Reads
	bytesPerSecond uint64
}

// newTestFleet returns nodes that have facts and one piece each.
func newTestFleet(nodeCount int, facts fleet.Facts) Fleet {
	nodes := make([]fleet.Node, nodeCount)
	for index := range nodes {
		nodes[index] = fleet.Node{Alias: ids.NodeAlias(index + 1), Facts: facts}
	}
	return Fleet{Nodes: (&fleet.Table{}).WithChanges(1, nodes), GetPieceCount: func(ids.NodeAlias) int64 { return 1 }}
}

// countIntervalsToUnserving returns 0 if the first node is still serving after 200 intervals.
func countIntervalsToUnserving(reports []report) int {
	policy := NewPolicy(settings.Values{})
	members := newTestFleet(20, 0)
	nodes := slices.Collect(members.Nodes.AllNodes())
	tracker := NewTracker(rand.New(rand.NewPCG(1, 2)), 0)
	var now clustertime.Time
	for count := 1; count <= 200; count++ {
		now = now.Add(policy.Interval)
		for _, report := range reports {
			tracker.RecordReport(report.reporter, now)
			for index := 1; index < len(nodes); index++ {
				tracker.RecordReads(policy, report.reporter, nodes[index], NewSingleRead(1, true), now)
			}
			byteCount := report.bytesPerSecond * uint64(policy.Interval.Seconds())
			tracker.RecordLoad(policy, report.reporter.Role, nodes[0], byteCount, now)
			tracker.RecordReads(policy, report.reporter, nodes[0], report.reads, now)
		}
		if slices.Contains(tracker.CloseInterval(policy, members, now).Unserving, nodes[0].Alias) {
			return count
		}
	}
	return 0
}

func TestIntervalsUntilANodeIsUnserving(t *testing.T) {
	worker := Reporter{RoleWorker, "first"}
	gateway := Reporter{RoleGateway, "first"}
	otherGateway := Reporter{RoleGateway, "second"}
	served := NewSingleRead(1<<20, true)
	refused := NewSingleRead(1<<20, false)
	half := Reads{ServedCount: 1, UnservedCount: 1, ServedBytes: 1, UnservedBytes: 1}
	few := Reads{ServedCount: 92, UnservedCount: 8, ServedBytes: 92, UnservedBytes: 8}
	onlySmall := Reads{ServedCount: 99, UnservedCount: 1, ServedBytes: 99, UnservedBytes: 1 << 20}
	for name, test := range map[string]struct {
		reports  []report
		expected int
	}{
		"serves nothing":            {[]report{{worker, refused, 0}}, 14},
		"fails 8%":                  {[]report{{gateway, few, 0}}, 0},
		"serves only small reads":   {[]report{{gateway, onlySmall, 0}}, 14},
		"fails half while idle":     {[]report{{gateway, half, 10_000}}, 31},
		"fails half while loaded":   {[]report{{gateway, half, 100_000}}, 0},
		"is loaded by customers":    {[]report{{gateway, served, 100_000}, {worker, refused, 0}}, 0},
		"serves only the workers":   {[]report{{worker, served, 100_000}, {gateway, refused, 0}}, 14},
		"fails one of two gateways": {[]report{{gateway, refused, 0}, {otherGateway, served, 0}}, 0},
		"fails both gateways":       {[]report{{gateway, refused, 0}, {otherGateway, refused, 0}}, 14},
	} {
		if actual := countIntervalsToUnserving(test.reports); actual != test.expected {
			t.Errorf("a node that %s is unserving after %d intervals, expected %d", name, actual, test.expected)
		}
	}
}

func TestNodeThatRecoversWithoutAReaderIsChallengedWhenOneReturns(t *testing.T) {
	policy := NewPolicy(settings.Values{})
	members := newTestFleet(1, fleet.Unserving)
	tracker := NewTracker(rand.New(rand.NewPCG(1, 2)), 0)
	var now clustertime.Time
	for range recoveryCount {
		now = now.Add(policy.Interval)
		tracker.CloseInterval(policy, members, now)
	}
	worker := Reporter{RoleWorker, "only"}
	tracker.RecordReport(worker, now)
	if challenges, _ := tracker.PlanChallenges(policy, worker, newTestFleet(1, 0), now); len(challenges) != 1 {
		t.Errorf("PlanChallenges returned %v, expected one challenge", challenges)
	}
}

func TestOnlyAPieceOfTheRefusedSizeEndsAVerdictOfAMassFailure(t *testing.T) {
	policy := NewPolicy(settings.Values{})
	members := newTestFleet(1, verdictFacts)
	tracker := NewTracker(rand.New(rand.NewPCG(1, 2)), 0)
	worker := Reporter{RoleWorker, "only"}
	var now clustertime.Time
	for _, step := range []struct {
		result      ChallengeResult
		endsVerdict bool
	}{
		{ChallengeResult{RequestedBytes: 4096, VerifiedBytes: 4096, IsRouteCheck: true}, false},
		{ChallengeResult{RequestedBytes: 12288, IsRefused: true}, false},
		{ChallengeResult{RequestedBytes: 4096, VerifiedBytes: 4096}, false},
		{ChallengeResult{RequestedBytes: 12288, VerifiedBytes: 12288}, true},
	} {
		now = now.Add(policy.Interval)
		tracker.RecordReport(worker, now)
		tracker.RecordChallenge(policy, worker, members.Nodes.GetNode(1), step.result, now)
		if isServing := len(tracker.CloseInterval(policy, members, now).Serving) > 0; isServing != step.endsVerdict {
			t.Fatalf("serving is %t after %+v, expected %t", isServing, step.result, step.endsVerdict)
		}
	}
}
