// Package durability runs the production placement, ranking and repair planner on a
// virtual clock. A sample of segments with real slot lists represents all segments,
// and a binomial tail estimates the losses that are too rare for the sample.
package durability

import (
	"context"
	"math"
	"math/rand/v2"
	"time"

	"github.com/nimbara/nimbara/internal/lab/simulate/population"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/ranking"
	"github.com/nimbara/nimbara/internal/model/settings"
)

const (
	// The time step is minStep at the regional loss, grows with the time since then to
	// maxStormStep, and is calmStep once the queue has been empty.
	minStep      = time.Minute
	maxStormStep = 30 * time.Minute
	calmStep     = 3 * time.Hour
	// unseenSampleCount is the 95% upper confidence bound, in sampled segments, on a
	// class of segments of which the sample has none.
	unseenSampleCount = 3
)

// Options configures Run.
type Options struct {
	Seed                   uint64
	Settings               settings.Values
	NodeCount, SampleCount int
	SegmentCount           int64
	PieceBytes             float64
	// LossTime is when one region is destroyed. It is before Duration.
	Duration, LossTime time.Duration
	// MonthlyChurn and MonthlyCheaters are fractions of the nodes.
	MonthlyChurn, MonthlyCheaters float64
	// DetectionDelay is the time until a cheater is suspended.
	DetectionDelay time.Duration
	// HasIdealNodes removes outages, bit rot and capacity limits.
	HasIdealNodes bool
	// DrawInitialHealth defaults to the stationary distribution of an aged fleet.
	DrawInitialHealth func(*rand.Rand) int
	// A segment below PartialRepairBelow is repaired only to PartialRepairTarget.
	// Production repair has no such step, which corresponds to 0.
	PartialRepairBelow, PartialRepairTarget int
}

// StormPoint is the health of the sample at one time after the regional loss.
type StormPoint struct {
	Seconds   float64
	Histogram Histogram
}

// Storm covers the time from the regional loss until the queue is empty. A time that
// the run does not reach is -1.
type Storm struct {
	LostNodes       int     `json:"lost_nodes"`
	InjuredSegments float64 `json:"injured_segments"`
	SecondsToFloor  float64 `json:"seconds_to_floor"`
	// SecondsToNotUrgent ends when no segment is below repair.urgent_threshold.
	SecondsToNotUrgent float64 `json:"seconds_to_not_urgent"`
	SecondsToSafe      float64 `json:"seconds_to_safe"`
	BytesMoved         float64 `json:"bytes_moved"`
	// SecondLossSegments is the expected loss if as many nodes again, chosen at random,
	// were destroyed at once, by time after the first loss.
	SecondLossSegments map[string]float64 `json:"second_loss_segments"`
	Timeline           []StormPoint       `json:"-"`
}

// Result is the report of one run. Counts are scaled to all segments unless their
// name says sampled.
type Result struct {
	SampledSegments     int `json:"sampled_segments"`
	SampledSegmentsLost int `json:"sampled_segments_lost"`
	MinSampledHealth    int `json:"min_sampled_health"`
	// ExpectedSegmentsLost adds to the sampled losses the binomial tail of every step. It
	// overestimates near health 29, where offline holders count as destroyed in each step.
	ExpectedSegmentsLost float64 `json:"expected_segments_lost"`
	DepartedNodes        int     `json:"departed_nodes"`
	Cheaters             int     `json:"cheaters"`
	CalmBytesPerSecond   float64 `json:"calm_repair_bytes_per_second"`
	BytesMoved           float64 `json:"bytes_moved"`
	Storm                Storm   `json:"storm"`
}

type simulation struct {
	options  *Options
	fleet    *modelFleet
	segments *segmentSample
	// weight is the number of segments that one sampled segment represents.
	weight float64
	// pieceCredit and rotCredit carry fractions of sampled pieces between steps.
	pieceCredit, rotCredit float64
	result                 Result
}

// Run simulates options.Duration. Equal options give equal results.
func Run(ctx context.Context, options Options) (Result, error) {
	if options.DrawInitialHealth == nil {
		options.DrawInitialHealth = newStationaryHealth(settings.RepairThreshold.Get(options.Settings))
	}
	run := &simulation{options: &options, fleet: newModelFleet(&options), weight: float64(options.SegmentCount) / float64(options.SampleCount)}
	run.segments = newSegmentSample(&options, run.fleet)
	run.result = Result{SampledSegments: options.SampleCount, MinSampledHealth: ids.TotalPieces}
	result, storm := &run.result, &run.result.Storm
	*storm = Storm{SecondsToFloor: -1, SecondsToNotUrgent: -1, SecondsToSafe: -1, SecondLossSegments: map[string]float64{}}
	var step time.Duration
	for now := time.Duration(0); now < options.Duration && ctx.Err() == nil; now += step {
		if now == options.LossTime {
			storm.LostNodes = run.fleet.destroyRegion(now)
		}
		run.fleet.updateFacts(now)
		run.segments.scanSegments(now)
		isStorm := now >= options.LossTime && storm.SecondsToSafe < 0
		switch {
		case now < options.LossTime:
			step = min(calmStep, options.LossTime-now)
		case isStorm:
			step = min(max(minStep, (now-options.LossTime)/20), maxStormStep)
			run.observeStorm(now - options.LossTime)
		default:
			step = calmStep
		}
		run.accumulateRisk(step, isStorm)
		byteCount := run.advanceRepair(step)
		result.BytesMoved += byteCount
		if isStorm {
			storm.BytesMoved += byteCount
		} else if now < options.LossTime {
			result.CalmBytesPerSecond += byteCount / options.LossTime.Seconds()
		}
	}
	result.SampledSegmentsLost, result.DepartedNodes, result.Cheaters = run.segments.lostCount, run.fleet.departedCount, run.fleet.cheaterCount
	result.ExpectedSegmentsLost += float64(result.SampledSegmentsLost) * run.weight
	return *result, ctx.Err()
}

