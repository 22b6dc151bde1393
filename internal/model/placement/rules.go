// Package placement selects the nodes that receive a segment's pieces, and
// defines the diversity rules that the shard state machine enforces. It performs
// no I/O and takes randomness as a parameter.
package placement

import (
	"fmt"
	"math"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
)

// minRegionCountForSurvival is the number of regions from which an upload must
// survive the loss of one.
const minRegionCountForSurvival = 3

// maxUploadRegionCap applies under Rules.MustSurviveRegion. The proportional share of a dominant region would leave
// too few pieces outside it. For a stored segment it is only a preference; see selection.isRegionClosed.
const maxUploadRegionCap = ids.TotalPieces - ids.MinimumCommitPieces

// Rules are the limits of the failure domains at one fleet epoch. A piece beyond a limit is
// excess: retrievable, but not healthy. The zero value of a field other than RegionCap turns
// its rule off, as in feature version 1.
type Rules struct {
	// RegionCap is the largest number of healthy slots in one region.
	RegionCap int
	// OwnerCap is the largest number of healthy slots of one owner.
	OwnerCap int
	// CommitOwnerCap bounds the pieces of an upload's largest owner that count toward ids.MinimumCommitPieces. It
	// rises only if the healthy nodes cannot complete a segment, so neither a higher OwnerCap nor a waiver lets an
	// upload depend on the last owner with free space.
	CommitOwnerCap int
	// DistinctSubnets limits each subnet to one healthy slot.
	DistinctSubnets bool
	// CapWaiverThreshold is the number of healthy plus excess slots up to which repair may
	// exceed RegionCap and OwnerCap.
	CapWaiverThreshold int
	// MustSurviveRegion refuses an upload that would be lost with its largest region.
	MustSurviveRegion bool
	// MustSurviveUnvetted refuses an upload that would be lost with its unvetted holders.
	MustSurviveUnvetted bool
	// VettingSlotCount is the number of slots on unvetted nodes up to which a healthy slot may move to one. It is 0
	// unless uploads wait for vetting, which itself needs pieces.
	VettingSlotCount int
	// SettledHealth is the health that a move from an unvetted to a vetted node must leave. See CheckVettedMove.
	SettledHealth int
}

// NewRules derives the rules from view. It is deterministic and visits every
// node, so callers keep the result until the view changes.
func NewRules(view fleet.View) Rules { return newTopology(view).deriveRules(view.Settings) }

func (topology *topology) deriveRules(values settings.Values) Rules {
	regionCap := topology.findRegionCap(values)
	commitOwnerCap := topology.findCommitOwnerCap(values, regionCap)
	rules := Rules{
		RegionCap:           regionCap,
		OwnerCap:            topology.findOwnerCap(values, regionCap, commitOwnerCap),
		CommitOwnerCap:      commitOwnerCap,
		DistinctSubnets:     settings.PlacementDistinctSubnets.Get(values),
		CapWaiverThreshold:  settings.RepairThreshold.Get(values),
		MustSurviveRegion:   topology.canSurviveRegion(),
		MustSurviveUnvetted: topology.canSurviveUnvetted(),
		SettledHealth:       settings.GetSettledHealth(values),
	}
	uncapped := Rules{RegionCap: ids.TotalPieces, DistinctSubnets: rules.DistinctSubnets}
	if rules.MustSurviveUnvetted && !hasRoomForUpload(topology.vettedTargets, uncapped) {
		rules.VettingSlotCount = int(math.Ceil(settings.PlacementUnvettedShare.Get(values) * ids.TotalPieces))
	}
	return rules
}

// findRegionCap is findVersion2RegionCap, but keeps the last cap below ids.TotalPieces if segments can survive their
// largest region under it. Without a cap, that region could take the pieces that they need for this.
func (topology *topology) findRegionCap(values settings.Values) int {
	maxCap := topology.findVersion2RegionCap(values)
	for regionCap := settings.PlacementRegionCap.Get(values); regionCap < maxCap; regionCap = getNextCap(regionCap) {
		if getNextCap(regionCap) == ids.TotalPieces && topology.canSurviveRegion() &&
			topology.countPiecesWithoutLargest(1, regionCap) >= ids.MinimumCommitPieces {
			return regionCap
		}
	}
	return maxCap
}

// findVersion2RegionCap returns the lowest cap, from placement.region_cap on, under which the fleet
// holds a complete segment. If the usable regions are numerous enough for a cap but too
// small, the cap also applies as long as segments reach settings.GetMinRestoredHealth.
func (topology *topology) findVersion2RegionCap(values settings.Values) int {
	completeCount := topology.countPieces(ids.TotalPieces)
	usableRegionCount := topology.countUsableRegions()
	for regionCap := settings.PlacementRegionCap.Get(values); ; regionCap = getNextCap(regionCap) {
		requiredCount := completeCount
		if usableRegionCount*regionCap >= ids.TotalPieces {
			requiredCount = min(completeCount, settings.GetMinRestoredHealth(values))
		}
		if topology.countPieces(regionCap) >= requiredCount {
			return regionCap
		}
	}
}

