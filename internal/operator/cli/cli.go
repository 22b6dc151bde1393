// Package cli holds what the commands of all programs share. Its subpackages
// define the commands.
package cli

import (
	"context"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"

	"github.com/spf13/cobra"
)

// version is set by the linker in the builds of the Makefile.
var version string

// GetVersion returns the release version, or the module version of a source build.
func GetVersion() string {
	if info, found := debug.ReadBuildInfo(); version == "" && found {
		return info.Main.Version
	}
	return version
}

// Execute runs root and exits with status 1 on failure. SIGINT and SIGTERM cancel
// the command's context; a second signal ends the process at once.
func Execute(root *cobra.Command) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	root.Version = GetVersion()
	root.SilenceUsage = true
	root.SilenceErrors = true
	root.SetOut(os.Stdout)
	explainUsageErrors(root)
	wrapFlagValues(root)
	err := addLogFlags(root)
	if err == nil {
		err = root.ExecuteContext(ctx)
	}
	exitStatus := 0
	if err != nil {
		reportFailure(root.Name(), err)
		exitStatus = 1
	}
	errorOutput.Flush(FlushTimeout)
	os.Exit(exitStatus)
}

// NewGroup returns a command that only holds subcommands.
func NewGroup(name, description string, subcommands ...*cobra.Command) *cobra.Command {
	group := &cobra.Command{Use: name, Short: description}
	group.AddCommand(subcommands...)
	return group
}
