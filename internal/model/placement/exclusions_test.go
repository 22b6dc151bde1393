package placement

import (
	"slices"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/fleet/fleettest"
)

func TestNodeGetsNoUploadsExactlyIfANoticeSaysWhy(t *testing.T) {
	const uploadCount = 200
	checkNode := func(view fleet.View) {
		t.Helper()
		selector := NewSelector(view)
		node := view.Nodes.GetNode(1)
		random := newRandom()
		isSelected := false
		for range uploadCount {
			upload, _ := selector.SelectForUpload(random) // A refusal selects no node.
			isSelected = isSelected || slices.Contains(upload.Nodes, node)
		}
		noticeCount := len(node.Facts.ListNotices()) + len(selector.ListExclusions(1, random))
		if isSelected == (noticeCount > 0) {
			t.Errorf("node %+v has %d notices and isSelected is %t, expected exactly one of both", node, noticeCount, isSelected)
		}
	}
	view := fleettest.NewEvenView(7, 20)
	for bit := range 32 {
		facts := fleet.Facts(1) << bit
		if facts == fleet.Unreachable {
			facts |= fleet.Offline
		}
		checkNode(fleettest.SetFacts(view, 1, 1, facts))
	}
	checkNode(fleettest.ModifyNodes(view, func(node *fleet.Node) {
		if node.Alias == 1 {
			node.Space = fleet.Space{FreeBytes: 50e9, UsedBytes: 950e9}
		}
	}))
	checkNode(fleettest.SetFacts(view, 31, 140, fleet.Full))
	var err error
	view.Settings, err = view.Settings.WithOverrides(map[string]string{"placement.unvetted_share": "0"})
	testcheck.RequireNoError(t, err)
	checkNode(fleettest.SetFacts(view, 1, 1, fleet.Unvetted))
}

func TestNodesOfOneSubnetLearnThatTheyDivideAShare(t *testing.T) {
	selector := NewSelector(fleettest.ModifyNodes(fleettest.NewEvenView(7, 20), func(node *fleet.Node) {
		node.Subnet = max(node.Subnet, 3)
	}))
	exclusions := selector.ListExclusions(1, newRandom())
	if expected := (Exclusion{subnetNotice, "3 nodes with free space are in its subnet"}); !slices.Equal(exclusions, []Exclusion{expected}) {
		t.Errorf("the exclusions are %+v, expected %+v", exclusions, expected)
	}
}
