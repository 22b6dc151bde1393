package consensus

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/ids"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

const (
	// gossipTicks is the period of gossip. A change of state is also sent at once.
	gossipTicks = 5
	// gossipExpiryTicks is the time without a response after which a peer is unreachable.
	gossipExpiryTicks = 15
	// deletionDelayTicks is how long a removed replica is kept. Until the other
	// voters know of the removal, they may need its vote.
	deletionDelayTicks = 30
)

type peer struct {
	gossip             *pb.Gossip
	lastGossipTick     int64
	reachableSinceTick int64
	// isSuspected is set from a call of SuspectMember until the next gossip.
	isSuspected bool
}

// announcement is the latest GroupReport of a group's leader.
type announcement struct {
	member string
	report *pb.GroupReport
	tick   int64
}

// gossipState is what a group knows from the other members.
type gossipState struct {
	announcement announcement
	// deletionTick is set once a leader has announced the removal of the replica.
	deletionTick int64
	senders      senderTable

	isCurrent   bool
	currentAsOf time.Duration
	// A leader had committed targetIndex at targetElapsed. Zero means no target.
	targetIndex   uint64
	targetElapsed time.Duration
}

func (n *Node) sendGossip() {
	reports := make([]*pb.GroupReport, len(n.groups))
	for id, g := range n.groups {
		reports[id] = g.buildReport()
	}
	n.gossipSequence++
	declinesLeadership := n.isDraining || slices.ContainsFunc(n.groups, (*group).isDiskBehind)
	replacesUnfitLeader := !n.isDraining && !slices.ContainsFunc(n.groups, (*group).isDiskHung)
	fitnessReports := n.buildFitnessReports()
	failureReport := n.buildFailureReport()
	diskStallTicks := n.getDiskStallTicks(n.name)
	for _, member := range n.peerNames {
		gossip := &pb.Gossip{
			Incarnation: n.incarnation, Sequence: n.gossipSequence, FeatureVersion: n.featureVersion,
			DeclinesLeadership: declinesLeadership, MembershipVersion: n.membership.GetVersion(), Groups: reports,
			Fitness: fitnessReports[member], ReplacesUnfitLeader: replacesUnfitLeader,
			Failures: failureReport, IsLowOnSpace: n.isLowOnSpace, DiskStallTicks: diskStallTicks,
		}
		if n.getGossip(member).GetMembershipVersion() < gossip.MembershipVersion {
			gossip.Membership = n.membership
		}
		n.environment.Send(member, Message{Signal: &pb.Signal{Kind: &pb.Signal_Gossip{Gossip: gossip}}})
	}
}

func (g *group) buildReport() *pb.GroupReport {
	report := &pb.GroupReport{ReplicaId: g.getUsableReplicaID(), State: g.getState()}
	if report.ReplicaId != 0 {
		committed := g.getCommittedConfiguration()
		report.ConfigurationEpoch = committed.Epoch
		report.ConfigurationIndex = committed.Index
	}
	if g.recovery != nil && g.recovery.phase == phaseSilent {
		report.LostEntriesTerm = g.recovery.lostEntriesTerm
	}
	if g.role == raft.StateLeader {
		report.RequestRate = float32(g.requestRate)
	}
	if g.leadership != nil {
		g.replicatedIndex = g.commitIndex
		for _, progress := range g.getProgress() {
			g.replicatedIndex = min(g.replicatedIndex, max(progress.Match, progress.PendingSnapshot))
		}
		report.Term = g.term
		report.LaggingMembers = g.listLaggingMembers()
		report.CommitIndex = g.commitIndex
		report.ReplicatedIndex = g.replicatedIndex
		report.Configuration = g.applied.Configuration
	}
	return report
}

func (n *Node) receiveGossip(member string, gossip *pb.Gossip) {
	if len(gossip.Groups) != len(n.groups) {
		return
	}
	known := n.peers[member]
	isSameProcess := known != nil && known.gossip.Incarnation == gossip.Incarnation
	if isSameProcess && gossip.Sequence <= known.gossip.Sequence {
		return
	}
	if !isSameProcess || n.getGossip(member) == nil {
		known = &peer{gossip: gossip, lastGossipTick: n.tickCount, reachableSinceTick: n.tickCount}
		n.peers[member] = known
		n.isGossipDue = true
		n.reopenLink(member, !isSameProcess)
		if err := feature.CheckProgram("coordinator "+member, gossip.FeatureVersion); err != nil {
			n.logger.Error("refusing a coordinator", "error", err)
		}
	}
	known.gossip = gossip
	known.lastGossipTick = n.tickCount
	known.isSuspected = false
	n.adoptMembership(gossip.Membership)
	for id, report := range gossip.Groups {
		n.groups[id].receiveReport(member, report)
	}
}

// getGossip returns the latest gossip of member, or nil if it is unreachable or local.
func (n *Node) getGossip(member string) *pb.Gossip {
	if known := n.peers[member]; known != nil && n.tickCount-known.lastGossipTick < gossipExpiryTicks {
		return known.gossip
	}
	return nil
}

