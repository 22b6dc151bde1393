package consensus

import (
	"maps"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/ids"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

// followerRoundTicks is the timeout of a followerRound. The caller then tries the leader again.
const followerRoundTicks = 5

// followerRound is the reads of one follower that share a quorum round. It needs no answer of the leader.
//
// Each voter reports the end of its durable log, provided that it is an entry of the round's term.
//   - An entry that was committed when the reads arrived is in the durable log of a voter of every quorum. So the
//     reads are linearizable once the store has the highest index that the first quorum reports.
//   - An entry that a quorum has stored in its own term is committed, so the follower may apply it before the
//     leader learns that. Each voter therefore keeps a read floor, for which the leader's later reads wait.
//
// journal/follower-reads.md has the alternatives.
type followerRound struct {
	completions   []Completion
	term          uint64
	configuration *pb.Configuration
	startTick     int64
	// firstSequence is that of the first query which was sent after the reads arrived.
	firstSequence uint64
	// syncedIndexes is keyed by replica ID.
	syncedIndexes map[uint64]uint64
	// readIndex is zero until a quorum has reported.
	readIndex uint64
}

// followerReads is the state of one group.
type followerReads struct {
	waiting []Completion
	rounds  []*followerRound
	// floor is the highest entry that the replica has reported. It need not survive a restart, after which
	// the replica confirms no read until the leader has committed a later entry or has lost its term.
	floor position
}

// ReadOnAnyVoter is Read that a follower also accepts. It is slower there, unless the leader has stopped.
func (n *Node) ReadOnAnyVoter(id ids.GroupID, complete Completion) {
	g := n.groups[id]
	if !g.acceptsFollowerReads() || !hasQuorum(g.applied.Configuration, g.isActive) {
		g.read(complete)
		return
	}
	g.followerReads.waiting = append(g.followerReads.waiting, complete)
	g.markChanged()
}

// AcceptsFollowerReads reports whether the local replica is a follower that ReadOnAnyVoter can use.
func (n *Node) AcceptsFollowerReads(id ids.GroupID) bool { return n.groups[id].acceptsFollowerReads() }

// acceptsFollowerReads needs feature.Version4, because an earlier leader ignores read floors.
func (g *group) acceptsFollowerReads() bool {
	return g.getState() == pb.ReplicaState_REPLICA_STATE_FOLLOWER && g.applied.FeatureVersion >= feature.Version4
}

// advanceFollowerReads requires that Raft has no pending Ready.
func (g *group) advanceFollowerReads() {
	reads := &g.followerReads
	if len(reads.waiting) > 0 {
		reads.rounds = append(reads.rounds, &followerRound{
			completions: reads.waiting, term: g.term, configuration: g.applied.GetConfiguration(),
			startTick: g.node.tickCount, firstSequence: g.node.querySequence + 1, syncedIndexes: map[uint64]uint64{},
		})
		reads.waiting = nil
		g.queueLogQueries()
	}
	reads.rounds = slices.DeleteFunc(reads.rounds, g.advanceFollowerRound)
}

func (g *group) advanceFollowerRound(round *followerRound) (hasEnded bool) {
	isValid := g.acceptsFollowerReads() && g.term == round.term && g.applied.Configuration == round.configuration
	if !isValid || g.node.tickCount-round.startTick >= followerRoundTicks {
		completeAll(round.completions, ErrNotLeader)
		return true
	}
	if index := g.reportSyncedIndex(); index != 0 {
		round.syncedIndexes[g.replicaID] = index
	}
	if round.readIndex == 0 && round.isStoredByQuorum(1) {
		round.readIndex = slices.Max(slices.Collect(maps.Values(round.syncedIndexes)))
	}
	if round.readIndex == 0 {
		return false
	}
	if round.readIndex <= g.applied.Index {
		completeAll(round.completions, nil)
		return true
	}
	if round.readIndex > g.commitIndex && round.isStoredByQuorum(round.readIndex) {
		g.commitAsFollower(round.readIndex)
	}
	return false
}

func (round *followerRound) isStoredByQuorum(index uint64) bool {
	return hasQuorum(round.configuration, func(voter *pb.Replica) bool { return round.syncedIndexes[voter.Id] >= index })
}

// commitAsFollower takes an index that a quorum has stored in the current term. It leaves changes of the
// configuration to the leader. Raft accepts a commit index only in a leader's message, which must not undo ForgetLeader.
func (g *group) commitAsFollower(index uint64) {
	if g.leaderID == raft.None || !g.log.contains(position{g.term, index}) ||
		slices.ContainsFunc(g.log.getRange(g.applied.Index, index), isConfigurationEntry) {
		return
	}
	g.step(&raftpb.Message{
		Type: raftpb.MsgHeartbeat.Enum(), From: new(g.leaderID), To: new(g.replicaID), Term: new(g.term), Commit: new(index),
	})
	g.processReady()
}

// reportSyncedIndex returns zero if the replica may have lost entries, or has synced none of its term.
func (g *group) reportSyncedIndex() uint64 {
	if g.raft == nil || g.recovery != nil || g.synced.term != g.term {
		return 0
	}
	g.followerReads.floor = g.synced
	return g.synced.index
}

// getReadFloor returns the index that a read of the current term's leader must include.
func (g *group) getReadFloor() uint64 {
	if floor := g.followerReads.floor; floor.term == g.term {
		return floor.index
	}
	return 0
}

// queueLogQueries is repeated by each tick, since a message may be lost and a log may have been behind.
func (g *group) queueLogQueries() {
	if len(g.followerReads.rounds) == 0 {
		return
	}
	for _, replica := range g.applied.GetConfiguration().GetReplicas() {
		if replica.IsVoter && replica.Id != g.replicaID {
			g.node.logQueriedGroups[replica.Member] = append(g.node.logQueriedGroups[replica.Member], uint32(g.id))
		}
	}
}

func (g *group) receiveSyncedIndex(reported *pb.ReplicaTerm, sequence uint64) {
	for _, round := range g.followerReads.rounds {
		if reported.Epoch == round.configuration.GetEpoch() && reported.Term == round.term && sequence >= round.firstSequence {
			round.syncedIndexes[reported.ReplicaId] = max(round.syncedIndexes[reported.ReplicaId], reported.SyncedIndex)
			g.markChanged()
		}
	}
}
