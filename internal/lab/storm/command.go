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
			scaleShapeToZones(command, &options)
			result, err := Run(command.Context(), options)
			// A run that fails after the loss has the figures up to its failure.
			if err != nil && result.Latency == nil {
				return err
			}
			return errors.Join(err, testbed.PrintResult(command, result), result.Check())
		},
	}
	testbed.AddFlags(command, &options.Options)
	testbed.AddHardwareFlags(command, &options.Options)
	addZoneFlags(command, &options.Zones)
	flags := command.Flags()
	flags.IntVar(&options.SegmentCount, "segments", 100_000, "number of preloaded objects, one segment each")
	flags.Var(&options.ObjectSize, "size", "size of every object, or \"mixed\" for a mean of 33 MB")
	flags.Var(&options.Health, "health", "range of the preloaded segments' health")
	flags.Float64Var(
		&options.WriteRate, "uploads", 100, "S3 writes per second: 45% new keys, 45% overwrites, 10% deletes",
	)
	flags.Float64Var(&options.ReadRate, "downloads", 300, "S3 reads per second")
	flags.Float64Var(&options.ListRate, "listings", 10, "S3 listings of 10 keys per second")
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
	flags.Float64Var(&options.LostFraction, "loss", lostRegionFraction,
		"fraction of the nodes to freeze; above the default, nodes of all other regions are added")
	flags.Float64Var(&options.GarbageFraction, "garbage", 0,
		"fraction of the preloaded objects to delete; the loss then waits until the nodes compact their logs")
	flags.Float64Var(&options.NodeCores, "node-cores", 0, "mean CPU limit of a node process (0 is unlimited)")
	flags.Float64Var(&options.NodeUtilization, "node-utilization", 0,
		"set --node-cores so that the traffic before the loss uses this share of it")
	command.MarkFlagsMutuallyExclusive("node-cores", "node-utilization")
	flags.Float64Var(&options.WorkerCores, "worker-cores", 0, "mean CPU limit of a worker (0 is unlimited)")
	flags.Float64Var(&options.GatewayCores, "gateway-cores", 0, "mean CPU limit of a gateway (0 is unlimited)")
	flags.Float64Var(&options.CPUSpread, "cpu-spread", 2, "highest CPU limit of a role over its lowest")
	flags.BoolVar(&options.ReportsTimeline, "timeline", false, "also report latency, CPU use and states for every 2 s")
	return command
}

func addZoneFlags(command *cobra.Command, zones *ZoneOptions) {
	flags := command.Flags()
	flags.IntVar(&zones.Count, "zones", 0,
		"number of data centres, by default each with 3 coordinators, a worker and a gateway")
	flags.DurationSliceVar(&zones.RoundTrips, "zone-round-trips",
		[]time.Duration{30 * time.Millisecond, 50 * time.Millisecond, 70 * time.Millisecond},
		"round trips between zones 0 and 1, 0 and 2, 1 and 2, and so on")
	flags.StringVar(&zones.LostName, "lose-zone", "", "`zone` to freeze together with the region")
	flags.Lookup("lose-zone").NoOptDefVal = formatZoneName(0)
	flags.BoolVar(&zones.IsDestroyed, "destroy-zone", false, "kill the processes of --lose-zone and delete their data")
	flags.BoolVar(&zones.IsUndeclared, "undeclared-zones", false,
		"do not tell the cluster its zones, as release v0.3.0 requires")
}

func scaleShapeToZones(command *cobra.Command, options *Options) {
	scaleCount := func(flagName string, count *int) {
		if !command.Flags().Changed(flagName) {
			*count *= max(options.Zones.Count, 1)
		}
	}
	scaleCount("coordinators", &options.CoordinatorCount)
	scaleCount("workers", &options.WorkerCount)
	scaleCount("gateways", &options.GatewayCount)
}
