package transfer

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nimbara/nimbara/internal/auth/order"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/proto/metadatapb"
)

func TestConcurrentTransfersShareTheirAddressLookups(t *testing.T) {
	versions := make([]uint32, ids.TotalPieces)
	orders := &metadatapb.Orders{
		AddressVersions: versions, KeyVersions: versions, Macs: make([]byte, ids.TotalPieces*order.MACSize),
	}
	for number := range byte(ids.TotalPieces) {
		orders.PieceNumbers = append(orders.PieceNumbers, number)
		orders.Aliases = append(orders.Aliases, uint32(number)+1)
	}
	var resolvedCount atomic.Int64
	resolve := func(ctx context.Context, aliases []uint32) (addresses []*metadatapb.NodeAddress, err error) {
		time.Sleep(time.Second)
		for range aliases {
			resolvedCount.Add(1)
			addresses = append(addresses, &metadatapb.NodeAddress{NodeId: make([]byte, len(ids.NodeID{}))})
		}
		return addresses, ctx.Err()
	}
	synctest.Test(t, func(t *testing.T) {
		engine := NewEngine(NewScheduler(SchedulerConfig{ReceivedSize: new(atomic.Int64)}))
		var transfers sync.WaitGroup
		for range 16 {
			transfers.Go(func() {
				holders, err := engine.parseOrders(t.Context(), resolve, order.ActionGet, ids.SegmentID{}, orders)
				if err != nil || holders[0].Node == nil {
					t.Errorf("parseOrders returned error %v, expected holders with nodes", err)
				}
			})
		}
		transfers.Wait()
	})
	if count := resolvedCount.Load(); count > maxPendingAliases {
		t.Errorf("%d addresses were looked up, expected at most %d", count, maxPendingAliases)
	}
}
