package transfer_test

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nimbara/nimbara/internal/auth/order"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/coding/segment"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/transfer"
	"github.com/nimbara/nimbara/proto/metadatapb"
)

const regionCount = 7

// testUploader is the engine of one process, and a coordinator that selects the first nodes that it may. Node i is
// in region i modulo regionCount.
type testUploader struct {
	cluster        *testFleet
	scheduler      *transfer.Scheduler
	engine         *transfer.Engine
	segmentCount   atomic.Int64
	selectionCount atomic.Int64
	// selectedAliases has a key for each node that any upload has had as a target.
	selectedAliases    sync.Map
	selectedAliasCount atomic.Int64
}

func (cluster *testFleet) newUploader() *testUploader {
	for index, holder := range cluster.holders {
		holder.Node.Region = fleet.RegionID(index % regionCount)
	}
	scheduler := cluster.newScheduler(nil)
	return &testUploader{cluster: cluster, scheduler: scheduler, engine: transfer.NewEngine(scheduler)}
}

func (uploader *testUploader) resolveNodes(_ context.Context, aliases []uint32) (addresses []*metadatapb.NodeAddress, _ error) {
	for _, alias := range aliases {
		node := uploader.cluster.holders[alias-1].Node
		addresses = append(addresses, &metadatapb.NodeAddress{
			Alias: alias, NodeId: node.ID[:], Address: node.Address, Region: uint32(node.Region),
		})
	}
	return addresses, nil
}

// selectNodes leaves the orders unsigned, so that the scheduler signs them.
func (uploader *testUploader) selectNodes(request *metadatapb.SelectMoreNodesRequest) *metadatapb.Orders {
	var aliases []uint32
	for _, holder := range uploader.cluster.holders {
		alias := uint32(holder.Node.Alias)
		isListed := slices.Contains(request.HolderAliases, alias) || slices.Contains(request.ExcludedAliases, alias)
		if !isListed && !slices.Contains(request.SuspectedRegions, uint32(holder.Node.Region)) {
			aliases = append(aliases, alias)
		}
	}
	count := min(len(aliases), len(request.PieceNumbers))
	for _, alias := range aliases[:count] {
		if _, isKnown := uploader.selectedAliases.LoadOrStore(alias, true); !isKnown {
			uploader.selectedAliasCount.Add(1)
		}
	}
	return &metadatapb.Orders{
		PieceNumbers:    request.PieceNumbers[:count],
		Aliases:         aliases[:count],
		AddressVersions: make([]uint32, count),
		KeyVersions:     make([]uint32, count),
		Macs:            make([]byte, count*order.MACSize),
		SizeLimit:       4 << 20,
	}
}

func (uploader *testUploader) newStore(size int, targetGroup uint64) *transfer.Store {
	numbers := make([]byte, ids.TotalPieces)
	for index := range numbers {
		numbers[index] = byte(index)
	}
	count := uploader.segmentCount.Add(1)
	id := ids.SegmentID{byte(count), byte(count >> 8)}
	store, err := uploader.engine.NewStore(transfer.StoreRequest{
		Begin: &metadatapb.BeginSegmentResponse{
			SegmentId:    id[:],
			SegmentKey:   make([]byte, segment.KeySize),
			Orders:       uploader.selectNodes(&metadatapb.SelectMoreNodesRequest{PieceNumbers: numbers}),
			TimeoutNanos: int64(time.Hour),
		},
		Plaintext:   make([]byte, size),
		TargetGroup: targetGroup,
		Resolve:     uploader.resolveNodes,
		SelectNodes: func(_ context.Context, request *metadatapb.SelectMoreNodesRequest) (*metadatapb.Orders, error) {
			uploader.selectionCount.Add(1)
			return uploader.selectNodes(request), nil
		},
	})
	testcheck.RequireNoError(uploader.cluster.t, err)
	return store
}

// timeUpload returns the time until the commit, which must have at least minReceiptCount receipts. Like a client,
// it then lets the remaining puts finish.
func (uploader *testUploader) timeUpload(size, minReceiptCount int) time.Duration {
	t := uploader.cluster.t
	startedAt := time.Now()
	group, endSegment := uploader.engine.AssignTargetGroup(size)
	defer endSegment()
	store := uploader.newStore(size, group)
	uploaded, err := store.Send(t.Context())
	if receiptCount := len(uploaded.GetReceipts().GetAliases()); err != nil || receiptCount < minReceiptCount {
		t.Errorf("Send returned %d receipts and %v, expected at least %d", receiptCount, err, minReceiptCount)
	}
	duration := time.Since(startedAt)
	store.CollectLateReceipts(t.Context(), nil)
	store.Close()
	return duration
}

// cutOff makes the nodes for whose index isLost holds drop all packets.
func (cluster *testFleet) cutOff(isLost func(index int) bool) {
	for index, link := range cluster.links {
		if isLost(index) {
			link.epoch.Add(1)
			link.dropsDials.Store(true)
		}
	}
}
