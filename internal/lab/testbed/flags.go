package testbed

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/operator/cli"
)

// AddFlags binds the flags that all benchmarks share, with options as the defaults.
func AddFlags(command *cobra.Command, options *Options) {
	flags := command.Flags()
	flags.IntVar(&options.NodeCount, "nodes", options.NodeCount, "number of nodes")
	flags.IntVar(&options.CoordinatorCount, "coordinators", options.CoordinatorCount, "number of coordinators")
	flags.IntVar(&options.WorkerCount, "workers", options.WorkerCount, "number of workers")
	flags.IntVar(&options.GatewayCount, "gateways", options.GatewayCount, "number of gateways")
	flags.StringVar(
		&options.ParentDirectory, "dir", "", "parent of the cluster's directory (default: the temporary directory)",
	)
	flags.BoolVar(&options.KeepDirectory, "keep", false, "keep the cluster's data and logs")
	flags.StringToStringVar(
		&options.Settings, "set", map[string]string{}, "KEY=VALUE of a cluster setting (repeatable)",
	)
	flags.Var(&options.Links.Profile, "links", "emulate each node's link: internet, slow, random, home or unlimited")
	flags.Uint64Var(&options.Links.Seed, "links-seed", 1, "seed of --links random and home")
	flags.UintVar(&options.Links.ClientMegabitsPerSecond, "client-link", 0,
		"Mbit/s of one link that all connections to nodes share (0 is unlimited)")
	flags.Func(
		"binaries",
		"`directory` of the nimbara and nimbara-node of another build",
		func(directory string) error {
			options.BinaryDirectory = directory
			options.NegotiatesVersion = true
			return nil
		},
	)
	flags.Bool("json", false, "print the result as JSON")
	options.Progress = command.ErrOrStderr()
}

// AddHardwareFlags binds the flags of the shard count, shared processes and emulated disks.
func AddHardwareFlags(command *cobra.Command, options *Options) {
	flags := command.Flags()
	flags.IntVar(&options.ShardCount, "shards", options.ShardCount, "number of shards")
	flags.BoolVar(&options.UsesProductionSettings, "production-settings", false,
		"use the default timeouts and audit rates, in place of those of a local cluster")
	flags.IntVar(&options.NodesPerProcess, "nodes-per-process", 1, "number of nodes that share a process")
	flags.Func("disks", "emulate each node's disk: `hdd`", func(model string) error {
		options.HasHardDisks = model == "hdd"
		if !options.HasHardDisks {
			return errors.New("expected hdd")
		}
		return nil
	})
	options.DiskCacheBytes = 4 << 20
	flags.Var(&options.DiskCacheBytes, "disk-cache", "page cache of each node under --disks")
	flags.DurationVar(&options.ScrubInterval, "scrub-interval", 0,
		"time in which a node scrubs 16 MiB (default: a minute)")
	executable, _ := os.Executable() // Without it, the program is taken from the binary directory.
	options.LabProgram = executable
	flags.Func("lab-program", "`path` of the nimbara-lab whose code runs in emulated environments (default: this one)",
		func(path string) (err error) {
			options.LabProgram, err = filepath.Abs(path)
			return err
		})
}

// ByteSize is a flag value such as 29KiB.
type ByteSize int64

// Set implements pflag.Value.
func (size *ByteSize) Set(text string) error {
	count, err := settings.ParseBytes(text)
	*size = ByteSize(count)
	return err
}

func (size *ByteSize) String() string {
	return strings.ReplaceAll(humanize.IBytes(uint64(*size)), " ", "")
}

// Type implements pflag.Value.
func (*ByteSize) Type() string { return "bytes" }

// PrintResult writes result as JSON under --json, and otherwise as one line per key.
func PrintResult(command *cobra.Command, result any) error {
	if isJSON, err := command.Flags().GetBool("json"); err != nil || isJSON {
		return errors.Join(err, cli.WriteJSON(command.OutOrStdout(), result))
	}
	encoded, err := json.Marshal(result)
	var fields map[string]json.RawMessage
	if err = errors.Join(err, json.Unmarshal(encoded, &fields)); err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		if _, err := fmt.Fprintf(command.OutOrStdout(), "%-32s %s\n", name, fields[name]); err != nil {
			return err
		}
	}
	return nil
}
