package audit

import (
	"context"

	"github.com/nimbara/nimbara/internal/coding/merkle"
	"github.com/nimbara/nimbara/internal/coordinator/audit/schedule"
	"github.com/nimbara/nimbara/internal/coordinator/audit/servicescore"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/challenge"
	"github.com/nimbara/nimbara/proto/auditpb"
)

// drawPieceChallenges returns the reads that are due from witness. They are not replicated:
// one that is lost is planned again, and no single one decides anything.
func (service *Service) drawPieceChallenges(
	ctx context.Context, current *term, policy *servicescore.Policy, witness servicescore.Witness,
) (challenges []*auditpb.PieceChallenge) {
	view, _ := service.config.Control.GetView()
	now := service.getTime(current)
	usage := current.usage.Load()
	members := servicescore.Fleet{Nodes: view.Nodes, GetPieceCount: usage.getPieceCount}
	requests := drawRequests{}
	needsWholePiece := map[ids.NodeAlias]bool{}
	current.mutex.Lock()
	planned, expectedBytes := current.scores.PlanChallenges(policy, witness, members, now)
	current.planner.ChargeBytes(expectedBytes)
	for _, plan := range planned {
		current.addDraw(requests, usage, plan.Alias, schedule.ByBytes)
		if !plan.IsRouteCheck {
			needsWholePiece[plan.Alias] = true
		}
	}
	current.mutex.Unlock()

	stripes, err := service.drawStripes(ctx, requests)
	if err != nil {
		service.config.Logger.Debug("some shards drew no piece challenges", "error", err)
	}
	for _, stripe := range stripes {
		node := view.Nodes.GetNode(ids.NodeAlias(stripe.Aliases[0]))
		pieceChallenge := service.newPieceChallenge(policy, node, stripe, now)
		if !needsWholePiece[node.Alias] {
			pieceChallenge.IsRouteCheck = true
			pieceChallenge.StripeCount = 1
		}
		delete(needsWholePiece, node.Alias)
		challenges = append(challenges, pieceChallenge)
	}
	return challenges
}

func (service *Service) newPieceChallenge(
	policy *servicescore.Policy, node *fleet.Node, stripe *auditpb.Stripe, now clustertime.Time,
) *auditpb.PieceChallenge {
	getOrder := challenge.SignGetOrder(service.config.Keys, node, stripe.GetChallenge(0, 0).Piece, stripe.PieceSize, now)
	geometry := merkle.Geometry{PieceLength: int(stripe.PieceSize), ShareSize: int(stripe.ShareSize)}
	return &auditpb.PieceChallenge{
		Alias: uint32(node.Alias), NodeId: node.ID[:], Address: node.Address,
		SegmentId: stripe.SegmentId, PieceNumber: stripe.PieceNumbers[0], Root: stripe.Root,
		PieceSize: stripe.PieceSize, ShareSize: stripe.ShareSize, StripeCount: uint32(geometry.GetStripeCount()),
		OrderExpiry: int64(getOrder.Expiry), KeyVersion: uint32(getOrder.KeyVersion), OrderMac: getOrder.MAC[:],
		ResponseTimeoutNanos: int64(policy.ResponseTimeout), MinimumBytesPerSecond: policy.MinimumBytesPerSecond,
	}
}
