package placement

import (
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
)

// WithRulesOf returns a selector of the same nodes that applies the rules of a shard at featureVersion.
func (selector *Selector) WithRulesOf(featureVersion uint32) *Selector {
	if featureVersion >= feature.Version3 {
		return selector
	}
	return selector.WithRules(selector.version2Rules)
}

// deriveVersion2Rules must return exactly the rules that the release of feature.Version2 derives. During an upgrade or
// a rollback, a leader of one release selects the nodes for a shard whose rules a leader of the other has stored.
func (topology *topology) deriveVersion2Rules(values settings.Values) Rules {
	regionCap := topology.findVersion2RegionCap(values)
	return Rules{
		RegionCap:           regionCap,
		OwnerCap:            topology.findCommitOwnerCap(values, regionCap),
		DistinctSubnets:     settings.PlacementDistinctSubnets.Get(values),
		CapWaiverThreshold:  settings.RepairThreshold.Get(values),
		MustSurviveRegion:   !topology.hasDominantRegion(regionCap),
		MustSurviveUnvetted: topology.vettedCount >= ids.TotalPieces,
		DropsExcessReceipts: true,
	}
}
