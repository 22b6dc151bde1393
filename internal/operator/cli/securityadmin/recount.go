package securityadmin

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/operator/cli/adminaction"
)

func newRecountCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "recount-fleet",
		Short: "Count the joins and retirements since the cluster lost contact with most nodes",
		Args:  cobra.NoArgs,
	}
	isConfirmed := command.Flags().Bool("yes", false, "state that no restore or override has replaced these coordinators")
	adminaction.BindConfirmation(command, func(ctx context.Context, run adminaction.Invocation) (string, error) {
		if !*isConfirmed {
			return "", adminaction.NewUnconfirmedError(
				"if a restore or an override has replaced these coordinators, they then answer stale reads and lose every write",
			)
		}
		leaseFleet, err := run.Client.RecountFleet(ctx)
		quorum := min(fleet.GetLeaseQuorum(leaseFleet.NodeCount), leaseFleet.NodeCount)
		return fmt.Sprintf("Customers are answered while %d of %d nodes are in contact.", quorum, leaseFleet.NodeCount), err
	})
	return command
}
