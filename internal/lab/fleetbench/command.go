// Package fleetbench holds the parts of a benchmark or a power-loss test on separate
// hosts. Each part is a command that the user starts on a host, and "fleet run" combines them into one procedure.
package fleetbench

import (
	"errors"
	"os"

	"github.com/spf13/cobra"

	"github.com/nimbara/nimbara/internal/lab/testbed"
	"github.com/nimbara/nimbara/internal/model/config"
)

// NewCommand returns the "fleet" command.
func NewCommand() *cobra.Command {
	command := &cobra.Command{Use: "fleet", Short: "Load, observe and check a cluster that runs on separate hosts"}
	command.PersistentFlags().String("config",
		os.Getenv(config.ClientVariable), "configuration file of an admin bundle (default: $"+config.ClientVariable+")")
	command.PersistentFlags().Bool("json", false, "print the result as JSON")
	command.AddCommand(newPrepareCommand(), newRunCommand(), newReportCommand(),
		newNodesCommand(), newPreloadCommand(), newTrafficCommand(), newCheckCommand(),
		newObserveCommand(), newKillLeaderCommand(), newVerifyCommand(), newMergeCommand())
	return command
}

var errNoConfig = errors.New("--config and " + config.ClientVariable + " are empty, expected the configuration file of an admin bundle")

func runSession(command *cobra.Command, use func(*testbed.Session) error) error {
	path, err := command.Flags().GetString("config")
	if err != nil {
		return err
	}
	if path == "" {
		return errNoConfig
	}
	return testbed.RunSession(command.Context(), path, command.ErrOrStderr(), use)
}

func requireFlags(command *cobra.Command, names ...string) *cobra.Command {
	for _, name := range names {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
	return command
}
