package workload

import (
	"fmt"
	"math"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
)

// ObjectSize is the byte count of every object, or MixedSizes. It is a flag value such as
// 29KiB or "mixed".
type ObjectSize int64

// MixedSizes gives objects of one segment with the production mean of 33 MB.
const MixedSizes ObjectSize = -1

// MixedSizes has log-uniform small objects, uniform medium ones, and full segments for the rest.
const (
	smallObjectFraction  = 0.42
	mediumObjectFraction = 0.18
	minSmallObjectBytes  = 8 << 10
	maxSmallObjectBytes  = 1 << 20
	meanMixedBytes       = 33_000_000
)

// GetBytes returns the size of the object keyIndex.
func (size *ObjectSize) GetBytes(keyIndex int) int {
	if *size != MixedSizes {
		return int(*size)
	}
	// Multiples of the golden ratio are evenly spread, so a few dozen objects have the mean.
	_, quantile := math.Modf(float64(keyIndex+1) * math.Phi)
	if quantile < smallObjectFraction {
		return int(
			minSmallObjectBytes * math.Pow(maxSmallObjectBytes/minSmallObjectBytes, quantile/smallObjectFraction),
		)
	}
	fraction := min(1, (quantile-smallObjectFraction)/mediumObjectFraction)
	return maxSmallObjectBytes + int(fraction*(ids.MaxSegmentSize-maxSmallObjectBytes))
}

// GetMeanBytes returns the mean size of many objects.
func (size *ObjectSize) GetMeanBytes() int {
	if *size == MixedSizes {
		return meanMixedBytes
	}
	return int(*size)
}

// Set implements pflag.Value.
func (size *ObjectSize) Set(text string) error {
	if text == "mixed" {
		*size = MixedSizes
		return nil
	}
	count, err := settings.ParseBytes(text)
	if err != nil {
		return fmt.Errorf("expected a byte count or \"mixed\": %w", err)
	}
	*size = ObjectSize(count)
	return nil
}

func (size *ObjectSize) String() string {
	if *size == MixedSizes {
		return "mixed"
	}
	return strings.ReplaceAll(humanize.IBytes(uint64(*size)), " ", "")
}

// Type implements pflag.Value.
func (*ObjectSize) Type() string { return "size" }
