package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/release"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/proto/auditpb"
)

// reactionTime is the time that an operator needs to notice a wrong deadline.
const reactionTime = 24 * time.Hour

// An unreachable node with heartbeats is offline after twice node.offline_timeout. maxSafeOfflineTimeout keeps that
// below containment.deadline, which needs confirmation below reactionTime.
const maxSafeOfflineTimeout = reactionTime / 3

// maxOutdatedPercent of the active nodes may fall below node.minimum_version without confirmation.
const maxOutdatedPercent = 10

// irreversibleDeadlines need confirmation below reactionTime. Each hazardFormat takes the new value.
var irreversibleDeadlines = []struct {
	setting      settings.Setting[time.Duration]
	hazardFormat string
}{
	{settings.NodeOfflineDisqualifyAfter, "every outage of %s would disqualify its nodes"},
	{settings.ReputationDisqualifyDelay, "a suspension could become a disqualification after %s"},
	{settings.ContainmentDeadline, "every challenge that is unanswered for %s would fail"},
	{settings.UploadMultipartTimeout, "every multipart upload that is idle for %s would lose its parts"},
	{settings.UploadStreamTimeout, "every upload that is idle for %s would lose its segments"},
	{settings.AccountingPeriod, "every ledger period would close after %s"},
	{settings.AccountDeletionGrace, "every account that is deleted would lose its objects after %s"},
}

// PlanSettings describes Client.SetSettings. Its Members are the nodes that a shortened
// deadline can disqualify within reactionTime.
func (client *Client) PlanSettings(ctx context.Context, snapshot *Fleet, overrides map[string]string) (*Change, error) {
	pendingAges := map[ids.NodeAlias]time.Duration{}
	if _, found := overrides[settings.NodeOfflineDisqualifyAfter.GetName()]; found {
		audits, err := callControl(ctx, client, auditpb.NewAuditAdminClient, auditpb.AuditAdminClient.ListNodeAudits,
			&auditpb.ListNodeAuditsRequest{})
		if err != nil {
			return nil, fmt.Errorf("list pending challenges: %w", err)
		}
		for _, node := range audits.Nodes {
			pendingAges[ids.NodeAlias(node.Alias)] = time.Duration(node.PendingAge)
		}
	}
	return snapshot.planSettings(overrides, pendingAges)
}

