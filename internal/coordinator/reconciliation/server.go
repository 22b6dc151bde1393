// Package reconciliation serves the steps that follow a restore or a recovery override.
package reconciliation

import (
	"context"
	"fmt"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"

	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/coordinator/metadata"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/proto/restorepb"
)

// ErrAuditsRunning refuses a reconciliation outside a restore, where it would excuse
// nodes that have dropped pieces.
var ErrAuditsRunning = rpcerror.Define(codes.FailedPrecondition, "AUDITS_RUNNING", "reconciliation excuses missing pieces and requires audit.paused=true")

// Server implements restorepb.ReconciliationServer.
type Server struct {
	restorepb.UnimplementedReconciliationServer
	Groups  replication.Groups
	Control *control.State
}

// Register adds the Reconciliation service.
func (server *Server) Register(registrar grpc.ServiceRegistrar) {
	restorepb.RegisterReconciliationServer(registrar, server)
}

// MarkSlotsLost implements restorepb.ReconciliationServer.
func (server *Server) MarkSlotsLost(ctx context.Context, request *restorepb.MarkSlotsLostRequest) (*restorepb.MarkSlotsLostResponse, error) {
	if shardCount := server.Groups.GetShardCount(); int(request.Shard) >= shardCount || len(request.Segments) > metadata.MaxBatchSegments {
		return nil, fmt.Errorf("request has shard %d and %d segments, expected a shard below %d and at most %d: %w",
			request.Shard, len(request.Segments), shardCount, metadata.MaxBatchSegments, rpcerror.ErrInvalidArgument)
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
	_, err := metadata.ChangeSegments(ctx, server.Groups.GetGroup(ids.ShardID(request.Shard).Group()), batch)
	return &restorepb.MarkSlotsLostResponse{}, err
}

func parseSlots(slots *restorepb.SegmentSlots) (change metadata.SegmentChange, err error) {
	if change.Segment, err = ids.SegmentIDFromBytes(slots.SegmentId); err != nil {
		return change, err
	}
	if count := len(slots.PieceNumbers); count > ids.TotalPieces || len(slots.Aliases) != count || len(slots.Generations) != count {
		return change, fmt.Errorf("segment %s has %d piece numbers, %d aliases and %d generations, expected equal counts of at most %d",
			change.Segment, count, len(slots.Aliases), len(slots.Generations), ids.TotalPieces)
	}
	for index, number := range slots.PieceNumbers {
		if number >= ids.TotalPieces || slots.Generations[index] > uint32(record.MaxGeneration) {
			return change, fmt.Errorf("piece number %d or generation %d of segment %s is out of range", number, slots.Generations[index], change.Segment)
		}
		change.MarkLost = append(change.MarkLost, metadata.SlotRef{
			Number: ids.PieceNumber(number), Holder: ids.NodeAlias(slots.Aliases[index]), Generation: record.Generation(slots.Generations[index]),
		})
	}
	return change, nil
}
