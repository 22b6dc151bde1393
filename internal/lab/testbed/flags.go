package testbed

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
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
	flags.IntVar(&options.NodeCount, "nodes", options.NodeCount, "number of node processes")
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
	flags.Var(&options.Links.Profile, "links", "emulate each node's link: internet, slow, random or unlimited")
	flags.Uint64Var(&options.Links.Seed, "links-seed", 1, "seed of --links random")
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
