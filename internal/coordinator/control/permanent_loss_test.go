package control

import (
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/controlerror"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/record"
	pb "github.com/nimbara/nimbara/proto/controlpb"
	"github.com/nimbara/nimbara/proto/restorepb"
)

func (f *fixture) checkRemainingPieces(description string, slot record.Slot, invalidAliases []uint32, expected int) {
	f.t.Helper()
	var holders record.Holders
	(&record.Slots{slot}).ReadHolders(&holders)
	if actual := f.state.NewLossAssessor(nil).CountRemainingPieces(&holders, invalidAliases); actual != expected {
		f.t.Errorf("%s: %d pieces remain, expected %d", description, actual, expected)
	}
}

func (f *fixture) startIncarnation() {
	_, err := Propose(f.t.Context(), f.group, TagIncarnation, &restorepb.Command{
		Operation: &restorepb.Command_StartIncarnation{StartIncarnation: &restorepb.Incarnation{Number: 1}},
	})
	testcheck.RequireNoError(f.t, err)
}

func (f *fixture) recordListedNodes(aliases ...uint32) {
	listed := &restorepb.RecordListedNodes{Incarnation: 1, Aliases: aliases}
	_, err := Propose(f.t.Context(), f.group, TagIncarnation,
		&restorepb.Command{Operation: &restorepb.Command_RecordListedNodes{RecordListedNodes: listed}})
	testcheck.RequireNoError(f.t, err)
}

func TestLostSlotRemainsWhileItsHolderMayStillProveIt(t *testing.T) {
	slot := record.Slot{Alias: 1, Lost: true}
	for facts, expected := range map[fleet.Facts]int{
		0: 0, fleet.Suspended: 1, fleet.Contained: 1, fleet.Disqualified: 0,
	} {
		f := newFixture(t, 1)
		f.replaceFacts(facts)
		f.checkRemainingPieces(string(facts.Summarize())+" without a failed read", slot, nil, 1)
		f.checkRemainingPieces(string(facts.Summarize())+" after a failed read", slot, []uint32{1}, expected)
		f.replaceFacts(facts | fleet.Offline)
		f.checkRemainingPieces(string(facts.Summarize())+" and offline", slot, nil, 1)
	}
	newFixture(t, 1).checkRemainingPieces("a healthy slot after a failed read", record.Slot{Alias: 1}, []uint32{1}, 1)
}

func TestOnlyARetirementDeclaresThatANodeWillNotReturn(t *testing.T) {
	f := newFixture(t, 1)
	slot := record.Slot{Alias: 1}
	aliases := []uint32{1}
	f.replaceFacts(fleet.Offline | fleet.Disqualified)
	f.checkRemainingPieces("disqualified", slot, nil, 1)
	f.expectResult(nil, &pb.RetireNodes{Aliases: aliases})
	f.checkRemainingPieces("retired", slot, nil, 0)
	var holders record.Holders
	(&record.Slots{slot}).ReadHolders(&holders)
	if pieceCount := f.state.NewLossAssessor(aliases).CountRemainingPieces(&holders, nil); pieceCount != 1 {
		t.Errorf("%d pieces remain on a retired node that answers, expected 1", pieceCount)
	}
	f.expectResult(nil, &pb.UpdateLiveness{Online: aliases})
	f.checkRemainingPieces("returned", slot, nil, 1)
	f.expectResult(nil, &pb.UpdateLiveness{Offline: aliases})
	f.checkRemainingPieces("offline again", slot, nil, 1)
}

func TestUnlistedNodeMayHoldAPieceOfAnySegment(t *testing.T) {
	f := newFixture(t, 3)
	slot := record.Slot{Alias: 1}
	f.startIncarnation()
	f.checkRemainingPieces("no node is listed", slot, nil, 3)
	f.recordListedNodes(1, 2)
	f.checkRemainingPieces("one node is unlisted", slot, nil, 2)
	f.expectResult(nil, &pb.UpdateLiveness{Offline: []uint32{3}})
	f.expectResult(nil, &pb.RetireNodes{Aliases: []uint32{3}})
	f.checkRemainingPieces("the unlisted node is retired", slot, nil, 1)
	if unlistedCount := f.state.NewLossAssessor([]uint32{3}).CountUnlistedNodes(); unlistedCount != 1 {
		t.Errorf("%d nodes are unlisted while the retired one answers, expected 1", unlistedCount)
	}
	f.expectResult(nil, &pb.UpdateLiveness{Online: []uint32{3}})
	f.checkRemainingPieces("the unlisted node has returned disqualified", slot, nil, 2)
}

func TestUnlistedNodeDoesNotExit(t *testing.T) {
	f := newFixture(t, 1)
	f.startIncarnation()
	f.expectResult(nil, &pb.RequestExit{Alias: 1})
	completion := &pb.MarkExited{Alias: 1, MinScanEpoch: f.state.GetNode(1).ExitEpoch}
	f.expectResult(controlerror.ErrExitBlocked, completion)
	f.recordListedNodes(1)
	f.expectResult(nil, completion)
}

func TestMarkedSlotOfANodeWhoseJoinIsLostDoesNotRemain(t *testing.T) {
	f := newFixture(t, 1)
	f.checkRemainingPieces("before the reconciliation", record.Slot{Alias: 2}, nil, 1)
	f.checkRemainingPieces("after it", record.Slot{Alias: 2, Lost: true}, nil, 0)
}
