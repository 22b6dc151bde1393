// Package coordinatoradmin defines "nimbara admin coordinator".
package coordinatoradmin

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/operator/cli"
	"github.com/nimbara/nimbara/internal/operator/cli/adminaction"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/adminpb"
)

// NewCommand returns the command to mount under "admin".
func NewCommand() *cobra.Command {
	return cli.NewGroup("coordinator", "List, add, remove and recover coordinators",
		newListCommand(), newAddCommand(), newRemoveCommand(), newReplaceCommand(), newReplicasCommand(),
		newZonesCommand(), newWaitCommand(), newSafeToStopCommand(), newOverrideCommand(), newAnnounceCommand())
}

func newAnnounceCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "announce-addresses",
		Short: "Send the addresses of moved coordinators to the nodes; never run it on a copy of a cluster",
		Args:  cobra.NoArgs,
	}
	return adminaction.BindConfirmation(command, func(ctx context.Context, run adminaction.Invocation) (string, error) {
		response, err := router.CallMethod(ctx, run.Router, ids.ControlGroup,
			adminpb.NewAdminClient, adminpb.AdminClient.AnnounceAddresses, &adminpb.AnnounceAddressesRequest{})
		return fmt.Sprintf("Sent the addresses to %d nodes without heartbeats. Repeat the command for those that are down.",
			response.GetNodeCount()), err
	})
}

func newWaitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "wait",
		Short: "Wait until every coordinator runs and has its intended replicas, all recovered",
		Args:  cobra.NoArgs,
	}
	return adminaction.BindConfirmation(command, func(ctx context.Context, run adminaction.Invocation) (string, error) {
		return "Every group has a leader and all of its replicas.", waitForReport(
			ctx, run.Router, clusterReport.checkSettled,
		)
	})
}

// leaderChangeTimeout is how long safe-to-stop repeats its check after faultDetectionTime. Balancing moves leaderships
// after every restart, and each move leaves a group without a leader for a moment.
const leaderChangeTimeout = 3 * time.Second

// faultDetectionTime exceeds the time until a leader reports a failed replica as lagging: up to a second for its next
// entry, and up to two for the samples of its commit index.
const faultDetectionTime = 4 * time.Second

func newSafeToStopCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "safe-to-stop NAME...",
		Short: "Succeed only if every group keeps a quorum without these coordinators",
		Args:  cobra.MinimumNArgs(1),
	}
	return adminaction.BindConfirmation(command, func(ctx context.Context, run adminaction.Invocation) (string, error) {
		fetchReport := func() (clusterReport, error) { return fetchClusterReport(ctx, run.Router) }
		if err := confirmSafeToStop(ctx, fetchReport, run.Arguments); err != nil {
			return "", err
		}
		return "It is safe to stop " + strings.Join(run.Arguments, ", ") + ".", nil
	})
}

// confirmSafeToStop approves only by a report that reflects every fault from before the call.
func confirmSafeToStop(ctx context.Context, fetchReport func() (clusterReport, error), names []string) error {
	startedAt := time.Now()
	for {
		elapsed := time.Since(startedAt)
		report, err := fetchReport()
		if err != nil {
			return err
		}
		if err := report.checkMembers(names); err != nil {
			return err
		}
		hazard := report.checkSafeToStop(names)
		if hazard == nil && elapsed >= faultDetectionTime {
			return nil
		}
		if elapsed > faultDetectionTime+leaderChangeTimeout {
			return fmt.Errorf("it is not safe to stop %s: %w", strings.Join(names, ", "), hazard)
		}
		if err := poll.SleepFor(ctx, pollInterval); err != nil {
			return fmt.Errorf("it is not confirmed safe to stop %s: %w", strings.Join(names, ", "), cmp.Or(hazard, err))
		}
	}
}
