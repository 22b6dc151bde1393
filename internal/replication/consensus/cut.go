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
	group := n.groups[id]
	isSameLeader := group.isServing() && group.term == logEnd.Term && group.epoch == logEnd.Configuration.GetEpoch()
	if !isSameLeader || logEnd.Index < group.log.base.index {
		return false
	}
	laterEntries := group.log.getRange(logEnd.Index, max(logEnd.Index, group.commitIndex))
	return !slices.ContainsFunc(laterEntries, isCommandEntry)
}

func isCommandEntry(entry *raftpb.Entry) bool {
	return !isConfigurationEntry(entry) && len(entry.Data) > 0 && entryKind(entry.Data[0]) == kindCommand
}
