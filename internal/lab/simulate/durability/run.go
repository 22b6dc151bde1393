// Package durability runs the production placement, ranking and repair planner on a
// virtual clock. A sample of segments with real slot lists represents all segments,
// and a binomial tail estimates the losses that are too rare for the sample.
package durability

import (
	"context"
	"math"
	"time"

	"github.com/nimbara/nimbara/internal/coordinator/repair/schedule"
	"github.com/nimbara/nimbara/internal/lab/simulate/population"
	"github.com/nimbara/nimbara/internal/model/bandwidth"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
)

const (
	// The time step is 1/stormStepDivisor of the distance from the regional loss, between minStep
	// and calmStep. The short steps before the loss give it the queue of a real checker, which is
	// minutes old. After the storm, the step is calmStep.
	minStep          = time.Minute
	stormStepDivisor = 40
	calmStep         = 3 * time.Hour
	// unseenSampleCount is the 95% upper confidence bound, in sampled segments, on a
	// class of segments of which the sample has none.
	unseenSampleCount = 3
)

// Result is the report of one run. Counts are scaled to all segments unless their
// name says sampled.
type Result struct {
	SampledSegments     int `json:"sampled_segments"`
	SampledSegmentsLost int `json:"sampled_segments_lost"`
	MinSampledHealth    int `json:"min_sampled_health"`
	// ExpectedSegmentsLost adds to the sampled losses the binomial tail of every step. It
	// overestimates near health 29, where offline holders count as destroyed in each step.
	ExpectedSegmentsLost float64 `json:"expected_segments_lost"`
	Turnover
	CalmBytesPerSecond float64 `json:"calm_repair_bytes_per_second"`
	BytesMoved         float64 `json:"bytes_moved"`
	// EmergencyBytes is the part of BytesMoved under repair.emergency_bandwidth_limit.
	EmergencyBytes float64 `json:"emergency_bytes"`
	// MeanPieces is the number of listed pieces that exist per segment, averaged over time.
	MeanPieces float64 `json:"mean_pieces"`
	// MeanHealth is the same without the pieces on offline nodes.
	MeanHealth float64 `json:"mean_health"`
	// UsedFractionAtLoss and MaxUsedFraction are fractions of the fleet's capacity.
	UsedFractionAtLoss float64 `json:"used_fraction_at_loss"`
	MaxUsedFraction    float64 `json:"max_used_fraction"`
	AcceptedUploads    float64 `json:"accepted_uploads"`
	// InjuredAtEnd is the number of segments that are below repair.threshold after the last step.
	InjuredAtEnd float64 `json:"injured_at_end"`
	// TwoRegionLoss is assessed just before the regional loss.
	TwoRegionLoss TwoRegionLoss `json:"two_region_loss"`
	Storm         Storm         `json:"storm"`
}

type simulation struct {
	options  *Options
	fleet    *modelFleet
	segments *segmentSample
	// The credits carry fractions of sampled pieces and segments between steps.
	transferCredit, rotCredit, uploadCredit float64
	emergency                               bandwidth.Emergency
	result                                  Result
}

// Run simulates options.WarmUp and options.Duration. Equal options give equal results.
func Run(ctx context.Context, options Options) (Result, error) {
	options.setDefaults()
	run := &simulation{options: &options, fleet: newModelFleet(&options)}
	run.segments = newSegmentSample(&options, run.fleet)
	for now := time.Duration(0); now < options.WarmUp && ctx.Err() == nil; now += calmStep {
		run.segments.scanSegments(now)
		run.advanceRepair(calmStep)
	}
	run.fleet.turnover = Turnover{}
	run.result = Result{SampledSegments: options.SampleCount, MinSampledHealth: ids.TotalPieces, Storm: newStorm()}
	for sinceLoss := -options.LossTime; options.LossTime+sinceLoss < options.Duration && ctx.Err() == nil; {
		sinceLoss += run.measureStep(sinceLoss)
	}
	result := run.result
	result.Turnover = run.fleet.turnover
	result.SampledSegmentsLost = run.segments.lostCount
	result.ExpectedSegmentsLost += float64(result.SampledSegmentsLost) * options.getWeight()
	result.InjuredAtEnd = float64(run.segments.injuredCount) * options.getWeight()
	return result, ctx.Err()
}

// measureStep simulates one step and returns its duration. sinceLoss is negative before the loss.
func (run *simulation) measureStep(sinceLoss time.Duration) (step time.Duration) {
	options := run.options
	result := &run.result
	storm := &result.Storm
	now := options.WarmUp + options.LossTime + sinceLoss
	isStorm := sinceLoss >= 0 && storm.SecondsToSettled == notReached
	step = run.chooseStep(sinceLoss, isStorm)
	if sinceLoss == 0 {
		run.segments.updateView(now)
		result.TwoRegionLoss = run.segments.assessTwoRegionLoss()
		result.UsedFractionAtLoss = run.accumulateSpace(now, 0)
		storm.LostNodes = run.fleet.loseRegions(now)
		run.segments.garbageCount = 0
	}
	run.segments.scanSegments(now)
	run.accumulateRisk(step, isStorm && storm.SecondsToSafe == notReached)
	run.accumulateSpace(now, step)
	result.MeanHealth += run.segments.histogram.getMean() * step.Seconds() / options.Duration.Seconds()
	if isStorm {
		storm.observeScan(run.segments, sinceLoss)
	}
	if sinceLoss >= 0 {
		run.advanceUploads(step)
	}
	byteCount := run.advanceRepair(step)
	result.BytesMoved += byteCount
	if isStorm {
		storm.BytesMoved += byteCount
		storm.GarbageBytes = float64(run.segments.garbageCount) * options.getSampledPieceBytes()
		storm.observeRepair(run.segments, sinceLoss, step)
	} else if sinceLoss < 0 {
		result.CalmBytesPerSecond += byteCount / options.LossTime.Seconds()
	}
	return step
}

