package backup

import (
	"slices"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/record"
)

func newStoredSegment(t *testing.T, slots ...record.Slot) record.View {
	segment := record.Segment{ShareSize: 4, PlaintextSize: 100, PieceSize: 4}
	copy(segment.Slots[:], slots)
	encoded, err := segment.Encode()
	testcheck.RequireNoError(t, err)
	stored, err := record.NewView(segment.ID, encoded)
	testcheck.RequireNoError(t, err)
	return stored
}

func TestAdoptionsMoveHoldersToTheirSecondPieces(t *testing.T) {
	segment := segmentOffers{stored: newStoredSegment(t, record.Slot{Alias: 1}, record.Slot{Alias: 2})}
	segment.addOffers(3, []ids.PieceNumber{0})
	segment.addOffers(1, []ids.PieceNumber{1})
	segment.addOffers(2, []ids.PieceNumber{2})
	type move struct{ holder, number, vacatedNumber uint32 }
	var actual []move
	for _, adoption := range segment.matchPieces(nil, &fleet.Table{}).adoptions {
		actual = append(actual, move{adoption.NewHolder, adoption.PieceNumber, adoption.GetVacatedNumber()})
	}
	if expected := []move{{2, 2, 1}, {1, 1, 0}, {3, 0, 0}}; !slices.Equal(actual, expected) {
		t.Errorf("the adoptions are %+v, expected %+v", actual, expected)
	}
}

func TestReturnedNodeOffersThePiecesThatWereMarkedUnread(t *testing.T) {
	stored := newStoredSegment(t, record.Slot{Alias: 1, Lost: true}, record.Slot{Alias: 2, Lost: true})
	// Neither node has a recent piece.
	_, config := startSingleNode(t)
	view, _ := config.Cluster.GetView()
	second := *view.Nodes.GetNode(1)
	second.Alias = 2
	config.Cluster = constantCluster{fleet.View{Nodes: view.Nodes.WithChanges(2, []fleet.Node{second})}, config.Cluster.GetKeyring()}
	listings := []*listing{{config: &config, alias: 1, offersLostPieces: true}, {config: &config, alias: 2}}
	var holders []uint32
	for _, segment := range collectOffers(t.Context(), []record.View{stored}, listings, concurrentListings) {
		for _, adoption := range segment.matchPieces(nil, &fleet.Table{}).adoptions {
			holders = append(holders, adoption.NewHolder)
		}
	}
	if !slices.Equal(holders, []uint32{1}) {
		t.Errorf("the pieces of the nodes %v are listed again, expected that of node 1", holders)
	}
}

func TestSlotGoesToTheBetterOfTwoHolders(t *testing.T) {
	descendingFacts := []fleet.Facts{0, fleet.Exiting, fleet.Suspended, fleet.Disqualified}
	for holderIndex, holderFacts := range descendingFacts {
		for offerIndex, offerFacts := range descendingFacts {
			nodes := new(fleet.Table).WithChanges(1, []fleet.Node{{Alias: 1, Facts: holderFacts}, {Alias: 2, Facts: offerFacts}})
			segment := segmentOffers{stored: newStoredSegment(t, record.Slot{Alias: 1})}
			segment.addOffers(2, []ids.PieceNumber{0})
			if adoptions := segment.matchPieces(nil, nodes).adoptions; (len(adoptions) > 0) != (offerIndex < holderIndex) {
				t.Errorf("the adoptions are %v for a holder with the facts %b and an offer with %b, expected one only of a better node",
					adoptions, holderFacts, offerFacts)
			}
		}
	}
}
