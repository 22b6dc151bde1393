// Package population holds the assumptions about nodes and segments that the
// detection model and the durability model share.
package population

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/nimbara/nimbara/internal/coordinator/audit/sample"
	"github.com/nimbara/nimbara/internal/model/ids"
)

const (
	// Day, Month and Year are units of virtual time.
	Day   = 24 * time.Hour
	Month = 30 * Day
	Year  = 365 * Day
	// Uptime is the fraction of the time for which an honest node is online.
	Uptime = 0.97
	// BitRotFraction is the fraction of an honest node's pieces that are damaged.
	BitRotFraction = 0.0001
	// sizeSigma is the standard deviation of the logarithm of node sizes. The largest
	// 10% of nodes then have 39% of the total.
	sizeSigma = 1.0
)

// SizeClass is a fraction of the segments that have one size.
type SizeClass struct {
	SegmentBytes int64
	Fraction     float64
}

// SizeClasses is in descending order of size. The mean is 33 MB, or 3 PB in 90
// million segments.
var SizeClasses = [...]SizeClass{{64 << 20, 0.47}, {8 << 20, 0.20}, {1 << 20, 0.13}, {29 << 10, 0.20}}

// GetMeanPieceBytes returns the mean size of a piece under SizeClasses.
func GetMeanPieceBytes() (byteCount float64) {
	for _, class := range SizeClasses {
		byteCount += class.Fraction * float64(class.SegmentBytes) / ids.RequiredPieces
	}
	return byteCount
}

// DrawNodeSize returns a log-normal size with the given mean.
func DrawNodeSize(random *rand.Rand, mean float64) float64 {
	return mean * math.Exp(sizeSigma*random.NormFloat64()-sizeSigma*sizeSigma/2)
}

// outageKinds is a mixture of exponential durations: restarts, outages of power or
// network, and failures that wait for the owner. It yields about 100 outages a year.
var outageKinds = [...]struct {
	fraction float64
	mean     time.Duration
}{{0.70, 5 * time.Minute}, {0.27, 4 * time.Hour}, {0.03, 2 * Day}}

// DrawExponential returns an exponentially distributed duration, limited to 100 years.
func DrawExponential(random *rand.Rand, mean time.Duration) time.Duration {
	return time.Duration(min(random.ExpFloat64()*float64(mean), float64(100*Year)))
}

// DrawOutage returns the time until an honest node's next outage, and its duration.
func DrawOutage(random *rand.Rand) (delay, duration time.Duration) {
	var meanDuration float64
	for _, kind := range outageKinds {
		meanDuration += kind.fraction * float64(kind.mean)
	}
	index := sample.DrawIndex(random, len(outageKinds), func(index int) float64 { return outageKinds[index].fraction })
	return DrawExponential(random, time.Duration(meanDuration*Uptime/(1-Uptime))), DrawExponential(
		random, outageKinds[index].mean,
	)
}
