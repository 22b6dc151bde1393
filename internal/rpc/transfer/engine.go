// Package transfer moves the pieces of one segment between a client and the
// storage nodes. It chooses the nodes to read from, hedges slow ones, verifies
// what they return, and decides when an upload has enough pieces.
//
// All delays are multiples of the latency that the same transfer has already
// observed from other nodes, so they follow the size, the network and the load.
// No goroutine of a transfer outlives the call.
package transfer

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nimbara/nimbara/internal/auth/order"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
	"github.com/nimbara/nimbara/proto/metadatapb"
)

// Resolver returns the addresses of aliases, in the same order.
type Resolver func(ctx context.Context, aliases []uint32) ([]*metadatapb.NodeAddress, error)

// Engine holds the address and the observed behavior of every node that the
// process has used. It is safe for concurrent use.
type Engine struct {
	pool        *piecerpc.Pool
	createdAt   time.Time
	hedgeFactor hedgeFactor
	// transferCount counts the calls of Source.Read and Store.Send in progress.
	transferCount atomic.Int32
	// largeReadCounts counts the calls of Source.Read in progress for segments of at
	// least minLargeStripeCount, by the first byte of the segment root.
	largeReadCounts [256]atomic.Int32

	// mutex guards nodes and the address fields of its values.
	mutex sync.RWMutex
	nodes map[uint32]*node
}

type node struct {
	endpoint       piecerpc.Node
	addressVersion uint32
	latency        latencyEstimate
}

// assignment is an order and the node to which it applies.
type assignment struct {
	alias    uint32
	endpoint piecerpc.Node
	latency  *latencyEstimate
	order    order.Order
}

// NewEngine returns an engine that sends its calls through pool.
func NewEngine(pool *piecerpc.Pool) *Engine {
	return &Engine{pool: pool, createdAt: time.Now(), nodes: make(map[uint32]*node)}
}

func (engine *Engine) getMonotonicTime() time.Duration { return time.Since(engine.createdAt) }

// parseOrders expands orders, resolving the aliases whose address is unknown or outdated.
func (engine *Engine) parseOrders(ctx context.Context, resolve Resolver, action order.Action, id ids.SegmentID, orders *metadatapb.Orders) ([]assignment, error) {
	if err := validateOrders(orders); err != nil {
		return nil, fmt.Errorf("orders of segment %s: %w", id, err)
	}
	assignments := make([]assignment, len(orders.GetPieceNumbers()))
	for index, number := range orders.GetPieceNumbers() {
		assignments[index] = assignment{alias: orders.GetAliases()[index], order: order.Order{
			Action:         action,
			Piece:          ids.PieceID{Segment: id, Number: ids.PieceNumber(number)},
			SizeLimit:      orders.GetSizeLimit(),
			Expiry:         clustertime.Time(orders.GetExpiry()),
			CommitDeadline: clustertime.Time(orders.GetCommitDeadline()),
			KeyVersion:     uint16(orders.GetKeyVersions()[index]),
			MAC:            order.MAC(orders.GetMacs()[index*order.MACSize:]),
		}}
	}
	if outdated := engine.attachNodes(assignments, orders.GetAddressVersions()); len(outdated) > 0 {
		addresses, err := resolve(ctx, outdated)
		if err == nil {
			err = engine.storeAddresses(outdated, addresses)
		}
		if err != nil {
			return nil, fmt.Errorf("resolve the nodes of segment %s: %w", id, err)
		}
		// An address from a lagging coordinator may still be outdated. It is then
		// used this once and resolved again by the next transfer.
		engine.attachNodes(assignments, orders.GetAddressVersions())
	}
	return assignments, nil
}

func validateOrders(orders *metadatapb.Orders) error {
	count := len(orders.GetPieceNumbers())
	if len(orders.GetAliases()) != count || len(orders.GetAddressVersions()) != count ||
		len(orders.GetKeyVersions()) != count || len(orders.GetMacs()) != count*order.MACSize {
		return fmt.Errorf("an array does not have the expected %d elements", count)
	}
	var isPresent [ids.TotalPieces]bool
	for _, number := range orders.GetPieceNumbers() {
		if number >= ids.TotalPieces || isPresent[number] {
			return fmt.Errorf("piece number %d is a duplicate or not below %d", number, ids.TotalPieces)
		}
		isPresent[number] = true
	}
	return nil
}

// attachNodes copies the known addresses into assignments.
func (engine *Engine) attachNodes(assignments []assignment, addressVersions []uint32) (outdatedAliases []uint32) {
	engine.mutex.RLock()
	defer engine.mutex.RUnlock()
	for index := range assignments {
		target := &assignments[index]
		known := engine.nodes[target.alias]
		if known != nil {
			target.endpoint, target.latency = known.endpoint, &known.latency
		}
		if known == nil || known.addressVersion < addressVersions[index] {
			outdatedAliases = append(outdatedAliases, target.alias)
		}
	}
	return outdatedAliases
}

// AddNodes stores addresses in advance of their transfers, and returns their endpoints.
func (engine *Engine) AddNodes(addresses []*metadatapb.NodeAddress) ([]piecerpc.Node, error) {
	aliases, endpoints := make([]uint32, len(addresses)), make([]piecerpc.Node, len(addresses))
	for index, address := range addresses {
		aliases[index] = address.GetAlias()
	}
	if err := engine.storeAddresses(aliases, addresses); err != nil {
		return nil, err
	}
	engine.mutex.RLock()
	defer engine.mutex.RUnlock()
	for index, alias := range aliases {
		endpoints[index] = engine.nodes[alias].endpoint
	}
	return endpoints, nil
}

func (engine *Engine) storeAddresses(aliases []uint32, addresses []*metadatapb.NodeAddress) error {
	if len(addresses) != len(aliases) {
		return fmt.Errorf("coordinator returned %d addresses for %d aliases", len(addresses), len(aliases))
	}
	engine.mutex.Lock()
	defer engine.mutex.Unlock()
	for index, address := range addresses {
		id, err := ids.NodeIDFromBytes(address.GetNodeId())
		if err != nil {
			return fmt.Errorf("alias %d: %w", aliases[index], err)
		}
		known := engine.nodes[aliases[index]]
		if known == nil {
			known = &node{}
			engine.nodes[aliases[index]] = known
		}
		if address.GetAddressVersion() >= known.addressVersion {
			known.endpoint, known.addressVersion = piecerpc.Node{ID: id, Address: address.GetAddress()}, address.GetAddressVersion()
		}
	}
	return nil
}
