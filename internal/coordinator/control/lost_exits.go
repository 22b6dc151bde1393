package control

import (
	"cmp"
	"time"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/feature"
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
	node := state.GetNode(alias)
	recovery := state.GetIncarnationRecord()
	recoveredAt := recovery.GetStartedAt()
	// The lost entries then ended within getExitDelay of any node that had yet to pass its sample.
	if recovery.GetHadRecentBackup() && recovery.GetKeepsChallenges() && node.GetVacatedAt() == 0 {
		return false
	}
	// A recovery sets OfflineSince to its own time for a node that was offline already.
	detectionTime := time.Duration(node.GetOfflineSince() - recoveredAt)
	return state.IsUnlisted(alias) && fleet.Facts(node.GetFacts()).HasAny(fleet.Exiting) && node.GetExitRequestedAt() < recoveredAt &&
		detectionTime > 0 && detectionTime <= maxRecoveryDetectionTime &&
		HasBeenOfflineFor(node, settings.NodeOfflineDisqualifyAfter.Get(values)/2, now)
}

// hasRecentBackup returns restorepb.Incarnation.HadRecentBackup for lost entries of featureVersion. Earlier versions delay no exit.
func (change *Change) hasRecentBackup(featureVersion uint32) bool {
	backupTime := change.state.GetLastBackupTime()
	return featureVersion >= feature.Version5 && backupTime != 0 &&
		change.Time.Sub(backupTime) < settings.GCTrashRetention.Get(change.settings)/2
}

// getExitDelay returns the time after now for which a restore can need the pieces of alias, if no slot has named it since its
// VacatedAt, or since now if that is 0. An exit does not move the pieces of deleted segments, so it ends only once each earlier
// backup is older than gc.trash_retention. An unexpired backup therefore also has the request of every later exit.
//
// An unlisted node has no delay, because it exits only if MayHaveExitedInLostEntries holds.
func (state *State) getExitDelay(alias ids.NodeAlias, values settings.Values, now clustertime.Time) time.Duration {
	backupTime := state.GetLastBackupTime()
	if backupTime == 0 || state.IsUnlisted(alias) {
		return 0
	}
	vacatedAt := cmp.Or(clustertime.Time(state.GetNode(alias).GetVacatedAt()), now)
	return max(settings.GCTrashRetention.Get(values)-now.Sub(min(backupTime, vacatedAt)), 0)
}

// GetRemainingExitDelay is getExitDelay once the VacatedAt of alias is recorded, and 0 before.
func (state *State) GetRemainingExitDelay(alias ids.NodeAlias, values settings.Values, now clustertime.Time) time.Duration {
	if state.GetNode(alias).GetVacatedAt() == 0 {
		return 0
	}
	return state.getExitDelay(alias, values, now)
}
