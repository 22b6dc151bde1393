package control

import (
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/model/controlerror"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	pb "github.com/nimbara/nimbara/proto/controlpb"
)

func TestRejectedNodeOperationsChangeNoNode(t *testing.T) {
	f := newFixture(t, 2)
	f.expectResult(nil, &pb.UpdateLiveness{Offline: []uint32{1}})
	expectedEpoch := f.getView().Nodes.GetEpoch()
	f.expectResult(rpcerror.ErrInvalidArgument, &pb.RetireNodes{Aliases: []uint32{1, 2}})
	f.expectResult(controlerror.ErrNotFound, &pb.DrainNodes{Aliases: []uint32{1, 3}})
	f.expectResult(rpcerror.ErrInvalidArgument,
		&pb.SetMaintenance{Aliases: []uint32{1}, Duration: int64(MaxMaintenanceDuration + 1)})
	if changes := f.getView().Nodes.ListChanges(expectedEpoch); len(changes) > 0 {
		t.Errorf("changed nodes are %+v, expected none", changes)
	}
}

func TestMaintenanceRestoresTheGraceOfOnlyItsNodes(t *testing.T) {
	f := newFixture(t, 2)
	aliases := []uint32{1, 2}
	f.expectResult(nil, &pb.SetSettings{Overrides: map[string]string{"repair.offline_grace": "0s"}})
	f.expectResult(nil, &pb.UpdateLiveness{Offline: aliases})
	for _, duration := range []time.Duration{time.Hour, 0} {
		f.expectResult(nil, &pb.SetMaintenance{Aliases: aliases[:1], Duration: int64(duration)})
		f.expectResult(nil, &pb.UpdateLiveness{BeyondGrace: aliases})
		nodes := f.getView().Nodes
		if nodes.GetFacts(1).IsWithinGrace() != (duration > 0) || nodes.GetFacts(2).IsWithinGrace() {
			t.Errorf("facts are %b and %b with duration %s, expected a grace only during the maintenance of alias 1",
				nodes.GetFacts(1), nodes.GetFacts(2), duration)
		}
	}
}
