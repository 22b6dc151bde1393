package admin

import (
	"time"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/release"
	"github.com/nimbara/nimbara/internal/model/settings"
)

// reactionTime is the time that an operator needs to notice a wrong deadline.
const reactionTime = 24 * time.Hour

// maxOutdatedPercent of the active nodes may fall below node.minimum_version without confirmation.
const maxOutdatedPercent = 10

// PlanSettings describes Client.SetSettings. Its Members are the nodes that a shortened
// deadline can disqualify within reactionTime.
func (snapshot *Fleet) PlanSettings(overrides map[string]string) (*Change, error) {
	values, err := snapshot.view.Settings.WithOverrides(overrides)
	if err != nil {
		return nil, err
	}
	expiresSoon := func(deadline settings.Setting[time.Duration], elapsed time.Duration) bool {
		return deadline.Get(values) < deadline.Get(snapshot.view.Settings) &&
			deadline.Get(values)-elapsed < reactionTime
	}
	members := FilterMembers(listActiveWithout(snapshot.Members, 0), func(member Member) bool {
		outageDuration := max(snapshot.controlTime.Sub(member.offlineSince), 0)
		return (member.Facts.HasAny(fleet.Offline) && expiresSoon(settings.NodeOfflineDisqualifyAfter, outageDuration)) ||
			(member.Facts.HasAny(fleet.Suspended) && expiresSoon(settings.ReputationDisqualifyDelay, 0)) ||
			(member.Facts.HasAny(fleet.Contained) && expiresSoon(settings.ContainmentDeadline, 0))
	})
	change := snapshot.planFactChange("allow the disqualification of", members, fleet.Disqualified)
	change.assumption.Settings = overrides
	if len(members) > 0 {
		change.addHazard("restoring the setting does not undo a disqualification")
	}
	if expiresSoon(settings.NodeOfflineDisqualifyAfter, 0) {
		change.addHazard("every outage of %s would disqualify its nodes",
			settings.NodeOfflineDisqualifyAfter.Get(values))
	}
	change.addVersionHazard(settings.NodeMinimumVersion.Get(values))
	return change, nil
}

func (change *Change) addVersionHazard(minimumVersion string) {
	outdated := FilterMembers(listActiveWithout(change.fleet.Members, 0), func(member Member) bool {
		return release.IsOlder(member.Version, minimumVersion)
	})
	activeCount := change.fleet.countActiveNodes()
	if len(listActiveWithout(outdated, fleet.Outdated)) > 0 && len(outdated)*100 > activeCount*maxOutdatedPercent {
		change.addHazard("%d of %d nodes are older than %s and would get no new pieces",
			len(outdated), activeCount, minimumVersion)
	}
}
