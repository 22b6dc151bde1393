package coordinatoradmin

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/operator/cli"
	"github.com/nimbara/nimbara/internal/operator/cli/adminaction"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

type listing struct {
	ReplicaCount uint32           `json:"replica_count"`
	IsSettled    bool             `json:"settled"`
	Coordinators []coordinatorRow `json:"coordinators"`
	Groups       []groupRow       `json:"groups"`
}

type coordinatorRow struct {
	Name    string `json:"name"`
	Address string `json:"address"`
	Zone    string `json:"zone"`
	// State is "active", "recovering", "unfit", "probation", "leaving" or "down".
	State          string `json:"state"`
	VoterCount     int    `json:"voting_replicas"`
	LedCount       int    `json:"groups_led"`
	FeatureVersion uint32 `json:"feature_version,omitempty"`
	IsSafeToStop   bool   `json:"safe_to_stop"`
	// IsReplaced reports that other coordinators have taken over all its votes until it recovers.
	IsReplaced bool   `json:"replaced"`
	WaitReason string `json:"wait_reason,omitempty"`
	// Problems has the cause and the description of each alert of the coordinator.
	Problems []*pb.Problem `json:"problems,omitempty"`
}

type groupRow struct {
	Name         string   `json:"name"`
	Leader       string   `json:"leader"`
	Term         uint64   `json:"term"`
	AppliedIndex uint64   `json:"applied_index"`
	Voters       []string `json:"voters"`
	ActiveVoters []string `json:"active_voters"`
	Learners     []string `json:"learners,omitempty"`
	WaitReason   string   `json:"wait_reason,omitempty"`
}

func newListCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "list",
		Short: "List the coordinators, their replicas and what they wait for",
		Args:  cobra.NoArgs,
	}
	showsGroups := command.Flags().Bool("groups", false, "also list each Raft group; --json always does")
	return adminaction.Bind(command, func(ctx context.Context, run adminaction.Invocation) (listing, error) {
		current, err := fetchClusterReport(ctx, run.Router)
		if err != nil {
			return listing{}, err
		}
		return buildListing(current), nil
	}, func(output io.Writer, result listing) {
		writeCoordinators(output, result.Coordinators)
		if *showsGroups {
			writeGroups(output, result.Groups)
		}
	})
}

func buildListing(current clusterReport) listing {
	result := listing{ReplicaCount: current.membership.ReplicaCount, IsSettled: current.checkSettled() == nil}
	for _, member := range current.membership.Members {
		result.Coordinators = append(result.Coordinators, buildCoordinatorRow(current, member))
	}
	for id, group := range current.groups {
		result.Groups = append(result.Groups, groupRow{
			Name:         ids.GroupID(id).String(),
			Leader:       group.Leader,
			Term:         group.Term,
			AppliedIndex: group.AppliedIndex,
			Voters:       append([]string{}, group.Voters...),
			ActiveVoters: current.listActiveVoters(id),
			Learners:     group.Learners,
			WaitReason:   group.WaitReason,
		})
	}
	return result
}

func buildCoordinatorRow(current clusterReport, member *pb.Member) coordinatorRow {
	row := coordinatorRow{
		Name:         member.Name,
		Address:      member.Address,
		Zone:         member.Zone,
		IsSafeToStop: current.checkSafeToStop([]string{member.Name}) == nil,
	}
	report := current.reports[member.Name]
	if report != nil {
		row.FeatureVersion = report.FeatureVersion
		row.WaitReason = findWaitReason(report)
		row.Problems = report.Problems
	}
	switch {
	case member.IsLeaving:
		row.State = "leaving"
	case report == nil:
		row.State = "down"
	case report.Fitness == pb.FitnessState_FITNESS_STATE_UNFIT:
		row.State = "unfit"
	case report.Fitness == pb.FitnessState_FITNESS_STATE_PROBATION:
		row.State = "probation"
	case row.WaitReason != "":
		row.State = "recovering"
	default:
		row.State = "active"
	}
	for _, group := range current.groups {
		if slices.Contains(group.Voters, member.Name) {
			row.VoterCount++
		}
		if group.Leader == member.Name {
			row.LedCount++
		}
	}
	row.IsReplaced = member.IsFailed && row.VoterCount == 0
	return row
}

func writeCoordinators(output io.Writer, rows []coordinatorRow) {
	cli.WriteRow(output, "COORDINATOR", "ADDRESS", "STATE", "VOTES IN", "LEADS", "SAFE TO STOP", "ZONE", "WAITING FOR")
	for _, row := range rows {
		if row.IsReplaced {
			row.State += ", replaced"
		}
		safety := "no"
		if row.IsSafeToStop {
			safety = "yes"
		}
		cli.WriteRow(
			output, row.Name, row.Address, row.State, row.VoterCount, row.LedCount, safety,
			cmp.Or(row.Zone, "-"), cmp.Or(row.WaitReason, "-"),
		)
	}
	for _, row := range rows {
		for _, problem := range row.Problems {
			cli.WriteRow(output, fmt.Sprintf("%s (%s): %s", row.Name, problem.Cause, problem.Detail))
		}
	}
}

func writeGroups(output io.Writer, rows []groupRow) {
	cli.WriteRow(output, "\nGROUP", "LEADER", "TERM", "APPLIED", "ACTIVE VOTERS", "VOTERS", "LEARNERS")
	for _, row := range rows {
		cli.WriteRow(output, row.Name, cmp.Or(row.Leader, "-"), row.Term, row.AppliedIndex, len(row.ActiveVoters),
			cmp.Or(strings.Join(row.Voters, ","), "-"), cmp.Or(strings.Join(row.Learners, ","), "-"))
	}
}
