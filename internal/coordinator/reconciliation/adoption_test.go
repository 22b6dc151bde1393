package reconciliation

import (
	"slices"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/proto/controlpb"
	"github.com/nimbara/nimbara/proto/restorepb"
	"github.com/nimbara/nimbara/proto/shardpb"
)

// commitSegment stores a segment on the first holderCount of ids.TotalPieces nodes.
func (f fixture) commitSegment(holderCount int) ids.SegmentID {
	delta := &shardpb.FleetDelta{
		Fleet:   &shardpb.FleetRow{Epoch: 1, RegionCap: ids.TotalPieces},
		Facts:   make([]uint32, ids.TotalPieces),
		Regions: make([]uint32, ids.TotalPieces),
		Subnets: make([]uint64, ids.TotalPieces),
	}
	for index := range uint32(ids.TotalPieces) {
		delta.Aliases = append(delta.Aliases, index+1)
	}
	f.proposeShard(&shardpb.Command{Command: &shardpb.Command_FleetDelta{FleetDelta: delta}})
	segment := record.Segment{ShareSize: 4096, PlaintextSize: 1, PieceSize: 64, Bucket: 1, WrappedKey: make([]byte, 48)}
	for number := range holderCount {
		segment.Slots[number].Alias = ids.NodeAlias(number + 1)
	}
	encoded, err := segment.Encode()
	testcheck.RequireNoError(f.t, err)
	id := ids.NewSegmentID(0, f.shard.GetTime())
	commit := &shardpb.CommitObject{Content: &shardpb.NewContent{Record: encoded}, Etag: "etag"}
	f.proposeShard(&shardpb.Command{Command: &shardpb.Command_Mutation{Mutation: &shardpb.Mutation{
		Id: id[:], Deadline: int64(f.shard.GetTime().Add(time.Minute)), BucketId: 1, Key: "key",
		Operation: &shardpb.Mutation_CommitObject{CommitObject: commit},
	}}})
	return id
}

func TestAdoptionNamesTheHoldersThatTheShardRefused(t *testing.T) {
	f := newFixture(t)
	pause := &controlpb.SetSettings{Overrides: map[string]string{"gc.paused": "true"}}
	command := &controlpb.OperatorCommand{Operation: &controlpb.OperatorCommand_SetSettings{SetSettings: pause}}
	f.proposeControl(&controlpb.Command{Operation: &controlpb.Command_Operator{Operator: command}})
	id := f.commitSegment(40)
	deletedID := ids.NewSegmentID(0, f.shard.GetTime())
	adoptions := &shardpb.AdoptPieces{Adoptions: []*shardpb.Adoption{
		{SegmentId: id[:], Holder: 1, NewHolder: 50},
		{SegmentId: id[:], Holder: 1, NewHolder: 51},
		{SegmentId: deletedID[:], NewHolder: 52},
	}}
	response, err := f.AdoptPieces(t.Context(), &restorepb.AdoptPiecesRequest{Command: adoptions})
	if err != nil || response.AdoptedCount != 1 || !slices.Equal(response.RefusedHolders, []uint32{51}) {
		t.Errorf("AdoptPieces returned %v and %v, expected 1 adoption and the refused holder 51", response, err)
	}
}
