package control

import (
	"time"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
)

// maxRecoveryDetectionTime covers the start of a recovered cluster, and its detection of the nodes that never call it.
const maxRecoveryDetectionTime = time.Hour

// MayHaveExitedInLostEntries reports whether alias was online and exiting before the last recovery, and has been absent from
// then until now, for half of node.offline_disqualify_after. Its owner may have removed it after an exit that only
// the lost entries recorded, so it needs neither a reconciliation nor a sample.
func (state *State) MayHaveExitedInLostEntries(alias ids.NodeAlias, values settings.Values, now clustertime.Time) bool {
	node, recoveredAt := state.GetNode(alias), state.GetIncarnationRecord().GetStartedAt()
	// A recovery sets OfflineSince to its own time for a node that was offline already.
	detectionTime := time.Duration(node.GetOfflineSince() - recoveredAt)
	return state.IsUnlisted(alias) && fleet.Facts(node.GetFacts()).HasAny(fleet.Exiting) && node.GetExitRequestedAt() < recoveredAt &&
		detectionTime > 0 && detectionTime <= maxRecoveryDetectionTime &&
		HasBeenOfflineFor(node, settings.NodeOfflineDisqualifyAfter.Get(values)/2, now)
}
