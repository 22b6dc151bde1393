package placement

import (
	"fmt"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
)

// summary has all that the deficit reads of a Layout.
type summary struct {
	pieceCount, vettedCount int
	regions, owners         spread
}

func (layout *Layout) getSummary() summary {
	return summary{layout.pieceCount, layout.vettedCount, layout.regions.spread, layout.owners.spread}
}

// deficit is the distance of a layout from the goals. It packs its terms so that integer order is their lexicographic
// order. The first is the most important:
//
//  1. the pieces that are missing for Goals.RequiredCount after each of Goals.Failures
//  2. those missing for survivorMargin more
//  3. those missing for Goals.SettledHealth, under each cap
//  4. those missing for Goals.PreferredCount after each failure
//  5. those missing for the highest health, under each cap
//  6. the unvetted holders that are missing for Goals.VettingSlotCount
type deficit uint64

const (
	deficitTermBits = 10
	survivorMargin  = GuaranteedPieceCount - ids.RequiredPieces
)

func (goals *Goals) getDeficit(counts *summary) (packed deficit) {
	regionHealth := counts.pieceCount - counts.regions.excess
	ownerHealth := counts.pieceCount - counts.owners.excess
	terms := [...]int{
		goals.countMissingSurvivors(counts, goals.RequiredCount),
		goals.countMissingSurvivors(counts, min(goals.RequiredCount+survivorMargin, goals.PreferredCount)),
		max(goals.SettledHealth-regionHealth, 0) + max(goals.SettledHealth-ownerHealth, 0),
		goals.countMissingSurvivors(counts, goals.PreferredCount),
		2*maxHolderCount - regionHealth - ownerHealth,
		max(goals.VettingSlotCount-(counts.pieceCount-counts.vettedCount), 0),
	}
	for _, term := range terms {
		packed = packed<<deficitTermBits | deficit(term)
	}
	return packed
}

// countMissingSurvivors includes the second largest domains, so that a piece counts as progress when two are tied.
func (goals *Goals) countMissingSurvivors(counts *summary, survivorCount int) (missingCount int) {
	spareCount := counts.pieceCount - survivorCount
	if goals.Failures.HasAny(RegionFailure) {
		missingCount += max(counts.regions.largest-spareCount, 0) + max(counts.regions.secondLargest-spareCount, 0)
	}
	if goals.Failures.HasAny(OwnerFailure) {
		missingCount += max(counts.owners.largest-spareCount, 0) + max(counts.owners.secondLargest-spareCount, 0)
	}
	if goals.Failures.HasAny(UnvettedFailure) {
		missingCount += max(survivorCount-counts.vettedCount, 0)
	}
	return missingCount
}

func (layout *Layout) getDeficit() deficit {
	counts := layout.getSummary()
	return layout.goals.getDeficit(&counts)
}

// CountSurvivors returns the fewest pieces that one of failures leaves.
func (survival Survival) CountSurvivors(failures Failures) int {
	survivorCount := survival.Total
	if failures.HasAny(RegionFailure) {
		survivorCount = min(survivorCount, survival.WithoutRegion)
	}
	if failures.HasAny(OwnerFailure) {
		survivorCount = min(survivorCount, survival.WithoutOwner)
	}
	if failures.HasAny(UnvettedFailure) {
		survivorCount = min(survivorCount, survival.WithoutUnvetted)
	}
	return survivorCount
}

// ListFatalFailures returns those of Goals.Failures that leave fewer than Goals.RequiredCount pieces.
func (layout *Layout) ListFatalFailures() (fatal Failures) {
	survival := layout.GetSurvival()
	for _, failure := range AllFailures {
		if survival.CountSurvivors(failure) < layout.goals.RequiredCount {
			fatal |= failure
		}
	}
	return fatal & layout.goals.Failures
}

// MovePiece replaces the holder source by target, if that lowers the deficit, and neither injures the segment nor makes
// another failure fatal. It reports whether it did. So the moves of a segment terminate, and a stale one does no harm.
func (layout *Layout) MovePiece(source, target *fleet.Node) (isMoved bool) {
	goals := &layout.goals
	previousDeficit := layout.getDeficit()
	previousFailures := layout.ListFatalFailures()
	minHealth := min(layout.GetHealth(goals.HealthCaps), goals.Threshold)
	layout.RemoveHolder(source)
	if !layout.HasRoom(target) {
		layout.AddHolder(source)
		return false
	}
	layout.AddHolder(target)
	isHarmless := layout.GetHealth(goals.HealthCaps) >= minHealth && !layout.ListFatalFailures().HasAny(^previousFailures)
	if isHarmless && layout.getDeficit() < previousDeficit {
		return true
	}
	layout.RemoveHolder(target)
	layout.AddHolder(source)
	return false
}

// requirement is a count of an upload's pieces, and its minimum.
type requirement struct {
	pieceCount, minCount int
	description          string
}

func (layout *Layout) listRequirements() [4]requirement {
	goals := &layout.goals
	survival := layout.GetSurvival()
	getMinimum := func(failure Failures, minCount int) int {
		if goals.UploadFailures.HasAny(failure) {
			return minCount
		}
		return -ids.TotalPieces
	}
	return [...]requirement{
		{survival.WithoutRegion, getMinimum(RegionFailure, ids.RequiredPieces), "outside the largest region"},
		{survival.WithoutUnvetted, getMinimum(UnvettedFailure, ids.RequiredPieces), "on vetted nodes"},
		{
			survival.WithoutOwner, getMinimum(OwnerFailure, ids.MinimumCommitPieces-goals.CommitOwnerCap),
			"outside the largest owner",
		},
		{layout.GetHealth(goals.HealthCaps), ids.MinimumCommitPieces, "within the caps"},
	}
}

// CheckUpload returns an error if a new segment with these holders must be refused.
func (layout *Layout) CheckUpload() error {
	for _, required := range layout.listRequirements() {
		if required.pieceCount < required.minCount {
			return fmt.Errorf("%d of %d pieces are %s, expected at least %d",
				required.pieceCount, layout.pieceCount, required.description, required.minCount)
		}
	}
	return nil
}

// countSufficientPieces returns a size from which every subset of the holders passes CheckUpload. The loss of a
// holder lowers each count by at most 1.
func (layout *Layout) countSufficientPieces() (pieceCount int) {
	for _, required := range layout.listRequirements() {
		pieceCount = max(pieceCount, layout.pieceCount-(required.pieceCount-required.minCount))
	}
	return pieceCount
}
