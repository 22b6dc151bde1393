package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// The group runs its own election timer and ticks Raft only on a leader, because
// Raft's timer draws from crypto/rand and varies by a factor of two.
const (
	// leaderLeaseTicks is the time without a response after which a follower answers pre-votes. It
	// is below electionTicks so that the first campaign succeeds. Reads never
	// depend on it.
	leaderLeaseTicks = 8
	// The followers of a silent leader campaign in turn: the first after electionTicks,
	// and the others at intervals of successionTicks. Random timeouts in so narrow a
	// range split the vote too often.
	electionTicks   = 10
	successionTicks = 2
	// electionJitterTicks bounds the random part of all other election timeouts.
	electionJitterTicks = 4
	// campaignRetryTicks is the shortest interval between campaigns.
	campaignRetryTicks = 2
	// maxCampaignBackoff limits the doubling of the interval after failed elections.
	maxCampaignBackoff = 4
	// checkQuorumTicks is the period in which a leader must hear from a quorum, and
	// the timeout of a leadership transfer.
	checkQuorumTicks = 15
	// proposalGraceTicks is how long a former leader waits for the outcome of its
	// proposals. After a transfer they are nearly always committed.
	proposalGraceTicks = 3
)

type electionTimer struct {
	silentTicks    int
	remainingTicks int
	// electionCount counts the elections joined since the last contact with a leader.
	electionCount int
	// campaignTerm is the last term in which the replica requested votes.
	campaignTerm uint64
	suspicion    suspicion
}

func (g *group) resetElectionTimer() {
	g.election = electionTimer{remainingTicks: electionTicks + g.node.random.IntN(electionJitterTicks)}
}

// awaitElection gives an election in progress time to finish, and more time after
// each failure, so that slow disks or links cannot prevent every election.
func (g *group) awaitElection() {
	g.election.electionCount = min(g.election.electionCount+1, maxCampaignBackoff)
	ticks := campaignRetryTicks << g.election.electionCount
	// The requests wait for the candidate's disk, and the responses for those of the voters.
	syncTicks := int(getElectionSyncTicks(max(g.node.syncLatency.GetLatency(), g.getQuorumSyncLatency())))
	g.election.remainingTicks = ticks + g.node.random.IntN(ticks) + syncTicks
}

// getElectionSyncTicks returns how long a message of an election may wait for a disk with syncLatency.
func getElectionSyncTicks(syncLatency time.Duration) int64 {
	return 2 * min(int64(syncLatency/TickInterval), stepDownTicks)
}

// recordContact is called with each message that was passed to Raft.
func (g *group) recordContact(message *raftpb.Message) {
	kind := message.GetType()
	if (kind == raftpb.MsgApp || kind == raftpb.MsgHeartbeat) && message.GetTerm() >= g.term {
		g.resetElectionTimer()
	}
}

// recordResponse is called with each Raft message that leaves the replica.
func (g *group) recordResponse(message *raftpb.Message) {
	switch kind := message.GetType(); {
	case message.GetReject():
	case kind == raftpb.MsgTimeoutNow:
		g.awaitSuccessor(g.findMember(message.GetTo()))
	case kind == raftpb.MsgVoteResp:
		g.awaitElection()
	case kind == raftpb.MsgPreVoteResp && !g.node.ignoresProbes(g.findMember(message.GetTo())):
		// Competing with the candidate would split the vote. One that receives nothing asks again and again.
		g.election.remainingTicks = max(
			g.election.remainingTicks, campaignRetryTicks+g.node.random.IntN(electionJitterTicks),
		)
	case kind == raftpb.MsgVote && g.election.campaignTerm != message.GetTerm():
		g.election.campaignTerm = message.GetTerm()
		g.awaitElection()
	}
}

func (g *group) tickElection() {
	if len(g.proposals) > 0 && g.node.tickCount-g.leadershipEndTick >= proposalGraceTicks {
		g.failProposals()
	}
	g.election.silentTicks++
	if g.election.silentTicks >= leaderLeaseTicks && g.leaderID != raft.None {
		g.election.remainingTicks = electionTicks - leaderLeaseTicks + 1 + g.getSuccessionRank()*successionTicks
		_ = g.raft.ForgetLeader() // A follower never returns an error.
	}
	if g.leaderID == raft.None && slices.ContainsFunc(g.pendingWrites, pendingWrite.hasResponses) {
		return // A vote or a vote request is waiting for the disk.
	}
	g.election.remainingTicks--
	if g.election.remainingTicks <= 0 {
		g.campaign()
	}
}

// getSuccessionRank returns the replica's index among the voters other than the leader, rotated by
// group so that the groups of a failed member spread evenly. The fit members precede the others.
func (g *group) getSuccessionRank() int {
	var fitMembers, otherMembers []string
	for _, replica := range g.applied.Configuration.Replicas {
		switch {
		case !replica.IsVoter || replica.Id == g.leaderID:
		case g.node.isFit(replica.Member):
			fitMembers = append(fitMembers, replica.Member)
		default:
			otherMembers = append(otherMembers, replica.Member)
		}
	}
	index := slices.Index(fitMembers, g.node.name)
	if index < 0 {
		return len(fitMembers) + max(slices.Index(otherMembers, g.node.name), 0)
	}
	// NewMembership gives one member the groups whose IDs are a member count apart.
	rotation := int(g.id) / max(len(g.node.membership.GetMembers()), 1)
	return (index + rotation) % len(fitMembers)
}

func (g *group) campaign() {
	g.election.remainingTicks = campaignRetryTicks + g.node.random.IntN(electionJitterTicks)
	if g.maySupport(g.log.getLast()) && findReplica(g.applied.Configuration, g.replicaID).GetIsVoter() {
		_ = g.raft.Campaign() // Raft logs a refusal and returns nil.
		g.markChanged()
	}
}
