package control

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/proto/restorepb"
)

func TestUnreadNodeIsRecordedAcrossIncarnationsUntilItIsListed(t *testing.T) {
	f := newFixture(t, 2)
	recordListedNodes := func() {
		listed := &restorepb.RecordListedNodes{Incarnation: uint64(f.state.GetIncarnation()), Aliases: []uint32{1, 2}}
		_, err := Propose(t.Context(), f.group, TagIncarnation,
			&restorepb.Command{Operation: &restorepb.Command_RecordListedNodes{RecordListedNodes: listed}})
		testcheck.RequireNoError(t, err)
	}
	recordUnreadNode := func(alias uint32, expected error) {
		t.Helper()
		unread := &restorepb.RecordUnreadNodes{Aliases: []uint32{alias}}
		_, err := Propose(t.Context(), f.group, TagIncarnation,
			&restorepb.Command{Operation: &restorepb.Command_RecordUnreadNodes{RecordUnreadNodes: unread}})
		if !errors.Is(err, expected) {
			t.Fatalf("RecordUnreadNodes(%d) returned %v, expected %v", alias, err, expected)
		}
	}
	expectUnreadAliases := func(expected ...uint32) {
		t.Helper()
		if actual := f.state.GetIncarnationRecord().GetUnreadAliases(); !slices.Equal(actual, expected) {
			t.Errorf("the unread aliases are %v, expected %v", actual, expected)
		}
	}
	recordUnreadNode(2, rpcerror.ErrInvalidArgument)
	f.loseHistory(time.Hour)
	recordListedNodes()
	recordUnreadNode(3, rpcerror.ErrInvalidArgument)
	recordUnreadNode(2, nil)
	if actual := f.state.ListUnlistedNodes(); len(actual) != 1 || actual[0] != 2 {
		t.Errorf("the unlisted nodes are %v, expected node 2", actual)
	}
	f.loseHistory(time.Hour)
	expectUnreadAliases(2)
	recordListedNodes()
	expectUnreadAliases()
}
