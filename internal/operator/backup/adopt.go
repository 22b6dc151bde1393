package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/nimbara/nimbara/internal/coordinator/metadata"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/operator/verify"
	"github.com/nimbara/nimbara/internal/rpc/piecelist"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/restorepb"
	"github.com/nimbara/nimbara/proto/shardpb"
)

const (
	concurrentListings = 1024
	// maxOffersPerNode bounds the reads that a node causes in one segment. Repair gives a
	// node a second piece of a segment only after the first has been replaced.
	maxOffersPerNode = 4
)

// adopter lists in the metadata the pieces that only the lost entries listed.
type adopter struct {
	coordinators *router.Router
	config       verify.Config
	lostSince    clustertime.Time
	// listErrors has an element for each node to ask. It is nil unless the node's listing has failed.
	listErrors   map[ids.NodeAlias]error
	adoptedCount atomic.Int64

	// mayBeMarkedUnread has the nodes whose pieces an earlier run may have marked lost without reading them.
	mayBeMarkedUnread map[ids.NodeAlias]bool
	// canRecordUnreadNodes is set if the control group accepts restorepb.RecordUnreadNodes.
	canRecordUnreadNodes bool
	// recordedUnreadNodes has each uint32 alias for which this run has committed that command.
	recordedUnreadNodes sync.Map

	// failedNodes has the alias of each node that has left a listing or a read unanswered in all attempts.
	failedNodes sync.Map

	mutex sync.Mutex
	// isDeferred has the nodes with a piece that could not be read or adopted. They stay unlisted.
	isDeferred map[ids.NodeAlias]bool
}

// newAdopter asks the unlisted nodes, and the others too while they get no filters.
func newAdopter(coordinators *router.Router, config verify.Config, progress *restorepb.Progress) *adopter {
	run := &adopter{
		coordinators:      coordinators,
		config:            config,
		lostSince:         clustertime.Time(progress.GetIncarnation().GetLostSince()),
		listErrors:        map[ids.NodeAlias]error{},
		mayBeMarkedUnread: map[ids.NodeAlias]bool{},
		isDeferred:        map[ids.NodeAlias]bool{},
	}
	run.config.HasFailed = run.hasFailed
	run.canRecordUnreadNodes = progress.Incarnation != nil
	for _, alias := range progress.UnlistedAliases {
		run.listErrors[ids.NodeAlias(alias)] = nil
		run.mayBeMarkedUnread[ids.NodeAlias(alias)] = progress.GetIncarnation().GetAllowsAudits()
	}
	for _, alias := range progress.GetIncarnation().GetUnreadAliases() {
		run.mayBeMarkedUnread[ids.NodeAlias(alias)] = true
	}
	view, _ := config.Cluster.GetView()
	if progress.Incarnation != nil && settings.GCPaused.Get(view.Settings) {
		for node := range view.Nodes.AllNodes() {
			if !node.Facts.IsFinal() {
				run.listErrors[node.Alias] = nil
			}
		}
	}
	return run
}

func (run *adopter) deferNode(alias ids.NodeAlias) {
	run.mutex.Lock()
	defer run.mutex.Unlock()
	run.isDeferred[alias] = true
}

// hasFailed implements verify.Config.HasFailed.
func (run *adopter) hasFailed(alias ids.NodeAlias) bool {
	_, hasFailed := run.failedNodes.Load(alias)
	return hasFailed
}

// adoptAll is one verification, so that an unresponsive node costs its timeouts once.
func (run *adopter) adoptAll(ctx context.Context) error {
	shardCount, err := run.coordinators.GetShardCount(ctx)
	if err != nil || len(run.listErrors) == 0 {
		return err
	}
	return verifyOffers(ctx, run.config, func(ctx context.Context, visit func([]segmentOffers) error) error {
		for shard := range ids.ShardID(shardCount) {
			if err := run.scanOffers(ctx, shard, visit); err != nil {
				return fmt.Errorf("scan shard %d: %w", shard, err)
			}
		}
		return ctx.Err()
	}, run.adoptBatch)
}

