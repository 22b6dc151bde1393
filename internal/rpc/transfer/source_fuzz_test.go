package transfer

import (
	"context"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/auth/order"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/coding/segment"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
	"github.com/nimbara/nimbara/proto/metadatapb"
)

func resolveToLoopback(_ context.Context, aliases []uint32) (addresses []*metadatapb.NodeAddress, _ error) {
	for _, alias := range aliases {
		addresses = append(
			addresses,
			&metadatapb.NodeAddress{Alias: alias, NodeId: make([]byte, len(ids.NodeID{})), Address: "127.0.0.1:1"},
		)
	}
	return addresses, nil
}

// FuzzNewSource parses a coordinator's description of a segment. It dials no node.
func FuzzNewSource(f *testing.F) {
	pool := piecerpc.NewPool(piecerpc.PoolConfig{})
	f.Cleanup(pool.Close)
	scheduler := NewScheduler(SchedulerConfig{Pool: pool})
	layout, err := segment.NewLayout(1000)
	testcheck.RequireNoError(f, err)
	valid := &metadatapb.Segment{
		SegmentId:      make([]byte, len(ids.SegmentID{})),
		Root:           make([]byte, len(ids.Hash{})),
		SegmentKey:     make([]byte, segment.KeySize),
		Size:           uint32(layout.PlaintextSize),
		ShareSize:      uint32(layout.ShareSize),
		PieceSize:      uint32(layout.PieceLength),
		HolderStatuses: make([]byte, 2),
		Orders: &metadatapb.Orders{
			PieceNumbers: []byte{0, ids.TotalPieces - 1}, Aliases: []uint32{1, 2}, AddressVersions: []uint32{0, 1},
			KeyVersions: []uint32{0, 1}, Macs: make([]byte, 2*order.MACSize),
		},
	}
	_, err = NewEngine(scheduler).NewSource(f.Context(), resolveToLoopback, valid)
	testcheck.RequireNoError(f, err)
	encoded, err := proto.Marshal(valid)
	testcheck.RequireNoError(f, err)
	f.Add(encoded)

	f.Fuzz(func(t *testing.T, encoded []byte) {
		record := &metadatapb.Segment{}
		if proto.Unmarshal(encoded, record) != nil {
			return
		}
		source, err := NewEngine(scheduler).NewSource(t.Context(), resolveToLoopback, record)
		if err != nil {
			return
		}
		var numbers []ids.PieceNumber
		for _, holder := range source.holders {
			number := holder.Order.Piece.Number
			if number >= ids.TotalPieces || slices.Contains(numbers, number) {
				t.Fatalf("piece number %d follows %v, expected distinct numbers below %d",
					number, numbers, ids.TotalPieces)
			}
			numbers = append(numbers, number)
		}
		if orderCount := len(record.GetOrders().GetPieceNumbers()); len(numbers) != orderCount {
			t.Errorf("%d holders are listed, expected %d", len(numbers), orderCount)
		}
	})
}
