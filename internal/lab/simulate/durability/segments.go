package durability

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/nimbara/nimbara/internal/coordinator/repair/schedule"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/placement"
	"github.com/nimbara/nimbara/internal/model/ranking"
	"github.com/nimbara/nimbara/internal/model/record"
)

const (
	// segmentsPerScanTask is the part of a scan that one goroutine assesses.
	segmentsPerScanTask = 8192
	// Nodes report their space after 1/viewsPerFill of the sample's slots have been written.
	viewsPerFill = 400
)

// segmentSample is the sampled segments and their repair queue.
type segmentSample struct {
	options *Options
	random  *rand.Rand
	fleet   *modelFleet
	planner *schedule.Planner
	// slots omits the lostCount segments of which fewer than ids.RequiredPieces pieces exist.
	slots     []record.Slots
	lostCount int
	now       time.Duration
	// selector is nil, or that of a view after which unreportedCount pieces have been written.
	selector        *placement.Selector
	unreportedCount int
	// garbageCount counts the pieces that repair has replaced although they existed.
	garbageCount int

	// The remaining fields are the result of the last scan. The byte counts of waiting
	// are in pieces, because every sampled segment has the same size.
	assessor    *ranking.Assessor
	assessments []ranking.Assessment
	histogram   Histogram
	waiting     ranking.Histogram
	queues      [ranking.RankCount][]int
	// injuredCount counts the segments that need more than background repair, whether or not
	// it is possible, less those that have been repaired since the scan.
	injuredCount int
}

// newSegmentSample uploads every segment, and keeps as many pieces as its initial health.
func newSegmentSample(options *Options, model *modelFleet) *segmentSample {
	segments := &segmentSample{
		options: options, random: rand.New(rand.NewPCG(options.Seed, 2)), fleet: model, planner: schedule.NewPlanner(1),
	}
	request := placement.Request{Count: ids.TotalPieces, Purpose: placement.ForRepair}
	for range options.SampleCount {
		holders := segments.getSelector().SelectNodes(request, segments.random)
		segments.addSegment(holders[:min(len(holders), options.DrawInitialHealth(segments.random))])
	}
	return segments
}

func (segments *segmentSample) getSelector() *placement.Selector {
	if segments.unreportedCount*viewsPerFill > segments.options.SampleCount*ids.TotalPieces {
		segments.updateView(segments.now)
	}
	if segments.selector == nil {
		segments.selector = placement.NewSelector(segments.fleet.view)
	}
	return segments.selector
}

func (segments *segmentSample) updateView(now time.Duration) {
	segments.now = now
	segments.fleet.updateView(now)
	segments.selector = nil
	segments.unreportedCount = 0
}

func (segments *segmentSample) addSegment(holders []*fleet.Node) {
	var slots record.Slots
	for number, holder := range holders {
		segments.setHolder(&slots[number], holder.Alias)
	}
	segments.slots = append(segments.slots, slots)
}

// uploadSegments returns the number of uploads before the first that placement refuses.
func (segments *segmentSample) uploadSegments(count int) (acceptedCount int) {
	for ; acceptedCount < count; acceptedCount++ {
		upload, err := segments.getSelector().SelectForUpload(segments.random)
		if err != nil {
			break
		}
		segments.addSegment(upload.Nodes)
	}
	return acceptedCount
}

// setHolder leaves slot unchanged if alias has become full since its last report.
func (segments *segmentSample) setHolder(slot *record.Slot, alias ids.NodeAlias) {
	segments.unreportedCount++
	if holder := &segments.fleet.nodes[alias]; holder.pieceCount < holder.capacity {
		segments.clearSlot(slot)
		holder.pieceCount++
		slot.Alias = alias
	}
}

func (segments *segmentSample) clearSlot(slot *record.Slot) {
	segments.fleet.nodes[slot.Alias].pieceCount--
	*slot = record.Slot{}
}

func (segments *segmentSample) damageRandomPiece() {
	if len(segments.slots) > 0 {
		slots := &segments.slots[segments.random.IntN(len(segments.slots))]
		segments.clearSlot(&slots[segments.random.IntN(ids.TotalPieces)])
	}
}

// scanSegments advances the fleet to now, and ranks every segment.
func (segments *segmentSample) scanSegments(now time.Duration) {
	segments.updateView(now)
	segments.assessor = ranking.NewAssessor(segments.fleet.view)
	segments.assessSegments()
	segments.removeLostSegments()
	segments.histogram = Histogram{}
	segments.waiting = ranking.Histogram{}
	segments.queues = [ranking.RankCount][]int{}
	segments.injuredCount = 0
	var backlog ranking.Backlog
	for index := range segments.assessments {
		assessment := &segments.assessments[index]
		segments.histogram[assessment.Counts.Health]++
		backlog.AddSegment(assessment, segments.options.getSampledPieceBytes())
		if isInjured(assessment) {
			segments.injuredCount++
		}
		if assessment.Action.IsQueued() {
			segments.queues[assessment.Rank] = append(segments.queues[assessment.Rank], index)
			segments.waiting[assessment.Rank].SegmentCount++
			segments.waiting[assessment.Rank].ByteCount += int64(assessment.CountTransfers())
		}
	}
	segments.assessor = segments.assessor.FitBacklog(&backlog, 1)
	segments.planner.SetHistogram(0, segments.waiting, time.Time{})
}

func isInjured(assessment *ranking.Assessment) bool {
	return assessment.Priority >= ranking.PriorityNormal
}

func (segments *segmentSample) assessSegments() {
	segmentCount := len(segments.slots)
	segments.assessments = slices.Grow(segments.assessments[:0], segmentCount)[:segmentCount]
	var tasks sync.WaitGroup
	for start := 0; start < segmentCount; start += segmentsPerScanTask {
		tasks.Go(func() {
			for index := start; index < min(start+segmentsPerScanTask, segmentCount); index++ {
				segments.assessments[index] = segments.assessor.AssessSlots(&segments.slots[index], 0)
			}
		})
	}
	tasks.Wait()
}

func (segments *segmentSample) removeLostSegments() {
	// undetectedCount bounds the healthy slots of one segment that hold no data.
	undetectedCount := 0
	for alias := 1; alias < len(segments.fleet.nodes); alias++ {
		if node := &segments.fleet.nodes[alias]; node.row.Facts.IsHealthy() && !node.hasData(segments.now) {
			undetectedCount++
		}
	}
	for index := len(segments.slots) - 1; index >= 0; index-- {
		if segments.assessments[index].Counts.Health-undetectedCount >= ids.RequiredPieces {
			continue
		}
		if _, pieceCount := segments.countExistingPieces(index); pieceCount < ids.RequiredPieces {
			last := len(segments.slots) - 1
			segments.slots[index] = segments.slots[last]
			segments.assessments[index] = segments.assessments[last]
			segments.slots = segments.slots[:last]
			segments.assessments = segments.assessments[:last]
			segments.lostCount++
		}
	}
}

// countExistingPieces includes the pieces on offline nodes that will return.
func (segments *segmentSample) countExistingPieces(index int) (countsByRegion []int, total int) {
	countsByRegion = make([]int, len(segments.options.Regions))
	for _, slot := range &segments.slots[index] {
		if node := &segments.fleet.nodes[slot.Alias]; node.hasData(segments.now) {
			countsByRegion[node.row.Region]++
			total++
		}
	}
	return countsByRegion, total
}