// scanOffers merges the shard's records with the listings of all nodes, so that its
// memory does not depend on the number of pieces.
func (run *adopter) scanOffers(ctx context.Context, shard ids.ShardID, visit func([]segmentOffers) error) error {
	var listings []*listing
	for alias, err := range run.listErrors {
		if err == nil {
			listings = append(listings, &listing{
				config:           &run.config,
				alias:            alias,
				minDeadline:      run.lostSince,
				offersLostPieces: run.mayBeMarkedUnread[alias],
			})
		}
	}
	err := verify.ScanShard(ctx, run.coordinators, shard, verify.Scope{}, func(page []record.View) error {
		offers := collectOffers(ctx, page, listings, min(concurrentListings, run.config.GetMaxConcurrentNodes()))
		if observePage := run.config.ObservePage; observePage != nil {
			observePage("adopt unlisted pieces", page)
		}
		for _, list := range listings {
			if list.err != nil && !errors.Is(list.err, errListingUnsupported) {
				run.failedNodes.Store(list.alias, true)
			}
		}
		return visit(offers)
	})
	for _, list := range listings {
		run.listErrors[list.alias] = list.err
	}
	return err
}

// collectOffers returns the segments of page of which some node holds an unlisted piece.
func collectOffers(ctx context.Context, page []record.View, listings []*listing, concurrency int) []segmentOffers {
	segmentIDs := make([]ids.SegmentID, len(page))
	segments := make([]segmentOffers, len(page))
	for index, view := range page {
		segmentIDs[index] = view.GetID()
		segments[index].stored = view
	}
	entries := make([][]piecelist.Entry, len(listings))
	var fetches errgroup.Group
	fetches.SetLimit(concurrency)
	for index, list := range listings {
		if !list.isExhausted() {
			fetches.Go(func() error {
				entries[index] = list.takeEntries(ctx, segmentIDs)
				return nil
			})
		}
	}
	_ = fetches.Wait() // Each listing keeps its own error.
	returnedNodes := map[ids.NodeAlias]bool{}
	for listingIndex, list := range listings {
		if list.err == nil && list.offersLostPieces {
			returnedNodes[list.alias] = true
		}
		for _, entry := range entries[listingIndex] {
			index, _ := slices.BinarySearchFunc(segmentIDs, entry.Segment, piecelist.CompareSegments)
			segments[index].addOffers(list.alias, entry.ListNumbers())
		}
	}
	for index := range segments {
		segments[index].offerLostPieces(returnedNodes)
	}
	return slices.DeleteFunc(segments, func(segment segmentOffers) bool { return len(segment.offers) == 0 })
}

// adoptBatch requires that the segments of batch are in one shard.
func (run *adopter) adoptBatch(ctx context.Context, batch []segmentOffers, defects map[heldPiece]defect) error {
	view, _ := run.config.Cluster.GetView()
	for piece, found := range defects {
		if found == defectUnread {
			run.failedNodes.Store(piece.alias, true)
		}
	}
	var adoptions []*shardpb.Adoption
	for _, segment := range batch {
		for _, offer := range segment.offers {
			if defects[offer] == defectUnread {
				run.deferNode(offer.alias)
			}
		}
		adoptions = append(adoptions, segment.selectAdoptions(defects, view.Nodes)...)
	}
	shard := batch[0].stored.GetID().Shard()
	for chunk := range slices.Chunk(adoptions, metadata.MaxAdoptions) {
		request := &restorepb.AdoptPiecesRequest{Shard: uint32(shard), Command: &shardpb.AdoptPieces{Adoptions: chunk}}
		response, err := CallReconciliation(ctx, run.coordinators, shard.Group(),
			restorepb.ReconciliationClient.AdoptPieces, request)
		if err != nil {
			return fmt.Errorf("adopt pieces in shard %d: %w", shard, err)
		}
		run.recordAdoptions(response)
	}
	return nil
}

func (run *adopter) recordAdoptions(response *restorepb.AdoptPiecesResponse) {
	run.adoptedCount.Add(int64(response.AdoptedCount))
	for _, alias := range response.RefusedHolders {
		run.deferNode(ids.NodeAlias(alias))
	}
}
