package storm

import (
	"errors"
	"time"

	"github.com/spf13/cobra"

	"github.com/nimbara/nimbara/internal/lab/testbed"
	"github.com/nimbara/nimbara/internal/lab/workload"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
)

// NewCommand returns the "storm" command.
func NewCommand() *cobra.Command {
	options := Options{ObjectSize: 29 << 10, Health: workload.HealthRange{Min: 52, Max: 60}}
	options.Shape = devcluster.DefaultShape
	options.NodeCount = 400
	command := &cobra.Command{
		Use:   "storm",
		Short: "Freeze one region under customer traffic and measure the repair",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			result, err := Run(command.Context(), options)
			if err != nil {
				return err
			}
			return errors.Join(testbed.PrintResult(command, result), result.Check())
		},
	}
	testbed.AddFlags(command, &options.Options)
	flags := command.Flags()
	flags.IntVar(&options.SegmentCount, "segments", 100_000, "number of preloaded objects, one segment each")
	flags.Var(&options.ObjectSize, "size", "size of every object, or \"mixed\" for a mean of 33 MB")
	flags.Var(&options.Health, "health", "range of the preloaded segments' health")
	flags.Float64Var(
		&options.WriteRate, "uploads", 100, "S3 writes per second: 45% new keys, 45% overwrites, 10% deletes",
	)
	flags.Float64Var(&options.ReadRate, "downloads", 300, "S3 reads per second")
	flags.Var(&options.BandwidthLimit, "bandwidth-limit", "repair.bandwidth_limit in bytes per second (0 is unlimited)")
	flags.DurationVar(&options.CalmDuration, "calm", 15*time.Second, "duration of the traffic before the loss")
	flags.DurationVar(
		&options.RepairTimeout, "timeout", 30*time.Minute, "time after which an unfinished repair is an error",
	)
	flags.BoolVar(
		&options.KillsLeader, "kill-leader", false, "kill the control leader when a third of the segments are repaired",
	)
	flags.Float64Var(
		&options.SecondLossFraction,
		"second-loss",
		0,
		"fraction of the nodes to freeze when a third of the segments are repaired",
	)
	flags.Lookup("second-loss").NoOptDefVal = "0.05"
	flags.IntVar(&options.CheaterCount, "cheaters", 0, "number of nodes that drop half of their pieces before the loss")
	flags.Lookup("cheaters").NoOptDefVal = "4"
	flags.BoolVar(&options.WipesCheaters, "wipe", false,
		"the cheaters drop every piece, and repair is paused until the loss is detected")
	flags.Var(
		&options.TrafficSize,
		"traffic-size",
		"give the traffic its own objects of this size (default: the preloaded ones)",
	)
	flags.Uint64Var(&options.Seed, "seed", 1, "seed of the traffic and of the preloaded health")
	return command
}
