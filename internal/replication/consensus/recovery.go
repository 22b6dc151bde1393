package consensus

import (
	"maps"
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/nimbara/nimbara/internal/model/ids"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

const (
	// pollTicks is the interval at which a recovering replica repeats its poll.
	pollTicks = 2
	// contactTicks is how long a node that knows no other member waits after its start. If its disk is older
	// than their addition, they reach it in that time, also while TCP retransmits their first packets.
	contactTicks = 25
)

// recoveryPhase is the progress of a restarted replica. A disk cannot reveal its
// own rollback, so the replica assumes that it has lost votes and entries.
type recoveryPhase int

const (
	// phaseSilent exchanges no Raft messages.
	phaseSilent recoveryPhase = iota
	// phaseGranted follows a leader's Grant. The replica accepts entries, and
	// neither votes nor campaigns until it has applied recovery.grantIndex.
	phaseGranted
	// phasePolled follows a complete poll. The replica supports only candidates,
	// itself included, whose log reaches recovery.bestLog.
	phasePolled
)

type recovery struct {
	phase recoveryPhase
	// nonce distinguishes the replies to this restart from delayed ones.
	nonce      uint64
	grantIndex uint64
	bestLog    position
	// lostEntriesTerm is the newest term whose Grant revealed lost entries.
	lostEntriesTerm uint64

	// A poll is complete when every member has answered two consecutive rounds. The
	// first proves that the leaders from before the restart are gone, so the second
	// sees everything that they committed.
	round           uint64
	replies         map[string]*pb.PollReply
	previousReplies map[string]*pb.PollReply
	// override is set, in phaseSilent, once the replica has joined one.
	override *override
}

func (g *group) newRecovery(phase recoveryPhase) *recovery {
	return &recovery{phase: phase, nonce: g.node.random.Uint64(), replies: map[string]*pb.PollReply{}}
}

func (g *group) becomePassive() {
	g.stopRaft()
	g.isCurrent = false
	g.recovery = g.newRecovery(phaseSilent)
	g.sendPolls()
}

// maySupport reports whether the replica may vote for a candidate with lastEntry.
func (g *group) maySupport(lastEntry position) bool {
	r := g.recovery
	return r == nil || r.phase == phasePolled && lastEntry.compare(r.bestLog) >= 0
}

func (g *group) tickRecovery() {
	g.expireOverride()
	g.checkCaughtUp()
	if g.recovery != nil && g.installation == nil && g.node.tickCount%pollTicks == 0 {
		g.sendPolls()
		g.evaluatePoll()
	}
}

func (g *group) checkCaughtUp() {
	r := g.recovery
	if r == nil || g.installation != nil {
		return
	}
	isGrantApplied := r.phase == phaseGranted && g.applied.Index >= r.grantIndex
	// An entry of the current term proves that a leader has brought the log up to date.
	isLeaderFollowed := r.phase == phasePolled && g.leaderID != raft.None && g.applied.Term == g.term &&
		g.maySupport(g.synced)
	if isGrantApplied || isLeaderFollowed {
		g.recovery = nil
		g.logger.Info("replica recovered", "applied_index", g.applied.Index)
	}
}

func (g *group) sendSignal(member string, signal *pb.Signal) {
	g.node.environment.Send(member, Message{Group: g.id, Signal: signal})
}

func (g *group) sendPolls() {
	r := g.recovery
	if g.leaderID != raft.None {
		return
	}
	poll := &pb.Signal{Kind: &pb.Signal_Poll{Poll: &pb.Poll{
		Nonce: r.nonce, Round: r.round, ReplicaId: g.getUsableReplicaID(), NeedsGrant: r.phase == phaseSilent,
		OverrideEpoch: g.getOverrideEpoch(),
	}}}
	for _, member := range g.node.peerNames {
		g.sendSignal(member, poll)
	}
}

func (g *group) describeLog() *pb.PollReply {
	reply := &pb.PollReply{
		ReplicaId: g.replicaID, LastIndex: g.synced.index, LastTerm: g.synced.term, Term: g.term, Epoch: g.epoch,
		IsLeader: g.role == raft.StateLeader, Configuration: g.getCommittedConfiguration(),
		IsAuthoritative: g.isAuthoritative(),
	}
	if len(g.pendingWrites) == 0 {
		reply.OverrideEpoch = g.getOverrideEpoch()
	}
	if reply.OverrideEpoch != 0 {
		reply.LaterConfigurations = g.listConfigurations(g.commitIndex, g.log.getLast().index)
	}
	if g.supersededBy != "" {
		reply.LastIndex = 0
		reply.LastTerm = 0
	}
	return reply
}

func (g *group) receivePoll(member string, poll *pb.Poll) {
	if g.installation != nil {
		return
	}
	g.processReady()
	g.joinOverride(poll.OverrideEpoch)
	reply := g.describeLog()
	reply.Nonce = poll.Nonce
	reply.Round = poll.Round
	g.sendSignal(member, &pb.Signal{Kind: &pb.Signal_PollReply{PollReply: reply}})
	if poll.NeedsGrant && g.leadership != nil {
		g.admitRestart(member, poll)
	}
}

func (g *group) receivePollReply(member string, reply *pb.PollReply) {
	g.observeHistory(member, reply.Configuration.GetEpoch(), reply.Configuration.GetIndex())
	if r := g.recovery; r != nil && reply.Nonce == r.nonce && reply.Round == r.round {
		r.replies[member] = reply
		g.evaluatePoll()
	}
}

// getPolledConfiguration returns the newest configuration known after the replies.
func (g *group) getPolledConfiguration() *pb.Configuration {
	newest := g.getCommittedConfiguration()
	for _, member := range slices.Sorted(maps.Keys(g.recovery.replies)) {
		if candidate := g.recovery.replies[member].Configuration; isNewerConfiguration(candidate, newest) {
			newest = candidate
		}
	}
	return newest
}

// listOtherMembers returns the members of configuration and additional, without the local one.
func (g *group) listOtherMembers(configuration *pb.Configuration, additional []string) []string {
	voters, learners := listMembers(configuration)
	return g.node.sortPeerNames(slices.Concat(voters, learners, additional))
}

// listPolledMembers returns the members that must answer a poll. Learners are included because one
// may have been promoted since.
//
// A member outside configuration may have a later history: one that an override excluded can have
// continued by another override, and the disk of a sole voter can predate the group's growth. Neither has
// happened if a replica is still active, because that has run since the last complete poll.
//
// An excluded member whose removal the local disk has recorded has not become a voter after that disk's state.
func (g *group) listPolledMembers(configuration *pb.Configuration) []string {
	isIgnored := func(member string) bool {
		return g.node.isOutdated(member) ||
			slices.Contains(configuration.AbsentMembers, member) && g.node.isLeavingSinceStart(member)
	}
	switch {
	case slices.ContainsFunc(configuration.Replicas, g.isActive):
		return g.listOtherMembers(configuration, nil)
	case g.isSoleVoter(configuration):
		return g.listOtherMembers(configuration, slices.DeleteFunc(g.node.listMemberNames(), isIgnored))
	default:
		isUnneeded := func(member string) bool { return !g.mayGetReplica(member) || isIgnored(member) }
		absentMembers := slices.Clone(configuration.AbsentMembers)
		// A configuration from below feature.Version3 does not list the member whose lost replica it has removed.
		assignedVoters := g.node.getAssignedVoters(g.id)
		if countVoters(configuration) < len(assignedVoters) && mayHaveRemovedReplica(configuration) {
			absentMembers = append(absentMembers, assignedVoters...)
		}
		return g.listOtherMembers(configuration, slices.DeleteFunc(absentMembers, isUnneeded))
	}
}

// mayHaveRemovedReplica is false if configuration still has every replica ID that its group has issued.
func mayHaveRemovedReplica(configuration *pb.Configuration) bool {
	return configuration.NextReplicaId != uint64(len(configuration.Replicas))+1
}

// SetOutdatedMembers replaces the members that cannot answer polls, but have shown otherwise since the node's start
// that they have no later history. A poll waits for them only if they are in the group's configuration.
func (n *Node) SetOutdatedMembers(members []string) { n.outdatedMembers = members }

func (n *Node) isOutdated(member string) bool { return slices.Contains(n.outdatedMembers, member) }

func (n *Node) isLeavingSinceStart(member string) bool {
	return FindMember(n.storedMembership, member).GetIsLeaving() && FindMember(n.membership, member).GetIsLeaving()
}

// listUnanswered returns the polled members that have not answered, or that still
// lead: such a leader may count acknowledgements that were lost. A replica that has joined
// an override may be about to end the history.
func (g *group) listUnanswered(configuration *pb.Configuration, replies map[string]*pb.PollReply) []string {
	isSufficient := isPartialPollSufficient(configuration, replies)
	return slices.DeleteFunc(g.listPolledMembers(configuration), func(member string) bool {
		reply := replies[member]
		return (isSufficient || reply != nil && !reply.IsLeader) && reply.GetOverrideEpoch() == 0
	})
}

func (g *group) evaluatePoll() {
	r := g.recovery
	if g.installation != nil || len(g.pendingApplies) > 0 || g.leaderID != raft.None || g.supersededBy != "" {
		return
	}
	if r.override != nil {
		g.advanceOverride()
		return
	}
	if len(g.node.membership.GetMembers()) <= 1 && g.node.tickCount < contactTicks {
		return
	}
	configuration := g.getPolledConfiguration()
	isInConfiguration := configuration.Epoch == g.epoch && findReplica(configuration, g.replicaID) != nil
	if !isInConfiguration || len(g.listUnanswered(configuration, r.replies)) > 0 {
		return
	}
	replies := r.replies
	isComplete := r.previousReplies != nil && len(g.listUnanswered(configuration, r.previousReplies)) == 0
	r.round++
	r.replies = map[string]*pb.PollReply{}
	r.previousReplies = replies
	if isComplete {
		replies[g.node.name] = g.describeLog()
		g.completePoll(configuration, replies)
	} else if r.phase == phaseSilent {
		g.sendPolls()
	}
}

// completePoll is repeated until there is a leader, so that bestLog follows the
// members if the one that reported it loses its disk.
func (g *group) completePoll(configuration *pb.Configuration, replies map[string]*pb.PollReply) {
	r := g.recovery
	var highestTerm uint64
	bestLog := getPosition(configuration)
	for _, replica := range configuration.Replicas {
		reply := replies[replica.Member]
		highestTerm = max(highestTerm, reply.GetTerm())
		isVoter := replica.IsVoter && reply.GetReplicaId() == replica.Id && reply.Configuration.Epoch == g.epoch
		if isVoter && getLastEntry(reply).compare(bestLog) > 0 {
			bestLog = getLastEntry(reply)
		}
	}
	if configuration.AllowsPartialPoll {
		// A voter that has not answered may still lead, and count acknowledgements that the replica has lost.
		highestTerm++
	}
	r.phase = phasePolled
	r.bestLog = bestLog
	// The replica with the best log may not know yet that it was promoted.
	isCommitBehind := g.commitIndex < configuration.Index && g.log.contains(getPosition(configuration))
	if g.raft != nil && !isCommitBehind {
		return
	}
	g.stopRaft()
	if isCommitBehind {
		g.commitIndex = configuration.Index
	}
	g.startRaft(highestTerm)
	if g.isFirstCandidate() {
		g.election.remainingTicks = 1
	}
}

func getLastEntry(reply *pb.PollReply) position { return position{reply.LastTerm, reply.LastIndex} }

// isFirstCandidate spreads the leaders after a cold start without a timeout.
func (g *group) isFirstCandidate() bool {
	voters := g.node.getAssignedVoters(g.id)
	return len(voters) > 0 && voters[0] == g.node.name
}

func (n *Node) getAssignedVoters(id ids.GroupID) []string {
	if n.membership == nil {
		return nil
	}
	return n.intendedVoters[id]
}
