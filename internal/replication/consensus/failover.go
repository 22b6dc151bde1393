package consensus

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

// suspicionTicks is how long a suspicion lasts. The election timer takes over
// afterwards, so a successor that cannot win does not delay the others.
const suspicionTicks = 3

// suspicion is the state of a follower whose leader refused a connection. It only
// decides when the replica campaigns. A pre-vote still needs a quorum that has lost
// the leader, so a false suspicion on a minority changes no leader.
//
// One follower at a time is the successor, because two would split the vote: first
// the one of rank 0, and then a voter that rejects it for having a longer log.
type suspicion struct {
	leader  string
	term    uint64
	endTick int64
	role    successionRole
}

type successionRole int

const (
	successionWaiting successionRole = iota
	successionCampaigning
	// successionYielded discards the remaining answers to the replica's pre-vote.
	successionYielded
)

// SuspectMember reports evidence that the process of member has ended, which may be
// false. The caller should repeat it at short intervals while the evidence lasts: the
// other followers ignore a campaign until they have the same evidence.
func (n *Node) SuspectMember(member string) {
	if known := n.peers[member]; known != nil {
		known.isSuspected = true
	}
	for _, g := range n.groups {
		g.suspectLeader(member)
	}
}

func (g *group) suspectLeader(member string) {
	if g.raft == nil {
		return
	}
	g.processReady()
	if g.role == raft.StateFollower && g.leaderID != raft.None && g.findMember(g.leaderID) == member {
		rank := g.getSuccessionRank()
		g.election.suspicion = suspicion{leader: member, term: g.term, endTick: g.node.tickCount + suspicionTicks}
		if rank == 0 {
			g.election.suspicion.role = successionCampaigning
		}
		g.election.remainingTicks = suspicionTicks + rank*successionTicks
		_ = g.raft.ForgetLeader() // A follower never returns an error.
		g.markChanged()
	}
	if s := g.getSuspicion(); s != nil && s.leader == member && s.role == successionCampaigning {
		g.campaign()
	}
}

// getSuspicion returns nil once the suspicion has expired or an election has begun.
func (g *group) getSuspicion() *suspicion {
	s := &g.election.suspicion
	if g.node.tickCount >= s.endTick || g.raft == nil || g.raft.BasicStatus().GetTerm() != s.term {
		return nil
	}
	return s
}

// admitPreVoteResponse nominates the first voter that rejects a successor.
func (g *group) admitPreVoteResponse(message *raftpb.Message) bool {
	s := g.getSuspicion()
	if s == nil {
		return true
	}
	if s.role == successionCampaigning && message.GetReject() && message.GetTerm() == s.term {
		s.role = successionYielded
		g.sendSignal(
			g.findMember(message.GetFrom()),
			&pb.Signal{Kind: &pb.Signal_Nomination{Nomination: &pb.Nomination{Term: s.term}}},
		)
	}
	return s.role != successionYielded
}

func (g *group) receiveNomination(nomination *pb.Nomination) {
	if s := g.getSuspicion(); s != nil && s.term == nomination.Term && s.role == successionWaiting {
		s.role = successionCampaigning
		g.campaign()
	}
}
