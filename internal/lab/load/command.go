package load

import (
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/nimbara/nimbara/internal/lab/floor"
	"github.com/nimbara/nimbara/internal/lab/measure"
	"github.com/nimbara/nimbara/internal/lab/testbed"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
)

const (
	defaultNodeCount = 100
	// floorNodeCommand is the hidden subcommand of "floor" that runs one node.
	floorNodeCommand = "node"
)

// NewCommand returns the "load" command.
func NewCommand() *cobra.Command {
	var options Options
	options.Shape = devcluster.DefaultShape
	options.NodeCount = defaultNodeCount
	var interfaceName string
	command := &cobra.Command{
		Use:   "load",
		Short: "Measure uploads, downloads or stripe audits at saturation",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			options.UsesS3 = interfaceName == "s3"
			if !options.UsesS3 && interfaceName != "client" {
				return fmt.Errorf("--interface is %q, expected client or s3", interfaceName)
			}
			result, err := Run(command.Context(), options)
			if err != nil {
				return err
			}
			return testbed.PrintResult(command, result)
		},
	}
	testbed.AddFlags(command, &options.Options)
	testbed.AddHardwareFlags(command, &options.Options)
	addWorkloadFlags(command, &options, "upload, download or audit")
	command.Flags().StringVar(&interfaceName, "interface", "client", "client (the Go API) or s3")
	command.Flags().DurationVar(&options.WarmUp, "warm-up", 0,
		"unmeasured time in which the client dials the nodes and learns their speeds")
	command.Flags().BoolVar(
		&options.MeasuresFloor, "floor", false, "then measure the floor of the same workload, and report the ratios",
	)
	return command
}

// NewFloorCommand returns the "floor" command.
func NewFloorCommand() *cobra.Command {
	var options Options
	command := &cobra.Command{
		Use:   "floor",
		Short: "Measure the bare pieces and arithmetic of uploads, downloads or repair",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			result, err := RunFloor(command.Context(), options)
			if err != nil {
				return err
			}
			return testbed.PrintResult(command, result)
		},
	}
	addWorkloadFlags(command, &options, "upload, download or repair")
	command.Flags().IntVar(&options.NodeCount, "nodes", defaultNodeCount, "number of node processes")
	command.Flags().StringVar(
		&options.ParentDirectory, "dir", "", "parent of the nodes' directory (default: the temporary directory)",
	)
	command.Flags().Bool("json", false, "print the result as JSON")
	command.AddCommand(&cobra.Command{
		Use: floorNodeCommand + " LOG", Hidden: true, Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return floor.ServeNode(os.NewFile(floor.SocketDescriptor, "socket"), command.InOrStdin(), arguments[0])
		},
	})
	return command
}

// addWorkloadFlags binds the flags that "load" and "floor" share.
func addWorkloadFlags(command *cobra.Command, options *Options, operations string) {
	options.ObjectSize = 29 << 10
	options.MaxUploadBytes = 3 << 30
	flags := command.Flags()
	flags.StringVar((*string)(&options.Operation), "operation", string(Upload), operations)
	flags.Var(&options.ObjectSize, "size", "size of every object, or \"mixed\" for a mean of 33 MB")
	flags.Var(&options.MaxUploadBytes, "max-upload", "end a run that writes after this many bytes of objects")
	flags.IntVar(&options.Concurrency, "concurrency", 0, "requests in progress (default: 128, fewer for large objects)")
	flags.DurationVar(&options.Duration, "duration", 10*time.Second, "duration of the measurement")
	coreCount := flags.Int("cores", 16, "number of cores for all processes together")
	command.PreRunE = func(*cobra.Command, []string) error { return measure.PinToCores(max(*coreCount, 1)) }
}
