package consensus

import (
	"cmp"
	"slices"
	"time"

	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

const (
	// readHedgeMargin is added to twice the expected round trip of a read round, after which it asks every voter.
	readHedgeMargin = 2 * time.Millisecond
	// minBusyReadRounds is the number of a node's rounds in one tick from which they use a readQuorum. Below it, the
	// fastest replies of all voters cost little, and Flush is too rare to notice an overdue round.
	minBusyReadRounds = 10
)

// readQuorum is the nearest voters that complete a quorum with the leader. A read round asks only those at first,
// which halves its messages. Safety does not depend on it. The zero value asks every voter.
type readQuorum struct {
	voters     []*pb.Replica
	hedgeDelay time.Duration
}

// readHedge is a round that has not asked every voter.
type readHedge struct {
	group      *group
	round      *readRound
	dueElapsed time.Duration
}

func (g *group) chooseReadQuorum() (quorum readQuorum) {
	n := g.node
	if n.readRoundCount < minBusyReadRounds {
		return readQuorum{}
	}
	configuration := g.applied.Configuration
	candidates := slices.DeleteFunc(slices.Clone(configuration.Replicas), func(replica *pb.Replica) bool {
		return !replica.IsVoter || replica.Id == g.replicaID || !g.isActive(replica)
	})
	slices.SortStableFunc(candidates, func(left, right *pb.Replica) int {
		return cmp.Compare(n.estimateRoundTrip(left.Member), n.estimateRoundTrip(right.Member))
	})
	for index, farthest := range candidates {
		voters := candidates[:index+1]
		isAsked := func(voter *pb.Replica) bool { return voter.Id == g.replicaID || slices.Contains(voters, voter) }
		if hasQuorum(configuration, isAsked) {
			return readQuorum{voters: voters, hedgeDelay: 2*n.estimateRoundTrip(farthest.Member) + readHedgeMargin}
		}
	}
	return readQuorum{}
}

// queueFirstTermQueries starts round, which must be the newest.
func (g *group) queueFirstTermQueries(round *readRound) {
	g.node.readRoundCount++
	quorum := g.leadership.readQuorum
	if quorum.voters == nil {
		g.queueTermQueries()
		return
	}
	g.queueTermQueriesTo(quorum.voters)
	g.node.readHedges = append(g.node.readHedges, readHedge{g, round, round.startElapsed + quorum.hedgeDelay})
}

// queueReadHedges makes each overdue round ask every voter, and so do its group's later rounds until the next tick.
func (n *Node) queueReadHedges() {
	for len(n.readHedges) > 0 {
		hedge := n.readHedges[0]
		if l := hedge.group.leadership; l != nil && slices.Contains(l.confirmingReads, hedge.round) {
			if n.environment.GetElapsed() < hedge.dueElapsed {
				return
			}
			l.readQuorum = readQuorum{}
			hedge.group.queueTermQueries()
		}
		n.readHedges[0] = readHedge{}
		n.readHedges = n.readHedges[1:]
	}
}
