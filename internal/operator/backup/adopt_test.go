package backup

import (
	"testing"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/operator/verify"
	"github.com/nimbara/nimbara/proto/restorepb"
)

func TestNodeWithARefusedAdoptionStaysUnlisted(t *testing.T) {
	run := &adopter{isDeferred: map[ids.NodeAlias]bool{}}
	run.recordAdoptions(&restorepb.AdoptPiecesResponse{AdoptedCount: 1, RefusedHolders: []uint32{2}})
	if len(run.isDeferred) != 1 || !run.isDeferred[2] {
		t.Errorf("the deferred nodes are %v, expected only node 2", run.isDeferred)
	}
}

// emptyCluster has no nodes and default settings.
type emptyCluster struct{ verify.Cluster }

func (emptyCluster) GetView() (fleet.View, <-chan struct{}) {
	return fleet.View{Nodes: &fleet.Table{}}, nil
}

func TestLostSlotsOfUnlistedNodesAreReadAgainAfterTheMarkingRun(t *testing.T) {
	for _, hasMarked := range []bool{false, true} {
		incarnation := &restorepb.Incarnation{AllowsAudits: hasMarked}
		progress := &restorepb.Progress{Incarnation: incarnation, UnlistedAliases: []uint32{1}}
		run := newAdopter(nil, verify.Config{Cluster: emptyCluster{}}, progress)
		if run.mayBeMarkedUnread[1] != hasMarked {
			t.Errorf("mayBeMarkedUnread is %t, expected %t", run.mayBeMarkedUnread[1], hasMarked)
		}
	}
}

// The control group refuses such an alias, and this run has no coordinators to call.
func TestUnreadNodeWhoseJoinIsLostIsNotRecorded(t *testing.T) {
	run := newAdopter(nil, verify.Config{Cluster: emptyCluster{}}, &restorepb.Progress{Incarnation: &restorepb.Incarnation{}})
	if err := run.recordUnreadNodes(t.Context(), []uint32{65}); err != nil {
		t.Errorf("recordUnreadNodes returned %v, expected nil", err)
	}
}
