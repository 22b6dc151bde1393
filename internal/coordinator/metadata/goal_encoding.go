package metadata

import (
	"cmp"

	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/placement"
	"github.com/nimbara/nimbara/internal/model/placement/version3"
	"github.com/nimbara/nimbara/proto/shardpb"
)

// encodeGoals returns a row with only the fields of goals. Below feature.Version4 it has no caps, because such a shard
// refuses the pieces beyond them that the planner selects. The shard then checks the same survival of an upload, and
// accepts each added piece, but few moves.
func encodeGoals(goals placement.Goals, featureVersion uint32) *shardpb.FleetRow {
	row := &shardpb.FleetRow{
		RegionCap:           ids.TotalPieces,
		DistinctSubnets:     goals.DistinctSubnets,
		CapWaiverThreshold:  uint32(goals.Threshold),
		MustSurviveRegion:   goals.UploadFailures.HasAny(placement.RegionFailure),
		MustSurviveUnvetted: goals.UploadFailures.HasAny(placement.UnvettedFailure),
		VettingSlotCount:    uint32(goals.VettingSlotCount),
		CommitOwnerCap:      uint32(goals.CommitOwnerCap),
		SettledHealth:       uint32(goals.SettledHealth),
	}
	if featureVersion < feature.Version4 {
		return row
	}
	row.RegionCap = uint32(goals.Caps.Region)
	row.OwnerCap = uint32(goals.Caps.Owner)
	row.HealthRegionCap = uint32(goals.HealthCaps.Region)
	row.HealthOwnerCap = uint32(goals.HealthCaps.Owner)
	row.Failures = uint32(goals.Failures)
	return row
}

// decodeGoals also accepts the row of an earlier version, which a shard has until its leader replaces it.
func decodeGoals(row *shardpb.FleetRow) placement.Goals {
	caps := placement.Caps{Region: int(row.GetRegionCap()), Owner: cmp.Or(int(row.GetOwnerCap()), ids.TotalPieces)}
	goals := placement.Goals{
		Caps: caps,
		HealthCaps: placement.Caps{
			Region: max(caps.Region, int(row.GetHealthRegionCap())), Owner: max(caps.Owner, int(row.GetHealthOwnerCap())),
		},
		DistinctSubnets:  row.GetDistinctSubnets(),
		Threshold:        int(row.GetCapWaiverThreshold()),
		SettledHealth:    int(row.GetSettledHealth()),
		CommitOwnerCap:   int(row.GetCommitOwnerCap()),
		RequiredCount:    ids.RequiredPieces,
		PreferredCount:   ids.MinimumCommitPieces,
		VettingSlotCount: int(row.GetVettingSlotCount()),
	}
	if row.GetMustSurviveRegion() {
		goals.UploadFailures |= placement.RegionFailure
	}
	if goals.CommitOwnerCap > 0 {
		goals.UploadFailures |= placement.OwnerFailure
	}
	if row.GetMustSurviveUnvetted() {
		goals.UploadFailures |= placement.UnvettedFailure
	}
	goals.Failures = placement.Failures(row.GetFailures()) | goals.UploadFailures
	return goals
}

func decodeVersion3Rules(row *shardpb.FleetRow) version3.Rules {
	return version3.Rules{
		RegionCap:           int(row.GetRegionCap()),
		OwnerCap:            int(row.GetOwnerCap()),
		CommitOwnerCap:      int(row.GetCommitOwnerCap()),
		DistinctSubnets:     row.GetDistinctSubnets(),
		CapWaiverThreshold:  int(row.GetCapWaiverThreshold()),
		MustSurviveRegion:   row.GetMustSurviveRegion(),
		MustSurviveUnvetted: row.GetMustSurviveUnvetted(),
		VettingSlotCount:    int(row.GetVettingSlotCount()),
		SettledHealth:       int(row.GetSettledHealth()),
	}
}
