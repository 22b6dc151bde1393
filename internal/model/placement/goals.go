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

// Goals are all that placement knows about the fleet when it evaluates a segment. They follow its members and its
// healthy nodes, so an outage may raise a cap, but lowers none and changes no element of Failures.
type Goals struct {
	// Caps are the lowest that both the members and the healthy nodes can fill within the load limit. The planner aims
	// at them.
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
	members := domains.deriveLimits(classMember, values)
	healthy := domains.deriveLimits(classHealthy, values)
	goals := Goals{
		Caps:            members.caps.raiseTo(healthy.caps),
		Failures:        members.failures,
		UploadFailures:  members.failures & healthy.failures,
		DistinctSubnets: settings.PlacementDistinctSubnets.Get(values),
		Threshold:       settings.RepairThreshold.Get(values),
		SettledHealth:   settings.GetSettledHealth(values),
		RequiredCount:   ids.RequiredPieces,
		PreferredCount:  ids.MinimumCommitPieces,
	}
	retained := settings.PlacementRetainedCaps.Get(values)
	goals.HealthCaps = goals.Caps.raiseTo(Caps{Region: retained.Region, Owner: retained.Owner})
	if healthy.regionCount < minRegionCount {
		goals.UploadFailures &^= RegionFailure
	}
	if !domains.hasEnoughVettedNodes() {
		goals.UploadFailures &^= UnvettedFailure
	}
	if goals.UploadFailures.HasAny(OwnerFailure) {
		goals.CommitOwnerCap = max(members.commitOwnerCap, healthy.commitOwnerCap)
	}
	if goals.UploadFailures.HasAny(UnvettedFailure) &&
		domains.newTopology(classUploadTarget|classVetted).nodeCount < ids.MinimumCommitPieces {
		goals.VettingSlotCount = int(math.Ceil(settings.PlacementUnvettedShare.Get(values) * ids.TotalPieces))
	}
	return goals
}

// limits describes what one class of nodes can provide without the others.
type limits struct {
	// caps are the lowest that the nodes can fill within the load limit.
	caps Caps
	// commitOwnerCap is caps.Owner before raiseOwnerCap.
	commitOwnerCap int
	failures       Failures
	regionCount    int
}

func (domains *Domains) deriveLimits(class nodeClasses, values settings.Values) (result limits) {
	nodes := domains.newTopology(class)
	result.regionCount = nodes.countRegions()
	result.caps.Region = nodes.findRegionCap(values)
	result.caps.Owner = nodes.findOwnerCap(values, result.caps.Region)
	result.commitOwnerCap = result.caps.Owner
	result.failures = listSurvivableFailures(nodes, domains.newTopology(class|classVetted))
	// Without a cap, the others would exceed the load limit. Only the survival of one of several regions justifies that.
	if result.caps.Region == ids.TotalPieces && result.regionCount < minRegionCount {
		result.failures &^= RegionFailure
	}
	if result.caps.Owner == ids.TotalPieces {
		result.failures &^= OwnerFailure
	}
	result.caps.Owner = domains.raiseOwnerCap(result, nodes, settings.GetSettledHealth(values))
	return result
}

// hasEnoughVettedNodes is false for a new cluster, whose first vetted nodes must not get a third of its data.
func (domains *Domains) hasEnoughVettedNodes() bool {
	return domains.newTopology(classVetted).nodeCount >= ids.TotalPieces
}

// raiseOwnerCap returns the lowest cap, from that of initial on, under which a proportional draw is settled, and the
// pieces that survive a failure count toward health. Full nodes raise it only if an upload has room without that, so
// that the last owner with free space does not get whole segments.
func (domains *Domains) raiseOwnerCap(initial limits, nodes *topology, settledHealth int) int {
	caps := initial.caps
	if domains.OwnerCount == 1 {
		return caps.Owner
	}
	matrix := nodes.newOwnerMatrix()
	withSpace := domains.newTopology(nodes.classes | classWithSpace)
	mustSurviveRegion := initial.failures.HasAny(RegionFailure) && initial.regionCount >= minRegionCount
	if mustSurviveRegion {
		caps.Owner = matrix.raiseCapForSurvival(caps)
	}
	var vetted, vettedWithSpace ownerSizes
	if domains.hasEnoughVettedNodes() {
		vetted = domains.newTopology(nodes.classes | classVetted).owners
		vettedWithSpace = domains.newTopology(nodes.classes | classWithSpace | classVetted).owners
	}
	settledCount := min(settledHealth, nodes.countPiecesWithoutLargest(0, caps.Region))
	for caps.Owner < ids.TotalPieces && (matrix.countMinPieces(caps) < settledCount || vetted.isCapTooLow(caps.Owner) ||
		(vettedWithSpace.isCapTooLow(caps.Owner) && withSpace.owners.canHoldUpload(caps.Owner))) {
		caps.Owner = getNextCap(caps.Owner)
	}
	if mustSurviveRegion && nodes.hasDominantRegion(caps.Region) {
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
