package checker

import (
	"testing"

	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/fleet/fleettest"
	"github.com/nimbara/nimbara/internal/model/placement"
	"github.com/nimbara/nimbara/internal/model/ranking"
	"github.com/nimbara/nimbara/internal/replication"
)

type upgradingGroup struct {
	replication.Group
	featureVersion uint32
}

func (group *upgradingGroup) GetFeatureVersion() uint32 { return group.featureVersion }

func TestAssessorHasTheRulesOfTheFeatureVersion(t *testing.T) {
	view := fleettest.NewView(80, 4, 4, 4, 4, 4, 4, 4, 4, 4)
	group := &upgradingGroup{}
	cache := assessorCache{source: &fixture{view: view}, controlGroup: group}
	var previous *ranking.Assessor
	for _, version := range []uint32{feature.Version2, feature.Version3} {
		group.featureVersion = version
		assessor := cache.getAssessor()
		if expected := placement.NewSelector(view).WithRulesOf(version).GetRules(); assessor.GetRules() != expected {
			t.Errorf("the rules at version %d are %+v, expected %+v", version, assessor.GetRules(), expected)
		}
		if previous != nil && (isSameAssessor(previous, assessor) || compareAssessors(previous, assessor) != largeChange) {
			t.Errorf("the upgrade to version %d starts no scan", version)
		}
		previous = assessor
	}
}
