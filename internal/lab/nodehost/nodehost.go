// Package nodehost runs real storage nodes for the benchmarks: any number in one process, each
// with its own identity, port and store, and optionally on an emulated disk.
package nodehost

import (
	"context"
	"fmt"
	"path/filepath"
	"runtime"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/lab/disks"
	"github.com/nimbara/nimbara/internal/node/storagenode"
	"github.com/nimbara/nimbara/internal/operator/cli"
)

const commandName = "node-host"

// Config describes one process.
type Config struct {
	DataDirectories []string
	// StartInterval is the time between the starts of two nodes, which spreads their joins.
	StartInterval time.Duration
	// ScrubInterval is that of storagenode.Options.
	ScrubInterval time.Duration
	// DiskStatePath, if not empty, is the file of a disks.State, and gives each node an emulated disk.
	DiskStatePath  string
	DiskCacheBytes int64
}

// ListArguments returns the arguments with which nimbara-lab runs config.
func (config Config) ListArguments() []string {
	return append([]string{
		commandName,
		fmt.Sprint("--start-interval=", config.StartInterval),
		fmt.Sprint("--scrub-interval=", config.ScrubInterval),
		fmt.Sprint("--disk-state=", config.DiskStatePath),
		fmt.Sprint("--disk-cache=", config.DiskCacheBytes),
	}, config.DataDirectories...)
}

// NewCommand returns the command of Config.ListArguments.
func NewCommand() *cobra.Command {
	var config Config
	command := &cobra.Command{
		Use:    commandName + " DATA_DIR...",
		Short:  "Run the storage nodes of one process of a benchmark",
		Hidden: true,
		Args:   cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			config.DataDirectories = arguments
			return runNodes(command.Context(), config)
		},
	}
	flags := command.Flags()
	flags.DurationVar(&config.StartInterval, "start-interval", 0, "time between the starts of two nodes")
	flags.DurationVar(&config.ScrubInterval, "scrub-interval", 0, "time between two steps of the scrub")
	flags.StringVar(&config.DiskStatePath, "disk-state", "", "file that controls the emulated disks")
	flags.Int64Var(&config.DiskCacheBytes, "disk-cache", 0, "bytes of each emulated disk's page cache")
	return command
}

func runNodes(ctx context.Context, config Config) (err error) {
	var diskState *disks.State
	if config.DiskStatePath != "" {
		if diskState, err = disks.OpenState(config.DiskStatePath); err != nil {
			return err
		}
		defer diskState.Close()
	}
	isShared := len(config.DataDirectories) > 1
	if isShared {
		runtime.GOMAXPROCS(1) // The process stands for a machine with one core.
	}
	logger := cli.NewLogger()
	nodes, ctx := errgroup.WithContext(ctx)
	for _, dataDirectory := range config.DataDirectories {
		options := storagenode.Options{
			Logger:        logger.With("node", filepath.Base(dataDirectory)),
			Version:       cli.GetVersion(),
			ScrubInterval: config.ScrubInterval,
			TuneRuntime:   !isShared,
		}
		if diskState != nil {
			options.WrapFile = disks.NewDisk(diskState, config.DiskCacheBytes).WrapFile
		}
		nodes.Go(func() error { return storagenode.Run(ctx, dataDirectory, options) })
		if poll.SleepFor(ctx, config.StartInterval) != nil {
			break
		}
	}
	return nodes.Wait()
}
