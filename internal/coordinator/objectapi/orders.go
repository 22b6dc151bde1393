package objectapi

import (
	"context"
	"fmt"

	"github.com/nimbara/nimbara/internal/auth/order"
	"github.com/nimbara/nimbara/internal/auth/peerauth"
	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/coding/segment"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/proto/metadatapb"
)

// signOrders returns an order for piece numbers[index] on holders[index], for each holder that
// is not zero. The orders have the other fields of template.
func (table *holderTable) signOrders(template order.Order, numbers []byte, holders []holder) *metadatapb.Orders {
	orders := &metadatapb.Orders{
		PieceNumbers:    make([]byte, 0, len(holders)),
		Aliases:         make([]uint32, 0, len(holders)),
		AddressVersions: make([]uint32, 0, len(holders)),
		KeyVersions:     make([]uint32, 0, len(holders)),
		SizeLimit:       template.SizeLimit,
		Expiry:          int64(template.Expiry),
		CommitDeadline:  int64(template.CommitDeadline),
	}
	keys := make(order.Keys, 0, ids.TotalPieces)
	for index, holder := range holders {
		if holder.alias == 0 {
			continue
		}
		keys = append(keys, &table.getKey(holder.alias).key)
		orders.PieceNumbers = append(orders.PieceNumbers, numbers[index])
		orders.Aliases = append(orders.Aliases, uint32(holder.alias))
		orders.AddressVersions = append(orders.AddressVersions, holder.addressVersion)
		orders.KeyVersions = append(orders.KeyVersions, uint32(holder.keyVersion))
	}
	orders.Macs = keys.AppendOrderMACs(make([]byte, 0, len(keys)*order.MACSize), func(index int) *order.Order {
		template.Piece.Number = ids.PieceNumber(orders.PieceNumbers[index])
		template.KeyVersion = uint16(orders.KeyVersions[index])
		return &template
	})
	return orders
}

// signPutOrders is signOrders for nodes that were just selected.
func (server *Server) signPutOrders(template order.Order, numbers []byte, nodes []*fleet.Node) *metadatapb.Orders {
	aliases := make([]ids.NodeAlias, 0, ids.TotalPieces)
	for _, node := range nodes {
		aliases = append(aliases, node.Alias)
	}
	table := server.holders.getTable()
	holders := getHolders(table, aliases)
	return table.signOrders(template, numbers, holders[:len(nodes)])
}

// allPieceNumbers counts from 0.
var allPieceNumbers = func() (numbers [ids.TotalPieces]byte) {
	for index := range numbers {
		numbers[index] = byte(index)
	}
	return numbers
}()

func (server *Server) getControlTime() clustertime.Time {
	return server.config.Groups.GetGroup(ids.ControlGroup).GetTime()
}

// newPutTemplate returns the common fields of the orders that expire when issued does.
func (server *Server) newPutTemplate(issued ticket, scope scope) (order.Order, error) {
	layout, err := segment.NewLayout(int(issued.MaxSize))
	if err != nil {
		return order.Order{}, newArgumentError("max_size is %d, expected at most %d",
			issued.MaxSize, ids.MaxSegmentSize)
	}
	return order.Order{
		Action:         order.ActionPut,
		Piece:          ids.PieceID{Segment: issued.ID},
		SizeLimit:      uint32(layout.PieceLength),
		Expiry:         server.getControlTime().Add(issued.Deadline.Sub(scope.group.GetTime())),
		CommitDeadline: issued.Deadline,
	}, nil
}

// describeSegment returns what a customer needs to download the segment.
func (server *Server) describeSegment(ctx context.Context, view record.View) (*metadatapb.Segment, error) {
	id, root := view.GetID(), view.GetRoot()
	key, err := server.keyWrappers.Unwrap(id, view.GetWrappedKey())
	if err != nil {
		return nil, fmt.Errorf("unwrap the key of segment %s: %w", id, err)
	}
	template := order.Order{
		Action:    order.ActionGet,
		Piece:     ids.PieceID{Segment: id},
		SizeLimit: view.GetPieceSize(),
		Expiry:    server.getControlTime().Add(order.TransferLifetime),
	}
	if peerauth.GetPeer(ctx).Role != pki.RoleGateway {
		template.CommitDeadline = order.UnreportedRead
	}
	var slots record.Slots
	var aliases [ids.TotalPieces]ids.NodeAlias
	for number := range ids.PieceNumber(ids.TotalPieces) {
		slots[number] = view.GetSlot(number)
		aliases[number] = slots[number].Alias
	}
	table := server.holders.getTable()
	holders := getHolders(table, aliases[:])
	orders := table.signOrders(template, allPieceNumbers[:], holders[:])
	statuses := make([]byte, len(orders.PieceNumbers))
	for index, number := range orders.PieceNumbers {
		statuses[index] = byte(getHolderStatus(slots[number], holders[number].facts))
	}
	return &metadatapb.Segment{
		SegmentId:      id[:],
		Size:           view.GetPlaintextSize(),
		ShareSize:      view.GetShareSize(),
		PieceSize:      view.GetPieceSize(),
		Root:           root[:],
		SegmentKey:     key[:],
		Orders:         orders,
		HolderStatuses: statuses,
	}, nil
}

func getHolderStatus(slot record.Slot, facts fleet.Facts) metadatapb.HolderStatus {
	switch {
	case slot.Lost:
		return metadatapb.HolderStatus_HOLDER_STATUS_LOST
	case facts.IsHealthy():
		return metadatapb.HolderStatus_HOLDER_STATUS_HEALTHY
	case facts.IsReachable():
		return metadatapb.HolderStatus_HOLDER_STATUS_RETRIEVABLE
	default:
		return metadatapb.HolderStatus_HOLDER_STATUS_OFFLINE
	}
}
