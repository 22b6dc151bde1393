// Package inspect defines the subcommands of "nimbara admin" that examine stored
// data: object, verify, at-risk, delete-lost, lost-uploads and reconcile.
package inspect

import (
	"context"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/nimbara/nimbara/internal/operator/cli"
	"github.com/nimbara/nimbara/internal/operator/cli/adminaction"
	"github.com/nimbara/nimbara/internal/rpc/fleetwatch"
	"github.com/nimbara/nimbara/internal/rpc/router"
)

// connectTimeout bounds the first contact with the cluster. The commands have no
// overall timeout, because their duration grows with the data.
const connectTimeout = 30 * time.Second

// NewCommands returns the commands to mount under "admin".
func NewCommands() []*cobra.Command {
	return []*cobra.Command{
		newObjectCommand(), newVerifyCommand(), newAtRiskCommand(), newLostUploadsCommand(), newReconcileCommand(),
		newDeleteLostCommand(),
	}
}

// cluster is the connection of one command to the cluster of $NIMBARA_CONFIG.
type cluster struct {
	coordinators *router.Router
	fleet        *fleetwatch.Watcher
	shardCount   int
}

func newCluster(ctx context.Context, coordinators *router.Router) (connected cluster, err error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	connected.coordinators = coordinators
	if connected.shardCount, err = coordinators.GetShardCount(ctx); err != nil {
		return connected, err
	}
	connected.fleet, err = fleetwatch.New(ctx, coordinators, cli.NewLogger())
	return connected, err
}

// bindAction adds --json to command, and makes it print the result of action, with
// formatText unless --json is set. The text may have tab-separated columns.
func bindAction[Result any](
	command *cobra.Command,
	action func(context.Context, cluster, []string) (Result, error),
	formatText func(Result) []string,
) *cobra.Command {
	return adminaction.BindWithoutTimeout(
		command,
		func(ctx context.Context, invocation adminaction.Invocation) (result Result, err error) {
			connected, err := newCluster(ctx, invocation.Router)
			if err != nil {
				return result, err
			}
			return action(ctx, connected, invocation.Arguments)
		},
		func(output io.Writer, result Result) {
			for _, line := range formatText(result) {
				cli.WriteRow(output, line)
			}
		},
	)
}
