package placement

import (
	"slices"
	"strings"
	"testing"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/fleet/fleettest"
	"github.com/nimbara/nimbara/internal/model/ids"
)

func TestRegionCapIsTheLowestThatTheFleetCanFill(t *testing.T) {
	for _, test := range []struct {
		regionSizes                     []int
		expectedCap, expectedPieceCount int
	}{
		{[]int{100}, 80, 80},
		{[]int{100, 100}, 40, 80},
		{[]int{40, 40, 40}, 27, 80},
		{[]int{40, 40, 40, 1, 1}, 27, 80},
		{[]int{24, 24, 24, 24, 24, 1, 1}, 16, 80},
		{[]int{100, 1, 1, 1, 1}, 80, 80},
		{[]int{30, 1, 1, 1, 1}, 40, 34},
		{[]int{100, 10, 10, 10, 10}, 27, 67},
		{[]int{60, 30, 14, 14, 12, 10}, 14, 78},
		{[]int{6000, 6000, 6000, 20, 20, 20}, 27, 80},
		{[]int{6000, 4000, 3000, 2400, 2000, 1600, 1000}, 14, 80},
	} {
		selector := NewSelector(fleettest.NewView(test.regionSizes...))
		regionCap := selector.GetGoals().Caps.Region
		pieceCount := len(selector.SelectNodes(Request{Count: ids.TotalPieces}, newRandom()))
		if regionCap != test.expectedCap || pieceCount != test.expectedPieceCount {
			t.Errorf("%+v: the cap is %d and an upload has %d pieces", test, regionCap, pieceCount)
		}
	}
}

func TestOwnerCapRelaxesOnlyIfTheFleetNeedsIt(t *testing.T) {
	for name, test := range map[string]struct {
		getOwner    func(node *fleet.Node) fleet.OwnerID
		expectedCap int
	}{
		"one owner of a tenth": {func(node *fleet.Node) fleet.OwnerID {
			return fleet.OwnerID(node.Alias % 10 / 9)
		}, 6},
		"25 owners":              {func(node *fleet.Node) fleet.OwnerID { return fleet.OwnerID(1 + node.Alias%25) }, 6},
		"5 owners":               {func(node *fleet.Node) fleet.OwnerID { return fleet.OwnerID(1 + node.Alias%5) }, 16},
		"one owner of 3 regions": {func(node *fleet.Node) fleet.OwnerID { return fleet.OwnerID(node.Region / 3) }, 40},
		"one owner of all":       {func(*fleet.Node) fleet.OwnerID { return 1 }, 80},
	} {
		selector := NewSelector(fleettest.ModifyNodes(fleettest.NewEvenView(6, 100), func(node *fleet.Node) {
			node.Owner = test.getOwner(node)
		}))
		nodes := selector.SelectNodes(Request{Count: ids.TotalPieces}, newRandom())
		if ownerCap := selector.GetGoals().Caps.Owner; ownerCap != test.expectedCap || len(nodes) != ids.TotalPieces {
			t.Errorf("%s: the cap is %d with %d pieces, expected %d with 80",
				name, ownerCap, len(nodes), test.expectedCap)
		}
		owned := slices.DeleteFunc(nodes, func(node *fleet.Node) bool { return node.Owner != 1 })
		if len(owned) > test.expectedCap {
			t.Errorf("%s: one owner has %d pieces, expected at most %d", name, len(owned), test.expectedCap)
		}
	}
}

func TestUploadMustSurviveItsLargestRegion(t *testing.T) {
	otherCount := 0
	hasSpaceBesideOneRegion := func(node *fleet.Node) bool {
		if node.Region == 1 {
			otherCount++
		}
		return node.Region == 0 || (node.Region == 1 && otherCount < ids.RequiredPieces)
	}
	for expectedError, test := range map[string]struct {
		regionCount int
		hasSpace    func(node *fleet.Node) bool
		facts       fleet.Facts
	}{
		"0 of 60 pieces are outside": {7, func(node *fleet.Node) bool { return node.Region == 0 }, fleet.Unvetted},
		"outside the largest region": {3, hasSpaceBesideOneRegion, 0},
	} {
		view := fleettest.ModifyNodes(fleettest.NewEvenView(test.regionCount, 60), func(node *fleet.Node) {
			node.Facts = fleet.Full
			if test.hasSpace(node) {
				node.Facts = test.facts
			}
		})
		_, err := NewSelector(view).SelectForUpload(newRandom())
		if err == nil || !strings.Contains(err.Error(), expectedError) {
			t.Errorf("SelectForUpload returned %v, expected an error with %q", err, expectedError)
		}
	}
}

