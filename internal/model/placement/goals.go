package placement

import (
	"fmt"
	"math"
	"slices"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
)

const (
	// GuaranteedPieceCount is the number of pieces that a segment which needs no repair keeps
	// without any two regions, if the fleet and the settings allow it.
	GuaranteedPieceCount = ids.RequiredPieces + 2
	// minRegionCount is the number of regions from which an upload must survive the loss of one.
	minRegionCount = 3
)

// Failures is a set of correlated failures. Its bit values are part of the stored format.
type Failures uint8

// The loss of a segment's largest region, its largest owner, and all its unvetted holders.
const (
	RegionFailure Failures = 1 << iota
	OwnerFailure
	UnvettedFailure
)

// AllFailures lists each failure.
var AllFailures = [...]Failures{RegionFailure, OwnerFailure, UnvettedFailure}

// HasAny reports whether at least one failure of set is included.
func (failures Failures) HasAny(set Failures) bool { return failures&set != 0 }

// Goals are all that placement knows about the fleet when it judges a segment. They follow its members, so an outage
// changes only UploadFailures, CommitOwnerCap and VettingSlotCount.
type Goals struct {
	// Caps are the lowest that the members can fill within the load limit. The planner aims at them.
	Caps Caps
	// HealthCaps define health. They are Caps, or the higher ones of settings.PlacementRetainedCaps, so that a
	// growing fleet rebalances its segments before they count as injured.
	HealthCaps Caps
	// Failures are those that the members can let a segment survive.
	Failures Failures
	// UploadFailures are those of Failures that an upload must survive, because the healthy nodes can provide that.
	UploadFailures Failures
	// CommitOwnerCap is the number of pieces of an upload's largest owner that count toward ids.MinimumCommitPieces, or 0
	// without OwnerFailure. At the default of 6, that is its survival. With fewer owners, less is required.
	CommitOwnerCap  int
	DistinctSubnets bool
	// Threshold is repair.threshold, and SettledHealth is settings.GetSettledHealth.
	Threshold, SettledHealth int
	// RequiredCount pieces must remain after each failure, and PreferredCount should.
	RequiredCount, PreferredCount int
	// VettingSlotCount is the number of unvetted holders that a segment should have. It is 0 unless uploads wait for
	// vetting, which itself needs pieces.
	VettingSlotCount int
}

// isMember reports whether the node is expected to hold its share of the pieces, now or after an outage.
func isMember(facts fleet.Facts) bool {
	return !facts.IsFinal() && !facts.HasAny(fleet.Exiting|fleet.Suspended|fleet.OfflineBeyondRetention)
}

// NewGoals derives the goals from view. It is deterministic and visits every node, so callers keep the result until the
// view changes.
func NewGoals(view fleet.View) Goals { return NewDomains(view).deriveGoals(view.Settings) }

func (domains *Domains) deriveGoals(values settings.Values) Goals {
	goals := Goals{
		DistinctSubnets: settings.PlacementDistinctSubnets.Get(values),
		Threshold:       settings.RepairThreshold.Get(values),
		SettledHealth:   settings.GetSettledHealth(values),
		RequiredCount:   ids.RequiredPieces,
		PreferredCount:  ids.MinimumCommitPieces,
	}
	members := domains.newTopology(classMember)
	healthy := domains.newTopology(classHealthy)
	goals.Caps.Region = members.findRegionCap(values)
	goals.Caps.Owner = members.findOwnerCap(values, goals.Caps.Region)
	goals.Failures = listSurvivableFailures(members, domains.newTopology(classMember|classVetted))
	// Without a cap, the others would exceed the load limit. Only the survival of one of several regions justifies that.
	if goals.Caps.Region == ids.TotalPieces && members.countRegions() < minRegionCount {
		goals.Failures &^= RegionFailure
	}
	if goals.Caps.Owner == ids.TotalPieces {
		goals.Failures &^= OwnerFailure
	}

	goals.UploadFailures = goals.Failures & listSurvivableFailures(healthy, domains.newTopology(classHealthy|classVetted))
	if healthy.countRegions() < minRegionCount {
		goals.UploadFailures &^= RegionFailure
	}
	if !domains.hasEnoughVettedNodes() {
		goals.UploadFailures &^= UnvettedFailure
	}
	if goals.UploadFailures.HasAny(OwnerFailure) {
		goals.CommitOwnerCap = goals.Caps.Owner
	}
	if goals.UploadFailures.HasAny(UnvettedFailure) &&
		domains.newTopology(classUploadTarget|classVetted).nodeCount < ids.MinimumCommitPieces {
		goals.VettingSlotCount = int(math.Ceil(settings.PlacementUnvettedShare.Get(values) * ids.TotalPieces))
	}

	goals.Caps.Owner = domains.raiseOwnerCap(&goals, members)
	retained := settings.PlacementRetainedCaps.Get(values)
	goals.HealthCaps = Caps{Region: max(goals.Caps.Region, retained.Region), Owner: max(goals.Caps.Owner, retained.Owner)}
	return goals
}

