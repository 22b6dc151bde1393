package nodemachine

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/auth/order"
	"github.com/nimbara/nimbara/internal/coding/segment"
	"github.com/nimbara/nimbara/internal/lab/testbed"
	"github.com/nimbara/nimbara/internal/lab/workload"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/fleetwatch"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
)

const (
	// plaintextSize gives pieces of 1 KiB.
	plaintextSize = 29 << 10
	pieceNumber   = 0
	orderLifetime = time.Minute
)

// clientSet sends calls straight to the nodes. Every piece has the same content, which a node accepts
// because no hash covers the segment ID.
type clientSet struct {
	fleet   *fleetwatch.Watcher
	nodes   []*fleet.Node
	pools   []*piecerpc.Pool
	content piecerpc.PutItem
	// storedPieces are on every node.
	storedPieces []ids.PieceID
}

// connectClients stores one piece on each node through each client.
func connectClients(ctx context.Context, bed *testbed.Testbed, clientCount int) (*clientSet, error) {
	view, _ := bed.Fleet.GetView()
	clients := &clientSet{fleet: bed.Fleet, nodes: slices.Collect(view.Nodes.AllNodes())}
	encoded, err := segment.Encode(segment.NewKey(), clients.newPieceID().Segment, make([]byte, plaintextSize))
	if err != nil {
		return nil, err
	}
	piece := encoded.Pieces[pieceNumber]
	clients.content = piecerpc.PutItem{
		Root: encoded.Root, ShareSize: segment.ShareSize, Path: piece.Path, Data: piece.Data,
	}
	for range clientCount {
		clients.pools = append(clients.pools, piecerpc.NewPool(piecerpc.PoolConfig{}))
		clients.storedPieces = append(clients.storedPieces, clients.newPieceID())
	}
	err = workload.ForEachIndex(len(clients.nodes), len(clients.nodes), func(nodeIndex int) (err error) {
		for index, pool := range clients.pools {
			if err := clients.putPieces(ctx, pool, clients.nodes[nodeIndex], piecerpc.Foreground, clients.storedPieces[index]); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		clients.closePools()
		return nil, err
	}
	return clients, nil
}

func (clients *clientSet) closePools() {
	for _, pool := range clients.pools {
		pool.Close()
	}
}

func drawElement[Element any](elements []Element) Element { return elements[rand.IntN(len(elements))] }

func getEndpoint(node *fleet.Node) piecerpc.Node {
	return piecerpc.Node{ID: node.ID, Address: node.Address}
}

func (clients *clientSet) newPieceID() ids.PieceID {
	return ids.PieceID{Segment: ids.NewSegmentID(0, clients.fleet.GetControlTime()), Number: pieceNumber}
}

func (clients *clientSet) newOrder(node *fleet.Node, action order.Action, piece ids.PieceID) order.Order {
	expiry := clients.fleet.GetControlTime().Add(orderLifetime)
	signed := order.Order{
		Action: action, Piece: piece, SizeLimit: uint32(len(clients.content.Data)),
		Expiry: expiry, KeyVersion: node.KeyVersion,
	}
	if action == order.ActionPut {
		signed.CommitDeadline = expiry
	}
	clients.fleet.GetKeyring().SignOrder(node.ID, &signed)
	return signed
}

// callShape is the priority and the size of a call.
type callShape struct {
	priority   piecerpc.Priority
	pieceCount int
}

var (
	customerCall = callShape{priority: piecerpc.Foreground, pieceCount: 1}
	// These two are the calls of a repair batch among 20,000 nodes.
	repairGet = callShape{priority: piecerpc.Background, pieceCount: 21}
	repairPut = callShape{priority: piecerpc.Background, pieceCount: 384}
)

// drawPool leaves most connections without background calls, which tells a node that it has customers.
func (clients *clientSet) drawPool(shape callShape) *piecerpc.Pool {
	if shape.priority == piecerpc.Background {
		return drawElement(clients.pools[:(len(clients.pools)+3)/4])
	}
	return drawElement(clients.pools)
}

func (clients *clientSet) putPieces(
	ctx context.Context, pool *piecerpc.Pool, node *fleet.Node, priority piecerpc.Priority, pieces ...ids.PieceID,
) error {
	call := &piecerpc.Call{Node: getEndpoint(node), Priority: priority}
	defer call.Release()
	for _, piece := range pieces {
		item := clients.content
		item.Order = clients.newOrder(node, order.ActionPut, piece)
		call.Puts = append(call.Puts, item)
	}
	if err := pool.Do(ctx, call); err != nil {
		return err
	}
	for index, result := range call.PutResults {
		if result.Status != piecerpc.StatusOK {
			return fmt.Errorf("put of piece %s has status %q, expected %q", pieces[index], result.Status, piecerpc.StatusOK)
		}
	}
	return nil
}

func (clients *clientSet) putRandomPieces(ctx context.Context, shape callShape) error {
	pieces := make([]ids.PieceID, shape.pieceCount)
	for index := range pieces {
		pieces[index] = clients.newPieceID()
	}
	return clients.putPieces(ctx, clients.drawPool(shape), drawElement(clients.nodes), shape.priority, pieces...)
}

func (clients *clientSet) getRandomPieces(ctx context.Context, shape callShape) error {
	node := drawElement(clients.nodes)
	call := &piecerpc.Call{Node: getEndpoint(node), Priority: shape.priority}
	defer call.Release()
	for range shape.pieceCount {
		call.Gets = append(call.Gets, piecerpc.GetItem{Order: clients.newOrder(node, order.ActionGet, drawElement(clients.storedPieces))})
	}
	if err := clients.drawPool(shape).Do(ctx, call); err != nil {
		return err
	}
	for index, result := range call.GetResults {
		if !bytes.Equal(result.Data, clients.content.Data) {
			return fmt.Errorf("get of piece %s has status %q and %d bytes, expected the %d stored ones",
				call.Gets[index].Order.Piece, result.Status, len(result.Data), len(clients.content.Data))
		}
	}
	return nil
}

func (clients *clientSet) dialRandomNode(ctx context.Context) error {
	return drawElement(clients.pools).ProbeNode(ctx, getEndpoint(drawElement(clients.nodes)))
}
