package durability

import (
	"cmp"
	"math"
	"math/rand/v2"
	"time"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
)

// Options configures Run.
type Options struct {
	Seed                   uint64
	Settings               settings.Values
	NodeCount, SampleCount int
	SegmentCount           int64
	PieceBytes             float64
	// WarmUp precedes Duration and is not measured. It lets the settings shape the
	// distribution of health.
	WarmUp, Duration time.Duration
	// LossTime is when the regions are lost, from the end of WarmUp. It is below Duration.
	LossTime time.Duration
	// Regions defaults to EvenRegions.
	Regions RegionShares
	// LostRegionCount of the largest regions are lost. It defaults to 1.
	LostRegionCount int
	// OutageDuration is the time after which the lost regions return, or 0 if they are destroyed.
	OutageDuration time.Duration
	// CapacityPerSegment is the fleet's capacity in pieces per segment. It defaults to twice
	// ids.TotalPieces.
	CapacityPerSegment float64
	// UploadsPerSecond is the rate of new segments from LossTime on.
	UploadsPerSecond float64
	// MonthlyChurn, MonthlyCheaters and MonthlyExits are fractions of the nodes.
	MonthlyChurn, MonthlyCheaters, MonthlyExits float64
	// DetectionDelay is the time until a cheater is suspended.
	DetectionDelay time.Duration
	// HasIdealNodes removes outages, bit rot and capacity limits.
	HasIdealNodes bool
	// DrawInitialHealth defaults to an estimate of the distribution in an aged fleet.
	DrawInitialHealth func(*rand.Rand) int
}

func (options *Options) setDefaults() {
	if options.Regions == nil {
		options.Regions = EvenRegions
	}
	options.LostRegionCount = cmp.Or(options.LostRegionCount, 1)
	options.CapacityPerSegment = cmp.Or(options.CapacityPerSegment, 2*ids.TotalPieces)
	if options.DrawInitialHealth == nil {
		options.DrawInitialHealth = newStationaryHealth(options.Settings)
	}
}

// getWeight returns the number of segments that one sampled segment represents.
func (options *Options) getWeight() float64 {
	return float64(options.SegmentCount) / float64(options.SampleCount)
}

func (options *Options) getSampledPieceBytes() float64 {
	return options.PieceBytes * options.getWeight()
}

// newStationaryHealth draws from the density 1/health: a segment loses pieces at a rate
// proportional to its health. Outages trigger repair while a margin of pieces above a threshold exists.
func newStationaryHealth(values settings.Values) func(*rand.Rand) int {
	const outageMargin, backgroundOutageMargin = 5, 2
	lowest := float64(min(ids.TotalPieces, max(
		settings.RepairThreshold.Get(values)+outageMargin,
		settings.RepairBackgroundThreshold.Get(values)+backgroundOutageMargin,
	)))
	return func(random *rand.Rand) int {
		return int(lowest * math.Pow((ids.TotalPieces+1)/lowest, random.Float64()))
	}
}
