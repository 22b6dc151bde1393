package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"
	"sync"
	"sync/atomic"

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
	// defaultBatchSegmentCount records take 300 MB. Each batch waits for its slowest node, and costs a connection to each node if
	// those outnumber the pool. See journal/bugs/scale-1-reconcile-exhausts-connections.md.
	defaultBatchSegmentCount = 512 << 10
	// readPageSegmentCount segments take 40 MB in a verification.
	readPageSegmentCount = 16 << 10
	// maxOffersPerNode bounds the reads that a node causes in one segment. Repair gives a
	// node a second piece of a segment only after the first has been replaced.
	maxOffersPerNode = 4
)

// adopter lists in the metadata the pieces that only the lost entries listed.
type adopter struct {
	coordinators *router.Router
	config       verify.Config
	observePage  func(step string, page []record.View)
	progress     *restorepb.Progress
	lostSince    clustertime.Time
	// hasAdopted is set after the first scan, and lastSegment is the position in the current one.
	hasAdopted  bool
	lastSegment ids.SegmentID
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
	// result lacks AdoptedPieces and UnlistedNodes.
	result Reconciliation
}

// newAdopter asks the unlisted nodes, and the others too while they get no filters.
func newAdopter(coordinators *router.Router, config verify.Config, progress *restorepb.Progress) *adopter {
	run := &adopter{
		coordinators:      coordinators,
		config:            config,
		observePage:       config.ObservePage,
		progress:          progress,
		lostSince:         clustertime.Time(progress.GetIncarnation().GetLostSince()),
		listErrors:        map[ids.NodeAlias]error{},
		mayBeMarkedUnread: map[ids.NodeAlias]bool{},
		isDeferred:        map[ids.NodeAlias]bool{},
	}
	run.config.HasFailed = run.hasFailed
	run.config.ObservePage = nil // A verification sees only some segments of a batch.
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

// scanBatches calls processBatch for the records after lastSegment, in order, and saves a checkpoint after each batch.
func (run *adopter) scanBatches(ctx context.Context, step string, processBatch func(context.Context, []record.View) error) error {
	source := verify.NewClusterSource(run.coordinators, verify.Scope{After: run.lastSegment})
	return verify.MergePages(source, cmp.Or(run.config.BatchSegmentCount, defaultBatchSegmentCount), math.MaxInt64)(ctx, func(batch []record.View) error {
		// A listing that ctx has ended is no failure of its node.
		if err := cmp.Or(processBatch(ctx, batch), ctx.Err()); err != nil {
			return err
		}
		if observePage := run.observePage; observePage != nil {
			observePage(step, batch)
		}
		run.lastSegment = batch[len(batch)-1].GetID()
		run.config.Checkpoint.SaveIfDue(run.getCheckpoint)
		return nil
	})
}

func (run *adopter) getListingConcurrency() int {
	return min(concurrentListings, run.config.GetMaxConcurrentNodes())
}

// adoptOffers asks each node whose listing has not failed for its recent pieces in batch.
func (run *adopter) adoptOffers(ctx context.Context, batch []record.View) error {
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
	offers := collectOffers(ctx, batch, listings, run.getListingConcurrency())
	for _, list := range listings {
		run.listErrors[list.alias] = list.err
		if list.err != nil && !errors.Is(list.err, errListingUnsupported) {
			run.failedNodes.Store(list.alias, true)
		}
	}
	return verifyOffers(ctx, run.config, func(_ context.Context, visit func([]segmentOffers) error) error {
		return visitChunks(offers, visit)
	}, run.adoptBatch)
}

// visitChunks divides items into the pages of a verification.
func visitChunks[Item any](items []Item, visit func([]Item) error) error {
	for chunk := range slices.Chunk(items, readPageSegmentCount) {
		if err := visit(chunk); err != nil {
			return err
		}
	}
	return nil
}

// splitByShard yields consecutive items of one shard, at most maxCount at a time.
func splitByShard[Item interface{ GetSegmentId() []byte }](items []Item, maxCount int) iter.Seq2[ids.ShardID, []Item] {
	getShard := func(item Item) ids.ShardID { return ids.SegmentID(item.GetSegmentId()).Shard() }
	return func(yield func(ids.ShardID, []Item) bool) {
		for remaining := items; len(remaining) > 0; {
			shard, count := getShard(remaining[0]), 1
			for count < min(len(remaining), maxCount) && getShard(remaining[count]) == shard {
				count++
			}
			if !yield(shard, remaining[:count]) {
				return
			}
			remaining = remaining[count:]
		}
	}
}

// collectOffers returns the segments of batch of which some node holds an unlisted piece.
func collectOffers(ctx context.Context, batch []record.View, listings []*listing, concurrency int) []segmentOffers {
	segments := make([]segmentOffers, len(batch))
	for index, view := range batch {
		segments[index].stored = view
	}
	mutexes := make([]sync.Mutex, len(batch))
	visitListings(ctx, batch, listings, concurrency, func(list *listing, index int, entry piecelist.Entry) {
		mutexes[index].Lock()
		defer mutexes[index].Unlock()
		segments[index].addOffers(list.alias, entry.ListNumbers())
	})
	returnedNodes := map[ids.NodeAlias]bool{}
	for _, list := range listings {
		if list.err == nil && list.offersLostPieces {
			returnedNodes[list.alias] = true
		}
	}
	for index := range segments {
		segments[index].offerLostPieces(returnedNodes)
	}
	return slices.DeleteFunc(segments, func(segment segmentOffers) bool { return len(segment.offers) == 0 })
}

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
		plan := segment.matchPieces(defects, view.Nodes)
		if settings.GCPaused.Get(view.Settings) {
			run.copySurplusPieces(ctx, plan, view.Nodes)
		}
		adoptions = append(adoptions, plan.adoptions...)
	}
	for shard, chunk := range splitByShard(adoptions, metadata.MaxAdoptions) {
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