// newStationaryHealth draws from the density 1/health: a segment loses pieces at a rate
// proportional to its health. Outages trigger repair while outageMargin more pieces
// than threshold exist.
func newStationaryHealth(threshold int) func(*rand.Rand) int {
	const outageMargin = 5
	lowest := float64(min(threshold+outageMargin, ids.TotalPieces))
	return func(random *rand.Rand) int {
		return int(lowest * math.Pow((ids.TotalPieces+1)/lowest, random.Float64()))
	}
}

// advanceRepair applies the bit rot and the repairs of one step, and returns the bytes moved.
func (run *simulation) advanceRepair(step time.Duration) float64 {
	if !run.options.HasIdealNodes {
		run.rotCredit += population.BitRotFraction * float64(run.options.SampleCount*ids.TotalPieces) * float64(step) / float64(population.Month)
	}
	for ; run.rotCredit >= 1; run.rotCredit-- {
		run.segments.damageRandomPiece()
	}
	sampledPieceBytes := run.options.PieceBytes * run.weight
	allowance := float64(math.MaxInt32)
	if limit := settings.RepairBandwidthLimit.Get(run.options.Settings); limit > 0 {
		allowance = float64(limit) * step.Seconds() / sampledPieceBytes
	}
	// Unused bandwidth carries over only up to the cost of one segment.
	run.pieceCredit = min(run.pieceCredit, ids.TotalPieces) + allowance
	if run.pieceCredit < 1 {
		return 0
	}
	transferCount := run.segments.repairSegments(int64(run.pieceCredit))
	run.pieceCredit -= float64(transferCount)
	return float64(transferCount) * sampledPieceBytes
}

// accumulateRisk adds the expected loss from the departures of one step and from
// undetected cheaters. Offline holders count as destroyed. During the storm it assumes
// unseenSampleCount more segments, at the lowest health that the region cap allows.
func (run *simulation) accumulateRisk(step time.Duration, isStorm bool) {
	options, histogram := run.options, run.segments.histogram
	minHealth := histogram.GetQuantile(0)
	run.result.MinSampledHealth = min(run.result.MinSampledHealth, minHealth)
	if isStorm {
		guaranteedHealth := run.segments.policy.Threshold - settings.PlacementRegionCap.Get(options.Settings)
		histogram[min(minHealth, max(guaranteedHealth, ids.RequiredPieces))] += unseenSampleCount
	}
	fraction := (options.MonthlyChurn*step.Seconds() + options.MonthlyCheaters*(step+options.DetectionDelay).Seconds()) / population.Month.Seconds()
	run.result.ExpectedSegmentsLost += run.weight * histogram.getExpectedLoss(fraction)
}

func (run *simulation) observeStorm(elapsed time.Duration) {
	storm, histogram, policy := &run.result.Storm, &run.segments.histogram, run.segments.policy
	if elapsed == 0 {
		storm.InjuredSegments = run.weight * float64(histogram.CountBelow(policy.Threshold))
	}
	storm.Timeline = append(storm.Timeline, StormPoint{Seconds: elapsed.Seconds(), Histogram: *histogram})
	for label, delay := range map[string]time.Duration{"0h": 0, "1h": time.Hour, "6h": 6 * time.Hour, "24h": population.Day} {
		if _, found := storm.SecondLossSegments[label]; !found && elapsed >= delay {
			storm.SecondLossSegments[label] = run.weight * histogram.getExpectedLoss(lostRegionFraction/(1-lostRegionFraction))
		}
	}
	recordTime := func(seconds *float64, isReached bool) {
		if *seconds < 0 && isReached {
			*seconds = elapsed.Seconds()
		}
	}
	recordTime(&storm.SecondsToFloor, histogram.GetQuantile(0) >= ids.MinimumCommitPieces)
	recordTime(&storm.SecondsToNotUrgent, histogram.GetQuantile(0) >= policy.UrgentThreshold)
	recordTime(&storm.SecondsToSafe, run.isBacklogCleared())
}

// isBacklogCleared reports whether the previous step was after the offline grace and
// emptied the queue. Outages of other nodes add segments to the queue in every step,
// so unused bandwidth also counts as proof.
func (run *simulation) isBacklogCleared() bool {
	timeline := run.result.Storm.Timeline
	if len(timeline) < 2 || timeline[len(timeline)-2].Seconds < settings.RepairOfflineGrace.Get(run.options.Settings).Seconds() {
		return false
	}
	return run.segments.waiting == ranking.Histogram{} || run.pieceCredit > 2*ids.TotalPieces
}
