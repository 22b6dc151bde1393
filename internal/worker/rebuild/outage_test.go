package rebuild

import (
	"slices"
	"testing"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/fleet/fleettest"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/placement"
	"github.com/nimbara/nimbara/internal/model/ranking"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/rpc/transfer"
)

func TestFailingRegionIsNeitherPreferredSourceNorTarget(t *testing.T) {
	const failingRegion = 2
	view := fleettest.NewEvenView(7, 200)
	policy := newTargetPolicy(placement.NewSelector(view), nil, []fleet.RegionID{failingRegion})
	var holderJob job
	request := placement.Request{Count: ids.TotalPieces / 2}
	for number, node := range policy.fallback.SelectNodes(request, placement.SharedRandom) {
		holderJob.slots[number] = record.Slot{Alias: node.Alias}
	}
	fallbackCount := 0
	for _, holder := range holderJob.listHolders(view.Nodes, policy.failingRegions) {
		if holder.Tier == transfer.TierFallback {
			fallbackCount++
		}
		if (holder.Tier == transfer.TierFallback) != (holder.Node.Region == failingRegion) {
			t.Errorf("a holder in region %d has tier %d", holder.Node.Region, holder.Tier)
		}
	}
	targets := policy.responsive.SelectNodes(request, placement.SharedRandom)
	isInFailingRegion := func(node *fleet.Node) bool { return node.Region == failingRegion }
	if fallbackCount == 0 || len(targets) != request.Count || slices.ContainsFunc(targets, isInFailingRegion) {
		t.Errorf("%d holders are fallbacks and the targets are %v, expected %d outside region %d",
			fallbackCount, targets, request.Count, failingRegion)
	}
}

func TestOnlyFewAndCheapPredictedJobsArePromoted(t *testing.T) {
	newJobs := func(count, pieceLength int, isPredicted bool) (jobs []*job) {
		for range count {
			added := &job{leasedSegment: &leasedSegment{}, class: classNormal}
			added.layout.PieceLength = pieceLength
			added.plan.Assessment = ranking.Assessment{Action: ranking.ActionRepair, WriteCount: 28, IsUrgencyPredicted: isPredicted}
			jobs = append(jobs, added)
		}
		return jobs
	}
	const maxCount = ranking.MaxPredictedRepairs
	for predictedCount, expectedCount := range map[int]int{maxCount: maxCount, maxCount + 1: 0} {
		jobs := slices.Concat(newJobs(predictedCount, 1024, true), newJobs(10, 1024, false), newJobs(10, 1<<20, true))
		promotePredictedJobs(jobs)
		for index, job := range jobs {
			if (job.class == classUrgent) != (index < expectedCount) {
				t.Fatalf("with %d predicted jobs, job %d has class %d, expected the first %d to be urgent",
					predictedCount, index, job.class, expectedCount)
			}
		}
	}
}
