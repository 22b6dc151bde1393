package consensus

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

// restart is a leader's record of the latest restart of another replica.
type restart struct {
	nonce uint64
	// hasLostEntries means that the replica may lack entries that it acknowledged in
	// this term. Raft never lowers a follower's match index, so the replica must
	// rejoin under a new ID.
	hasLostEntries bool
	// grant is set once an entry that was proposed after the poll is applied.
	grant *pb.Signal
}

// admitRestart answers the poll of a silent replica on the leader.
func (g *group) admitRestart(member string, poll *pb.Poll) {
	l := g.leadership
	if findReplica(g.applied.Configuration, poll.ReplicaId).GetMember() != member {
		return
	}
	if known := l.restarts[poll.ReplicaId]; known != nil && known.nonce == poll.Nonce {
		if known.grant != nil {
			g.sendSignal(member, known.grant)
		}
		return
	}
	record := &restart{nonce: poll.Nonce}
	l.restarts[poll.ReplicaId] = record
	if !g.hasAcknowledgedEntries(poll) {
		g.logger.Warn("replica may have lost acknowledged entries and will rejoin under a new ID", "member", member)
		record.hasLostEntries = true
		return
	}
	// The replica sends nothing until the grant, so the quorum of this entry excludes it.
	g.propose(encodeEntry(kindTick, nil), func(_ any, err error) {
		if err != nil {
			delete(l.restarts, poll.ReplicaId)
			return
		}
		record.grant = &pb.Signal{Kind: &pb.Signal_Grant{Grant: &pb.Grant{Nonce: poll.Nonce, Term: l.term, Index: g.applied.Index}}}
		g.sendSignal(member, record.grant)
	})
}

// hasAcknowledgedEntries reports whether the polling replica's log provably equals
// the leader's through the replica's match index.
func (g *group) hasAcknowledgedEntries(poll *pb.Poll) bool {
	matchIndex := g.getProgress()[poll.ReplicaId].Match
	if matchIndex == 0 {
		return true
	}
	return poll.LastIndex >= matchIndex && (poll.LastTerm == g.term || g.log.contains(position{poll.LastTerm, poll.LastIndex}))
}

// getProgress returns the leader's replication progress, keyed by replica ID.
func (g *group) getProgress() map[uint64]tracker.Progress {
	progress := make(map[uint64]tracker.Progress, len(g.applied.Configuration.Replicas))
	g.raft.WithProgress(func(id uint64, _ raft.ProgressType, replica tracker.Progress) { progress[id] = replica })
	return progress
}