func TestSmallFleetsAcceptUploads(t *testing.T) {
	for regionCount := 1; regionCount <= 7; regionCount++ {
		regionSize := (ids.MinimumCommitPieces + regionCount - 1) / regionCount
		view := fleettest.SetFacts(fleettest.NewEvenView(regionCount, regionSize), 1, 100, fleet.Unvetted)
		if _, err := NewSelector(view).SelectForUpload(newRandom()); err != nil {
			t.Errorf("%d regions of %d nodes refuse an upload: %v", regionCount, regionSize, err)
		}
	}
}

func TestUploadMustSurviveItsUnvettedHolders(t *testing.T) {
	isInNewRegion := func(node *fleet.Node) bool { return node.Region > 0 }
	hasLowAlias := func(node *fleet.Node) bool { return node.Alias <= 40 }
	for name, test := range map[string]struct {
		view       fleet.View
		isUnvetted func(node *fleet.Node) bool
		// vettedFacts are those of the other nodes.
		vettedFacts     fleet.Facts
		expectedRefusal bool
	}{
		"vetted nodes have room": {fleettest.NewEvenView(7, 20), hasLowAlias, 0, false},
		"vetted nodes are full":  {fleettest.NewEvenView(7, 20), hasLowAlias, fleet.Full, true},
		"vetted nodes share one owner": {
			fleettest.ModifyNodes(fleettest.NewEvenView(7, 30), func(node *fleet.Node) {
				node.Owner = fleet.OwnerID(node.Alias % 2)
			}),
			func(node *fleet.Node) bool { return node.Owner == fleet.NoOwner }, 0, false,
		},
		"one of three regions is vetted": {fleettest.NewView(80, 20, 20), isInNewRegion, 0, false},
		"one of six regions is vetted":   {fleettest.NewEvenView(6, 80), isInNewRegion, 0, false},
	} {
		selector := NewSelector(fleettest.ModifyNodes(test.view, func(node *fleet.Node) {
			node.Facts = test.vettedFacts
			if test.isUnvetted(node) {
				node.Facts = fleet.Unvetted
			}
		}))
		upload, err := selector.SelectForUpload(newRandom())
		if goals := selector.GetGoals(); !goals.UploadFailures.HasAny(UnvettedFailure) || (err != nil) != test.expectedRefusal {
			t.Errorf("%s: an upload under %+v returns %v, expected a refusal: %t", name, goals, err, test.expectedRefusal)
		}
		if vetted := slices.DeleteFunc(upload.Nodes, test.isUnvetted); err == nil && len(vetted) < ids.RequiredPieces {
			t.Errorf("%s: %d nodes are vetted, expected at least %d", name, len(vetted), ids.RequiredPieces)
		}
	}
}

func TestUploadSurvivesALargeRegionBesideManySmallOnes(t *testing.T) {
	for _, regionSizes := range [][]int{{84, 4, 4, 4, 4, 4, 4, 4, 4, 4}, {2000, 20, 15}, {17200, 1400, 1400}} {
		selector := NewSelector(fleettest.NewView(regionSizes...))
		upload, err := selector.SelectForUpload(newRandom())
		outside := slices.DeleteFunc(upload.Nodes, func(node *fleet.Node) bool { return node.Region == 0 })
		if err != nil || len(outside) < ids.MinimumCommitPieces || !selector.goals.UploadFailures.HasAny(RegionFailure) {
			t.Errorf("%v: %d pieces are outside the largest region, with goals %+v and error %v",
				regionSizes, len(outside), selector.GetGoals(), err)
		}
	}
}

