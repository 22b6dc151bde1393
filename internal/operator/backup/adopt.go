package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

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
	// adoptionBatchSegments is large because each batch waits once for every unresponsive node.
	adoptionBatchSegments = 16_384
	verifyPageSegments    = 2048
	// maxOffersPerNode bounds the reads that a node causes in one segment. Repair gives a
	// node a second piece of a segment only after the first has been replaced.
	maxOffersPerNode = 4
)

// adopter lists in the metadata the pieces that only the lost entries listed.
type adopter struct {
	coordinators *router.Router
	config       verify.Config
	lostSince    clustertime.Time
	// listErrors has an element for each node to ask. It is nil while all of the node's offers were judged.
	listErrors   map[ids.NodeAlias]error
	adoptedCount int
}

// newAdopter asks the unlisted nodes, and the others too while they get no filters.
func newAdopter(coordinators *router.Router, config verify.Config, progress *restorepb.Progress) *adopter {
	run := &adopter{
		coordinators: coordinators,
		config:       config,
		lostSince:    clustertime.Time(progress.GetIncarnation().GetLostSince()),
		listErrors:   map[ids.NodeAlias]error{},
	}
	for _, alias := range progress.UnlistedAliases {
		run.listErrors[ids.NodeAlias(alias)] = nil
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

func (run *adopter) adoptAll(ctx context.Context) error {
	shardCount, err := run.coordinators.GetShardCount(ctx)
	if err != nil || len(run.listErrors) == 0 {
		return err
	}
	for shard := range ids.ShardID(shardCount) {
		if err := run.adoptShard(ctx, shard); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// adoptShard merges the shard's records with the listings of all nodes, so that its
// memory does not depend on the number of pieces.
func (run *adopter) adoptShard(ctx context.Context, shard ids.ShardID) error {
	var listings []*listing
	for alias, err := range run.listErrors {
		if err == nil || errors.Is(err, errOfferUnread) {
			listings = append(listings, &listing{config: &run.config, alias: alias, minDeadline: run.lostSince})
		}
	}
	var batch []segmentOffers
	err := verify.ScanShard(ctx, run.coordinators, shard, verify.Scope{}, func(page []record.View) error {
		batch = append(batch, collectOffers(ctx, page, listings)...)
		if len(batch) < adoptionBatchSegments {
			return nil
		}
		err := run.adoptBatch(ctx, shard, batch)
		batch = nil
		return err
	})
	if err != nil {
		return err
	}
	for _, list := range listings {
		run.listErrors[list.alias] = cmp.Or(list.err, run.listErrors[list.alias])
	}
	return run.adoptBatch(ctx, shard, batch)
}

// collectOffers returns the segments of page of which some node holds an unlisted piece.
func collectOffers(ctx context.Context, page []record.View, listings []*listing) []segmentOffers {
	segmentIDs := make([]ids.SegmentID, len(page))
	segments := make([]segmentOffers, len(page))
	for index, view := range page {
		segmentIDs[index] = view.GetID()
		segments[index].stored = view
	}
	entries := make([][]piecelist.Entry, len(listings))
	var fetches errgroup.Group
	fetches.SetLimit(concurrentListings)
	for index, list := range listings {
		if !list.isExhausted() {
			fetches.Go(func() error {
				entries[index] = list.takeEntries(ctx, segmentIDs)
				return nil
			})
		}
	}
	_ = fetches.Wait() // Each listing keeps its own error.
	for listingIndex, list := range listings {
		for _, entry := range entries[listingIndex] {
			index, _ := slices.BinarySearchFunc(segmentIDs, entry.Segment, piecelist.CompareSegments)
			segments[index].addOffers(list.alias, entry.ListNumbers())
		}
	}
	return slices.DeleteFunc(segments, func(segment segmentOffers) bool { return len(segment.offers) == 0 })
}

var errOfferUnread = errors.New("a piece that the node listed could not be read")

func (run *adopter) adoptBatch(ctx context.Context, shard ids.ShardID, batch []segmentOffers) error {
	defects, err := run.findDefects(ctx, batch)
	if err != nil {
		return err
	}
	view, _ := run.config.Cluster.GetView()
	var adoptions []*shardpb.Adoption
	for _, segment := range batch {
		for _, offer := range segment.offers {
			if defects[offer] == defectUnread {
				run.listErrors[offer.alias] = cmp.Or(run.listErrors[offer.alias], errOfferUnread)
			}
		}
		adoptions = append(adoptions, segment.selectAdoptions(defects, view.Nodes)...)
	}
	for chunk := range slices.Chunk(adoptions, metadata.MaxAdoptions) {
		response, err := CallReconciliation(ctx, run.coordinators, shard.Group(), restorepb.ReconciliationClient.AdoptPieces,
			&restorepb.AdoptPiecesRequest{Shard: uint32(shard), Command: &shardpb.AdoptPieces{Adoptions: chunk}})
		if err != nil {
			return fmt.Errorf("adopt pieces in shard %d: %w", shard, err)
		}
		run.adoptedCount += int(response.AdoptedCount)
	}
	return nil
}

// findDefects reads every listed and every offered piece of batch.
func (run *adopter) findDefects(ctx context.Context, batch []segmentOffers) (map[heldPiece]defect, error) {
	var views []record.View
	for _, segment := range batch {
		offerViews, err := segment.encodeOffers()
		if err != nil {
			return nil, err
		}
		views = append(append(views, segment.stored), offerViews...)
	}
	var mutex sync.Mutex
	defects := map[heldPiece]defect{}
	config := run.config
	config.ReportDefects = func(_ context.Context, page []verify.Defects) error {
		mutex.Lock()
		defer mutex.Unlock()
		for _, found := range page {
			for _, number := range found.Invalid {
				defects[getHeldPiece(found.Segment, number)] = defectInvalid
			}
			for _, number := range found.Unread {
				defects[getHeldPiece(found.Segment, number)] = defectUnread
			}
		}
		return nil
	}
	_, err := verify.VerifySegments(ctx, config, func(_ context.Context, visit func([]record.View) error) error {
		for page := range slices.Chunk(views, verifyPageSegments) {
			if err := visit(page); err != nil {
				return err
			}
		}
		return nil
	})
	return defects, err
}
