package fleetbench

import (
	"context"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/operator/clustersetup"
)

// collectionTimeout bounds the transfer of the last files, which also follows a failure.
const collectionTimeout = time.Minute

type runOptions struct {
	bundlesDirectory, hostAddress, directory, cutCommand string
	timeout                                              time.Duration
}

func (options runOptions) getAdminConfigPath() string {
	return filepath.Join(options.bundlesDirectory, string(pki.RoleAdmin), clustersetup.ConfigFileName)
}

func newRunCommand() *cobra.Command {
	var options runOptions
	command := &cobra.Command{
		Use:   "run",
		Short: "Run this host's part of the whole benchmark; start it on every host of the plan",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			plan, err := loadPlan(filepath.Join(options.bundlesDirectory, planFileName))
			if err != nil {
				return err
			}
			host, err := plan.findHost(options.hostAddress)
			if err != nil {
				return err
			}
			ctx, cancel := context.WithTimeout(command.Context(), options.timeout)
			defer cancel()
			if host.role == roleObserver {
				return runObserver(ctx, command, plan, options)
			}
			return runHost(ctx, plan, host, options)
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.bundlesDirectory, "bundles", "", `copy of the directory from "fleet prepare"; it is not changed`)
	flags.StringVar(&options.hostAddress, "host", "", "ADDRESS:PORT of this host in the plan")
	flags.StringVar(&options.directory, "dir", "", "new or empty directory for this host's data, or for the observer's results")
	flags.StringVar(&options.cutCommand, "cut-command", "",
		"shell command with which a host of the lost region drops its nodes' packets (default: freeze the nodes)")
	flags.DurationVar(&options.timeout, "timeout", time.Hour, "time after which an unfinished run fails")
	return requireFlags(command, "bundles", "host", "dir")
}
