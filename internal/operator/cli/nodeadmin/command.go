// Package nodeadmin defines "nimbara admin node", which shows one node's audit
// evidence and changes the state of selected nodes.
package nodeadmin

import (
	"context"
	"io"

	"github.com/spf13/cobra"

	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/operator/cli"
	"github.com/nimbara/nimbara/internal/operator/cli/adminaction"
)

const nodeArgumentHelp = "\n\nNODE is a node ID from \"nimbara admin nodes\", or a unique prefix of at least 6 digits."

// NewCommand returns the command to mount under "admin".
func NewCommand() *cobra.Command {
	show := adminaction.Bind(newNodeCommand("show", "Show a node's audit score, pending challenges and failures"),
		func(ctx context.Context, invocation adminaction.Invocation) (admin.NodeAudit, error) {
			return invocation.Client.GetCurrentNodeAudit(ctx, invocation.Arguments[0])
		}, writeReport)
	return cli.NewGroup("node", "Inspect or change storage nodes", show, newRotateKeyCommand(), newAssignCommand(),
		newDrainCommand(), newRetireCommand(), newMaintenanceCommand(), newSuspendCommand(), newReinstateCommand())
}

func newNodeCommand(name, description string) *cobra.Command {
	return &cobra.Command{
		Use:   name + " NODE",
		Short: description,
		Long:  description + "." + nodeArgumentHelp,
		Args:  cobra.ExactArgs(1),
	}
}

func newRotateKeyCommand() *cobra.Command {
	return adminaction.Bind(
		newNodeCommand("rotate-key", "Replace the key that authenticates a node's orders and receipts"),
		func(ctx context.Context, invocation adminaction.Invocation) (admin.NodeAudit, error) {
			report, err := invocation.Client.GetNodeAudit(ctx, invocation.Arguments[0])
			if err != nil {
				return report, err
			}
			return report, invocation.Client.RotateNodeKey(ctx, report.NodeID)
		},
		func(output io.Writer, report admin.NodeAudit) {
			cli.WriteRow(output, "Started to rotate the order key of node "+report.NodeID.String()+
				". A rotation takes about a minute.")
		},
	)
}
