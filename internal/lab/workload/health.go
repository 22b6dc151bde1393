package workload

import (
	"fmt"

	"github.com/nimbara/nimbara/internal/model/ids"
)

// HealthRange is the range of the piece counts of preloaded segments, and a flag
// value such as 52-60.
type HealthRange struct{ Min, Max int }

// Draw returns a uniformly distributed piece count, given a function such as rand.IntN.
func (health *HealthRange) Draw(drawBelow func(int) int) int {
	return health.Min + drawBelow(health.Max-health.Min+1)
}

// Set implements pflag.Value.
func (health *HealthRange) Set(text string) error {
	_, err := fmt.Sscanf(text+"\n", "%d-%d\n", &health.Min, &health.Max)
	if err != nil || health.Min < ids.MinimumCommitPieces || health.Min > health.Max || health.Max > ids.TotalPieces {
		return fmt.Errorf("expected MIN-MAX between %d and %d", ids.MinimumCommitPieces, ids.TotalPieces)
	}
	return nil
}

func (health *HealthRange) String() string { return fmt.Sprintf("%d-%d", health.Min, health.Max) }

// Type implements pflag.Value.
func (*HealthRange) Type() string { return "range" }
