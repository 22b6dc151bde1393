// Package auditshard is the part of audits that runs on a shard's leader: it samples
// pieces during the checker's scans, draws challenges from the samples, and reads and
// marks slots.
package auditshard

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"google.golang.org/grpc"

	"github.com/nimbara/nimbara/internal/coding/merkle"
	"github.com/nimbara/nimbara/internal/coordinator/audit/sample"
	"github.com/nimbara/nimbara/internal/coordinator/audit/schedule"
	"github.com/nimbara/nimbara/internal/coordinator/metadata"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/objecterror"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/proto/auditpb"
)

// maxDrawAttempts bounds the outdated sample entries that one draw skips.
const maxDrawAttempts = 8

// Server implements auditpb.AuditShardServer and checker.Observer.
type Server struct {
	auditpb.UnimplementedAuditShardServer
	// Comparator is a second checker.Observer.
	Comparator Comparator
	// SampleDrawer is a third.
	SampleDrawer *SampleDrawer
	groups       replication.Groups

	mutex    sync.Mutex
	samplers map[ids.ShardID]*sampler
}

// NewServer returns a server for the shards of groups that this coordinator leads. listSampleRequests is
// auditstate.State.ListSampleRequests.
func NewServer(groups replication.Groups, listSampleRequests func() []*auditpb.SampleRequest) *Server {
	return &Server{SampleDrawer: newSampleDrawer(groups.GetShardCount(), listSampleRequests), groups: groups,
		samplers: map[ids.ShardID]*sampler{}}
}

// Register adds the service to registrar.
func (server *Server) Register(registrar grpc.ServiceRegistrar) {
	auditpb.RegisterAuditShardServer(registrar, server)
}

func (server *Server) getSampler(shard ids.ShardID) *sampler {
	server.mutex.Lock()
	defer server.mutex.Unlock()
	if server.samplers[shard] == nil {
		server.samplers[shard] = &sampler{random: sample.NewSecureRandom(), escalated: map[ids.NodeAlias]bool{}}
	}
	return server.samplers[shard]
}

// readShard calls visit with a linearizable view of shard.
func (server *Server) readShard(ctx context.Context, shard uint32, visit func(store kv.Reader) error) error {
	group, err := replication.GetShardGroup(server.groups, shard)
	if err != nil {
		return err
	}
	return group.Read(ctx, func(store kv.Reader, _ clustertime.Time) error { return visit(store) })
}

// readSegment returns nil for a segment without a record.
func readSegment(store kv.Reader, id ids.SegmentID) (*record.Segment, error) {
	segment, err := metadata.ReadSegment(store, id)
	if errors.Is(err, objecterror.ErrSegmentNotFound) {
		return nil, nil
	}
	return segment, err
}

// DrawStripes implements auditpb.AuditShardServer.
func (server *Server) DrawStripes(
	ctx context.Context, request *auditpb.DrawStripesRequest,
) (*auditpb.DrawStripesResponse, error) {
	response := &auditpb.DrawStripesResponse{}
	err := server.readShard(ctx, request.Shard, func(store kv.Reader) error {
		shard := server.getSampler(ids.ShardID(request.Shard))
		shard.mutex.Lock()
		defer shard.mutex.Unlock()
		for _, alias := range request.EscalatedAliases {
			shard.escalated[ids.NodeAlias(alias)] = true
		}
		for _, draw := range request.Draws {
			stripe, err := shard.drawStripe(store, ids.NodeAlias(draw.Alias),
				schedule.Weighting(draw.Weighting)%schedule.WeightingCount)
			if err != nil {
				return err
			}
			response.Stripes = append(response.Stripes, stripe)
		}
		for _, piece := range request.Directed {
			stripe, err := shard.drawDirectedStripe(store, piece)
			if err != nil {
				return err
			}
			response.Stripes = append(response.Stripes, stripe)
		}
		return nil
	})
	response.Stripes = slices.DeleteFunc(response.Stripes, func(stripe *auditpb.Stripe) bool { return stripe == nil })
	return response, err
}

// drawStripe returns nil if the sample of alias has no piece that is still listed.
func (shard *sampler) drawStripe(
	store kv.Reader, alias ids.NodeAlias, weighting schedule.Weighting,
) (*auditpb.Stripe, error) {
	for attempt := 0; attempt < maxDrawAttempts && shard.samples != nil; attempt++ {
		id, found := shard.samples.DrawSegment(alias, weighting)
		if !found {
			break
		}
		stripe, err := shard.newStripe(store, id,
			func(_ int, holder ids.NodeAlias) bool { return alias == sample.AnyNode || holder == alias })
		if stripe != nil || err != nil {
			return stripe, err
		}
		shard.samples.RemoveSegment(alias, id)
	}
	return nil, nil
}