// planSettings takes the age of each node's oldest pending challenge.
func (snapshot *Fleet) planSettings(
	overrides map[string]string, pendingAges map[ids.NodeAlias]time.Duration,
) (*Change, error) {
	if err := settings.CheckOverrides(overrides, feature.Latest); err != nil {
		return nil, err
	}
	values, err := snapshot.view.Settings.WithOverrides(overrides)
	if err != nil {
		return nil, err
	}
	isShortened := func(deadline settings.Setting[time.Duration]) bool {
		return deadline.Get(values) < deadline.Get(snapshot.view.Settings)
	}
	expiresSoon := func(deadline settings.Setting[time.Duration], elapsed time.Duration) bool {
		return isShortened(deadline) && deadline.Get(values)-elapsed < reactionTime
	}
	members := FilterMembers(listActiveWithout(snapshot.Members, 0), func(member Member) bool {
		absence := pendingAges[member.Alias]
		if member.Facts.HasAny(fleet.Offline) {
			absence = max(absence, snapshot.controlTime.Sub(member.offlineSince))
		}
		isAbsent := member.Facts.HasAny(fleet.Offline | fleet.Contained)
		// The progress of the other two deadlines is unknown here, so any shorter one may have passed.
		return (isAbsent && expiresSoon(settings.NodeOfflineDisqualifyAfter, absence)) ||
			(member.Facts.HasAny(fleet.Suspended) && isShortened(settings.ReputationDisqualifyDelay)) ||
			(member.Facts.HasAny(fleet.Contained) && isShortened(settings.ContainmentDeadline))
	})
	change := snapshot.planFactChange("allow the disqualification of", members, fleet.Disqualified)
	change.assumption.Settings = overrides
	change.altersFleetLease = change.altersFleetLease || isShortened(settings.NodeOfflineTimeout)
	if len(members) > 0 {
		change.addHazard("restoring the setting does not undo a disqualification")
	}
	for _, deadline := range irreversibleDeadlines {
		if expiresSoon(deadline.setting, 0) {
			change.addHazard(deadline.hazardFormat, deadline.setting.Get(values))
		}
	}
	// A smaller fleet has never stored an object, so it is still being set up.
	if len(snapshot.Members) >= ids.MinimumCommitPieces {
		change.addDurabilityHazards(snapshot.view.Settings, values)
		change.addDetectionHazard(snapshot.view.Settings, values)
		change.addRepairRateHazard(snapshot.view.Settings, values)
	}
	if len(listRaisedSettings(snapshot.view.Settings, values, maxSafeOfflineTimeout, settings.NodeOfflineTimeout)) > 0 {
		change.addHazard("failed nodes would count as online for %s, so repair would wait and audits could disqualify them",
			settings.NodeOfflineTimeout.Get(values))
	}
	change.addLifecycleHazards(snapshot.view.Settings, values)
	change.addAccountingHazards(snapshot.view.Settings, values)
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

// addDurabilityHazards covers the settings that change no segment now, but let later faults destroy data.
func (change *Change) addDurabilityHazards(before, after settings.Values) {
	if retention := settings.GCTrashRetention.Get(after); retention < settings.GCTrashRetention.Get(before) {
		change.addHazard("nodes would purge their trash after %s, so older backups would lose objects", retention)
	}
	// With fewer subnets, uploads are impossible under the rule.
	isSubnetRuleUsable := settings.PlacementDistinctSubnets.Get(before) &&
		change.fleet.countSubnets() >= ids.MinimumCommitPieces
	if isSubnetRuleUsable && !settings.PlacementDistinctSubnets.Get(after) {
		change.addHazard("one subnet could hold every piece of a segment")
	}
	if settings.PlacementRetainedCaps.Get(after) != settings.PlacementRetainedCaps.Get(before) {
		change.addHazard("the cluster sets %s, which defines the health of every segment", settings.PlacementRetainedCaps.GetName())
	}
	names := slices.Concat(
		listLoweredSettings(before, after,
			settings.RepairThreshold, settings.RepairUrgentThreshold, settings.RepairBackgroundThreshold),
		listLoweredSettings(before, after, settings.RepairSpaceReserve),
		listLoweredSettings(before, after, settings.ReputationVettingPasses),
		listLoweredSettings(before, after, settings.ReputationVettingPeriod),
		listRaisedSettings(before, after, 0, settings.PlacementUnvettedShare),
		listRaisedSettings(before, after, 0, settings.PlacementRegionCap, settings.PlacementOwnerCap),
		listRaisedSettings(before, after, reactionTime, settings.ContainmentOverdue,
			settings.RepairOfflineGrace, settings.RepairBackgroundGrace),
	)
	if len(names) > 0 {
		change.addHazard("the new value of %s would let segments survive fewer failures", strings.Join(names, ", "))
	}
}

func (change *Change) addLifecycleHazards(before, after settings.Values) {
	if day := settings.LifecycleDay.Get(after); day < settings.LifecycleDay.Get(before) {
		change.addHazard("every customer's lifecycle rules would count %s as a day, and delete objects before their dates", day)
	}
	if settings.LifecyclePaused.Get(before) && !settings.LifecyclePaused.Get(after) {
		change.addHazard("lifecycle rules would delete objects, also those rules whose removal a restore or an override has undone")
	}
}

func (snapshot *Fleet) countSubnets() int {
	subnets := map[fleet.SubnetID]struct{}{}
	for node := range snapshot.view.Nodes.AllNodes() {
		subnets[node.Subnet] = struct{}{}
	}
	return len(subnets)
}

// listLoweredSettings names those of candidates that fall below both their previous value and their default.
func listLoweredSettings[T cmp.Ordered](
	before, after settings.Values, candidates ...settings.Setting[T],
) (names []string) {
	for _, setting := range candidates {
		if setting.Get(after) < min(setting.Get(before), setting.Get(settings.Values{})) {
			names = append(names, setting.GetName())
		}
	}
	return names
}

// listRaisedSettings names those of candidates that rise above their previous value, their default and safeValue.
func listRaisedSettings[T cmp.Ordered](
	before, after settings.Values, safeValue T, candidates ...settings.Setting[T],
) (names []string) {
	for _, setting := range candidates {
		if setting.Get(after) > max(setting.Get(before), setting.Get(settings.Values{}), safeValue) {
			names = append(names, setting.GetName())
		}
	}
	return names
}

func (change *Change) addAccountingHazards(before, after settings.Values) {
	isDownloadProfitable := func(values settings.Values) bool {
		return settings.NodePayPerTBServed.Get(values) > settings.PricePerTBDownload.Get(values)
	}
	if isDownloadProfitable(after) && !isDownloadProfitable(before) {
		change.addHazard("%s would exceed %s, so owners would profit from downloading",
			settings.NodePayPerTBServed.GetName(), settings.PricePerTBDownload.GetName())
	}
}
