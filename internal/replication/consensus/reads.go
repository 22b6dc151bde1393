package consensus

import (
	"maps"
	"slices"

	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

// readRound is the reads of one group that share a quorum round.
//
// A read is linearizable if, after it arrived, a quorum still had the leader's term, and the
// store has the entries that were committed when it arrived. One pb.TermQuery asks a member
// for its terms in all groups with such reads.
type readRound struct {
	completions []Completion
	commitIndex uint64
	// firstSequence is that of the first query which was sent after the reads arrived.
	firstSequence uint64
	// confirmedIDs lists the replicas that had the leader's term since then.
	confirmedIDs []uint64
}

func (g *group) read(complete Completion) {
	if !g.isServing() {
		complete(nil, ErrNotLeader)
		return
	}
	g.leadership.waitingReads = append(g.leadership.waitingReads, complete)
	g.markChanged()
}

// submitReads keeps at most one round in progress.
func (g *group) submitReads() {
	l := g.leadership
	if len(l.waitingReads) == 0 || l.confirmingReads != nil {
		return
	}
	l.confirmingReads = &readRound{
		completions:   l.waitingReads,
		commitIndex:   g.commitIndex,
		firstSequence: g.node.querySequence + 1,
		confirmedIDs:  make([]uint64, 0, len(g.applied.Configuration.Replicas)),
	}
	l.waitingReads = nil
	g.recordConfirmation(g.replicaID)
	g.queueTermQueries()
}

// queueTermQueries adds the group to the next query of each voter that has yet to confirm its
// round. Each tick repeats it, since a query or its report may be lost.
func (g *group) queueTermQueries() {
	round := g.leadership.confirmingReads
	if round == nil {
		return
	}
	queriedGroups := g.node.queriedGroups
	for _, replica := range g.applied.Configuration.Replicas {
		if replica.IsVoter && !slices.Contains(round.confirmedIDs, replica.Id) {
			queriedGroups[replica.Member] = append(queriedGroups[replica.Member], uint32(g.id))
		}
	}
}

func (n *Node) sendTermQueries() {
	if len(n.queriedGroups) == 0 {
		return
	}
	n.querySequence++
	for _, member := range slices.Sorted(maps.Keys(n.queriedGroups)) {
		query := &pb.TermQuery{Incarnation: n.incarnation, Sequence: n.querySequence, Groups: n.queriedGroups[member]}
		n.environment.Send(member, Message{Signal: &pb.Signal{Kind: &pb.Signal_TermQuery{TermQuery: query}}})
	}
	clear(n.queriedGroups)
}

// answerTermQuery omits a replica that exchanges no Raft messages, because it may have lost its term.
func (n *Node) answerTermQuery(member string, query *pb.TermQuery) {
	report := &pb.TermReport{
		Incarnation: query.Incarnation,
		Sequence:    query.Sequence,
		Terms:       make([]*pb.ReplicaTerm, 0, len(query.Groups)),
	}
	for _, id := range query.Groups {
		if int(id) < len(n.groups) && n.groups[id].raft != nil {
			g := n.groups[id]
			term := &pb.ReplicaTerm{Group: id, ReplicaId: g.replicaID, Epoch: g.epoch, Term: g.term}
			report.Terms = append(report.Terms, term)
		}
	}
	n.environment.Send(member, Message{Signal: &pb.Signal{Kind: &pb.Signal_TermReport{TermReport: report}}})
}

func (n *Node) receiveTermReport(report *pb.TermReport) {
	if report.Incarnation != n.incarnation {
		return
	}
	for _, reported := range report.Terms {
		if int(reported.Group) < len(n.groups) {
			n.groups[reported.Group].receiveTerm(reported, report.Sequence)
		}
	}
}

func (g *group) receiveTerm(reported *pb.ReplicaTerm, sequence uint64) {
	l := g.leadership
	if l == nil || l.confirmingReads == nil || sequence < l.confirmingReads.firstSequence {
		return
	}
	if reported.Epoch == g.epoch && reported.Term == l.term {
		g.recordConfirmation(reported.ReplicaId)
	}
}

func (g *group) recordConfirmation(replicaID uint64) {
	round := g.leadership.confirmingReads
	if !slices.Contains(round.confirmedIDs, replicaID) {
		round.confirmedIDs = append(round.confirmedIDs, replicaID)
	}
	g.checkReadQuorum()
}

// checkReadQuorum ends the round in progress, if any, once a quorum of the current voters has confirmed it.
func (g *group) checkReadQuorum() {
	round := g.leadership.confirmingReads
	if round == nil {
		return
	}
	voterCount := 0
	for _, id := range round.confirmedIDs {
		if findReplica(g.applied.Configuration, id).GetIsVoter() {
			voterCount++
		}
	}
	if voterCount >= getQuorumSize(g.applied.Configuration) {
		g.finishReadRound()
	}
}

func (g *group) finishReadRound() {
	l := g.leadership
	l.confirmedReads = append(l.confirmedReads, l.confirmingReads)
	l.confirmingReads = nil
	if len(l.waitingReads) > 0 {
		g.markChanged()
	}
	g.releaseReads()
}

func (g *group) releaseReads() {
	l := g.leadership
	for len(l.confirmedReads) > 0 && l.confirmedReads[0].commitIndex <= g.applied.Index {
		completeAll(l.confirmedReads[0].completions, nil)
		l.confirmedReads = l.confirmedReads[1:]
	}
}
