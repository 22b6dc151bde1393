package consensus

import (
	"maps"
	"slices"
	"time"

	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

const (
	// immediateReadRounds of a group may be in progress at any interval. A read that waited for the end of a round
	// would take half as long again, and send a query outside the host's batches.
	immediateReadRounds = 4
	// readRoundInterval is the age of the newest round from which a further one may overlap it.
	// It is far below the round trip between data centres, and above that between racks.
	readRoundInterval = 5 * time.Millisecond
	// maxReadRounds bounds the overlapping rounds of a group. It covers a round trip of 80 ms.
	maxReadRounds = immediateReadRounds + 16
)

// readRound is the reads of one group that share a quorum round.
//
// A read is linearizable if, after it arrived, a quorum still had the leader's term, and the
// store has the entries that were committed when it arrived. One pb.TermQuery asks a member
// for its terms in all groups with such reads.
type readRound struct {
	completions []Completion
	// commitIndex includes the read floors of confirmedIDs, since a follower may commit before the leader.
	commitIndex  uint64
	startElapsed time.Duration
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

// submitReads starts a round for the waiting reads, unless they must share a later one.
func (g *group) submitReads() {
	l := g.leadership
	if len(l.waitingReads) == 0 {
		return
	}
	now := g.node.environment.GetElapsed()
	if !g.mayStartReadRound(now) {
		return
	}
	round := &readRound{
		completions:   l.waitingReads,
		commitIndex:   max(g.commitIndex, g.getReadFloor()),
		startElapsed:  now,
		firstSequence: g.node.querySequence + 1,
		confirmedIDs:  append(make([]uint64, 0, len(g.applied.Configuration.Replicas)), g.replicaID),
	}
	l.confirmingReads = append(l.confirmingReads, round)
	l.waitingReads = nil
	g.checkReadQuorum()
	g.queueFirstTermQueries(round)
}

func (g *group) mayStartReadRound(now time.Duration) bool {
	roundCount := len(g.leadership.confirmingReads)
	if roundCount < immediateReadRounds {
		return true
	}
	return roundCount < maxReadRounds && now-g.leadership.getNewestReadRound().startElapsed >= readRoundInterval
}

// getNewestReadRound returns nil if no round is in progress.
func (l *leadership) getNewestReadRound() *readRound {
	if len(l.confirmingReads) == 0 {
		return nil
	}
	return l.confirmingReads[len(l.confirmingReads)-1]
}

// queueTermQueries adds the group to the next query of each voter that has yet to confirm its newest round.
// The report also confirms the older ones. Each tick repeats it, since a query or its report may be lost.
func (g *group) queueTermQueries() { g.queueTermQueriesTo(g.applied.Configuration.Replicas) }

func (g *group) queueTermQueriesTo(replicas []*pb.Replica) {
	round := g.leadership.getNewestReadRound()
	if round == nil {
		return
	}
	queriedGroups := g.node.queriedGroups
	for _, replica := range replicas {
		if replica.IsVoter && !slices.Contains(round.confirmedIDs, replica.Id) {
			queriedGroups[replica.Member] = append(queriedGroups[replica.Member], uint32(g.id))
		}
	}
}

func (n *Node) sendTermQueries() {
	n.sendQueries(n.queriedGroups, false)
	n.sendQueries(n.logQueriedGroups, true)
}

func (n *Node) sendQueries(groupsByMember map[string][]uint32, includesLogs bool) {
	if len(groupsByMember) == 0 {
		return
	}
	n.querySequence++
	for _, member := range slices.Sorted(maps.Keys(groupsByMember)) {
		query := &pb.TermQuery{
			Incarnation: n.incarnation, Sequence: n.querySequence, Groups: groupsByMember[member], IncludesLogs: includesLogs,
		}
		n.environment.Send(member, Message{Signal: &pb.Signal{Kind: &pb.Signal_TermQuery{TermQuery: query}}})
	}
	clear(groupsByMember)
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
			if query.IncludesLogs {
				term.SyncedIndex = g.reportSyncedIndex()
			}
			term.ReadFloor = g.getReadFloor()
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
			n.groups[reported.Group].receiveSyncedIndex(reported, report.Sequence)
		}
	}
}

func (g *group) receiveTerm(reported *pb.ReplicaTerm, sequence uint64) {
	l := g.leadership
	if l == nil || reported.Epoch != g.epoch || reported.Term != l.term {
		return
	}
	l.readFloor = max(l.readFloor, reported.ReadFloor)
	for _, round := range l.confirmingReads {
		if sequence >= round.firstSequence && !slices.Contains(round.confirmedIDs, reported.ReplicaId) {
			round.confirmedIDs = append(round.confirmedIDs, reported.ReplicaId)
			round.commitIndex = max(round.commitIndex, reported.ReadFloor)
		}
	}
	g.checkReadQuorum()
}

// checkReadQuorum ends the rounds that a quorum of the current voters has confirmed.
func (g *group) checkReadQuorum() {
	l := g.leadership
	for len(l.confirmingReads) > 0 && g.isConfirmed(l.confirmingReads[0]) {
		l.confirmedReads = append(l.confirmedReads, l.confirmingReads[0])
		l.confirmingReads = slices.Delete(l.confirmingReads, 0, 1)
		if len(l.waitingReads) > 0 {
			g.markChanged()
		}
	}
	g.releaseReads()
}

func (g *group) isConfirmed(round *readRound) bool {
	return hasQuorum(g.applied.Configuration, func(voter *pb.Replica) bool {
		return slices.Contains(round.confirmedIDs, voter.Id)
	})
}

func (g *group) releaseReads() {
	l := g.leadership
	for len(l.confirmedReads) > 0 && l.confirmedReads[0].commitIndex <= g.applied.Index {
		completeAll(l.confirmedReads[0].completions, nil)
		l.confirmedReads = l.confirmedReads[1:]
	}
}
