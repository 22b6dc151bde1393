package faults

import (
	"fmt"
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/lab/faults/schedule"
	"github.com/nimbara/nimbara/internal/lab/testbed"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
)

// Options configures Run.
type Options struct {
	// A CoordinatorCount of 0 selects 3 for an even seed and 5 for an odd one.
	testbed.Options
	Seed uint64
	// Duration is the time in which faults begin.
	Duration    time.Duration
	HealTimeout time.Duration
	// Kinds restricts the faults unless it is empty.
	Kinds []schedule.Kind
	// IsPartial replaces the schedule with the partial faults, which run in turn for Duration each.
	IsPartial bool
	// Scenario, unless it is empty, selects a fixed sequence of faults.
	Scenario Scenario
}

// NewOptions returns the defaults.
func NewOptions() Options {
	return Options{
		Options: testbed.Options{
			Shape: devcluster.Shape{
				NodeCount:    schedule.MinNodeCount,
				RegionCount:  7,
				WorkerCount:  2,
				GatewayCount: 2,
				ShardCount:   4,
			},
		},
		Seed:        1,
		Duration:    35 * time.Second,
		HealTimeout: 2 * time.Minute,
	}
}

func (options Options) validate() error {
	if options.NodeCount < schedule.MinNodeCount || options.CoordinatorCount < 3 ||
		min(options.WorkerCount, options.GatewayCount) < 1 {
		return fmt.Errorf(
			"%d nodes, %d coordinators, %d workers and %d gateways: expected at least %d, 3, 1 and 1",
			options.NodeCount,
			options.CoordinatorCount,
			options.WorkerCount,
			options.GatewayCount,
			schedule.MinNodeCount,
		)
	}
	if options.Duration <= 0 || options.Duration > maxDuration || options.HealTimeout <= 0 {
		return fmt.Errorf("duration is %s and heal timeout %s, expected positive values and a duration of at most %s",
			options.Duration, options.HealTimeout, maxDuration)
	}
	validKinds := schedule.ListKinds()
	if options.IsPartial {
		validKinds = ListPartialKinds()
		if options.Duration <= adaptationTimeout {
			return fmt.Errorf("duration is %s, expected more than %s", options.Duration, adaptationTimeout)
		}
	}
	for _, kind := range options.Kinds {
		if !slices.Contains(validKinds, kind) {
			return fmt.Errorf("fault kind is %q, expected one of %v", kind, validKinds)
		}
	}
	return options.validateScenario()
}