func TestOwnersDoNotReachTheirCapInARegionThatOthersCanFill(t *testing.T) {
	selector := NewSelector(fleettest.ModifyNodes(fleettest.NewView(60, 20, 20), func(node *fleet.Node) {
		if node.Alias <= 60 {
			node.Owner = fleet.OwnerID(1 + node.Alias%5)
		} else {
			node.Facts = fleet.Unvetted
		}
	}))
	if upload, err := selector.SelectForUpload(newRandom()); err != nil || len(upload.Nodes) != 67 {
		t.Errorf("the upload has %d nodes and error %v, expected 67", len(upload.Nodes), err)
	}
}

func TestUploadUsesOneVettedOwnerIfTheOthersAreUnavailable(t *testing.T) {
	for _, facts := range []fleet.Facts{fleet.Offline, fleet.Full, fleet.Suspended, fleet.Exiting} {
		view := fleettest.ModifyNodes(fleettest.NewEvenView(7, 30), func(node *fleet.Node) {
			switch {
			case node.Alias <= 80:
				node.Owner = 1
			case node.Alias <= 110:
				node.Facts = facts
			default:
				node.Facts = fleet.Unvetted
			}
		})
		selector := NewSelector(view)
		upload, err := selector.SelectForUpload(newRandom())
		layout := newLayoutOf(selector.goals, upload.Nodes)
		if survival := layout.GetSurvival(); err != nil || survival.CountSurvivors(OwnerFailure|UnvettedFailure) < GuaranteedPieceCount ||
			layout.GetHealth(selector.goals.HealthCaps) < selector.goals.Threshold {
			t.Errorf("facts %d: the upload has %+v and error %v, expected a safe one with 31 survivors", facts, survival, err)
		}
	}
}

func TestUploadHasSpareVettedNodesIfTheCapsAdmitExactly29(t *testing.T) {
	isUnvetted := func(node *fleet.Node) bool { return node.Region > 1 && node.Alias != 3 }
	selector := NewSelector(fleettest.ModifyNodes(fleettest.NewEvenView(7, 40), func(node *fleet.Node) {
		if isUnvetted(node) {
			node.Facts = fleet.Unvetted
		}
	}))
	upload, err := selector.SelectForUpload(newRandom())
	if vetted := slices.DeleteFunc(upload.Nodes, isUnvetted); err != nil || len(vetted) != 35 {
		t.Errorf("the upload has %d vetted nodes and error %v, expected 35", len(vetted), err)
	}
}

func TestOwnerCapRisesUntilAnUploadSurvivesItsLargestRegion(t *testing.T) {
	for name, test := range map[string]struct {
		view        fleet.View
		expectedCap int
	}{
		"two owners are outside":      {fleettest.NewView(1000, 20, 20), 20},
		"other nodes are outside too": {fleettest.NewView(1000, 20, 20, 30), 6},
		"the other outside ones are full": {
			fleettest.ModifyNodes(fleettest.NewView(1000, 20, 20, 30), func(node *fleet.Node) {
				if node.Region == 3 {
					node.Facts = fleet.Full
				}
			}), 20,
		},
	} {
		selector := NewSelector(fleettest.ModifyNodes(test.view, func(node *fleet.Node) {
			node.Owner = fleet.OwnerID(node.Region % 3)
		}))
		_, err := selector.SelectForUpload(newRandom())
		if ownerCap := selector.GetGoals().Caps.Owner; err != nil || ownerCap != test.expectedCap {
			t.Errorf("%s: the cap is %d and an upload returns %v, expected %d and nil",
				name, ownerCap, err, test.expectedCap)
		}
	}
}

func TestReplacementsOfFailedPutsKeepTheSurvivalRules(t *testing.T) {
	for name, view := range map[string]fleet.View{
		"one dominant region": fleettest.NewView(2000, 40, 40),
		"one vetted region": fleettest.ModifyNodes(fleettest.NewEvenView(7, 80), func(node *fleet.Node) {
			if node.Region != 1 {
				node.Facts = fleet.Unvetted
			}
		}),
	} {
		selector := NewSelector(view)
		upload, err := selector.SelectForUpload(newRandom())
		if err != nil {
			t.Fatal(err)
		}
		holders := slices.DeleteFunc(upload.Nodes, func(node *fleet.Node) bool { return node.Region == 1 })
		request := Request{Count: ids.TotalPieces - len(holders), Holders: listAliases(holders), IsNewSegment: true}
		layout := newLayoutOf(selector.goals, append(holders, selector.SelectNodes(request, newRandom())...))
		if err := layout.CheckUpload(); err != nil {
			t.Errorf("%s: CheckUpload returned %v after the replacements, expected nil", name, err)
		}
	}
}

