package transfer

import (
	"context"
	"fmt"
	"math"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/nimbara/nimbara/internal/auth/order"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
	"github.com/nimbara/nimbara/proto/metadatapb"
)

// maxPendingAliases bounds the addresses in flight to about 20 kB in a process whose downlink may be slow. More
// would delay the coordinator's topology poll beyond its timeout, and then all be requested again from another.
const maxPendingAliases = 4 * ids.TotalPieces

// Resolver returns the addresses of aliases, in the same order.
type Resolver func(ctx context.Context, aliases []uint32) ([]*metadatapb.NodeAddress, error)

// Engine runs the downloads and uploads of a client, whose orders come from the coordinators. It caches the
// address of every node that it has used. It is safe for concurrent use.
type Engine struct {
	scheduler      *Scheduler
	pendingAliases *semaphore.Weighted
	batcher        uploadBatcher

	// mutex guards nodes, whose values are immutable and have only an alias, an ID, an address and a region.
	mutex sync.RWMutex
	nodes map[uint32]*fleet.Node
}

// NewEngine returns an engine that transfers pieces through scheduler.
func NewEngine(scheduler *Scheduler) *Engine {
	aliasLimit := int64(math.MaxInt64)
	if scheduler.config.ReceivedSize != nil {
		aliasLimit = maxPendingAliases
	}
	return &Engine{
		scheduler:      scheduler,
		pendingAliases: semaphore.NewWeighted(aliasLimit),
		batcher:        uploadBatcher{scheduler: scheduler},
		nodes:          make(map[uint32]*fleet.Node),
	}
}

// parseOrders expands orders, resolving the aliases whose address is unknown or outdated.
func (engine *Engine) parseOrders(
	ctx context.Context, resolve Resolver, action order.Action, id ids.SegmentID, orders *metadatapb.Orders,
) ([]Holder, error) {
	if err := validateOrders(orders); err != nil {
		return nil, fmt.Errorf("orders of segment %s: %w", id, err)
	}
	holders := make([]Holder, len(orders.GetPieceNumbers()))
	expanded := make([]order.Order, len(holders))
	for index, number := range orders.GetPieceNumbers() {
		expanded[index] = order.Order{
			Action:         action,
			Piece:          ids.PieceID{Segment: id, Number: ids.PieceNumber(number)},
			SizeLimit:      orders.GetSizeLimit(),
			Expiry:         clustertime.Time(orders.GetExpiry()),
			CommitDeadline: clustertime.Time(orders.GetCommitDeadline()),
			KeyVersion:     uint16(orders.GetKeyVersions()[index]),
			MAC:            order.MAC(orders.GetMacs()[index*order.MACSize:]),
		}
		holders[index] = Holder{Order: &expanded[index], Number: ids.PieceNumber(number)}
	}
	if outdated := engine.attachNodes(holders, orders); len(outdated) > 0 {
		if err := engine.resolveHolders(ctx, resolve, holders, orders, len(outdated)); err != nil {
			return nil, fmt.Errorf("resolve the nodes of segment %s: %w", id, err)
		}
	}
	return holders, nil
}

func (engine *Engine) resolveHolders(
	ctx context.Context, resolve Resolver, holders []Holder, orders *metadatapb.Orders, outdatedCount int,
) error {
	if err := engine.pendingAliases.Acquire(ctx, int64(outdatedCount)); err != nil {
		return err
	}
	defer engine.pendingAliases.Release(int64(outdatedCount))
	outdated := engine.attachNodes(holders, orders) // Other transfers may have resolved some during the wait.
	if len(outdated) == 0 {
		return nil
	}
	addresses, err := resolve(ctx, outdated)
	if err != nil {
		return err
	}
	if err := engine.storeAddresses(outdated, addresses); err != nil {
		return err
	}
	// An address from a lagging coordinator may still be outdated. It is then
	// used this once and resolved again by the next transfer.
	engine.attachNodes(holders, orders)
	return nil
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

// attachNodes sets the Node of each of holders whose address is known.
func (engine *Engine) attachNodes(holders []Holder, orders *metadatapb.Orders) (outdatedAliases []uint32) {
	engine.mutex.RLock()
	defer engine.mutex.RUnlock()
	for index, alias := range orders.GetAliases() {
		known := engine.nodes[alias]
		holders[index].Node = known
		if known == nil || known.AddressVersion < orders.GetAddressVersions()[index] {
			outdatedAliases = append(outdatedAliases, alias)
		}
	}
	return outdatedAliases
}

// AddNodes stores addresses in advance of their transfers, and returns their endpoints.
func (engine *Engine) AddNodes(addresses []*metadatapb.NodeAddress) ([]piecerpc.Node, error) {
	aliases := make([]uint32, len(addresses))
	endpoints := make([]piecerpc.Node, len(addresses))
	for index, address := range addresses {
		aliases[index] = address.GetAlias()
	}
	if err := engine.storeAddresses(aliases, addresses); err != nil {
		return nil, err
	}
	engine.mutex.RLock()
	defer engine.mutex.RUnlock()
	for index, alias := range aliases {
		endpoints[index] = piecerpc.Node{ID: engine.nodes[alias].ID, Address: engine.nodes[alias].Address}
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
		if known == nil || address.GetAddressVersion() >= known.AddressVersion {
			engine.nodes[aliases[index]] = &fleet.Node{
				Alias:          ids.NodeAlias(aliases[index]),
				ID:             id,
				Address:        address.GetAddress(),
				AddressVersion: address.GetAddressVersion(),
				Region:         fleet.RegionID(address.GetRegion()),
			}
		}
	}
	return nil
}
