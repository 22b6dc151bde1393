package control

import (
	"slices"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/proto/controlpb"
)

// LossAssessor bounds the pieces of a segment that a read, a salvage or a reconciliation could still obtain. It
// decides deletions, so a piece counts unless there is positive evidence of its loss.
type LossAssessor struct {
	state *State
	// answeringAliases have just answered a call. Offline nodes may have lost only their route to the coordinators.
	answeringAliases []uint32
	// isUnlisted has the nodes that may hold a piece of any segment, whatever its slots say.
	isUnlisted map[ids.NodeAlias]bool
}

// NewLossAssessor reads the local replica, which the caller has synchronized. The caller reads the segments after
// this call, so that they have the pieces that were adopted from every listed node.
func (state *State) NewLossAssessor(answeringAliases []uint32) *LossAssessor {
	assessor := &LossAssessor{state: state, answeringAliases: answeringAliases, isUnlisted: map[ids.NodeAlias]bool{}}
	for _, alias := range state.ListHoldersOfUnlistedPieces() {
		if !assessor.isPermanentlyAbsent(state.GetNode(alias)) {
			assessor.isUnlisted[alias] = true
		}
	}
	return assessor
}

// CountUnlistedNodes returns the part of each result of CountRemainingPieces that awaits reconciliation.
func (assessor *LossAssessor) CountUnlistedNodes() int { return len(assessor.isUnlisted) }

// CountRemainingPieces returns the bound for the segment of holders. invalidAliases have just reported their piece
// missing, or served it corrupt.
func (assessor *LossAssessor) CountRemainingPieces(holders *record.Holders, invalidAliases []uint32) int {
	pieceCount := len(assessor.isUnlisted)
	addSlots := func(aliases []ids.NodeAlias, isMarkedLost bool) {
		for _, alias := range aliases {
			node := assessor.state.GetNode(alias)
			// An override has lost its join, so it can return only under another alias, as an unlisted node.
			if node == nil && isMarkedLost {
				continue
			}
			facts := fleet.Facts(node.GetFacts())
			// One failed read can have a temporary cause, so the metadata must agree with it.
			isLossRecorded := facts.IsFinal() || (isMarkedLost && !facts.HasAny(fleet.Contained|fleet.Suspended))
			isLossProven := isLossRecorded && slices.Contains(invalidAliases, uint32(alias))
			if !assessor.isUnlisted[alias] && !isLossProven && !assessor.isPermanentlyAbsent(node) {
				pieceCount++
			}
		}
	}
	addSlots(holders.GetAliases(), false)
	addSlots(holders.GetLostAliases(), true)
	return pieceCount
}

// isPermanentlyAbsent does not hold for a node that is merely disqualified, which serves its pieces if it returns.
func (assessor *LossAssessor) isPermanentlyAbsent(node *controlpb.NodeRecord) bool {
	facts := fleet.Facts(node.GetFacts())
	return facts.HasAny(fleet.Offline) && (node.GetIsRetired() || facts.HasAny(fleet.Exited)) &&
		!slices.Contains(assessor.answeringAliases, node.GetAlias())
}
