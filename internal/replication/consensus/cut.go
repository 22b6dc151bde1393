package consensus

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/nimbara/nimbara/internal/model/ids"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

// PreviewLogEnd returns the state after the last entry in the log of id, which need not be committed. Its term is
// the leader's. It returns nil unless the local replica leads.
func (n *Node) PreviewLogEnd(id ids.GroupID) *pb.AppliedState {
	group := n.groups[id]
	if !group.isServing() {
		return nil
	}
	return group.previewState(group.log.getLast().index)
}

// IsLastCommittedCommand reports whether the leader that returned logEnd from PreviewLogEnd still leads, and
// has committed no later command.
func (n *Node) IsLastCommittedCommand(id ids.GroupID, logEnd *pb.AppliedState) bool {
	return n.groups[id].isLastCommandThrough(logEnd, n.groups[id].commitIndex)
}

// IsLastCommandReadByFollowers is IsLastCommittedCommand for the entries that followers may have committed
// by themselves. It covers the time before the start of the leader's last completed Read.
func (n *Node) IsLastCommandReadByFollowers(id ids.GroupID, logEnd *pb.AppliedState) bool {
	group := n.groups[id]
	return group.isServing() && group.isLastCommandThrough(logEnd, max(group.leadership.readFloor, group.getReadFloor()))
}

func (g *group) isLastCommandThrough(logEnd *pb.AppliedState, index uint64) bool {
	isSameLeader := g.isServing() && g.term == logEnd.Term && g.epoch == logEnd.Configuration.GetEpoch()
	if !isSameLeader || logEnd.Index < g.log.base.index {
		return false
	}
	laterEntries := g.log.getRange(logEnd.Index, max(logEnd.Index, index))
	return !slices.ContainsFunc(laterEntries, isCommandEntry)
}

func isCommandEntry(entry *raftpb.Entry) bool {
	return !isConfigurationEntry(entry) && len(entry.Data) > 0 && entryKind(entry.Data[0]) == kindCommand
}
