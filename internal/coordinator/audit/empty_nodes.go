package audit

import "github.com/nimbara/nimbara/internal/model/ids"

// IsNodeEmpty reports, on the control leader, whether the last piece counts have no piece of alias.
// Such a node receives no challenge.
func (service *Service) IsNodeEmpty(alias ids.NodeAlias) bool {
	leaderTerm := service.term.Load()
	if leaderTerm == nil {
		return false
	}
	usage := leaderTerm.usage.Load()
	return usage.isComplete() && usage.getPieceCount(alias) == 0
}
