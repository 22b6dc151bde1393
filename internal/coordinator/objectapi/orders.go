package objectapi

import (
	"context"
	"fmt"
	"time"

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

// getOrderLifetime lets a 64 MiB segment be read at 20 KB/s. A slower reader calls
// GetSegment again.
const getOrderLifetime = time.Hour

// orderWriter signs orders that differ only in piece number and node.
type orderWriter struct {
	keys     *nodeKeyCache
	template order.Order
	orders   *metadatapb.Orders
}

func (server *Server) newOrderWriter(template order.Order) orderWriter {
	return orderWriter{keys: server.nodeKeys, template: template, orders: &metadatapb.Orders{
		PieceNumbers:    make([]byte, 0, ids.TotalPieces),
		Aliases:         make([]uint32, 0, ids.TotalPieces),
		AddressVersions: make([]uint32, 0, ids.TotalPieces),
		KeyVersions:     make([]uint32, 0, ids.TotalPieces),
		Macs:            make([]byte, 0, ids.TotalPieces*order.MACSize),
		SizeLimit:       template.SizeLimit,
		Expiry:          int64(template.Expiry),
		CommitDeadline:  int64(template.CommitDeadline),
	}}
}

// addOrders adds an order for piece numbers[index] on nodes[index], for each node that is not nil.
func (writer *orderWriter) addOrders(numbers []byte, nodes []*fleet.Node) {
	orders, firstIndex := writer.orders, len(writer.orders.PieceNumbers)
	holders := make([]*fleet.Node, 0, ids.TotalPieces)
	for index, node := range nodes {
		if node == nil {
			continue
		}
		holders = append(holders, node)
		orders.PieceNumbers = append(orders.PieceNumbers, numbers[index])
		orders.Aliases = append(orders.Aliases, uint32(node.Alias))
		orders.AddressVersions = append(orders.AddressVersions, node.AddressVersion)
		orders.KeyVersions = append(orders.KeyVersions, uint32(node.KeyVersion))
	}
	keys := writer.keys.appendKeys(make(order.Keys, 0, ids.TotalPieces), holders)
	orders.Macs = keys.AppendOrderMACs(orders.Macs, func(index int) *order.Order {
		writer.template.Piece.Number, writer.template.KeyVersion = ids.PieceNumber(orders.PieceNumbers[firstIndex+index]), holders[index].KeyVersion
		return &writer.template
	})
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

// newPutOrderWriter returns a writer whose orders expire when issued does.
func (server *Server) newPutOrderWriter(issued ticket, scope scope) (orderWriter, error) {
	layout, err := segment.NewLayout(int(issued.MaxSize))
	if err != nil {
		return orderWriter{}, newArgumentError("max_size is %d, expected at most %d", issued.MaxSize, ids.MaxSegmentSize)
	}
	return server.newOrderWriter(order.Order{
		Action:         order.ActionPut,
		Piece:          ids.PieceID{Segment: issued.ID},
		SizeLimit:      uint32(layout.PieceLength),
		Expiry:         server.getControlTime().Add(issued.Deadline.Sub(scope.group.GetTime())),
		CommitDeadline: issued.Deadline,
	}), nil
}

// describeSegment returns what a customer needs to download the segment.
func (server *Server) describeSegment(ctx context.Context, view record.View) (*metadatapb.Segment, error) {
	id, root, wrappedKey := view.GetID(), view.GetRoot(), view.GetWrappedKey()
	if len(wrappedKey) != segment.WrappedKeySize {
		return nil, fmt.Errorf("segment %s has a wrapped key of %d bytes, expected %d", id, len(wrappedKey), segment.WrappedKeySize)
	}
	key, err := server.keyWrapper.Unwrap(id, segment.WrappedKey(wrappedKey))
	if err != nil {
		return nil, fmt.Errorf("unwrap the key of segment %s: %w", id, err)
	}
	template := order.Order{
		Action:    order.ActionGet,
		Piece:     ids.PieceID{Segment: id},
		SizeLimit: view.GetPieceSize(),
		Expiry:    server.getControlTime().Add(getOrderLifetime),
	}
	if peerauth.GetPeer(ctx).Role != pki.RoleGateway {
		template.CommitDeadline = order.UnreportedRead
	}
	writer := server.newOrderWriter(template)
	nodes := server.getView().Nodes
	var holders [ids.TotalPieces]*fleet.Node
	for number := range ids.PieceNumber(ids.TotalPieces) {
		holders[number] = nodes.GetNode(view.GetSlot(number).Alias)
	}
	writer.addOrders(allPieceNumbers[:], holders[:])
	statuses := make([]byte, 0, ids.TotalPieces)
	for _, number := range writer.orders.PieceNumbers {
		statuses = append(statuses, byte(getHolderStatus(view.GetSlot(ids.PieceNumber(number)), holders[number].Facts)))
	}
	return &metadatapb.Segment{
		SegmentId:      id[:],
		Size:           view.GetPlaintextSize(),
		ShareSize:      view.GetShareSize(),
		PieceSize:      view.GetPieceSize(),
		Root:           root[:],
		SegmentKey:     key[:],
		Orders:         writer.orders,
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
