package consensus

import (
	"cmp"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/nimbara/nimbara/internal/model/ids"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

const (
	// maxAppendBytes bounds an append message of more than one entry.
	maxAppendBytes = 256 << 10
	// maxInflightAppends and maxInflightBytes bound the unacknowledged appends to
	// one follower.
	maxInflightAppends = 1024
	maxInflightBytes   = 8 << 20
	// maxApplyBytes bounds the entries handed to Environment.Apply at one time.
	maxApplyBytes = 4 << 20
	// maxUnappliedBytes is the backlog at which a leader refuses proposals and a
	// follower drops appends. It bounds the memory behind a slow disk.
	maxUnappliedBytes = 64 << 20
	// While a replica catches up, its leader retains catchUpRetentionFactor times Config.RetainedLogBytes,
	// and every replica more until the logs of all groups average sharedRetentionFactor times that value.
	// Otherwise a long snapshot transfer would need a delta.
	catchUpRetentionFactor = 8
	sharedRetentionFactor  = 4
)

// group is the local state of one Raft group, with or without a replica.
type group struct {
	node      *Node
	id        ids.GroupID
	logger    *slog.Logger
	isChanged bool

	// replicaID is zero, and applied is nil, while there is no replica.
	replicaID uint64
	applied   *pb.AppliedState
	// tombstone is a configuration that removed the last replica. A deleted replica
	// has lost entries, so its poll replies must lead to the members that have them.
	tombstone *pb.Configuration
	// epoch identifies the history of which the committed log is a prefix. It is that of the newest
	// committed configuration, or that of an override whose entries the replica has yet to receive.
	epoch uint64
	// supersededBy is a member that has a later history, or empty.
	supersededBy string
	log          memoryLog
	// term, vote and commitIndex are Raft's hard state. They may be unsynced.
	term, vote, commitIndex uint64
	// synced is the last entry of the durable log.
	synced position
	// Invariant: log.base.index <= min(flushedIndex, applied.Index). A flush can be
	// reported before the ApplyTask that it includes.
	flushedIndex uint64
	// replicatedIndex is the highest index that every replica is known to have.
	replicatedIndex uint64
	unappliedBytes  int

	// raft is nil while there is no replica, while the replica awaits a grant or a
	// complete poll, and while it installs a snapshot.
	raft     *raft.RawNode
	role     raft.StateType
	leaderID uint64

	pendingWrites     []pendingWrite
	pendingApplies    []pendingApply
	applyStartElapsed time.Duration
	installation      *installation
	// recovery is nil once the replica may vote, campaign and answer.
	recovery *recovery
	election electionTimer
	// requestedOverride is an override that the replica may still join.
	requestedOverride *override
	// leadership is set while the replica leads and has applied an entry of its term.
	leadership    *leadership
	followerReads followerReads
	// proposals are in the log and await their outcome, in log order.
	proposals         []pendingProposal
	leadershipEndTick int64
	// requestRate is measured while the replica leads, and copied from the leader otherwise.
	requestRate load
	// weight is the argument of Node.SetControlWeight in the control group, and otherwise 0.
	weight int
	// lastCreatedID is the newest replica that this process created from a snapshot.
	lastCreatedID uint64
	// admittedReplicaID is the newest replica whose snapshot the node has requested.
	admittedReplicaID uint64
	// installationDeadlines has the tick until which the leader awaits the acknowledgement of each replica ID.
	installationDeadlines map[uint64]int64
	gossipState

	view          View
	reportedState pb.ReplicaState
}

func newGroup(node *Node, id ids.GroupID, stored StoredReplica) *group {
	g := &group{node: node, id: id, logger: node.logger.With("group", id.String()), tombstone: stored.Tombstone}
	g.installationDeadlines = map[uint64]int64{}
	g.markChanged()
	if stored.State == nil {
		return g
	}
	header := stored.Header
	// A restore repeats the replica IDs, epochs and positions of the cluster before it.
	isSameCluster := header.GetClusterId() == 0 || header.ClusterId == stored.State.ClusterId
	if isSameCluster && header.GetReplicaId() == stored.ReplicaID {
		g.replicaID = stored.ReplicaID
		g.epoch = header.Epoch
		g.term = header.Term
		g.vote = header.Vote
		g.commitIndex = header.CommitIndex
		g.log.base = position{header.BaseTerm, header.BaseIndex}
		g.log.baseEpoch = *cmp.Or(header.BaseEpoch, new(stored.State.GetConfiguration().GetEpoch()))
		g.log.appendEntries(stored.Entries)
	}
	g.adoptState(stored.ReplicaID, stored.State)
	if id == ids.ControlGroup {
		// A configuration in any group's log may name a member that the flushed state lacks.
		node.setMembership(g.previewState(g.commitIndex).Membership)
	}
	g.becomePassive()
	return g
}

// adoptState makes the log consistent with a durable store. The log is discarded
// unless it contains the store's last entry, which also completes a snapshot
// installation that a crash interrupted. Equal positions imply equal entries only within
// one epoch, and either the log or the store may be an old copy from a superseded one.
func (g *group) adoptState(replicaID uint64, state *pb.AppliedState) {
	last := position{state.GetTerm(), state.GetIndex()}
	if replicaID != g.replicaID {
		g.replicaID = replicaID
		g.term = 0
		g.vote = 0
		g.log = memoryLog{}
	}
	g.applied = state
	g.flushedIndex = last.index
	g.replicatedIndex = 0
	g.commitIndex = max(g.commitIndex, last.index)
	if g.term < last.term {
		g.term = last.term
		g.vote = replicaID
	}
	epoch := state.GetConfiguration().GetEpoch()
	if state == nil || !g.log.contains(last) || g.getEpochAt(last.index) != epoch {
		g.log = memoryLog{base: last, baseEpoch: epoch}
		g.commitIndex = last.index
		g.epoch = epoch
		g.writeLog(math.MaxUint64, nil)
	}
	g.synced = g.log.getLast()
	g.epoch = max(g.epoch, g.getCommittedConfiguration().GetEpoch())
	g.node.isGossipDue = true
}

func (g *group) markChanged() {
	if !g.isChanged {
		g.isChanged = true
		g.node.changedGroups = append(g.node.changedGroups, g)
	}
}

// startRaft requires that no ApplyTask is pending. It adopts term with that
// term's vote spent, because the replica may have cast it and lost the record.
func (g *group) startRaft(term uint64) {
	g.term = max(g.term, term)
	g.vote = g.replicaID
	g.writeLog(0, nil)
	rawNode, err := raft.NewRawNode(&raft.Config{
		ID: g.replicaID, Storage: raftStorage{&g.log, g}, Applied: g.applied.Index, Logger: raftLogger{g.logger},
		ElectionTick: checkQuorumTicks, HeartbeatTick: 1, CheckQuorum: true, PreVote: true,
		AsyncStorageWrites: true, DisableProposalForwarding: true, StepDownOnRemoval: true,
		MaxSizePerMsg: maxAppendBytes, MaxCommittedSizePerReady: maxApplyBytes,
		MaxInflightMsgs: maxInflightAppends, MaxInflightBytes: maxInflightBytes,
	})
	if err != nil {
		panic(fmt.Sprintf("start replica %d of group %s: %v", g.replicaID, g.id, err))
	}
	g.raft = rawNode
	g.unappliedBytes = SumEntrySizes(g.log.getRange(g.applied.Index, g.log.getLast().index))
	g.resetElectionTimer()
	g.markChanged()
}

// stopRaft discards the RawNode with its unsent messages and unsaved entries.
func (g *group) stopRaft() {
	g.raft = nil
	g.role = raft.StateFollower
	g.leaderID = raft.None
	g.endLeadership()
	g.failProposals()
	for index := range g.pendingWrites {
		g.pendingWrites[index].responses = nil
	}
	for index := range g.pendingApplies {
		g.pendingApplies[index].responses = nil
	}
	g.markChanged()
}

func (g *group) tick() {
	g.markChanged()
	g.tickRecovery()
	g.countQuorumLead()
	switch {
	case g.raft == nil:
	case g.role == raft.StateLeader && g.mustStepDown():
		g.logger.Warn("giving up the leadership because the log is not being synced")
		g.stepDown()
	case g.leadership != nil && g.isBlockingPartialPoll():
		g.logger.Warn("giving up the leadership because no quorum can admit a restarted voter")
		g.stepDown()
	case g.role == raft.StateLeader:
		g.raft.Tick()
		g.expireInstallations()
		g.tickLeader()
	default:
		g.tickElection()
		g.queueLogQueries()
	}
}

func (g *group) receiveRaft(member string, envelope Message) {
	message := envelope.Raft
	switch {
	case g.installation != nil:
	case message.GetTo() != g.replicaID:
		g.requestSnapshot(member, envelope)
	case g.raft == nil || envelope.Epoch != g.epoch:
	case message.GetType() == raftpb.MsgHeartbeat && message.GetTerm() >= g.term && message.GetCommit() > g.log.getLast().index:
		// Raft would panic. Recovery makes the leader replace this replica.
		g.logger.Error("the log lacks acknowledged entries", "leader_commit_index", message.GetCommit())
		g.becomePassive()
	case g.admitMessage(message):
		g.senders.remember(message.GetFrom(), member)
		g.step(message)
		g.recordContact(message)
	}
}

func (g *group) admitMessage(message *raftpb.Message) bool {
	if g.role != raft.StateLeader && g.getWriteAgeTicks() >= stepDownTicks {
		return message.GetType() == raftpb.MsgHeartbeat // Every other response would be kept until the sync.
	}
	switch message.GetType() {
	case raftpb.MsgVote, raftpb.MsgPreVote:
		return g.maySupport(position{message.GetLogTerm(), message.GetIndex()})
	case raftpb.MsgTimeoutNow:
		return g.maySupport(g.log.getLast())
	case raftpb.MsgApp:
		return g.unappliedBytes < maxUnappliedBytes || len(g.pendingApplies)+len(g.pendingWrites) == 0
	case raftpb.MsgPreVoteResp:
		return g.admitPreVoteResponse(message)
	case raftpb.MsgAppResp:
		// A follower answers a message of an earlier term with index 0, only to state its own term. If the sender leads
		// that term, Raft would take this for the end of the follower's log, and send a snapshot. No log ends at index 0.
		return message.GetIndex() != 0 || message.GetReject() || message.GetTerm() > g.term
	case raftpb.MsgVoteResp, raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp:
		return true
	default:
		return false
	}
}

func (g *group) step(message *raftpb.Message) {
	_ = g.raft.Step(message) // The only possible error is a response from a removed replica.
	g.markChanged()
}

func (g *group) flush() {
	g.processReady()
	if g.leadership != nil {
		g.releaseAppliedProposals()
		g.submitProposals()
		g.submitReads()
		g.processReady()
	}
	g.advanceFollowerReads()
	g.publishView()
}

func (g *group) processReady() {
	for g.raft != nil && g.raft.HasReady() {
		ready := g.raft.Ready()
		if ready.SoftState != nil {
			g.role = ready.RaftState
			g.leaderID = ready.Lead
		}
		hasCommitted := ready.GetCommit() > g.commitIndex
		if !raft.IsEmptyHardState(ready.HardState) {
			g.term = ready.GetTerm()
			g.vote = ready.GetVote()
			g.commitIndex = ready.GetCommit()
		}
		if g.leadership != nil && (g.role != raft.StateLeader || g.leadership.term != g.term) {
			g.endLeadership()
		}
		// A new commit index alone is not written. It is stored with the next entries.
		if ready.MustSync {
			g.appendToLog(ready.Entries)
		}
		for _, message := range ready.Messages {
			if !hasCommitted || !g.isRedundantAfterCommit(message) {
				g.dispatchMessage(message)
			}
		}
	}
}

// isRedundantAfterCommit recognizes the empty append by which Raft announces each commit at
// once. Nothing reads a shard's followers, so they can wait for the next append or heartbeat,
// unless the commit starts a term or changes the configuration.
func (g *group) isRedundantAfterCommit(message *raftpb.Message) bool {
	isStableShardLeader := g.id != ids.ControlGroup && g.leadership != nil &&
		g.leadership.reconfigurationIndex <= g.applied.Index
	return isStableShardLeader && message.GetType() == raftpb.MsgApp && len(message.Entries) == 0
}

func (g *group) appendToLog(entries []*raftpb.Entry) {
	previousByteCount := g.log.byteCount
	g.log.appendEntries(entries)
	g.unappliedBytes += g.log.byteCount - previousByteCount
	g.writeLog(0, entries)
}

func (g *group) dispatchMessage(message *raftpb.Message) {
	switch message.GetType() {
	case raftpb.MsgStorageAppend:
		g.releaseAfterSync(message.Responses...)
	case raftpb.MsgStorageApply:
		if slices.ContainsFunc(message.Entries, isConfigurationEntry) ||
			slices.ContainsFunc(message.Entries, isMembershipEntry) {
			g.writeLog(0, nil) // A crash must not bring back fewer voters, or a member's former address.
		}
		g.queueApply(pendingApply{task: ApplyTask{Group: g.id, Entries: message.Entries}, responses: message.Responses})
	case raftpb.MsgVote:
		// A voter that loses its vote learns the term from the candidate's poll
		// reply, so the candidate must not be able to lose the term in a crash.
		g.releaseAfterSync(message)
	case raftpb.MsgSnap:
		g.sendSnapshot(message)
	default:
		g.deliverMessage(message)
	}
}

func (g *group) releaseAfterSync(messages ...*raftpb.Message) {
	if count := len(g.pendingWrites); count > 0 {
		g.pendingWrites[count-1].responses = append(g.pendingWrites[count-1].responses, messages...)
		return
	}
	for _, message := range messages {
		g.deliverMessage(message)
	}
}

func (g *group) deliverMessage(message *raftpb.Message) {
	if message.GetTo() == g.replicaID {
		g.step(message)
		return
	}
	g.recordResponse(message)
	if member := g.findMember(message.GetTo()); member != "" {
		g.node.environment.Send(member, Message{Group: g.id, Epoch: g.epoch, Raft: message})
	}
}
