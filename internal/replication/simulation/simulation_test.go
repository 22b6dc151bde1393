package simulation

import (
	"flag"
	"maps"
	"os"
	"runtime"
	"sync"
	"testing"

	"golang.org/x/sync/errgroup"
)

var (
	firstSeed = flag.Uint64("simulation.seed", 1, "first seed")
	seedCount = flag.Uint64("simulation.count", 0, "number of seeds; 0 selects each test's quick default")
	isTraced  = flag.Bool("simulation.trace", false, "print faults and node logs; use with -simulation.count=1")
)

// runSeeds fails the test for every failing seed, and returns the sum of the reports.
func runSeeds(t *testing.T, defaultCount uint64, run func(Config) (Report, error)) Report {
	count := *seedCount
	if count == 0 {
		count = defaultCount
	}
	var mutex sync.Mutex
	total := Report{}
	var runs errgroup.Group
	runs.SetLimit(runtime.GOMAXPROCS(0))
	for offset := range count {
		runs.Go(func() error {
			config := Config{Seed: *firstSeed + offset, Workload: ChecksumWorkload{}}
			if *isTraced {
				config.Trace = os.Stderr
			}
			report, err := run(config)
			if err != nil {
				t.Errorf("%v\nreplay: -run %s -simulation.seed=%d -simulation.count=1 -simulation.trace",
					err, t.Name(), config.Seed)
			}
			mutex.Lock()
			defer mutex.Unlock()
			for name, value := range report {
				total[name] += value
			}
			return nil
		})
	}
	_ = runs.Wait() // Failures are reported through t.
	t.Logf("%d seeds: %v", count, total)
	return total
}

// expectCoverage fails unless the default seeds exercised each of names.
func expectCoverage(t *testing.T, total Report, names ...string) {
	for _, name := range names {
		if *seedCount == 0 && total[name] == 0 {
			t.Errorf("count of %s is 0, expected the default seeds to cover it", name)
		}
	}
}

func TestGuaranteesHoldUnderFaults(t *testing.T) {
	total := runSeeds(t, 60, Run)
	expectCoverage(
		t,
		total,
		"writes_acknowledged",
		"writes_unknown",
		"reads",
		"snapshots_installed",
		"replicas_created",
		"replicas_deleted",
	)
	for _, fault := range faults {
		expectCoverage(t, total, "fault_"+fault.name)
	}
}

func TestSeedDeterminesRun(t *testing.T) {
	for seed := range uint64(4) {
		first, _ := Run(Config{Seed: seed, Workload: ChecksumWorkload{}})
		second, _ := Run(Config{Seed: seed, Workload: ChecksumWorkload{}})
		if !maps.Equal(first, second) {
			t.Errorf("seed %d reported %v and then %v", seed, first, second)
		}
	}
}
