package fleetbench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/nimbara/nimbara/internal/node/storagenode"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
)

const (
	adminTimeout      = 2 * time.Minute
	tokenLifetime     = 24 * time.Hour
	defaultAllocation = "100GB"
)

type nodesOptions struct {
	directory, host, region, allocation string
	count, firstPort                    int
}

func newNodesCommand() *cobra.Command {
	var options nodesOptions
	command := &cobra.Command{
		Use:   "nodes",
		Short: "Initialize the missing nodes of a directory and run one process for each",
		Long: "Initialize the missing nodes of a directory and run one process for each, until SIGINT or SIGTERM.\n\n" +
			"It prints the ID of each node that it creates. A node that exits is reported and not restarted.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if options.count < 1 || options.firstPort < 1 || options.firstPort+options.count-1 > math.MaxUint16 {
				return fmt.Errorf("--count is %d and --first-port is %d, expected ports from 1 to %d",
					options.count, options.firstPort, math.MaxUint16)
			}
			configPath, err := command.Flags().GetString("config")
			if err != nil {
				return err
			}
			if err := initMissingNodes(command.Context(), configPath, options, command.OutOrStderr()); err != nil {
				return err
			}
			return runNodes(command.Context(), options)
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.directory, "dir", "", "parent of the nodes' data directories")
	flags.StringVar(&options.host, "host", "", "name or address at which other hosts reach this host")
	flags.StringVar(&options.region, "region", "", "region of the nodes")
	flags.StringVar(&options.allocation, "allocation", defaultAllocation, "disk space that each node may use")
	flags.IntVar(&options.count, "count", 20, "number of nodes")
	flags.IntVar(&options.firstPort, "first-port", 8000, "port of the first node; the others follow")
	return requireFlags(command, "dir", "host", "region")
}

func (options nodesOptions) getDataDirectory(index int) string {
	return filepath.Join(options.directory, fmt.Sprintf("node-%d", index))
}

// initMissingNodes writes the ID of each new node to output. It needs the coordinators only if a node is missing.
func initMissingNodes(ctx context.Context, configPath string, options nodesOptions, output io.Writer) error {
	getToken := sync.OnceValues(func() (string, error) { return createJoinToken(ctx, configPath, options) })
	for index := range options.count {
		dataDirectory := options.getDataDirectory(index)
		if _, err := os.Stat(dataDirectory); !errors.Is(err, fs.ErrNotExist) {
			continue // The node reports a directory that it cannot use.
		}
		token, err := getToken()
		if err != nil {
			return err
		}
		address := net.JoinHostPort(options.host, strconv.Itoa(options.firstPort+index))
		id, err := storagenode.Init(
			dataDirectory, storagenode.Config{JoinToken: token, Address: address, Allocation: options.allocation},
		)
		if err != nil {
			return err
		}
		if _, err := fmt.Fprintln(output, id); err != nil {
			return err
		}
	}
	return nil
}

func createJoinToken(ctx context.Context, configPath string, options nodesOptions) (string, error) {
	if configPath == "" {
		return "", errNoConfig
	}
	clients, err := devcluster.NewClients(configPath)
	if err != nil {
		return "", err
	}
	defer clients.Close()
	ctx, cancel := context.WithTimeout(ctx, adminTimeout)
	defer cancel()
	token, err := clients.Admin.CreateJoinToken(ctx, admin.JoinTokenOptions{
		AuthorityPEM: clients.Config.AuthorityPEM,
		Region:       options.region,
		MaxUses:      uint32(options.count),
		Lifetime:     tokenLifetime,
	})
	return token.Token, err
}

// runNodes returns when every node has exited, with the failures before ctx ended.
func runNodes(ctx context.Context, options nodesOptions) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	failures := make([]error, options.count)
	var processes sync.WaitGroup
	for index := range options.count {
		processes.Go(func() {
			node := exec.CommandContext(
				ctx,
				filepath.Join(filepath.Dir(executable), "nimbara-node"),
				"run",
				"--data-dir",
				options.getDataDirectory(index),
			)
			node.Stderr = os.Stderr
			node.Cancel = func() error { return node.Process.Signal(syscall.SIGTERM) }
			if err := node.Run(); err != nil && ctx.Err() == nil {
				failures[index] = fmt.Errorf("node in %s exited: %w", options.getDataDirectory(index), err)
				fmt.Fprintln(os.Stderr, failures[index])
			}
		})
	}
	processes.Wait()
	return errors.Join(failures...)
}
