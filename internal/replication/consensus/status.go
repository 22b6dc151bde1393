package consensus

import (
	"fmt"
	"slices"
	"strings"

	"go.etcd.io/raft/v3"

	"github.com/nimbara/nimbara/internal/ids"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

// GroupStatus is a node's knowledge of one group.
type GroupStatus struct {
	Leader                        string
	State                         pb.ReplicaState
	WaitReason                    string
	ReplicaID, Term, AppliedIndex uint64
	FeatureVersion                uint32
	Voters, Learners              []string
	// ActiveVoters are the voters that are reachable and have recovered.
	ActiveVoters []string
	// IsSettled reports that the group has a leader and exactly its intended replicas.
	IsSettled bool
}

// IsReachable reports whether member is the local node or was heard from recently.
func (n *Node) IsReachable(member string) bool { return member == n.name || n.getGossip(member) != nil }

// GetGroupStatus returns the status of group id.
func (n *Node) GetGroupStatus(id ids.GroupID) GroupStatus {
	g := n.groups[id]
	status := GroupStatus{
		Leader: g.findLeader(), State: g.getState(), ReplicaID: g.replicaID, Term: g.term,
		AppliedIndex: g.applied.GetIndex(), FeatureVersion: g.applied.GetFeatureVersion(),
	}
	if status.Leader != "" && g.leaderID == raft.None {
		status.Term = g.announcement.report.Term
	}
	configuration := g.getKnownConfiguration()
	status.Voters, status.Learners = listMembers(configuration)
	status.IsSettled = status.Leader != "" && n.membership != nil
	for _, replica := range configuration.GetReplicas() {
		if replica.IsVoter && g.isActive(replica) {
			status.ActiveVoters = append(status.ActiveVoters, replica.Member)
		}
		if role := g.getIntendedRole(replica.Member); role == roleNone || replica.IsVoter != (role == roleVoter) {
			status.IsSettled = false
		}
	}
	for _, member := range n.membership.GetMembers() {
		if g.getIntendedRole(member.Name) != roleNone && !hasMember(configuration, member.Name) {
			status.IsSettled = false
		}
	}
	status.WaitReason = g.explainWait(status)
	return status
}

func (g *group) getKnownConfiguration() *pb.Configuration {
	if announced := g.announcement.report.GetConfiguration(); isNewerConfiguration(announced, g.applied.GetConfiguration()) {
		return announced
	}
	return g.applied.GetConfiguration()
}

func (g *group) isActive(replica *pb.Replica) bool {
	replicaID, state := g.replicaID, g.getState()
	if replica.Member != g.node.name {
		report := g.node.getReport(replica.Member, g.id)
		replicaID, state = report.GetReplicaId(), report.GetState()
	}
	return replicaID == replica.Id && state != pb.ReplicaState_REPLICA_STATE_PASSIVE
}

func (g *group) explainWait(status GroupStatus) string {
	switch {
	case g.installation != nil:
		return "installing a snapshot"
	case g.node.membership == nil:
		return "the data directory is empty; waiting to be contacted by a member of the cluster"
	case g.replicaID == 0 && status.Leader != "" && g.getIntendedRole(g.node.name) != roleNone:
		return "waiting for a snapshot from " + status.Leader
	case g.recovery != nil && status.Leader != "":
		return "restarted; catching up from " + status.Leader
	case status.Leader != "":
		return ""
	case g.recovery != nil && g.recovery.phase != phasePolled:
		if members := g.listUnanswered(g.getPolledConfiguration(), g.recovery.replies); len(members) > 0 {
			return "restarted without a leader; waiting for a poll reply from " + strings.Join(members, ", ")
		}
	}
	if len(status.Voters) == 0 {
		return "no leader is known"
	}
	var missing []string
	for _, replica := range g.getKnownConfiguration().Replicas {
		if replica.IsVoter && !slices.Contains(status.ActiveVoters, replica.Member) {
			missing = append(missing, replica.Member)
		}
	}
	if len(missing) == 0 {
		return "election in progress"
	}
	return fmt.Sprintf("no leader; %d of %d voters are unreachable, empty or recovering: %s", len(missing), len(status.Voters), strings.Join(missing, ", "))
}