// findCommitOwnerCap returns the lowest cap, from placement.owner_cap on, under which the best placement is as complete
// as regionCap allows.
func (topology *topology) findCommitOwnerCap(values settings.Values, regionCap int) int {
	ownerCap := settings.PlacementOwnerCap.Get(values)
	reachableCount := topology.countPieces(regionCap)
	for ownerCap < ids.TotalPieces && topology.countPiecesWithOwnerCap(regionCap, ownerCap) < reachableCount {
		ownerCap = getNextCap(ownerCap)
	}
	return ownerCap
}

// findOwnerCap returns the lowest cap, from ownerCap on, under which the best placement is as complete as
// regionCap allows, and every maximal one settles a repair and suffices for an upload.
func (topology *topology) findOwnerCap(values settings.Values, regionCap, ownerCap int) int {
	if len(topology.ownedNodes) == 0 {
		return ownerCap
	}
	reachableCount := topology.countPieces(regionCap)
	healthy := newCensus(topology.healthyNodes)
	settledCount := min(settings.GetSettledHealth(values), reachableCount)
	isTooLow := func(ownerCap int) bool {
		return topology.countPiecesWithOwnerCap(regionCap, ownerCap) < reachableCount ||
			topology.displacesVettedNodes(ownerCap) ||
			healthy.countMinPieces(regionCap, ownerCap) < settledCount
	}
	if topology.canSurviveRegion() {
		ownerCap = healthy.raiseOwnerCapForSurvival(regionCap, ownerCap)
	}
	for ownerCap < ids.TotalPieces && isTooLow(ownerCap) {
		ownerCap = getNextCap(ownerCap)
	}
	// Full nodes must not raise the cap until the last owner with free space holds whole segments. They raise it only
	// where the region rule fills the small regions first, and nothing but that rule refuses an upload.
	if topology.canSurviveRegion() && topology.hasDominantRegion(regionCap) {
		targets := newCensus(topology.uploadTargets)
		if targets.countMinPieces(regionCap, ownerCap) >= ids.MinimumCommitPieces {
			return targets.raiseOwnerCapForSurvival(regionCap, ownerCap)
		}
	}
	return ownerCap
}

// raiseOwnerCapForSurvival returns the lowest cap, from ownerCap on, under which the nodes take
// ids.MinimumCommitPieces of an upload outside its largest region, or as many as without a cap. It returns ownerCap
// if those are fewer than ids.RequiredPieces.
func (census *census) raiseOwnerCapForSurvival(regionCap, ownerCap int) int {
	regionCap = min(regionCap, maxUploadRegionCap)
	reachableCount := min(census.countMinSurvivingPieces(regionCap, ids.TotalPieces), ids.MinimumCommitPieces)
	for reachableCount >= ids.RequiredPieces && census.countMinSurvivingPieces(regionCap, ownerCap) < reachableCount {
		ownerCap = getNextCap(ownerCap)
	}
	return ownerCap
}

// getNextCap returns the lowest even split of a segment that exceeds domainCap. Caps relax in
// these steps, so that a few nodes that join or leave change the health of no segment.
func getNextCap(domainCap int) int {
	domainCount := max((ids.TotalPieces-1)/domainCap, 1)
	return (ids.TotalPieces + domainCount - 1) / domainCount
}

// GuaranteedPieceCount is the number of pieces that a segment which needs no repair keeps
// without any two regions, if the fleet and the settings allow it.
const GuaranteedPieceCount = ids.RequiredPieces + 2

// CheckTwoRegionGuarantee returns an error if the nodes of view prevent that guarantee. Settings
// that give it up, such as a higher placement.region_cap, are no error.
func CheckTwoRegionGuarantee(view fleet.View) error {
	topology := newTopology(view)
	regionCap := topology.findRegionCap(view.Settings)
	isRelaxed := regionCap > settings.PlacementRegionCap.Get(view.Settings)
	if isRelaxed && settings.GetSettledHealth(view.Settings)-2*regionCap < GuaranteedPieceCount {
		return fmt.Errorf("with %d usable regions, one may hold %d pieces", topology.countUsableRegions(), regionCap)
	}
	if pieceCount := topology.countPiecesWithoutLargest(2, regionCap); pieceCount < GuaranteedPieceCount {
		return fmt.Errorf("the nodes outside the two largest regions can hold %d pieces, expected at least %d",
			pieceCount, GuaranteedPieceCount)
	}
	return nil
}
