package nodeadmin

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/operator/cli/adminaction"
)

func newAssignCommand() *cobra.Command {
	const description = "Set the region or the owner of nodes, whatever their join tokens named"
	command := &cobra.Command{
		Use:   "assign NODE...",
		Short: description,
		Long: description + ". Pieces beyond the limits of a region or an owner stop counting as healthy, " +
			"and repair replaces them." + nodeArgumentHelp,
		Args: cobra.MinimumNArgs(1),
	}
	region := command.Flags().String("region", "", `new region; "" lets the CIDR map decide`)
	owner := command.Flags().String("owner", "", `new owner; "" removes the owner`)
	command.MarkFlagsOneRequired("region", "owner")
	return adminaction.BindConfirmation(command, func(ctx context.Context, run adminaction.Invocation) (string, error) {
		var assignment admin.Assignment
		if command.Flags().Changed("region") {
			assignment.Region = region
		}
		if command.Flags().Changed("owner") {
			assignment.Owner = owner
		}
		var aliases []ids.NodeAlias
		for _, idPrefix := range run.Arguments {
			node, err := run.Client.GetNodeAudit(ctx, idPrefix)
			if err != nil {
				return "", err
			}
			aliases = append(aliases, node.Alias)
		}
		return fmt.Sprintf("Assigned %d nodes.", len(aliases)), run.Client.AssignNodes(ctx, aliases, assignment)
	})
}
