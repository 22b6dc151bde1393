package ranking

import (
	"math/rand/v2"
	"testing"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/fleet/fleettest"
	"github.com/nimbara/nimbara/internal/model/ids"
)

func TestReadinessNamesWhatTheFleetCannotProvide(t *testing.T) {
	// fillNodes gives the first largeCount nodes 200 TB more than the 1 TB of the others.
	fillNodes := func(usedBytes int64, largeCount ids.NodeAlias) fleet.View {
		return fleettest.ModifyNodes(fleettest.NewEvenView(7, 20), func(node *fleet.Node) {
			node.Space = fleet.Space{FreeBytes: 1e12 - usedBytes, UsedBytes: usedBytes}
			if node.Alias <= largeCount {
				node.Space.FreeBytes += 200e12
			}
		})
	}
	type failures struct{ upload, guarantee, space bool }
	for name, test := range map[string]struct {
		view     fleet.View
		expected failures
	}{
		"80% full":                 {fillNodes(800e9, 0), failures{}},
		"88% full":                 {fillNodes(880e9, 0), failures{space: true}},
		"free space on few nodes":  {fillNodes(950e9, 7), failures{upload: true, space: true}},
		"six regions":              {fleettest.NewEvenView(6, 20), failures{}},
		"five regions":             {fleettest.NewEvenView(5, 20), failures{guarantee: true}},
		"seven regions of 6 nodes": {fleettest.NewEvenView(7, 6), failures{guarantee: true}},
	} {
		readiness := AssessReadiness(test.view, rand.New(rand.NewPCG(1, 1)))
		actual := failures{readiness.UploadError != nil, readiness.GuaranteeError != nil, readiness.SpaceError != nil}
		if actual != test.expected {
			t.Errorf("%s: readiness is %+v, expected the failures %+v", name, readiness, test.expected)
		}
	}
}

func TestFalseUsageReportDoesNotClearTheSpaceError(t *testing.T) {
	const smallRegion = 7
	view := fleettest.ModifyNodes(fleettest.NewView(20, 20, 20, 20, 20, 20, 20, 1), func(node *fleet.Node) {
		node.Space = fleet.Space{FreeBytes: 120e9, UsedBytes: 880e9}
		if node.Region == smallRegion {
			node.Space.UsedBytes = 100e12
		}
	})
	if readiness := AssessReadiness(view, rand.New(rand.NewPCG(1, 1))); readiness.SpaceError == nil {
		t.Errorf("readiness is %+v, expected a space error", readiness)
	}
}
