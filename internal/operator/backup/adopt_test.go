package backup

import (
	"testing"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/proto/restorepb"
)

func TestNodeWithARefusedAdoptionStaysUnlisted(t *testing.T) {
	run := &adopter{isDeferred: map[ids.NodeAlias]bool{}}
	run.recordAdoptions(&restorepb.AdoptPiecesResponse{AdoptedCount: 1, RefusedHolders: []uint32{2}})
	if len(run.isDeferred) != 1 || !run.isDeferred[2] {
		t.Errorf("the deferred nodes are %v, expected only node 2", run.isDeferred)
	}
}