func TestFullNodesDoNotGiveUploadsToTheLastOwner(t *testing.T) {
	for _, vettingFacts := range []fleet.Facts{0, fleet.Unvetted} {
		selector := NewSelector(fleettest.ModifyNodes(fleettest.NewEvenView(7, 20), func(node *fleet.Node) {
			node.Facts = vettingFacts
			node.Owner = 20
			if node.Alias <= 95 {
				node.Facts |= fleet.Full
				node.Owner = fleet.OwnerID(1 + node.Alias%19)
			}
		}))
		_, err := selector.SelectForUpload(newRandom())
		if ownerCap := selector.GetGoals().Caps.Owner; err == nil || ownerCap != 6 {
			t.Errorf("facts %d: the cap is %d and an upload returns %v, expected 6 and a refusal",
				vettingFacts, ownerCap, err)
		}
	}
}

func TestNewNodesDoNotLetAnUploadDependOnTheLastVettedOwner(t *testing.T) {
	for name, test := range map[string]struct {
		newNodeCount, newRegionCount int
		expectedAccepted             bool
	}{
		"too few others":      {28, 1, false},
		"the owner cap rises": {30, 1, true},
		"others have room":    {60, 7, true},
	} {
		selector := NewSelector(fleettest.ModifyNodes(fleettest.NewView(116+test.newNodeCount), func(node *fleet.Node) {
			node.Region = fleet.RegionID(node.Alias % 7)
			switch {
			case node.Alias <= 76:
				node.Facts = fleet.Full
				node.Owner = fleet.OwnerID(1 + node.Alias%19)
			case node.Alias <= 116:
				node.Owner = 20
			default:
				node.Facts = fleet.Unvetted
				node.Region = fleet.RegionID(int(node.Alias) % test.newRegionCount)
			}
		}))
		upload, err := selector.SelectForUpload(newRandom())
		ownedCount := len(slices.DeleteFunc(upload.Nodes, func(node *fleet.Node) bool { return node.Owner != 20 }))
		if (err == nil) != test.expectedAccepted || (err == nil && upload.SufficientCount < ownedCount+ids.RequiredPieces) {
			t.Errorf("%s: the error is %v and %d receipts suffice with %d of one owner, expected acceptance %t and 29 others",
				name, err, upload.SufficientCount, ownedCount, test.expectedAccepted)
		}
	}
}

func TestVettedPiecesBeyondTheCapsDoNotCompleteAnUpload(t *testing.T) {
	for _, lastOwnerCount := range []ids.NodeAlias{1, 5} {
		selector := NewSelector(fleettest.ModifyNodes(fleettest.NewView(57, 56), func(node *fleet.Node) {
			switch {
			case node.Alias <= 76:
				node.Facts = fleet.Full
				node.Owner = fleet.OwnerID(1 + node.Alias%19)
			case node.Alias <= 110:
				node.Owner = fleet.OwnerID(20 + node.Alias%lastOwnerCount)
			default:
				node.Facts = fleet.Unvetted
			}
		}))
		if upload, err := selector.SelectForUpload(newRandom()); err == nil {
			t.Errorf("%d owners: an upload has %d nodes, expected a refusal", lastOwnerCount, len(upload.Nodes))
		}
	}
}

func TestOutageOfADominantRegionDoesNotClaimTheTwoRegionGuarantee(t *testing.T) {
	view := fleettest.ModifyNodes(fleettest.NewView(700, 20, 20, 20, 20, 20, 20), func(node *fleet.Node) {
		if node.Region == 0 {
			node.Facts = fleet.Offline
		}
	})
	if err := CheckTwoRegionGuarantee(view); err == nil {
		t.Errorf("CheckTwoRegionGuarantee returned nil under %+v, expected an error", NewGoals(view).Caps)
	}
}
