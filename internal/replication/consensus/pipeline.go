package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

type pendingWrite struct {
	last         position
	startTick    int64
	startElapsed time.Duration
	// quorumLeadTicks is how long a quorum has had an entry of this write or a later one. Only a leader counts it.
	quorumLeadTicks int64
	// responses are released when the write is durable.
	responses []*raftpb.Message
}

func (write pendingWrite) hasResponses() bool { return len(write.responses) > 0 }

type pendingApply struct {
	task      ApplyTask
	responses []*raftpb.Message
}

func (g *group) writeLog(deleteThrough uint64, entries []*raftpb.Entry) {
	last := g.log.getLast()
	g.pendingWrites = append(g.pendingWrites, pendingWrite{
		last: last, startTick: g.node.tickCount, startElapsed: g.node.environment.GetElapsed(),
	})
	g.node.environment.WriteLog(
		LogWrite{Group: g.id, DeleteThrough: deleteThrough, Entries: entries, Header: &pb.LogHeader{
			ReplicaId: g.replicaID, BaseIndex: g.log.base.index, BaseTerm: g.log.base.term, LastIndex: last.index,
			Term: g.term, Vote: g.vote, CommitIndex: g.commitIndex, Epoch: g.epoch, BaseEpoch: new(g.log.baseEpoch),
			ClusterId: g.applied.GetClusterId(),
		}},
	)
}

func (g *group) finishLogWrite() {
	write := g.pendingWrites[0]
	g.pendingWrites[0] = pendingWrite{}
	g.pendingWrites = g.pendingWrites[1:]
	g.synced = write.last
	g.node.syncLatency.RecordOperation(g.node.environment.GetElapsed() - write.startElapsed)
	for _, message := range write.responses {
		g.deliverMessage(message)
	}
}

// queueApply keeps one task in progress and merges the entries that wait behind it,
// so that the cost per task does not limit the throughput.
func (g *group) queueApply(next pendingApply) {
	if count := len(g.pendingApplies); count > 1 && next.task.Install == nil {
		last := &g.pendingApplies[count-1]
		last.task.Entries = append(last.task.Entries, next.task.Entries...)
		last.responses = append(last.responses, next.responses...)
		return
	}
	next.task.Entries = slices.Clip(next.task.Entries)
	g.pendingApplies = append(g.pendingApplies, next)
	if len(g.pendingApplies) == 1 {
		g.startApply()
	}
}

func (g *group) startApply() {
	g.applyStartElapsed = g.node.environment.GetElapsed()
	g.node.environment.Apply(g.pendingApplies[0].task)
}

func (g *group) finishApply(result ApplyResult) {
	g.node.applyLatency.RecordOperation(g.getApplyDurationPerEntry())
	finished := g.pendingApplies[0]
	g.pendingApplies[0] = pendingApply{}
	g.pendingApplies = g.pendingApplies[1:]
	if len(g.pendingApplies) > 0 {
		g.startApply()
	}
	g.markChanged()
	if finished.task.Install != nil {
		g.finishInstallation()
		return
	}
	previous := g.applied.Configuration
	g.applied = result.State
	g.unappliedBytes -= SumEntrySizes(finished.task.Entries)
	g.node.adoptMembership(g.applied.Membership)
	if g.raft == nil {
		return
	}
	for _, configuration := range result.Configurations {
		g.applyConfiguration(previous, configuration)
		previous = configuration
	}
	for _, message := range finished.responses {
		g.step(message)
	}
	g.processReady()
	g.completeProposals(result.Outcomes)
	g.checkCaughtUp()
	if g.role == raft.StateLeader && g.applied.Term == g.term {
		g.recordLeaderProgress()
	}
}

func (g *group) getRetentionLimit() (byteLimit int) {
	byteLimit = g.node.retainedLogBytes
	if !g.isServingCatchUp() {
		return byteLimit
	}
	if g.role == raft.StateLeader {
		byteLimit *= catchUpRetentionFactor
	}
	return max(byteLimit, g.log.byteCount+g.node.getSpareLogBytes())
}

// truncateLog drops the flushed entries that no replica needs, and those beyond
// the retention limit.
func (g *group) truncateLog() {
	limitIndex := g.log.findTruncationIndex(g.getRetentionLimit())
	index := min(g.flushedIndex, g.applied.GetIndex(), max(g.replicatedIndex, limitIndex))
	if g.installation == nil && index > g.log.base.index {
		g.log.baseEpoch = g.getEpochAt(index)
		g.log.truncateThrough(index)
		g.writeLog(index, nil)
	}
}

// getSpareLogBytes is negative if the logs exceed their shared limit.
func (n *Node) getSpareLogBytes() (byteCount int) {
	for _, g := range n.groups {
		byteCount += sharedRetentionFactor*n.retainedLogBytes - g.log.byteCount
	}
	return byteCount
}

// isServingCatchUp reports whether another, reachable replica lags. A follower also keeps
// that replica's entries, because it may become the leader.
func (g *group) isServingCatchUp() bool {
	return slices.ContainsFunc(g.listLaggingMembers(), func(member string) bool {
		return g.node.getGossip(member) != nil
	})
}