// chooseStep returns a step that ends no later than the loss, the return or the run.
func (run *simulation) chooseStep(sinceLoss time.Duration, isStorm bool) time.Duration {
	step := calmStep
	if isStorm || sinceLoss < 0 {
		step = min(max(minStep, sinceLoss.Abs()/stormStepDivisor), calmStep)
	}
	for _, event := range []time.Duration{0, run.options.OutageDuration, run.options.Duration - run.options.LossTime} {
		if sinceLoss < event {
			step = min(step, event-sinceLoss)
		}
	}
	return step
}

func (run *simulation) advanceUploads(step time.Duration) {
	weight := run.options.getWeight()
	run.uploadCredit += run.options.UploadsPerSecond * step.Seconds() / weight
	uploadCount := int(run.uploadCredit)
	run.uploadCredit -= float64(uploadCount)
	run.result.AcceptedUploads += weight * float64(run.segments.uploadSegments(uploadCount))
}

// advanceRepair applies the bit rot and the repairs of one step, and returns the bytes moved.
func (run *simulation) advanceRepair(step time.Duration) float64 {
	if !run.options.HasIdealNodes {
		slotCount := float64(len(run.segments.slots) * ids.TotalPieces)
		run.rotCredit += population.BitRotFraction * slotCount * float64(step) / float64(population.Month)
	}
	for ; run.rotCredit >= 1; run.rotCredit-- {
		run.segments.damageRandomPiece()
	}
	pieceBytes := run.options.getSampledPieceBytes()
	allowance := float64(math.MaxInt32)
	if limit := settings.RepairBandwidthLimit.Get(run.options.Settings); limit > 0 {
		allowance = float64(limit) * step.Seconds() / pieceBytes
	}
	emergencyCount := run.repairInEmergency(step)
	// Unused bandwidth does not carry over, except for a fraction of one piece.
	run.transferCredit = min(run.transferCredit, 1) + max(allowance-float64(emergencyCount), 0)
	transferCount := run.segments.repairSegments(int(run.transferCredit), schedule.NewRankBounds(run.options.Settings))
	run.transferCredit -= float64(transferCount)
	return float64(emergencyCount+transferCount) * pieceBytes
}

// repairInEmergency does the work of one step that causes an emergency, and returns the number of transfers.
func (run *simulation) repairInEmergency(step time.Duration) (transferCount int) {
	values := run.options.Settings
	pieceBytes := run.options.getSampledPieceBytes()
	bounds := schedule.NewRankBounds(values)
	var demand bandwidth.Demand
	for rank, load := range run.segments.waiting[:bounds.NormalEnd] {
		demand.InjuredBytes += int64(float64(load.ByteCount) * pieceBytes)
		if rank < int(bounds.UrgentEnd) {
			demand.UrgentSegmentCount += load.SegmentCount
		}
	}
	run.emergency.ApplyDemand(demand, values)
	if !run.emergency.IsActive() {
		return 0
	}
	endRank := bounds.UrgentEnd
	if run.emergency.HasLargeBacklog {
		endRank = bounds.NormalEnd
	}
	allowance := float64(bandwidth.GetLimit(values, true)) * step.Seconds() / pieceBytes
	transferCount = run.segments.repairSegments(int(min(allowance, math.MaxInt32)), schedule.RankBounds{
		UrgentEnd: bounds.UrgentEnd, NormalEnd: endRank, BackgroundEnd: endRank, SkipsMoves: true, SkipsSalvage: true,
	})
	run.result.EmergencyBytes += float64(transferCount) * pieceBytes
	return transferCount
}

// accumulateSpace adds the pieces that exist during step, and returns the used fraction of the capacity.
func (run *simulation) accumulateSpace(now, step time.Duration) (usedFraction float64) {
	pieceCount, capacity := run.fleet.countPieces(now)
	usedFraction = float64(pieceCount) / float64(max(capacity, 1))
	piecesPerSegment := float64(pieceCount) / float64(len(run.segments.slots)+run.segments.lostCount)
	run.result.MeanPieces += piecesPerSegment * step.Seconds() / run.options.Duration.Seconds()
	run.result.MaxUsedFraction = max(run.result.MaxUsedFraction, usedFraction)
	return usedFraction
}

// accumulateRisk adds the expected loss from the departures of one step and from
// undetected cheaters. Offline holders count as destroyed. Until the segments are safe again it
// assumes unseenSampleCount more, at the lowest health that the region cap allows.
func (run *simulation) accumulateRisk(step time.Duration, isUnsafe bool) {
	options := run.options
	histogram := run.segments.histogram
	minHealth := histogram.GetQuantile(0)
	run.result.MinSampledHealth = min(run.result.MinSampledHealth, minHealth)
	if isUnsafe {
		maxLostPieces := options.LostRegionCount * run.segments.assessor.GetGoals().Caps.Region
		guaranteedHealth := settings.GetSettledHealth(options.Settings) - maxLostPieces
		histogram[min(minHealth, max(guaranteedHealth, ids.RequiredPieces))] += unseenSampleCount
	}
	departedFraction := options.MonthlyChurn * step.Seconds() / population.Month.Seconds()
	cheaterFraction := options.MonthlyCheaters * (step + options.DetectionDelay).Seconds() / population.Month.Seconds()
	run.result.ExpectedSegmentsLost += options.getWeight() * histogram.getExpectedLoss(departedFraction+cheaterFraction)
}
