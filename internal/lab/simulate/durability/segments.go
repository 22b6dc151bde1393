package durability

import (
	"math/rand/v2"
	"time"

	"github.com/nimbara/nimbara/internal/coordinator/repair/schedule"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/placement"
	"github.com/nimbara/nimbara/internal/model/ranking"
)

// slotList is the holders of one segment. Alias 0 is an empty slot.
type slotList [ids.TotalPieces]ids.NodeAlias

// Histogram counts sampled segments by health.
type Histogram [ids.TotalPieces + 1]int

// CountBelow returns the number of segments with less than health.
func (histogram *Histogram) CountBelow(health int) (count int) {
	for _, segmentCount := range histogram[:health] {
		count += segmentCount
	}
	return count
}

// GetQuantile returns the lowest health that more than fraction of the segments do
// not exceed. Fraction 0 gives the minimum.
func (histogram *Histogram) GetQuantile(fraction float64) (health int) {
	limit := int(fraction * float64(histogram.CountBelow(len(histogram))))
	for health < ids.TotalPieces && histogram.CountBelow(health+1) <= limit {
		health++
	}
	return health
}

// segmentSample is the sampled segments and their repair queue.
type segmentSample struct {
	options *Options
	random  *rand.Rand
	fleet   *modelFleet
	planner *schedule.Planner
	slots   []slotList
	// isLost is set, permanently, when fewer than ids.RequiredPieces pieces exist.
	isLost    []bool
	lostCount int

	// The remaining fields are the result of the last scan. The byte counts of waiting
	// are in pieces, because every sampled segment has the same size.
	policy    ranking.Policy
	histogram Histogram
	waiting   ranking.Histogram
	queues    [ranking.RankCount][]int
}

// newSegmentSample uploads every segment and then empties slots down to its initial health.
func newSegmentSample(options *Options, model *modelFleet) *segmentSample {
	// Nodes report that they are full this many times during the uploads.
	const viewCount = 50
	segments := &segmentSample{
		options: options, random: rand.New(rand.NewPCG(options.Seed, 2)), fleet: model, planner: schedule.NewPlanner(1),
		slots: make([]slotList, options.SampleCount), isLost: make([]bool, options.SampleCount),
	}
	var selector *placement.Selector
	for index := range segments.slots {
		if index%(1+options.SampleCount/viewCount) == 0 {
			model.updateFacts(0)
			selector = placement.NewSelector(model.view)
		}
		segments.fillSlots(&segments.slots[index], selector, ids.TotalPieces)
		for number := options.DrawInitialHealth(segments.random); number < ids.TotalPieces; number++ {
			segments.setHolder(&segments.slots[index][number], 0)
		}
	}
	return segments
}

func (segments *segmentSample) setHolder(slot *ids.NodeAlias, alias ids.NodeAlias) {
	segments.fleet.nodes[*slot].pieceCount--
	segments.fleet.nodes[alias].pieceCount++
	*slot = alias
}

// fillSlots replaces up to count slots that are not healthy, and returns how many.
func (segments *segmentSample) fillSlots(slots *slotList, selector *placement.Selector, count int) (filledCount int) {
	targets := selector.SelectNodes(placement.Request{Count: count, Holders: slots[:]}, segments.random)
	for number := range slots {
		if filledCount < len(targets) && !segments.fleet.view.Nodes.GetFacts(slots[number]).IsHealthy() {
			segments.setHolder(&slots[number], targets[filledCount].Alias)
			filledCount++
		}
	}
	return filledCount
}

func (segments *segmentSample) damageRandomPiece() {
	segments.setHolder(&segments.slots[segments.random.IntN(len(segments.slots))][segments.random.IntN(ids.TotalPieces)], 0)
}

// scanSegments ranks every segment under the current view.
func (segments *segmentSample) scanSegments(now time.Duration) {
	nodes := segments.fleet.nodes
	tallies := make([]ranking.Tally, len(nodes))
	// undetectedCount bounds the healthy slots of one segment that hold no data.
	undetectedCount := 0
	for alias := 1; alias < len(nodes); alias++ {
		tallies[alias] = ranking.TallySlot(nodes[alias].row.Facts, false)
		if nodes[alias].row.Facts.IsHealthy() && !nodes[alias].hasData(now) {
			undetectedCount++
		}
	}
	segments.policy, segments.histogram, segments.waiting = ranking.NewPolicy(segments.fleet.view), Histogram{}, ranking.Histogram{}
	for rank := range segments.queues {
		segments.queues[rank] = segments.queues[rank][:0]
	}
	for index := range segments.slots {
		var sum ranking.Tally
		for _, alias := range &segments.slots[index] {
			sum += tallies[alias]
		}
		counts := sum.Unpack()
		if segments.isLost[index] || counts.Health-undetectedCount < ids.RequiredPieces && segments.markIfLost(index, now) {
			continue
		}
		segments.histogram[counts.Health]++
		if action := segments.policy.ChooseAction(counts); action.IsQueued() {
			rank := ranking.GetRank(action, counts)
			segments.queues[rank] = append(segments.queues[rank], index)
			segments.waiting[rank].SegmentCount++
			segments.waiting[rank].ByteCount += int64(ranking.CountTransfers(action, counts) - ids.TotalPieces + segments.getRepairTarget(counts.Health))
		}
	}
}

func (segments *segmentSample) markIfLost(index int, now time.Duration) bool {
	existingCount := 0
	for _, alias := range &segments.slots[index] {
		if segments.fleet.nodes[alias].hasData(now) {
			existingCount++
		}
	}
	if existingCount < ids.RequiredPieces {
		segments.isLost[index] = true
		segments.lostCount++
	}
	return segments.isLost[index]
}

func (segments *segmentSample) getRepairTarget(health int) int {
	if health < segments.options.PartialRepairBelow {
		return segments.options.PartialRepairTarget
	}
	return ids.TotalPieces
}

// repairSegments executes one batch of the last scan's queue within pieceLimit
// transfers, which a batch of one segment may exceed. It returns the transfers.
func (segments *segmentSample) repairSegments(pieceLimit int64) (transferCount int) {
	repairedCount := 0
	segments.planner.SetHistogram(0, segments.waiting, time.Time{})
	limit := ranking.Load{SegmentCount: int64(len(segments.slots)), ByteCount: pieceLimit}
	for _, assignment := range segments.planner.PlanBatch(limit, segments.policy.UrgentThreshold, time.Time{}) {
		selector := placement.NewSelector(segments.fleet.view)
		for rank := range assignment.MaxRank + 1 {
			queue, health := segments.queues[rank], int(rank)
			for _, index := range queue[:min(len(queue), int(assignment.Load.SegmentCount)-repairedCount)] {
				transferCount += ids.RequiredPieces + segments.fillSlots(&segments.slots[index], selector, segments.getRepairTarget(health)-health)
				repairedCount++
			}
		}
	}
	return transferCount
}
