package consensus

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

// restart is a leader's record of the latest restart of another replica.
type restart struct {
	nonce uint64
	// grantIndex is set once an entry that was proposed after the poll is applied.
	grantIndex uint64
}

// admitRestart answers the poll of a silent replica on the leader.
func (g *group) admitRestart(member string, poll *pb.Poll) {
	l := g.leadership
	if findReplica(g.applied.Configuration, poll.ReplicaId).GetMember() != member {
		return
	}
	if known := l.restarts[poll.ReplicaId]; known != nil && known.nonce == poll.Nonce {
		g.sendGrant(member, poll.ReplicaId, known)
		return
	}
	record := &restart{nonce: poll.Nonce}
	l.restarts[poll.ReplicaId] = record
	// The replica sends nothing until the grant, so the quorum of this entry excludes it.
	g.propose(encodeEntry(kindTick, nil), func(_ any, err error) {
		if err != nil || g.leadership != l {
			delete(l.restarts, poll.ReplicaId)
			return
		}
		record.grantIndex = g.applied.Index
		g.sendGrant(member, poll.ReplicaId, record)
	})
}

func (g *group) sendGrant(member string, replicaID uint64, record *restart) {
	progress, isMember := g.getProgress()[replicaID]
	if record.grantIndex == 0 || !isMember {
		return
	}
	matchTerm, _ := g.log.Term(progress.Match) // The term of a truncated entry is zero.
	g.sendSignal(member, &pb.Signal{Kind: &pb.Signal_Grant{Grant: &pb.Grant{
		Nonce: record.nonce, Term: g.term, Index: record.grantIndex, MatchIndex: progress.Match, MatchTerm: matchTerm,
	}}})
}

// receiveGrant ends the abstention, unless the log lacks entries that the leader
// counts as acknowledged. Raft never lowers a match index within a term, so the
// replica then asks, through gossip, to rejoin under a new ID.
func (g *group) receiveGrant(member string, grant *pb.Grant) {
	r := g.recovery
	if r == nil || r.phase != phaseSilent || grant.Nonce != r.nonce || len(g.pendingApplies) > 0 {
		return
	}
	if !g.isAnnouncedLeader(member, grant.Term) || g.supersededBy != "" {
		return // The sender may have another history, in which the replica has the same ID.
	}
	last := g.log.getLast()
	isIntact := grant.MatchIndex <= g.commitIndex || g.log.contains(position{grant.MatchTerm, grant.MatchIndex}) ||
		grant.MatchIndex <= last.index && last.term >= grant.Term
	if isIntact {
		r.phase = phaseGranted
		r.grantIndex = grant.Index
		r.override = nil
		g.startRaft(grant.Term)
	} else if grant.Term > r.lostEntriesTerm {
		g.logger.Warn("the log lacks acknowledged entries; rejoining under a new replica ID",
			"last_index", last.index, "acknowledged_index", grant.MatchIndex)
		r.lostEntriesTerm = grant.Term
		g.node.isGossipDue = true
	}
}

// isAnnouncedLeader reports whether member has announced that it leads the replica's epoch in term.
func (g *group) isAnnouncedLeader(member string, term uint64) bool {
	report := g.announcement.report
	return g.announcement.member == member && report.Term == term && report.Configuration.Epoch == g.epoch
}

// getProgress returns the leader's replication progress, keyed by replica ID.
func (g *group) getProgress() map[uint64]tracker.Progress {
	progress := make(map[uint64]tracker.Progress, len(g.applied.Configuration.Replicas))
	g.raft.WithProgress(func(id uint64, _ raft.ProgressType, replica tracker.Progress) { progress[id] = replica })
	return progress
}
