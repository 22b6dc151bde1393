package objectapi

import (
	"context"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/placement"
	"github.com/nimbara/nimbara/proto/nodepb"
)

// FillNodeStatus adds to status why the uploads of this coordinator give the node alias no pieces.
func (server *Server) FillNodeStatus(_ context.Context, alias ids.NodeAlias, status *nodepb.GetStatusResponse) error {
	for _, exclusion := range server.selectors.getWholeFleet().ListExclusions(alias, placement.SharedRandom) {
		status.Notices = append(status.Notices, &nodepb.Notice{
			Name: exclusion.Name, Reason: exclusion.Reason, Meaning: exclusion.Meaning, Action: exclusion.Action,
		})
	}
	if isExcluded := server.excludedTargets.getPredicate(); isExcluded != nil && isExcluded(alias) {
		status.Notices = append(status.Notices, &nodepb.Notice{
			Name:    "invalid_receipt",
			Meaning: "The node has returned an invalid receipt, so it gets fewer or no uploads for 10 minutes.",
			Action:  "Check that the node runs an unmodified release, and restart it.",
		})
	}
	return nil
}
