package coordinatoradmin

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/rpc/router"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

const (
	pollInterval = 200 * time.Millisecond
)

// clusterReport combines the coordinators' own reports. Each is used only for its sender,
// since its knowledge of the others may be a second old.
type clusterReport struct {
	// membership is the newest reported version.
	membership *pb.Membership
	// reports is keyed by name, and lacks the coordinators that did not answer.
	reports map[string]*pb.ReplicationStatus
	// groups is indexed by group. It holds the leader's report, or else that of the
	// most advanced replica with Leader cleared.
	groups []*pb.GroupStatus
}

func fetchClusterReport(ctx context.Context, coordinators *router.Router) (clusterReport, error) {
	topology, err := coordinators.GetTopology(ctx)
	if err != nil {
		return clusterReport{}, err
	}
	answers, err := admin.FetchCoordinatorStatuses(ctx, coordinators, topology.Coordinators)
	if len(answers) == 0 {
		return clusterReport{}, fmt.Errorf("no coordinator answered: %w", err)
	}
	return newClusterReport(answers), nil
}

func newClusterReport(answers []*pb.ReplicationStatus) clusterReport {
	result := clusterReport{membership: answers[0].Membership, reports: map[string]*pb.ReplicationStatus{}}
	for _, answer := range answers {
		result.reports[answer.Name] = answer
		if answer.Membership.Version > result.membership.Version {
			result.membership = answer.Membership
		}
	}
	for id := range answers[0].Groups {
		var leader *pb.GroupStatus
		advanced := answers[0].Groups[id]
		for _, answer := range answers {
			group := answer.Groups[id]
			if group.State == pb.ReplicaState_REPLICA_STATE_LEADER && group.Term >= leader.GetTerm() {
				leader = group
			}
			if group.AppliedIndex > advanced.AppliedIndex {
				advanced = group
			}
		}
		if leader == nil {
			leader = &pb.GroupStatus{
				Term:         advanced.Term,
				WaitReason:   advanced.WaitReason,
				AppliedIndex: advanced.AppliedIndex,
				Voters:       advanced.Voters,
				Learners:     advanced.Learners,
			}
		}
		result.groups = append(result.groups, leader)
	}
	return result
}

func (cluster clusterReport) checkMembers(names []string) error {
	for _, name := range names {
		if !slices.ContainsFunc(cluster.membership.Members, func(member *pb.Member) bool {
			return member.Name == name
		}) {
			return fmt.Errorf("coordinator %q is not a member", name)
		}
	}
	return nil
}

// listActiveVoters returns the voters of a group that answered and have recovered. If it has a leader,
// they must also follow a leader by their own account, and be current by the leader's.
func (cluster clusterReport) listActiveVoters(id int) []string {
	group := cluster.groups[id]
	return slices.DeleteFunc(append([]string{}, group.Voters...), func(name string) bool {
		report := cluster.reports[name]
		if report == nil || !report.Groups[id].IsActiveVoter {
			return true
		}
		return group.Leader != "" && (report.Groups[id].WaitReason != "" || slices.Contains(group.LaggingMembers, name))
	})
}

// countConnectedVoters returns the highest number of voters that one of them reaches, itself included.
func (cluster clusterReport) countConnectedVoters(voters []string) (highestCount int) {
	for _, candidate := range voters {
		connected := slices.DeleteFunc(slices.Clone(voters), func(name string) bool {
			return slices.Contains(cluster.reports[candidate].DisconnectedMembers, name)
		})
		highestCount = max(highestCount, len(connected))
	}
	return highestCount
}

func (cluster clusterReport) checkLeaders() error {
	for id, group := range cluster.groups {
		if group.Leader == "" {
			return fmt.Errorf("group %s has no leader: %s", ids.GroupID(id), group.WaitReason)
		}
	}
	return nil
}

// checkSafeToStop returns nil if every group keeps a quorum without names.
func (cluster clusterReport) checkSafeToStop(names []string) error {
	if err := cluster.checkLeaders(); err != nil {
		return err
	}
	for id, group := range cluster.groups {
		remaining := slices.DeleteFunc(cluster.listActiveVoters(id), func(name string) bool {
			return slices.Contains(names, name)
		})
		keptCount := cluster.countConnectedVoters(remaining)
		if quorumSize := len(group.Voters)/2 + 1; keptCount < quorumSize {
			return fmt.Errorf("group %s needs %d of its voters (%s), and would keep %d that are current and connected",
				ids.GroupID(id), quorumSize, strings.Join(group.Voters, ", "), keptCount)
		}
	}
	return nil
}

// checkSettled returns nil if every member runs and has exactly its intended
// replicas, all recovered.
func (cluster clusterReport) checkSettled() error {
	if err := cluster.checkLeaders(); err != nil {
		return err
	}
	for _, member := range cluster.membership.Members {
		switch report := cluster.reports[member.Name]; {
		case member.IsLeaving:
			return fmt.Errorf("coordinator %s is still leaving", member.Name)
		case report == nil:
			return fmt.Errorf("coordinator %s at %s does not answer", member.Name, member.Address)
		case report.Membership.Version != cluster.membership.Version:
			return fmt.Errorf("coordinator %s has not received the member list", member.Name)
		default:
			if reason := findWaitReason(report); reason != "" {
				return fmt.Errorf("coordinator %s: %s", member.Name, reason)
			}
		}
	}
	for id, group := range cluster.groups {
		if len(group.LaggingMembers) > 0 {
			return fmt.Errorf("the replicas of group %s on %s are behind its leader",
				ids.GroupID(id), strings.Join(group.LaggingMembers, ", "))
		}
		if !group.IsSettled || len(cluster.listActiveVoters(id)) != len(group.Voters) {
			return fmt.Errorf("the replicas of group %s are still moving", ids.GroupID(id))
		}
	}
	return nil
}

func findWaitReason(report *pb.ReplicationStatus) string {
	for id, group := range report.Groups {
		if group.WaitReason != "" {
			return fmt.Sprintf("%s: %s", ids.GroupID(id), group.WaitReason)
		}
	}
	return ""
}

// waitForReport fetches reports until check passes. When ctx ends, it returns the last
// error of check.
func waitForReport(ctx context.Context, coordinators *router.Router, check func(clusterReport) error) error {
	return poll.WaitUntil(ctx, pollInterval, func() error {
		report, err := fetchClusterReport(ctx, coordinators)
		if err != nil {
			return err
		}
		return check(report)
	})
}

// checkOverride returns nil if excluded names exactly the members that do not answer.
func (cluster clusterReport) checkOverride(excluded []string) error {
	if err := cluster.checkMembers(excluded); err != nil {
		return err
	}
	for _, member := range cluster.membership.Members {
		switch isAnswering, isExcluded := cluster.reports[member.Name] != nil, slices.Contains(excluded, member.Name); {
		case isAnswering && isExcluded:
			return fmt.Errorf("coordinator %s is running; stop it or do not exclude it", member.Name)
		case !isAnswering && !isExcluded:
			return fmt.Errorf("coordinator %s does not answer; start it or exclude it", member.Name)
		}
	}
	return nil
}
