package admin

import "testing"

func TestSegmentHazardsBeginAboveTheirLimits(t *testing.T) {
	for _, test := range []struct {
		nodeCount   int
		segments    SegmentImpact
		isHazardous bool
	}{
		{2, SegmentImpact{Total: 1000, Affected: 1000, Queued: 10, Injured: 10}, false},
		{1, SegmentImpact{Total: 1000, Injured: 11}, true},
		{2, SegmentImpact{Total: 1000, Queued: 11}, true},
		{0, SegmentImpact{Total: 1000, Queued: 11}, true},
		{1, SegmentImpact{Total: 1000, Queued: 11}, false},
		{1, SegmentImpact{Total: 1000, Endangered: 1}, true},
		{1, SegmentImpact{Total: 1000, Lost: 1}, true},
	} {
		change := &Change{Members: make([]Member, test.nodeCount)}
		if hazards := change.listSegmentHazards(&test.segments); (len(hazards) > 0) != test.isHazardous {
			t.Errorf("hazards are %q, expected %+v", hazards, test)
		}
	}
}
