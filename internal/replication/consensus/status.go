package consensus

import (
	"fmt"
	"slices"
	"strings"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/ids"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

// firstResponseTicks is the time in which every working follower has answered a new leader.
const firstResponseTicks = 3

// IsReachable reports whether member is the local node or has sent gossip recently.
func (n *Node) IsReachable(member string) bool { return member == n.name || n.getGossip(member) != nil }

// GetLeader returns the member that is believed to lead group id, and its term. Without
// such a member, the term is that of the local replica.
func (n *Node) GetLeader(id ids.GroupID) (leader string, term uint64) {
	g := n.groups[id]
	leader = g.findLeader()
	if leader != "" && g.leaderID == raft.None {
		return leader, g.announcement.report.Term
	}
	return leader, g.term
}

// GetGroupStatus returns the node's knowledge of group id.
func (n *Node) GetGroupStatus(id ids.GroupID) *pb.GroupStatus {
	g := n.groups[id]
	leader, term := n.GetLeader(id)
	configuration := g.getKnownConfiguration()
	local := findReplica(configuration, g.replicaID)
	status := &pb.GroupStatus{
		Leader: leader, Term: term, State: g.getState(), WaitReason: g.explainWait(leader), ReplicaId: g.replicaID,
		AppliedIndex: g.applied.GetIndex(), IsActiveVoter: local.GetIsVoter() && g.isActive(local),
		FeatureVersion: g.applied.GetFeatureVersion(),
		IsSettled:      leader != "" && g.isAsIntended(configuration) && len(g.listSubstitutions()) == 0,
	}
	status.Voters, status.Learners = listMembers(configuration)
	if g.replicaID != 0 && g.applied != nil {
		status.LogEnd = &pb.ViewPosition{
			Group: uint32(id), ClusterId: g.applied.ClusterId, RecoveryEpoch: g.applied.Configuration.GetEpoch(), Index: g.log.getLast().index,
		}
	}
	if g.role == raft.StateLeader {
		status.LaggingMembers = g.listLaggingMembers()
	}
	return status
}

// ListCurrentVoters returns the voters of group id that have recovered and that its leader sees as current.
// If another member leads, the result is as old as that member's gossip.
func (n *Node) ListCurrentVoters(id ids.GroupID) (members []string) {
	g := n.groups[id]
	lagging := g.listLaggingMembers()
	for _, replica := range g.getKnownConfiguration().GetReplicas() {
		if replica.IsVoter && g.isWorking(replica, lagging) {
			members = append(members, replica.Member)
		}
	}
	return members
}

// isWorking reports whether replica has recovered and acknowledges entries. Every claim about a quorum, and every
// plan that needs one, counts only such replicas. laggingMembers is the result of listLaggingMembers.
func (g *group) isWorking(replica *pb.Replica, laggingMembers []string) bool {
	known := g.node.peers[replica.Member]
	isSuspected := known != nil && known.isSuspected
	return g.isActive(replica) && !isSuspected && !slices.Contains(laggingMembers, replica.Member)
}

// listLaggingMembers returns the members that lack the entry at getRequiredIndex. Until the followers of a new leader
// can have answered, the report of the previous one stands if it is recent.
func (g *group) listLaggingMembers() []string {
	isNewLeader := g.leadership == nil || g.node.tickCount-g.leadership.startTick < firstResponseTicks
	if g.role != raft.StateLeader || isNewLeader && g.hasRecentAnnouncement() {
		return g.announcement.report.GetLaggingMembers()
	}
	return g.findLaggingMembers(g.getProgress())
}

func (g *group) hasRecentAnnouncement() bool {
	return g.announcement.report != nil && g.node.tickCount-g.announcement.tick < gossipExpiryTicks
}

// findLaggingMembers is listLaggingMembers from the leader's own progress. Before its first commit, every member lags.
func (g *group) findLaggingMembers(progress map[uint64]tracker.Progress) (members []string) {
	for _, replica := range g.applied.Configuration.Replicas {
		if g.leadership == nil || progress[replica.Id].Match < g.getRequiredIndex() {
			members = append(members, replica.Member)
		}
	}
	return members
}

// getRequiredIndex returns the leader's commit index of one to two seconds ago. An idle group also appends an entry each
// second. If the next entry has awaited a quorum since then, that one is required, because members with hung disks still
// answer heartbeats. Each commit ends that condition, so a quorum of slow disks still changes its configuration.
func (g *group) getRequiredIndex() uint64 {
	sampledIndex := g.leadership.commitSamples[0]
	if g.commitIndex == sampledIndex && g.leadership.logEndSamples[0] > sampledIndex {
		return sampledIndex + 1
	}
	return sampledIndex
}

func (g *group) isAsIntended(configuration *pb.Configuration) bool {
	for _, replica := range configuration.GetReplicas() {
		role := g.getIntendedRole(replica.Member)
		if role == roleNone || replica.IsVoter != (role == roleVoter) || !g.isCreated(replica) {
			return false
		}
	}
	return g.node.membership != nil && !slices.ContainsFunc(g.node.membership.Members, func(member *pb.Member) bool {
		return g.getIntendedRole(member.Name) != roleNone && !hasMember(configuration, member.Name)
	})
}

// isCreated is false if the member of replica is known to lack it.
func (g *group) isCreated(replica *pb.Replica) bool {
	report := g.node.getReport(replica.Member, g.id)
	return report == nil || report.ReplicaId == replica.Id
}

func (g *group) getKnownConfiguration() *pb.Configuration {
	announced := g.announcement.report.GetConfiguration()
	if isNewerConfiguration(announced, g.applied.GetConfiguration()) {
		return announced
	}
	return g.applied.GetConfiguration()
}

func (g *group) isActive(replica *pb.Replica) bool {
	replicaID, state := g.replicaID, g.getState()
	if replica.Member != g.node.name {
		report := g.node.getReport(replica.Member, g.id)
		replicaID = report.GetReplicaId()
		state = report.GetState()
	}
	return replicaID == replica.Id && state != pb.ReplicaState_REPLICA_STATE_PASSIVE
}

func (g *group) explainWait(leader string) string {
	for _, member := range g.node.peerNames {
		if gossip := g.node.getGossip(member); gossip != nil && g.recovery != nil {
			if err := feature.CheckProgram("coordinator "+member, gossip.FeatureVersion); err != nil {
				return err.Error()
			}
		}
	}
	switch {
	case g.installation != nil:
		return "installing a snapshot"
	case g.node.membership == nil:
		return "the data directory is empty; waiting to be contacted by a member of the cluster"
	case g.replicaID == 0 && leader != "" && g.getIntendedRole(g.node.name) != roleNone:
		return "waiting for a snapshot from " + leader
	case g.replicaID == 0 && g.id == ids.ControlGroup && FindMember(g.node.membership, g.node.name).GetIsFailed():
		return "other coordinators have taken over its replicas; they return once it has stayed connected"
	case g.supersededBy != "":
		return g.supersededBy + " has a later history; waiting for a snapshot from its leader"
	case g.recovery != nil && leader != "":
		return "restarted; catching up from " + leader
	case leader != "":
		return ""
	case g.getOverrideEpoch() != 0:
		if members := g.listUnjoined(g.getPolledConfiguration(), g.recovery.replies); len(members) > 0 {
			return "the override is waiting for " + strings.Join(members, ", ")
		}
	case g.recovery != nil && g.recovery.phase != phasePolled:
		if members := g.listUnanswered(g.getPolledConfiguration(), g.recovery.replies); len(members) > 0 {
			return "restarted without a leader; waiting for a poll reply from " + strings.Join(members, ", ")
		}
	}
	configuration := g.getKnownConfiguration()
	if configuration == nil {
		return "no leader is known"
	}
	var missing []string
	for _, replica := range configuration.Replicas {
		if replica.IsVoter && !g.isActive(replica) {
			missing = append(missing, replica.Member)
		}
	}
	if len(missing) == 0 {
		return "election in progress"
	}
	return fmt.Sprintf("this replica lacks contact with a leader; an election needs %d voters, "+
		"and these are unreachable from it, empty or recovering: %s",
		countVoters(configuration)/2+1, strings.Join(missing, ", "))
}
