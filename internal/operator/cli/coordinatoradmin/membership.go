package coordinatoradmin

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/operator/cli/adminaction"
	"github.com/nimbara/nimbara/internal/rpc/router"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

const committedMessage = `The change is committed. Replicas move in the background; "nimbara admin coordinator wait" returns when they have.`

// changeBuilder sets the change of request from a command's arguments.
type changeBuilder func(ctx context.Context, run adminaction.Invocation, request *pb.ChangeMembershipRequest) error

func bindMembershipChange(command *cobra.Command, buildChange changeBuilder) *cobra.Command {
	allowsZoneDependency := command.Flags().Bool("allow-zone-dependency",
		false, "proceed even if the cluster then no longer survives the loss of every zone")
	return adminaction.BindConfirmation(command, func(ctx context.Context, run adminaction.Invocation) (string, error) {
		request := &pb.ChangeMembershipRequest{AllowZoneDependency: *allowsZoneDependency}
		if err := buildChange(ctx, run, request); err != nil {
			return "", err
		}
		if err := checkZoneSupport(ctx, run.Router, request); err != nil {
			return "", err
		}
		_, err := router.CallMethod(ctx, run.Router, ids.ControlGroup,
			pb.NewCoordinatorAdminClient, pb.CoordinatorAdminClient.ChangeMembership, request)
		return committedMessage, err
	})
}

// checkZoneSupport refuses a request with a zone while a coordinator runs a release that would ignore the zone.
func checkZoneSupport(ctx context.Context, coordinators *router.Router, request *pb.ChangeMembershipRequest) error {
	if request.GetSetZones() == nil && request.GetAdd().GetZone() == "" && request.GetReplace().GetZone() == "" {
		return nil
	}
	cluster, err := fetchClusterReport(ctx, coordinators)
	for name, report := range cluster.reports {
		if report.FeatureVersion < feature.Version4 {
			return fmt.Errorf("coordinator %s runs a release without zones; upgrade every coordinator first", name)
		}
	}
	return err
}

func newAddCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "add NAME HOST:PORT",
		Short: "Add a coordinator with an empty data directory, and spread replicas onto it",
		Args:  cobra.ExactArgs(2),
	}
	zone := command.Flags().String("zone", "", "its data centre; required if the other coordinators have zones")
	buildChange := func(_ context.Context, run adminaction.Invocation, request *pb.ChangeMembershipRequest) error {
		request.Change = &pb.ChangeMembershipRequest_Add_{
			Add: &pb.ChangeMembershipRequest_Add{Name: run.Arguments[0], Address: run.Arguments[1], Zone: *zone},
		}
		return nil
	}
	return bindMembershipChange(command, buildChange)
}

func newRemoveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "remove NAME",
		Short: "Move a coordinator's replicas to the others, then drop it",
		Args:  cobra.ExactArgs(1),
	}
	allowFewerReplicas := command.Flags().Bool("allow-fewer-replicas",
		false, "proceed even if fewer coordinators than replicas remain")
	buildChange := func(_ context.Context, run adminaction.Invocation, request *pb.ChangeMembershipRequest) error {
		request.Change = &pb.ChangeMembershipRequest_Remove_{
			Remove: &pb.ChangeMembershipRequest_Remove{Name: run.Arguments[0], AllowFewerReplicas: *allowFewerReplicas},
		}
		return nil
	}
	return bindMembershipChange(command, buildChange)
}

func newReplaceCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "replace OLD NEW HOST:PORT",
		Short: "Give the replicas of OLD to NEW; with equal names, change the address",
		Args:  cobra.ExactArgs(3),
	}
	zone := command.Flags().String("zone", "", "the data centre of NEW (default: that of OLD)")
	buildChange := func(ctx context.Context, run adminaction.Invocation, request *pb.ChangeMembershipRequest) error {
		request.Change = &pb.ChangeMembershipRequest_Replace_{Replace: &pb.ChangeMembershipRequest_Replace{
			OldName: run.Arguments[0], NewName: run.Arguments[1], Address: run.Arguments[2], Zone: *zone,
		}}
		// The leader cannot tell an unknown OLD from the retry of a replacement that has finished.
		report, err := fetchClusterReport(ctx, run.Router)
		if err != nil {
			return err
		}
		return report.checkMembers(run.Arguments[:1])
	}
	return bindMembershipChange(command, buildChange)
}

func newZonesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "set-zones NAME=ZONE...",
		Short: "Set the data centres of coordinators, and spread each group's replicas over them",
		Long: "Set the data centres of coordinators, and spread each group's replicas over them.\n\n" +
			"Either every coordinator has a zone or none has, so the first call names all. NAME= removes a zone.",
		Args: cobra.MinimumNArgs(1),
	}
	buildChange := func(_ context.Context, run adminaction.Invocation, request *pb.ChangeMembershipRequest) error {
		zones := map[string]string{}
		for _, argument := range run.Arguments {
			name, zone, found := strings.Cut(argument, "=")
			if _, isDuplicate := zones[name]; isDuplicate || !found {
				return fmt.Errorf("argument is %q, expected NAME=ZONE with a unique NAME", argument)
			}
			zones[name] = zone
		}
		request.Change = &pb.ChangeMembershipRequest_SetZones_{SetZones: &pb.ChangeMembershipRequest_SetZones{Zones: zones}}
		return nil
	}
	return bindMembershipChange(command, buildChange)
}

func newReplicasCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "set-replicas COUNT",
		Short: "Change the number of voting replicas per group",
		Args:  cobra.ExactArgs(1),
	}
	allowsSingleReplica := command.Flags().Bool("allow-single-replica",
		false, "accept a COUNT of 1, with which the loss of one disk loses data")
	buildChange := func(_ context.Context, run adminaction.Invocation, request *pb.ChangeMembershipRequest) error {
		replicaCount, err := parseReplicaCount(run.Arguments[0], *allowsSingleReplica)
		request.Change = &pb.ChangeMembershipRequest_ReplicaCount{ReplicaCount: replicaCount}
		return err
	}
	return bindMembershipChange(command, buildChange)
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
