package simulate

import (
	"errors"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/nimbara/nimbara/internal/lab/simulate/validation"
	"github.com/nimbara/nimbara/internal/operator/cli"
)

// NewCommand returns the "simulate" command.
func NewCommand() *cobra.Command {
	options := Options{BandwidthLimit: 5e9}
	var isJSON bool
	var plotDirectory string
	command := &cobra.Command{
		Use:   "simulate",
		Short: "Run the audit, placement and repair policies for a large fleet on a virtual clock",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			result, err := Run(command.Context(), options)
			if err != nil {
				return err
			}
			if isJSON {
				err = cli.WriteJSON(command.OutOrStdout(), result)
			} else {
				err = result.WriteText(command.OutOrStdout())
			}
			if plotDirectory != "" {
				err = errors.Join(err, result.WritePlots(plotDirectory))
			}
			return errors.Join(err, result.Check())
		},
	}
	flags := command.Flags()
	flags.IntVar(&options.NodeCount, "nodes", 20_000, "number of nodes")
	flags.IntVar(&options.SegmentCount, "segments", 90_000_000, "number of segments")
	flags.IntVar(&options.DayCount, "days", 365, "measured days, after as many of warm-up; a region is lost midway")
	flags.IntVar(
		&options.SampleCount,
		"sample",
		100_000,
		"number of segments that have a slot list; they represent all segments",
	)
	flags.IntVar(&options.TrialCount, "trials", 1000, "trials per row of the detection table")
	flags.IntVar(
		&options.WorkerCount,
		"parallel",
		runtime.GOMAXPROCS(0),
		"number of experiments that run at once; it does not change the result",
	)
	flags.Var(&options.BandwidthLimit, "bandwidth-limit", "repair.bandwidth_limit in bytes per second (0 is unlimited)")
	flags.StringToStringVar(&options.Settings, "set", nil, "KEY=VALUE of a cluster setting (repeatable)")
	flags.Uint64Var(&options.Seed, "seed", 1, "seed of all randomness")
	flags.BoolVar(&options.ComparesPolicies, "compare", false, "repeat the durability run for every variant")
	flags.StringSliceVar(&options.VariantNames, "variant", nil, "repeat the durability run for these variants")
	flags.BoolVar(&options.SkipsDetection, "skip-detection", false, "run only the durability model")
	flags.StringVar(&plotDirectory, "plots", "", "directory in which to write detection.svg and storm.svg")
	flags.BoolVar(&isJSON, "json", false, "print the result as JSON")
	command.MarkFlagsMutuallyExclusive("skip-detection", "plots")
	command.AddCommand(validation.NewCommand())
	return command
}
