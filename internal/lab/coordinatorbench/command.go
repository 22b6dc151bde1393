package coordinatorbench

import (
	"context"
	"fmt"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/lab/coordinatorbench/simulated"
	"github.com/nimbara/nimbara/internal/lab/testbed"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/operator/cli"
	"github.com/nimbara/nimbara/internal/replication"
)

// generatorGCPercent keeps the load generator's own garbage collection, which delays
// its requests, infrequent.
const generatorGCPercent = 800

// NewCommand returns the "coordinator" command, whose subcommands are its steps.
func NewCommand() *cobra.Command {
	var options LocalOptions
	command := &cobra.Command{
		Use:   "coordinator",
		Short: "Measure real coordinators with simulated nodes",
		Long: "Without a subcommand, every step runs on this machine. To use several machines, run \"prepare\" once,\n" +
			"copy its directory to each, and run the other subcommands there; see docs/sizing.md.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if options.BinaryDirectory, err = findBinaryDirectory(); err != nil {
				return err
			}
			options.Logger = cli.NewLogger()
			return runMeasurement(command, func(ctx context.Context) (any, error) { return RunLocal(ctx, options) })
		},
	}
	flags := command.Flags()
	addPlanFlags(flags, &options.Plan)
	addTrafficFlags(flags, &options.Rates, &options.Duration)
	flags.IntVar(&options.CoordinatorCount, "coordinators", 3, "number of coordinators")
	flags.BoolVar(&options.SkipFaults, "skip-faults", false, "measure only scans and traffic")
	flags.StringSliceVar(&options.FaultPhases, "phases", faultPhaseNames, "measurements that follow scans and traffic")
	flags.StringVar(
		&options.ParentDirectory, "dir", "", "parent of the deployment's directory (default: the temporary directory)",
	)
	flags.BoolVar(&options.KeepDirectory, "keep", false, "keep the data and the logs")
	command.PersistentFlags().Bool("json", false, "print the result as JSON")
	command.PersistentFlags().Duration("timeout", time.Hour, "limit of a measurement")
	command.AddCommand(newPrepareCommand(), newLoadCommand(), newNodesCommand())
	command.AddCommand(newMeasurementCommands()...)
	return command
}

func addPlanFlags(flags *pflag.FlagSet, plan *Plan) {
	flags.IntVar(&plan.NodeCount, "nodes", 20_000, "number of simulated nodes")
	flags.IntVar(
		&plan.SegmentCount,
		"segments",
		1_000_000,
		"number of loaded objects and segments; a replica of one takes about 650 bytes",
	)
	flags.IntVar(&plan.AccountCount, "accounts", 60_000, "number of accounts, each with a bucket and an access key")
	flags.IntVar(
		&plan.MinHealth,
		"min-health",
		settings.RepairThreshold.Get(settings.Values{}),
		"lowest number of pieces of a loaded segment",
	)
	flags.Float64Var(&plan.ChangesPerSecond, "churn", 0, "nodes a second that become full or get space again")
	flags.IntVar(&plan.ShardCount, "shards", replication.DefaultShardCount, "number of shards")
	flags.IntVar(&plan.ReplicaCount, "replicas", 3, "number of voters per group")
	flags.StringToStringVar(&plan.Settings, "set", map[string]string{}, "KEY=VALUE of a cluster setting (repeatable)")
}

func addTrafficFlags(flags *pflag.FlagSet, rates *Rates, duration *time.Duration) {
	flags.Float64Var(&rates.Uploads, "uploads", 4000, "offered uploads a second")
	flags.Float64Var(&rates.Downloads, "downloads", 12_000, "offered downloads a second")
	flags.Float64Var(&rates.Listings, "listings", 0, "listings of a prefix with 10 keys a second")
	flags.Float64Var(
		&rates.Repairs, "repairs", 0, "repairs a second, of the segments that a --min-health below 52 injures",
	)
	flags.IntVar(
		&rates.ConnectionCount, "connections", 4, "number of simulated gateways, each connected to every coordinator",
	)
	flags.BoolVar(
		&rates.IsDirect,
		"direct",
		false,
		"simulate Go clients, which make one gRPC call per request, instead of gateways",
	)
	flags.BoolVar(
		&rates.IsZipf, "zipf", false, "download the object of rank k in proportion to 1/k, instead of uniformly",
	)
	flags.DurationVar(duration, "duration", 30*time.Second, "length of the traffic measurement")
}

func runMeasurement(command *cobra.Command, measure func(context.Context) (any, error)) error {
	timeout, err := command.Flags().GetDuration("timeout")
	if err != nil {
		return err
	}
	debug.SetGCPercent(generatorGCPercent)
	ctx, cancel := context.WithTimeout(command.Context(), timeout)
	defer cancel()
	result, err := measure(ctx)
	if err != nil {
		return err
	}
	return testbed.PrintResult(command, result)
}

func newStepCommand(name, summary string, run func(command *cobra.Command, directory string) error) *cobra.Command {
	command := &cobra.Command{Use: name, Short: summary, Args: cobra.NoArgs}
	directory := command.Flags().String("dir", "", "the deployment's directory")
	_ = command.MarkFlagRequired("dir") // The flag exists.
	command.RunE = func(command *cobra.Command, _ []string) error { return run(command, *directory) }
	return command
}

func newDeploymentCommand(name, summary string, run func(*cobra.Command, *Deployment) error) *cobra.Command {
	return newStepCommand(name, summary, func(command *cobra.Command, directory string) error {
		deployment, err := OpenDeployment(directory)
		if err != nil {
			return err
		}
		return run(command, deployment)
	})
}

