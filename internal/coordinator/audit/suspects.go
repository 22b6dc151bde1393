package audit

import (
	"context"
	"fmt"
	"maps"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/rpc/suspect"
	"github.com/nimbara/nimbara/proto/auditpb"
)

const (
	// maxDirectedPerRound keeps reports, which are untrusted, to a small part of the
	// audit traffic.
	maxDirectedPerRound = 32
	// directedPendingLimit keeps reports from filling a node's limit of open challenges.
	directedPendingLimit = 8
)

// suspectQueue has at most one reported piece per node. The zero value is empty.
type suspectQueue struct {
	pieces map[ids.NodeAlias]ids.PieceID
	// blockedUntil limits the rate of directed challenges per node.
	blockedUntil map[ids.NodeAlias]clustertime.Time
}

func (queue *suspectQueue) addPiece(alias ids.NodeAlias, piece ids.PieceID, blockedUntil clustertime.Time) {
	if queue.pieces == nil {
		queue.pieces, queue.blockedUntil = map[ids.NodeAlias]ids.PieceID{}, map[ids.NodeAlias]clustertime.Time{}
	}
	if _, isBlocked := queue.blockedUntil[alias]; !isBlocked {
		queue.pieces[alias], queue.blockedUntil[alias] = piece, blockedUntil
	}
}

func (queue *suspectQueue) takePieces(now clustertime.Time) map[ids.NodeAlias]ids.PieceID {
	maps.DeleteFunc(queue.blockedUntil, func(_ ids.NodeAlias, until clustertime.Time) bool { return now >= until })
	taken := map[ids.NodeAlias]ids.PieceID{}
	for alias, piece := range queue.pieces {
		if len(taken) == maxDirectedPerRound {
			break
		}
		taken[alias] = piece
		delete(queue.pieces, alias)
	}
	return taken
}

// ReportSuspects implements auditpb.AuditSuspectsServer.
func (service *Service) ReportSuspects(
	ctx context.Context, request *auditpb.ReportSuspectsRequest,
) (*auditpb.ReportSuspectsResponse, error) {
	current, err := service.getTerm()
	if err != nil {
		return nil, err
	}
	if len(request.Pieces) > suspect.MaxBatchSize {
		return nil, fmt.Errorf("report has %d pieces, expected at most %d: %w",
			len(request.Pieces), suspect.MaxBatchSize, rpcerror.ErrInvalidArgument)
	}
	if err := service.challengeLostPieces(ctx, current, request.LostPieces); err != nil {
		return nil, err
	}
	view, _ := service.config.Control.GetView()
	policy, _ := service.getPolicy()
	now := service.getTime(current)
	current.mutex.Lock()
	defer current.mutex.Unlock()
	for _, reported := range request.Pieces {
		alias := ids.NodeAlias(reported.Alias)
		piece, err := reported.ParseID()
		// An unknown alias counts as offline, and an offline node is challenged regardless.
		if err != nil || !service.isKnownShard(piece) || view.Nodes.GetFacts(alias).HasAny(fleet.Offline) {
			continue
		}
		current.planner.StartProbe(policy, alias, now)
		if len(service.config.State.GetReputation(alias).Pending) < directedPendingLimit {
			current.suspects.addPiece(alias, piece, now.Add(policy.RetryInterval))
		}
	}
	return &auditpb.ReportSuspectsResponse{}, nil
}

func (service *Service) isKnownShard(piece ids.PieceID) bool {
	return int(piece.Segment.Shard()) < service.config.Groups.GetShardCount()
}