func (n *Node) getReport(member string, id ids.GroupID) *pb.GroupReport {
	if gossip := n.getGossip(member); gossip != nil {
		return gossip.Groups[id]
	}
	return nil
}

// getCommonFeatureVersion returns the highest version that every member supports. While one of them is
// unreachable, that is the version of the control group, which an override raises without the excluded members.
// It is at least feature.Minimum, because the messages of a member below that version are refused.
func (n *Node) getCommonFeatureVersion() uint32 {
	if n.membership == nil {
		return feature.Minimum
	}
	version := n.featureVersion
	for _, member := range n.membership.Members {
		if member.Name != n.name && !n.isExcluded(member.Name) {
			version = min(version, n.getGossip(member.Name).GetFeatureVersion())
		}
	}
	return max(version, n.groups[ids.ControlGroup].applied.GetFeatureVersion(), feature.Minimum)
}

// isUnsupported reports whether the latest gossip of member is that of a program below feature.Minimum.
// Only its gossip is accepted, so that it still counts as running and no override excludes it.
func (n *Node) isUnsupported(member string) bool {
	known := n.peers[member]
	return known != nil && known.gossip.FeatureVersion < feature.Minimum
}

func (g *group) receiveReport(member string, report *pb.GroupReport) {
	g.observeHistory(member, report.ConfigurationEpoch, report.ConfigurationIndex)
	previous := g.announcement
	if report.Configuration == nil {
		if previous.member == member {
			g.announcement.member = ""
			g.markChanged()
		}
		return
	}
	g.observeHistory(member, report.Configuration.Epoch, report.Configuration.Index)
	isOlder := cmp.Or(
		compareConfigurations(report.Configuration, previous.report.GetConfiguration()),
		cmp.Compare(report.Term, previous.report.GetTerm())) < 0
	if isOlder || report.Configuration.Epoch < g.epoch {
		return
	}
	g.announcement = announcement{member: member, report: report, tick: g.node.tickCount}
	g.requestRate = load(report.RequestRate)
	g.markChanged()
	switch {
	case g.replicaID == 0 || g.installation != nil:
	case findReplica(report.Configuration, g.replicaID) != nil:
		g.replicatedIndex = report.ReplicatedIndex
		if g.targetIndex == 0 && report.Term >= g.term {
			g.targetIndex, g.targetElapsed = report.CommitIndex, g.node.environment.GetElapsed()
		}
	case !isNewerConfiguration(g.applied.Configuration, report.Configuration):
		if g.deletionTick == 0 {
			g.deletionTick = g.node.tickCount + deletionDelayTicks
		} else if g.node.tickCount >= g.deletionTick {
			g.deleteReplica(report.Configuration)
		}
	}
}

// findLeader returns the member that is believed to lead, or an empty string.
func (g *group) findLeader() string {
	if g.leaderID != raft.None {
		return g.findMember(g.leaderID)
	}
	isTracking := g.raft != nil && g.recovery == nil &&
		findReplica(g.announcement.report.GetConfiguration(), g.replicaID) != nil
	if isTracking && g.announcement.report.Term < g.term || g.node.tickCount-g.announcement.tick >= electionTicks {
		return ""
	}
	return g.announcement.member
}

func (g *group) getState() pb.ReplicaState {
	switch {
	case g.replicaID == 0:
		return pb.ReplicaState_REPLICA_STATE_ABSENT
	case g.raft == nil || g.recovery != nil:
		return pb.ReplicaState_REPLICA_STATE_PASSIVE
	case g.role == raft.StateLeader:
		return pb.ReplicaState_REPLICA_STATE_LEADER
	case g.role != raft.StateFollower:
		return pb.ReplicaState_REPLICA_STATE_CANDIDATE
	case findReplica(g.applied.Configuration, g.replicaID).GetIsVoter():
		return pb.ReplicaState_REPLICA_STATE_FOLLOWER
	default:
		return pb.ReplicaState_REPLICA_STATE_LEARNER
	}
}

func (g *group) publishView() {
	if g.targetIndex != 0 && g.raft != nil && g.recovery == nil && g.applied.Index >= g.targetIndex {
		g.isCurrent, g.currentAsOf, g.targetIndex = true, max(g.currentAsOf, g.targetElapsed), 0
	}
	view := View{Leader: g.findLeader(), IsCurrent: g.isCurrent, CurrentAsOf: g.currentAsOf}
	if g.isServing() {
		view.LeaderTerm = g.leadership.term
	}
	if view != g.view {
		g.view = view
		g.node.environment.Publish(g.id, view)
	}
	if state := g.getState(); state != g.reportedState {
		g.reportedState = state
		g.node.isGossipDue = true
		if g.role == raft.StateCandidate || g.role == raft.StateLeader {
			g.node.acceptsLoadTick = g.node.tickCount + loadPauseTicks
		}
	}
}
