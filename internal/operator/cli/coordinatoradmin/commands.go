// Package coordinatoradmin defines "nimbara admin coordinator".
package coordinatoradmin

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/operator/cli"
	"github.com/nimbara/nimbara/internal/operator/cli/adminaction"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/adminpb"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

// NewCommand returns the command to mount under "admin".
func NewCommand() *cobra.Command {
	return cli.NewGroup("coordinator", "List, add, remove and recover coordinators",
		newListCommand(), newAddCommand(), newRemoveCommand(), newReplaceCommand(), newReplicasCommand(),
		newWaitCommand(), newSafeToStopCommand(), newOverrideCommand(), newAnnounceCommand())
}

func changeMembership(
	ctx context.Context, coordinators *router.Router, request *pb.ChangeMembershipRequest,
) (string, error) {
	_, err := router.CallMethod(
		ctx,
		coordinators,
		ids.ControlGroup,
		pb.NewCoordinatorAdminClient,
		pb.CoordinatorAdminClient.ChangeMembership,
		request,
	)
	return `The change is committed. Replicas move in the background; "nimbara admin coordinator wait" returns when they have.`, err
}

func newAddCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "add NAME HOST:PORT",
		Short: "Add a coordinator with an empty data directory, and spread replicas onto it",
		Args:  cobra.ExactArgs(2),
	}
	return adminaction.BindConfirmation(command, func(ctx context.Context, run adminaction.Invocation) (string, error) {
		return changeMembership(ctx, run.Router, &pb.ChangeMembershipRequest{Change: &pb.ChangeMembershipRequest_Add_{
			Add: &pb.ChangeMembershipRequest_Add{Name: run.Arguments[0], Address: run.Arguments[1]},
		}})
	})
}

func newRemoveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "remove NAME",
		Short: "Move a coordinator's replicas to the others, then drop it",
		Args:  cobra.ExactArgs(1),
	}
	allowFewerReplicas := command.Flags().Bool("allow-fewer-replicas",
		false, "proceed even if fewer coordinators than replicas remain")
	return adminaction.BindConfirmation(command, func(ctx context.Context, run adminaction.Invocation) (string, error) {
		return changeMembership(
			ctx,
			run.Router,
			&pb.ChangeMembershipRequest{Change: &pb.ChangeMembershipRequest_Remove_{
				Remove: &pb.ChangeMembershipRequest_Remove{
					Name:               run.Arguments[0],
					AllowFewerReplicas: *allowFewerReplicas,
				},
			}},
		)
	})
}

func newReplaceCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "replace OLD NEW HOST:PORT",
		Short: "Give the replicas of OLD to NEW; with equal names, change the address",
		Args:  cobra.ExactArgs(3),
	}
	return adminaction.BindConfirmation(command, func(ctx context.Context, run adminaction.Invocation) (string, error) {
		// The leader cannot tell an unknown OLD from the retry of a replacement that has finished.
		report, err := fetchClusterReport(ctx, run.Router)
		if err != nil {
			return "", err
		}
		if err := report.checkMembers(run.Arguments[:1]); err != nil {
			return "", err
		}
		return changeMembership(
			ctx,
			run.Router,
			&pb.ChangeMembershipRequest{Change: &pb.ChangeMembershipRequest_Replace_{
				Replace: &pb.ChangeMembershipRequest_Replace{
					OldName: run.Arguments[0],
					NewName: run.Arguments[1],
					Address: run.Arguments[2],
				},
			}},
		)
	})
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

func newReplicasCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "set-replicas COUNT",
		Short: "Change the number of voting replicas per group",
		Args:  cobra.ExactArgs(1),
	}
	allowsSingleReplica := command.Flags().Bool("allow-single-replica",
		false, "accept a COUNT of 1, with which the loss of one disk loses data")
	return adminaction.BindConfirmation(command, func(ctx context.Context, run adminaction.Invocation) (string, error) {
		count, err := parseReplicaCount(run.Arguments[0], *allowsSingleReplica)
		if err != nil {
			return "", err
		}
		return changeMembership(
			ctx,
			run.Router,
			&pb.ChangeMembershipRequest{Change: &pb.ChangeMembershipRequest_ReplicaCount{ReplicaCount: count}},
		)
	})
}

// parseReplicaCount refuses an even count, which tolerates no more failures than the odd one below it.
func parseReplicaCount(argument string, allowsSingleReplica bool) (uint32, error) {
	count, err := strconv.ParseUint(argument, 10, 32)
	if err != nil || count%2 == 0 {
		return 0, fmt.Errorf("COUNT is %q, expected an odd positive number", argument)
	}
	if count == 1 && !allowsSingleReplica {
		return 0, errors.New("with 1 replica, the loss of one disk loses data; confirm it with --allow-single-replica")
	}
	return uint32(count), nil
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

// leaderChangeTimeout is how long safe-to-stop repeats its check. Balancing moves leaderships
// after every restart, and each move leaves a group without a leader for a moment.
const leaderChangeTimeout = 3 * time.Second

func newSafeToStopCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "safe-to-stop NAME...",
		Short: "Succeed only if every group keeps a quorum without these coordinators",
		Args:  cobra.MinimumNArgs(1),
	}
	return adminaction.BindConfirmation(command, func(ctx context.Context, run adminaction.Invocation) (string, error) {
		names := strings.Join(run.Arguments, ", ")
		deadline := time.Now().Add(leaderChangeTimeout)
		for {
			current, err := fetchClusterReport(ctx, run.Router)
			if err != nil {
				return "", err
			}
			if err := current.checkMembers(run.Arguments); err != nil {
				return "", err
			}
			err = current.checkSafeToStop(run.Arguments)
			if err == nil {
				return "It is safe to stop " + names + ".", nil
			}
			if time.Now().After(deadline) || poll.SleepFor(ctx, pollInterval) != nil {
				return "", fmt.Errorf("it is not safe to stop %s: %w", names, err)
			}
		}
	})
}
