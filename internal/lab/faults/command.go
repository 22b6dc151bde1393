package faults

import (
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/nimbara/nimbara/internal/lab/faults/host"
	"github.com/nimbara/nimbara/internal/lab/faults/schedule"
	"github.com/nimbara/nimbara/internal/lab/testbed"
)

// NewCommand returns the "faults" command.
func NewCommand() *cobra.Command {
	options := NewOptions()
	var kinds []string
	var seedCount, parallelCount int
	command := &cobra.Command{
		Use:     "faults",
		Short:   "Run clients under a seeded fault schedule and check the promises",
		Example: "  nimbara-lab faults --seed 7 --json\n  nimbara-lab faults --seed 100 --count 50 --parallel 4",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			for _, kind := range kinds {
				options.Kinds = append(options.Kinds, schedule.Kind(kind))
			}
			if seedCount < 1 || parallelCount < 1 {
				return fmt.Errorf("--count is %d and --parallel is %d, expected at least 1 each",
					seedCount, parallelCount)
			}
			if seedCount > 1 {
				return runSeeds(command, options, seedCount, parallelCount)
			}
			result, err := Run(command.Context(), options)
			if err != nil {
				return errors.Join(err, result.GetError())
			}
			return errors.Join(testbed.PrintResult(command, result), result.GetError())
		},
	}
	testbed.AddFlags(command, &options.Options)
	flags := command.Flags()
	flags.Lookup("coordinators").Usage += " (default 3 for an even seed, 5 for an odd one)"
	flags.Uint64Var(&options.Seed, "seed", options.Seed, "seed of the schedule and of the clients")
	flags.DurationVar(&options.Duration, "duration", options.Duration, "time in which faults begin")
	flags.DurationVar(
		&options.HealTimeout, "heal-timeout", options.HealTimeout, "time for the recovery after the last fault",
	)
	flags.StringSliceVar(&kinds, "only", nil, fmt.Sprintf("kinds of fault to use, of %v", schedule.ListKinds()))
	flags.BoolVar(&options.IsPartial, "partial", false, fmt.Sprintf(
		"degrade one process or link at a time, for --duration each; --only then selects from %v", ListPartialKinds()))
	flags.StringVar((*string)(&options.Scenario), "scenario", "",
		fmt.Sprintf("run a fixed sequence of faults, one of %v", listScenarios()))
	flags.IntVar(&seedCount, "count", 1, "number of consecutive seeds to run")
	flags.IntVar(&parallelCount, "parallel", 1, "number of seeds to run at once; each needs 2 to 3 cores")
	command.AddCommand(host.NewCommand())
	return command
}

// summary is the sum of the results of several seeds.
type summary struct {
	SeedCount    int            `json:"seeds"`
	FailedSeeds  []uint64       `json:"failed_seeds"`
	Checked      map[Check]int  `json:"checked"`
	Faults       map[string]int `json:"faults"`
	Operations   map[string]int `json:"operations"`
	PiecesPurged int            `json:"pieces_purged"`
}

func addCounts[Key comparable](total, added map[Key]int) {
	for key, count := range added {
		total[key] += count
	}
}

func runSeeds(command *cobra.Command, options Options, seedCount, parallelCount int) error {
	total := summary{
		FailedSeeds: []uint64{},
		Checked:     map[Check]int{},
		Faults:      map[string]int{},
		Operations:  map[string]int{},
	}
	var mutex sync.Mutex
	var runs errgroup.Group
	runs.SetLimit(parallelCount)
	for index := range uint64(seedCount) {
		runs.Go(func() error {
			if command.Context().Err() != nil {
				return command.Context().Err()
			}
			seedOptions := options
			seedOptions.Seed, seedOptions.Progress = options.Seed+index, io.Discard
			result, err := Run(command.Context(), seedOptions)
			mutex.Lock()
			defer mutex.Unlock()
			total.SeedCount++
			total.PiecesPurged += result.PiecesPurged
			addCounts(total.Checked, result.Checked)
			addCounts(total.Faults, result.Faults)
			addCounts(total.Operations, result.Operations)
			if err = errors.Join(err, result.GetError()); err != nil {
				total.FailedSeeds = append(total.FailedSeeds, seedOptions.Seed)
				command.PrintErrln(err)
				return nil
			}
			command.PrintErrf(
				"seed %d passed in %.0f s: repair peaked at %.2f of the cap, %.2f of reads and %.2f of writes succeeded, healed in %.0f s (last: %.80s)\n",
				result.Seed,
				result.Seconds,
				result.PeakRepairRate,
				result.SuccessRates[classRead],
				result.SuccessRates[classWrite],
				result.HealSeconds,
				result.LastToHeal,
			)
			return nil
		})
	}
	err := runs.Wait()
	if len(total.FailedSeeds) > 0 {
		err = fmt.Errorf("seeds %v failed", total.FailedSeeds)
	}
	return errors.Join(testbed.PrintResult(command, total), err)
}
