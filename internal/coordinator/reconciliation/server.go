// Package reconciliation serves the steps that follow a restore or a recovery override.
package reconciliation

import (
	"context"
	"fmt"
	"log/slog"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"

	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/coordinator/metadata"
	"github.com/nimbara/nimbara/internal/model/controlerror"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/proto/controlpb"
	"github.com/nimbara/nimbara/proto/restorepb"
	"github.com/nimbara/nimbara/proto/shardpb"
)

// ErrAuditsRunning refuses a reconciliation outside a restore, where it would exempt
// nodes that have dropped pieces.
var ErrAuditsRunning = rpcerror.Define(
	codes.FailedPrecondition, "AUDITS_RUNNING", "reconciliation penalizes no node for missing pieces, and requires audit.paused=true",
)

// Server implements restorepb.ReconciliationServer.
type Server struct {
	restorepb.UnimplementedReconciliationServer
	Groups  replication.Groups
	Control *control.State
	// SynchronizeControl returns once Control has every command that was acknowledged before the call.
	SynchronizeControl func(ctx context.Context) error
	// ProposeControl replicates an idempotent command through the control leader.
	ProposeControl func(ctx context.Context, command *controlpb.Command) error
	// ListMembers is that of replication.Host.
	ListMembers func() []replication.Member
	// GetSupersedingIncarnation is that of fence.Fence.
	GetSupersedingIncarnation func() ids.Incarnation
	Logger                    *slog.Logger
}

// Register adds the Reconciliation service.
func (server *Server) Register(registrar grpc.ServiceRegistrar) {
	restorepb.RegisterReconciliationServer(registrar, server)
}

// AdoptPieces implements restorepb.ReconciliationServer.
func (server *Server) AdoptPieces(ctx context.Context, request *restorepb.AdoptPiecesRequest,
) (*restorepb.AdoptPiecesResponse, error) {
	group, err := replication.GetShardGroup(server.Groups, request.Shard)
	if err != nil {
		return nil, err
	}
	adoptions := request.GetCommand().GetAdoptions()
	if count := len(adoptions); count == 0 || count > metadata.MaxAdoptions {
		return nil, fmt.Errorf("request has %d adoptions, expected 1 to %d: %w",
			count, metadata.MaxAdoptions, rpcerror.ErrInvalidArgument)
	}
	if err := server.SynchronizeControl(ctx); err != nil {
		return nil, err
	}
	// A filter from before the adoption could purge the piece, and its node would fail an audit.
	view, _ := server.Control.GetView()
	for _, adoption := range adoptions {
		if !settings.GCPaused.Get(view.Settings) && !server.Control.IsUnlisted(ids.NodeAlias(adoption.NewHolder)) {
			return nil, fmt.Errorf("node %d gets filters, so adoption requires gc.paused=true: %w",
				adoption.NewHolder, controlerror.ErrConflict)
		}
	}
	selected := server.selectAdoptions(adoptions, view.Nodes)
	command := &shardpb.Command{Command: &shardpb.Command_AdoptPieces{AdoptPieces: selected}}
	result, err := metadata.Propose(ctx, group, command)
	response := &restorepb.AdoptPiecesResponse{}
	for index, encoded := range result.GetOutcomes() {
		if outcome := metadata.SlotOutcome(encoded); outcome.IsApplied() {
			response.AdoptedCount++
		} else if outcome != metadata.SlotSegmentNotFound && outcome != metadata.SlotGenerationExhausted {
			response.RefusedHolders = append(response.RefusedHolders, selected.Adoptions[index].NewHolder)
		}
	}
	return response, err
}

// selectAdoptions omits the pieces of an exiting node that has been listed, because its exit may complete at any time.
func (server *Server) selectAdoptions(adoptions []*shardpb.Adoption, nodes *fleet.Table) *shardpb.AdoptPieces {
	selected := &shardpb.AdoptPieces{}
	for _, adoption := range adoptions {
		alias := ids.NodeAlias(adoption.NewHolder)
		if !nodes.GetFacts(alias).HasAny(fleet.Exiting) || server.Control.IsUnlisted(alias) {
			selected.Adoptions = append(selected.Adoptions, adoption)
		}
	}
	return selected
}

// MarkSlotsLost implements restorepb.ReconciliationServer.
func (server *Server) MarkSlotsLost(
	ctx context.Context, request *restorepb.MarkSlotsLostRequest,
) (*restorepb.MarkSlotsLostResponse, error) {
	group, err := replication.GetShardGroup(server.Groups, request.Shard)
	if err != nil {
		return nil, err
	}
	if count := len(request.Segments); count > metadata.MaxBatchSegments {
		return nil, fmt.Errorf("request has %d segments, expected at most %d: %w",
			count, metadata.MaxBatchSegments, rpcerror.ErrInvalidArgument)
	}
	if view, _ := server.Control.GetView(); !settings.AuditPaused.Get(view.Settings) {
		return nil, ErrAuditsRunning
	}
	var batch metadata.ChangeBatch
	for _, slots := range request.Segments {
		change, err := parseSlots(slots)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", err, rpcerror.ErrInvalidArgument)
		}
		batch.Segments = append(batch.Segments, change)
	}
	_, err = metadata.ChangeSegments(ctx, group, batch)
	return &restorepb.MarkSlotsLostResponse{}, err
}

func parseSlots(slots *restorepb.SegmentSlots) (change metadata.SegmentChange, err error) {
	if change.Segment, err = ids.SegmentIDFromBytes(slots.SegmentId); err != nil {
		return change, err
	}
	count := len(slots.PieceNumbers)
	if count > ids.TotalPieces || len(slots.Aliases) != count || len(slots.Generations) != count {
		return change, fmt.Errorf(
			"segment %s has %d piece numbers, %d aliases and %d generations, expected equal counts of at most %d",
			change.Segment, count, len(slots.Aliases), len(slots.Generations), ids.TotalPieces,
		)
	}
	for index, number := range slots.PieceNumbers {
		if number >= ids.TotalPieces || slots.Generations[index] > uint32(record.MaxGeneration) {
			return change, fmt.Errorf("piece number %d or generation %d of segment %s is out of range",
				number, slots.Generations[index], change.Segment)
		}
		change.MarkLost = append(change.MarkLost, metadata.SlotRef{
			Number:     ids.PieceNumber(number),
			Holder:     ids.NodeAlias(slots.Aliases[index]),
			Generation: record.Generation(slots.Generations[index]),
		})
	}
	return change, nil
}