// hasEnoughVettedNodes is false for a new cluster, whose first vetted nodes must not get a third of its data.
func (domains *Domains) hasEnoughVettedNodes() bool {
	return domains.newTopology(classVetted).nodeCount >= ids.TotalPieces
}

// raiseOwnerCap returns the lowest cap, from that of goals on, under which a proportional draw is settled, and the
// pieces that survive a failure count toward health. Full nodes raise it only if an upload has room without that, so
// that the last owner with free space does not get whole segments.
func (domains *Domains) raiseOwnerCap(goals *Goals, members *topology) int {
	caps := goals.Caps
	if domains.OwnerCount == 1 {
		return caps.Owner
	}
	matrix := members.newOwnerMatrix()
	withSpace := domains.newTopology(classMember | classWithSpace)
	mustSurviveRegion := goals.Failures.HasAny(RegionFailure) && members.countRegions() >= minRegionCount
	if mustSurviveRegion {
		caps.Owner = matrix.raiseCapForSurvival(caps)
	}
	var vetted, vettedWithSpace ownerSizes
	if domains.hasEnoughVettedNodes() {
		vetted = domains.newTopology(classMember | classVetted).owners
		vettedWithSpace = domains.newTopology(classMember | classWithSpace | classVetted).owners
	}
	settledCount := min(goals.SettledHealth, members.countPiecesWithoutLargest(0, caps.Region))
	for caps.Owner < ids.TotalPieces && (matrix.countMinPieces(caps) < settledCount || vetted.isCapTooLow(caps.Owner) ||
		(vettedWithSpace.isCapTooLow(caps.Owner) && withSpace.owners.canHoldUpload(caps.Owner))) {
		caps.Owner = getNextCap(caps.Owner)
	}
	if mustSurviveRegion && members.hasDominantRegion(caps.Region) {
		if targets := withSpace.newOwnerMatrix(); targets.countMinPieces(caps) >= ids.MinimumCommitPieces {
			return targets.raiseCapForSurvival(caps)
		}
	}
	return caps.Owner
}

// listSurvivableFailures returns the failures that leave the nodes of an upload. vetted is a subset of all.
func listSurvivableFailures(all, vetted *topology) (failures Failures) {
	if all.nodeCount-slices.Max(all.regionSizes) >= ids.MinimumCommitPieces {
		failures |= RegionFailure
	}
	if vetted.nodeCount >= ids.MinimumCommitPieces {
		failures |= UnvettedFailure
	}
	if all.owners.findLargest() == unownedIndex || !all.owners.canLoseLargest() {
		return failures
	}
	// An owner without which neither of those has its nodes holds too many pieces for its own loss.
	if failures == RegionFailure|UnvettedFailure && !vetted.owners.canLoseLargest() {
		outside := all.countOutsideOwners()
		if !outside.canLoseLargest() && outside.findLargest() == vetted.owners.findLargest() {
			return failures
		}
	}
	return failures | OwnerFailure
}

// CheckTwoRegionGuarantee returns an error if the members or the healthy nodes of view prevent that guarantee. Settings
// that give it up, such as a higher placement.region_cap, are no error.
func CheckTwoRegionGuarantee(view fleet.View) error {
	domains := NewDomains(view)
	healthy := domains.newTopology(classHealthy)
	regionCap := max(healthy.findRegionCap(view.Settings), domains.newTopology(classMember).findRegionCap(view.Settings))
	isRelaxed := regionCap > settings.PlacementRegionCap.Get(view.Settings)
	if isRelaxed && settings.GetSettledHealth(view.Settings)-2*regionCap < GuaranteedPieceCount {
		return fmt.Errorf("with %d usable regions, one may hold %d pieces", healthy.countUsableRegions(), regionCap)
	}
	if pieceCount := healthy.countPiecesWithoutLargest(2, regionCap); pieceCount < GuaranteedPieceCount {
		return fmt.Errorf("the nodes outside the two largest regions can hold %d pieces, expected at least %d",
			pieceCount, GuaranteedPieceCount)
	}
	return nil
}
