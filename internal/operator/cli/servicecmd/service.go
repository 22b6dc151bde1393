// Package servicecmd defines the commands that run a coordinator, worker or gateway.
package servicecmd

import (
	"context"
	"crypto/x509"
	"errors"
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/nimbara/nimbara/internal/base/monitoring"
	"github.com/nimbara/nimbara/internal/coordinator"
	"github.com/nimbara/nimbara/internal/model/config"
	"github.com/nimbara/nimbara/internal/operator/cli"
	"github.com/nimbara/nimbara/internal/worker"
)

// NewCommands returns the command of each long-running role.
func NewCommands() []*cobra.Command {
	return []*cobra.Command{
		newCommand("coordinator", "Run a coordinator", config.LoadCoordinator, coordinator.Run),
		newCommand("worker", "Run a repair and audit worker", config.LoadWorker, worker.Run),
		newCommand("gateway", "Run an S3 gateway", config.LoadGateway, runGateway),
	}
}

// newCommand returns a command that loads --config and calls run until a signal arrives.
func newCommand[C interface{ GetCertificate() *x509.Certificate }](
	name, help string, load func(path string) (C, error), run func(context.Context, C, *slog.Logger) error,
) *cobra.Command {
	var path string
	command := &cobra.Command{
		Use: name, Short: help, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			settings, err := load(path)
			if err != nil {
				return err
			}
			monitoring.PublishBuild(name, cli.GetVersion())
			monitoring.PublishCertificate(monitoring.RoleCertificate, settings.GetCertificate())
			err = run(command.Context(), settings, cli.NewLogger())
			if command.Context().Err() != nil && errors.Is(err, context.Canceled) {
				return nil
			}
			return err
		},
	}
	command.Flags().StringVar(
		&path, "config", "", "configuration file from \"nimbara cluster init\" or \"nimbara cluster join\"",
	)
	cobra.CheckErr(command.MarkFlagRequired("config"))
	return command
}