func newPrepareCommand() *cobra.Command {
	var plan Plan
	command := newStepCommand(
		"prepare",
		"Write the secrets and the configuration of a deployment",
		func(_ *cobra.Command, directory string) error {
			return Prepare(directory, plan)
		},
	)
	addPlanFlags(command.Flags(), &plan)
	command.Flags().StringSliceVar(
		&plan.Addresses, "addresses", nil, "HOST:PORT of each coordinator; its metrics use the next port",
	)
	command.Flags().StringVar(
		&plan.ListenHost, "listen-host", "", "address that coordinators bind (default: their HOST)",
	)
	return command
}

func newLoadCommand() *cobra.Command {
	var index int
	command := newDeploymentCommand(
		"load",
		"Generate one coordinator's replicas, before its first start",
		func(command *cobra.Command, deployment *Deployment) error {
			return deployment.LoadCoordinator(command.Context(), index)
		},
	)
	command.Flags().IntVar(&index, "index", 0, "index of the coordinator in --addresses")
	return command
}

func newNodesCommand() *cobra.Command {
	var config simulated.NodesConfig
	command := newDeploymentCommand(
		"nodes",
		"Run a range of simulated nodes until interrupted",
		func(command *cobra.Command, deployment *Deployment) error {
			if config.First < 0 || config.Count < 1 || config.ConcurrentJoinCount < 1 {
				return fmt.Errorf("--first is %d, --count %d and --concurrent-joins %d, expected at least 0, 1 and 1",
					config.First, config.Count, config.ConcurrentJoinCount)
			}
			config.Dataset = deployment.Dataset
			config.ChangesPerSecond = deployment.ChangesPerSecond * float64(config.Count) / float64(deployment.NodeCount)
			config.Coordinators = deployment.Addresses
			config.Logger = cli.NewLogger()
			config.AuthorityPEM = []byte(deployment.authority.CertificatePEM)
			return simulated.RunNodes(command.Context(), config)
		},
	)
	command.Flags().IntVar(
		&config.First, "first", 0, "index of the first node; the first 15% of the fleet are region 0",
	)
	command.Flags().IntVar(&config.Count, "count", 0, "number of nodes, each of which takes a descriptor")
	command.Flags().StringVar(
		&config.Host, "host", "127.0.0.1", "this machine's name or address, at which coordinators dial back",
	)
	command.Flags().StringVar(&config.ListenHost, "listen-host", "", "address to bind (default: --host)")
	command.Flags().IntVar(&config.FirstPort, "first-port", 0, "first of the consecutive ports to bind (default: any)")
	command.Flags().IntVar(&config.ConcurrentJoinCount, "concurrent-joins", simulated.DefaultConcurrentJoinCount,
		"joins in progress, each of which takes a port")
	return command
}

func newSessionCommand(name, summary string, measure func(context.Context, *Session) (any, error)) *cobra.Command {
	return newDeploymentCommand(name, summary, func(command *cobra.Command, deployment *Deployment) error {
		return runSession(command, deployment, measure)
	})
}

func runSession(command *cobra.Command, deployment *Deployment, measure func(context.Context, *Session) (any, error)) error {
	return runMeasurement(command, func(ctx context.Context) (any, error) {
		session, err := deployment.Connect(ctx, cli.NewLogger())
		if err != nil {
			return nil, err
		}
		defer session.Close()
		return measure(ctx, session)
	})
}

func newMeasurementCommands() []*cobra.Command {
	var rates Rates
	var duration time.Duration
	traffic := newSessionCommand(
		"traffic",
		"Offer uploads and downloads, and answer audits",
		func(ctx context.Context, session *Session) (any, error) {
			return session.MeasureTraffic(ctx, rates, func(ctx context.Context) error {
				return poll.SleepFor(ctx, duration)
			})
		},
	)
	addTrafficFlags(traffic.Flags(), &rates, &duration)

	var onlineCount int
	wait := newSessionCommand(
		"wait",
		"Time the recovery of every replica, and the arrival of nodes",
		func(ctx context.Context, session *Session) (any, error) {
			start := time.Now()
			err := session.WaitForReplicas(ctx)
			if err == nil {
				err = session.WaitForNodes(ctx, onlineCount)
			}
			return map[string]float64{"seconds": time.Since(start).Seconds()}, err
		},
	)
	wait.Flags().IntVar(&onlineCount, "nodes", 0, "number of nodes that must be online")

	return []*cobra.Command{
		traffic,
		wait,
		newSessionCommand(
			"scan",
			"Measure the CPU cost of scans, without traffic",
			func(ctx context.Context, session *Session) (any, error) {
				return session.MeasureScans(ctx)
			},
		),
		newSessionCommand(
			"gc",
			"Time the first garbage collection cycle",
			func(ctx context.Context, session *Session) (any, error) {
				return session.MeasureCollection(ctx)
			},
		),
		newDeploymentCommand("queue", "Time the repair queue after the nodes of region 0 are frozen", runQueueCommand),
	}
}

// runQueueCommand computes the expected result before it connects, so it can start while the coordinators are loaded.
func runQueueCommand(command *cobra.Command, deployment *Deployment) error {
	loss, err := deployment.ComputeLoss()
	if err != nil {
		return err
	}
	return runSession(command, deployment, func(ctx context.Context, session *Session) (any, error) {
		cli.NewLogger().Info("waiting for the loss of region 0", "injured_segments", loss.InjuredCount)
		return session.MeasureQueue(ctx, loss)
	})
}
