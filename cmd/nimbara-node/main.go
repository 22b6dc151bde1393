// Command nimbara-node is the storage node of a Nimbara network.
package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/nimbara/nimbara/internal/node/storagenode"
	"github.com/nimbara/nimbara/internal/operator/cli"
)

func main() { cli.Execute(newRootCommand(probeWritesInChild)) }

func newRootCommand(probeWrites func(directory string) error) *cobra.Command {
	root := &cobra.Command{
		Use:   "nimbara-node",
		Short: "Store pieces for a Nimbara network",
		Example: `  nimbara-node init --data-dir /mnt/disk/nimbara --token TOKEN --address node.example.com:7777 --allocation 1TB
  nimbara-node run --data-dir /mnt/disk/nimbara`,
	}
	root.AddCommand(newInitCommand(), newRunCommand(), newStatusCommand(probeWrites), newConfigureCommand(), newExitCommand())
	root.AddCommand(newAdoptCommand(), newWriteProbeCommand())
	return root
}

// newNodeCommand returns a command that requires --data-dir.
func newNodeCommand(name, summary string, run func(command *cobra.Command, dataDirectory string) error) *cobra.Command {
	var dataDirectories []string
	command := &cobra.Command{
		Use: name + " --data-dir DIR", Short: summary, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if len(dataDirectories) > 1 {
				return fmt.Errorf("--data-dir is given %d times, expected once: run one node for each disk", len(dataDirectories))
			}
			if len(dataDirectories) == 0 || dataDirectories[0] == "" {
				return fmt.Errorf("--data-dir is empty, expected the node's directory")
			}
			return run(command, dataDirectories[0])
		},
	}
	command.Flags().StringArrayVar(
		&dataDirectories, "data-dir", nil, "`directory` of the node's identity, configuration and pieces",
	)
	cobra.CheckErr(command.MarkFlagRequired("data-dir"))
	cobra.CheckErr(command.MarkFlagDirname("data-dir"))
	return command
}

func newRunCommand() *cobra.Command {
	return newNodeCommand(
		"run",
		"Join the network and serve pieces until SIGINT or SIGTERM",
		func(command *cobra.Command, dataDirectory string) error {
			return storagenode.Run(
				command.Context(),
				dataDirectory,
				storagenode.Options{Logger: cli.NewLogger(), Version: cli.GetVersion(), TuneRuntime: true},
			)
		},
	)
}

func newStatusCommand(probeWrites func(directory string) error) *cobra.Command {
	var asJSON bool
	command := newNodeCommand(
		"status",
		"Show space, earnings, audits and exit progress of a running or stopped node",
		func(command *cobra.Command, dataDirectory string) error {
			status, err := storagenode.GetStatus(command.Context(), dataDirectory, probeWrites)
			if err != nil {
				return err
			}
			if asJSON {
				return cli.WriteJSON(command.OutOrStdout(), status)
			}
			_, err = fmt.Fprint(command.OutOrStdout(), status)
			return err
		},
	)
	command.Flags().BoolVar(&asJSON, "json", false, "print one JSON document")
	return command
}

func newExitCommand() *cobra.Command {
	command := newNodeCommand(
		"exit",
		"Leave the network permanently, after every piece has a replacement (irrevocable)",
		func(command *cobra.Command, dataDirectory string) error {
			if err := storagenode.RequestExit(command.Context(), dataDirectory); err != nil {
				return err
			}
			_, err := fmt.Fprintln(
				command.OutOrStdout(),
				`Exit requested. Keep the node running until "nimbara-node status" shows the state "exited".`,
			)
			return err
		},
	)
	command.Long = `Leave the network permanently.

The exit is irrevocable, and this command does not ask for confirmation. The node
receives no new pieces from now on, and its identity can never store pieces again.
To pause a node instead, stop its process.

The node is audited and paid until every piece has a replacement. Keep it running
until "nimbara-node status" shows the state "exited".`
	return command
}
