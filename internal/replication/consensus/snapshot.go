package consensus

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/nimbara/nimbara/internal/model/ids"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

// installationTicks is how long a leader may wait for the acknowledgement of a delivered snapshot.
const installationTicks = 100

// installation is an Install in progress. The group ignores messages meanwhile.
// header is nil if the replica is being deleted.
type installation struct {
	header *pb.SnapshotHeader
	member string
}

func (g *group) sendSnapshot(message *raftpb.Message) {
	member := g.findMember(message.GetTo())
	delete(g.installationDeadlines, message.GetTo())
	g.logger.Info("sending snapshot", "member", member)
	g.node.environment.SendSnapshot(member, &pb.SnapshotHeader{
		Group: uint32(g.id), FromReplicaId: g.replicaID, ToReplicaId: message.GetTo(), Term: message.GetTerm(),
	})
}

// isSendingSnapshot reports a transfer that a new term would restart.
func (g *group) isSendingSnapshot() bool {
	for _, progress := range g.getProgress() {
		if progress.PendingSnapshot != 0 {
			return true
		}
	}
	return false
}

// IsSnapshotRequested reports whether the replica that requested the snapshot of header still leads in that
// term. It need not have committed an entry, since its quorum may depend on the receiver.
func (n *Node) IsSnapshotRequested(header *pb.SnapshotHeader) bool {
	g := n.groups[header.Group]
	return g.role == raft.StateLeader && g.replicaID == header.FromReplicaId && g.term == header.Term
}

// NeedsSnapshotDelta reports whether the log may drop the entries after header.State before the receiver has them.
// The sender then appends the rows that have changed since, or else the receiver would need another snapshot.
func (n *Node) NeedsSnapshotDelta(header *pb.SnapshotHeader) bool {
	if !n.IsSnapshotRequested(header) {
		return false
	}
	// Half of the retention remains for the entries that are written during the installation.
	g := n.groups[header.Group]
	return header.State.Index < min(g.flushedIndex, g.log.findTruncationIndex(g.getRetentionLimit()/2))
}

// FinishSnapshotSend reports the end of an Environment.SendSnapshot.
func (n *Node) FinishSnapshotSend(header *pb.SnapshotHeader, isDelivered bool) {
	if !n.IsSnapshotRequested(header) {
		return
	}
	g := n.groups[header.Group]
	g.markChanged()
	requestedIndex := g.getProgress()[header.ToReplicaId].PendingSnapshot
	switch {
	case !isDelivered:
		g.raft.ReportSnapshot(header.ToReplicaId, raft.SnapshotFailure)
	case requestedIndex < g.log.base.index && g.log.base.index <= header.State.Index:
		// Raft would continue from requestedIndex, and so request another snapshot unless the acknowledgement is first.
		g.installationDeadlines[header.ToReplicaId] = n.tickCount + installationTicks
	default:
		g.raft.ReportSnapshot(header.ToReplicaId, raft.SnapshotFinish)
	}
}

// expireInstallations has no effect on a replica that has acknowledged its snapshot.
func (g *group) expireInstallations() {
	for replicaID, deadline := range g.installationDeadlines {
		if g.node.tickCount >= deadline {
			delete(g.installationDeadlines, replicaID)
			g.raft.ReportSnapshot(replicaID, raft.SnapshotFinish)
		}
	}
}

// mayCreate reports whether this process may create the replica. An ID is bound to
// one incarnation and IDs only increase, so no replica ever starts from nothing twice.
func (g *group) mayCreate(replica *pb.Replica) bool {
	return replica.GetIncarnation() == g.node.incarnation && replica.Id > g.lastCreatedID
}

// requestSnapshot answers for a replica that does not exist yet as an empty log
// would, which makes the leader send a snapshot.
func (g *group) requestSnapshot(member string, envelope Message) {
	message := envelope.Raft
	if !g.mayCreate(findReplica(g.announcement.report.GetConfiguration(), message.GetTo())) {
		return
	}
	if !g.admitSnapshot(message.GetTo()) {
		return
	}
	response := &raftpb.Message{From: message.To, To: message.From, Term: message.Term}
	switch message.GetType() {
	case raftpb.MsgHeartbeat:
		response.Type = raftpb.MsgHeartbeatResp.Enum()
	case raftpb.MsgApp:
		response.Type = raftpb.MsgAppResp.Enum()
		response.Index = message.Index
		response.Reject = new(true)
	default:
		return
	}
	g.node.environment.Send(member, Message{Group: g.id, Epoch: envelope.Epoch, Raft: response})
}

// ReceiveSnapshot offers a completely transferred snapshot from member. If it
// returns true, rows is passed to Environment.Apply in an Install. Otherwise the
// caller discards rows.
func (n *Node) ReceiveSnapshot(member string, header *pb.SnapshotHeader, rows any) (isAccepted bool) {
	g := n.groups[ids.GroupID(header.Group)]
	g.processReady()
	state := header.State
	replica := findReplica(state.GetConfiguration(), header.ToReplicaId)
	switch {
	case g.installation != nil || replica == nil || state.Configuration.Epoch < g.epoch:
		return false
	case replica.Id != g.replicaID:
		if !g.mayCreate(replica) {
			return false
		}
		g.lastCreatedID, g.recovery, g.isCurrent = replica.Id, nil, false
	case g.raft == nil || header.Term < g.term || state.Configuration.Epoch != g.epoch:
		return false
	case state.Index <= g.commitIndex || g.log.contains(position{state.Term, state.Index}):
		// The log suffices. Raft only advances the commit index and acknowledges.
		g.senders.remember(header.FromReplicaId, member)
		g.step(&raftpb.Message{
			Type: raftpb.MsgSnap.Enum(), From: new(header.FromReplicaId), To: new(g.replicaID),
			Term: new(header.Term), Snapshot: convertToSnapshot(state),
		})
		return false
	}
	g.startInstallation(
		&installation{header: header, member: member}, &Install{ReplicaID: replica.Id, State: state, Rows: rows},
	)
	return true
}

func (g *group) deleteReplica(tombstone *pb.Configuration) {
	g.logger.Info("deleting removed replica", "replica_id", g.replicaID)
	g.recovery, g.isCurrent = nil, false
	g.tombstone = tombstone
	g.startInstallation(&installation{}, &Install{Tombstone: tombstone})
}

func (g *group) startInstallation(pending *installation, install *Install) {
	g.stopRaft()
	g.installation, g.deletionTick = pending, 0
	g.requestedOverride = nil
	g.queueApply(pendingApply{task: ApplyTask{Group: g.id, Install: install}})
}

// finishInstallation runs after the store is durable, and only then resets the log.
func (g *group) finishInstallation() {
	header := g.installation.header
	member := g.installation.member
	g.installation = nil
	g.supersededBy = ""
	g.adoptState(header.GetToReplicaId(), header.GetState())
	if header == nil {
		return
	}
	g.logger.Info("installed snapshot", "replica_id", g.replicaID, "applied_index", g.applied.Index)
	g.node.adoptMembership(g.applied.Membership)
	g.startRaft(header.Term)
	g.senders.remember(header.FromReplicaId, member)
	g.releaseAfterSync(&raftpb.Message{
		Type: raftpb.MsgAppResp.Enum(), From: new(g.replicaID), To: new(header.FromReplicaId),
		Term: new(header.Term), Index: new(g.applied.Index),
	})
}
