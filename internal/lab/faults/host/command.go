package host

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/resolver"

	"github.com/nimbara/nimbara/internal/lab/faults/wallclock"
	"github.com/nimbara/nimbara/internal/model/config"
	"github.com/nimbara/nimbara/internal/operator/cli"
	"github.com/nimbara/nimbara/internal/operator/cli/servicecmd"
	"github.com/nimbara/nimbara/internal/operator/clustersetup"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
	"github.com/nimbara/nimbara/internal/worker"
)

// GetCommandLine returns the command line that runs process under the conditions in
// the existing directory. The working directory must be the cluster's.
func GetCommandLine(directory string, process devcluster.Process) []string {
	return []string{"nimbara-lab", "faults", "host", directory, string(process.Role), process.Name}
}

// NewCommand returns the command of GetCommandLine.
func NewCommand() *cobra.Command {
	return &cobra.Command{
		Use:    "host CONDITIONS_DIR ROLE NAME",
		Short:  "Run one process of a fault test",
		Hidden: true,
		Args:   cobra.ExactArgs(3),
		RunE: func(command *cobra.Command, arguments []string) error {
			process := &hostedProcess{
				directory: arguments[0],
				role:      devcluster.Role(arguments[1]),
				name:      arguments[2],
				network:   newNetwork(),
			}
			return process.run(command.Context())
		},
	}
}

type hostedProcess struct {
	directory, name string
	role            devcluster.Role
	network         *network
	disk            disk
	packetFilter    packetFilter
	conditions      Conditions
}

func (process *hostedProcess) run(ctx context.Context) error {
	reloads := make(chan os.Signal, 1)
	signal.Notify(reloads, ReloadSignal)
	if err := process.reloadConditions(); err != nil {
		return err
	}
	resolver.Register(proxyResolverBuilder{network: process.network})
	cheat := process.conditions.Cheat
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return process.runComponent(ctx, cheat) })
	if process.role == devcluster.RoleGateway {
		group.Go(func() error {
			process.packetFilter.run(ctx)
			return nil
		})
	}
	group.Go(func() error {
		for {
			select {
			case <-ctx.Done():
				return nil
			case <-reloads:
				if err := process.reloadConditions(); err != nil {
					return err
				}
			}
		}
	})
	return group.Wait()
}

func (process *hostedProcess) reloadConditions() error {
	conditions, err := loadConditions(process.directory, process.name)
	if err == nil && conditions.ClockOffset != process.conditions.ClockOffset {
		err = wallclock.SetOffset(conditions.ClockOffset)
	}
	if err != nil {
		return fmt.Errorf("apply the conditions of %s: %w", process.name, err)
	}
	process.conditions = conditions
	process.disk.conditions.Store(&conditions)
	process.network.setLinks(conditions.Links)
	process.packetFilter.setLinks(conditions.Links)
	return nil
}

func (process *hostedProcess) runComponent(ctx context.Context, cheat Cheat) error {
	configPath := filepath.Join(process.name, clustersetup.ConfigFileName)
	switch process.role {
	case devcluster.RoleNode:
		return process.runNode(ctx, cheat)
	case devcluster.RoleWorker:
		settings, err := config.LoadWorker(configPath)
		if err != nil {
			return err
		}
		return worker.RunWithPool(
			ctx, settings, piecerpc.PoolConfig{Dial: process.network.dialAddress}, cli.NewLogger(),
		)
	default:
		vfs.Default = pebbleFileSystem{FS: vfs.Default, disk: &process.disk}
		root := &cobra.Command{SilenceUsage: true, SilenceErrors: true}
		root.AddCommand(servicecmd.NewCommands()...)
		root.SetArgs([]string{string(process.role), "--config", configPath})
		return root.ExecuteContext(ctx)
	}
}