func (shard *sampler) drawDirectedStripe(store kv.Reader, piece *auditpb.Piece) (*auditpb.Stripe, error) {
	id, err := piece.ParseID()
	if err != nil {
		return nil, fmt.Errorf("%w: %w", err, rpcerror.ErrInvalidArgument)
	}
	stripe, err := shard.newStripe(store, id.Segment, func(number int, holder ids.NodeAlias) bool {
		return number == int(id.Number) && holder == ids.NodeAlias(piece.Alias)
	})
	if stripe == nil {
		return nil, err
	}
	stripe.Directed = true
	geometry := merkle.Geometry{PieceLength: int(stripe.PieceSize), ShareSize: int(stripe.ShareSize)}
	if piece.StripeCount > 0 && int(piece.FirstStripe) < geometry.GetStripeCount() {
		stripe.StripeIndex = piece.FirstStripe
	}
	return stripe, nil
}

// newStripe returns a uniformly drawn stripe of segment id with those holders of slots
// that are not lost for which includes returns true, or nil if there is none.
func (shard *sampler) newStripe(
	store kv.Reader, id ids.SegmentID, includes func(number int, holder ids.NodeAlias) bool,
) (*auditpb.Stripe, error) {
	segment, err := readSegment(store, id)
	if segment == nil {
		return nil, err
	}
	geometry := merkle.Geometry{PieceLength: int(segment.PieceSize), ShareSize: int(segment.ShareSize)}
	stripe := &auditpb.Stripe{
		SegmentId: id[:], Root: segment.Root[:], PieceSize: segment.PieceSize, ShareSize: segment.ShareSize,
		StripeIndex: uint32(shard.random.IntN(geometry.GetStripeCount())),
	}
	for number, slot := range segment.Slots {
		if !slot.IsEmpty() && !slot.Lost && includes(number, slot.Alias) {
			stripe.AddHolder(uint32(slot.Alias), uint32(number), uint32(slot.Generation))
		}
	}
	if len(stripe.Aliases) == 0 {
		return nil, nil
	}
	return stripe, nil
}

// CheckPieces implements auditpb.AuditShardServer.
func (server *Server) CheckPieces(
	ctx context.Context, request *auditpb.CheckPiecesRequest,
) (*auditpb.CheckPiecesResponse, error) {
	response := &auditpb.CheckPiecesResponse{}
	err := server.readShard(ctx, request.Shard, func(store kv.Reader) error {
		for _, stripe := range request.Stripes {
			if err := stripe.Validate(); err != nil {
				return fmt.Errorf("%w: %w", err, rpcerror.ErrInvalidArgument)
			}
			segment, err := readSegment(store, ids.SegmentID(stripe.SegmentId))
			if err != nil {
				return err
			}
			for index, number := range stripe.PieceNumbers {
				var slot record.Slot
				if segment != nil {
					slot = segment.Slots[number]
				}
				isHolder := segment != nil && uint32(slot.Alias) == stripe.Aliases[index]
				replacementCount := int64(slot.Generation) - int64(stripe.Generations[index])
				response.Listed = append(response.Listed, isHolder && replacementCount == 0)
				// After two replacements, the record does not show who received the first.
				isStoredAgain := isHolder && replacementCount > 0 || replacementCount > 1
				response.StoredAgain = append(response.StoredAgain, isStoredAgain)
				response.HolderChanged = append(response.HolderChanged, !isHolder)
			}
		}
		return nil
	})
	return response, err
}

// MarkPieces implements auditpb.AuditShardServer.
func (server *Server) MarkPieces(
	ctx context.Context, request *auditpb.MarkPiecesRequest,
) (*auditpb.MarkPiecesResponse, error) {
	group, err := replication.GetShardGroup(server.groups, request.Shard)
	if err != nil {
		return nil, err
	}
	changes, err := collectChanges(request)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", err, rpcerror.ErrInvalidArgument)
	}
	response := &auditpb.MarkPiecesResponse{}
	for batch := range slices.Chunk(changes, metadata.MaxBatchSegments) {
		outcomes, err := metadata.ChangeSegments(ctx, group, metadata.ChangeBatch{Segments: batch})
		if err != nil {
			return nil, err
		}
		for index, outcome := range outcomes {
			if slices.Contains(outcome.MarkLost, metadata.SlotSegmentNotFound) {
				response.DeletedSegments = append(response.DeletedSegments, batch[index].Segment[:])
			}
		}
	}
	return response, nil
}

func collectChanges(request *auditpb.MarkPiecesRequest) ([]metadata.SegmentChange, error) {
	changes := map[ids.SegmentID]metadata.SegmentChange{}
	for index, piece := range slices.Concat(request.Lost, request.Restored) {
		id, err := piece.ParseID()
		if err != nil {
			return nil, err
		}
		change := changes[id.Segment]
		slots := &change.MarkLost
		if index >= len(request.Lost) {
			slots = &change.ClearLost
		}
		// A round can name one slot in several challenges.
		slot := metadata.SlotRef{
			Number:     id.Number,
			Holder:     ids.NodeAlias(piece.Alias),
			Generation: record.Generation(piece.Generation),
		}
		if !slices.Contains(*slots, slot) {
			*slots = append(*slots, slot)
		}
		change.Segment = id.Segment
		changes[id.Segment] = change
	}
	for _, field := range request.InconsistentSegments {
		id, err := ids.SegmentIDFromBytes(field)
		if err != nil {
			return nil, err
		}
		change := changes[id]
		change.Segment = id
		change.FlagInconsistent = true
		changes[id] = change
	}
	return slices.Collect(maps.Values(changes)), nil
}
