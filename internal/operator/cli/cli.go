// Package cli holds what the commands of all programs share. Its subpackages
// define the commands.
package cli

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/nimbara/nimbara/internal/base/logwriter"
)

// flushTimeout is the time for which a blocked standard error delays the end of the process.
const flushTimeout = 2 * time.Second

var errorOutput = logwriter.New(os.Stderr)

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
	exitStatus := 0
	if err := root.ExecuteContext(ctx); err != nil {
		fmt.Fprintf(errorOutput, "%s: %v\n", root.Name(), err)
		exitStatus = 1
	}
	errorOutput.Flush(flushTimeout)
	os.Exit(exitStatus)
}

// NewLogger returns the logger of a long-running process. It writes to standard error, and
// also takes over the default logger of the libraries. A blocked or closed pipe stops no work.
func NewLogger() *slog.Logger {
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	logger := slog.New(slog.NewTextHandler(errorOutput, nil))
	slog.SetDefault(logger)
	return logger
}

// NewGroup returns a command that only holds subcommands.
func NewGroup(name, description string, subcommands ...*cobra.Command) *cobra.Command {
	group := &cobra.Command{Use: name, Short: description}
	group.AddCommand(subcommands...)
	return group
}
