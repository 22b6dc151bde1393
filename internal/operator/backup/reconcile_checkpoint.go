package backup

import (
	"github.com/nimbara/nimbara/internal/model/ids"
)

// reconciliationCheckpoint is the state of an adopter between two batches.
type reconciliationCheckpoint struct {
	HasAdopted  bool           `json:"has_adopted"`
	LastSegment ids.SegmentID  `json:"last_segment"`
	Result      Reconciliation `json:"result"`
	// CompleteNodes has the result of listCompleteAliases, each with its value of mayBeMarkedUnread.
	CompleteNodes map[ids.NodeAlias]bool `json:"complete_nodes"`
}

func (run *adopter) getCheckpoint() any {
	checkpoint := reconciliationCheckpoint{
		HasAdopted: run.hasAdopted, LastSegment: run.lastSegment, Result: run.getResult(), CompleteNodes: map[ids.NodeAlias]bool{},
	}
	for _, alias := range run.listCompleteAliases() {
		checkpoint.CompleteNodes[ids.NodeAlias(alias)] = run.mayBeMarkedUnread[ids.NodeAlias(alias)]
	}
	return checkpoint
}

// resumeFrom defers each node that the earlier segments have not covered, such as one that has rejoined since.
func (run *adopter) resumeFrom(checkpoint *reconciliationCheckpoint) {
	run.hasAdopted = checkpoint.HasAdopted
	run.lastSegment = checkpoint.LastSegment
	run.result = checkpoint.Result
	run.adoptedCount.Store(int64(checkpoint.Result.AdoptedPieces))
	for _, unlisted := range run.progress.UnlistedAliases {
		alias := ids.NodeAlias(unlisted)
		hasOfferedLostPieces, isComplete := checkpoint.CompleteNodes[alias]
		if !isComplete || hasOfferedLostPieces != run.mayBeMarkedUnread[alias] {
			run.deferNode(alias)
		}
	}
}
