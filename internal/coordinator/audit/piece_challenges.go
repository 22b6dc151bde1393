package audit

import (
	"context"
	"time"

	"github.com/nimbara/nimbara/internal/coding/merkle"
	"github.com/nimbara/nimbara/internal/coordinator/audit/schedule"
	"github.com/nimbara/nimbara/internal/coordinator/audit/servicescore"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/rpc/challenge"
	"github.com/nimbara/nimbara/internal/rpc/transfer"
	"github.com/nimbara/nimbara/proto/auditpb"
)

// drawPieceChallenges returns the reads that are due from reporter. They are not replicated:
// one that is lost is planned again, and no single one decides anything.
func (service *Service) drawPieceChallenges(
	ctx context.Context, current *term, policy *servicescore.Policy, reporter servicescore.Reporter,
) []*auditpb.PieceChallenge {
	view, _ := service.config.Control.GetView()
	members := servicescore.Fleet{Nodes: view.Nodes, GetPieceCount: current.usage.Load().getPieceCount}
	current.mutex.Lock()
	planned, expectedBytes := current.scores.PlanChallenges(policy, reporter, members, service.getTime(current))
	current.planner.ChargeBytes(expectedBytes)
	current.mutex.Unlock()
	return service.drawPieces(ctx, current, policy, planned)
}

// exchangeCrossChecks records the results of a coordinator's cross-checks, and returns its next ones.
func (service *Service) exchangeCrossChecks(
	ctx context.Context, current *term, policy *servicescore.Policy, results []*auditpb.PieceChallengeResult,
) []*auditpb.PieceChallenge {
	view, _ := service.config.Control.GetView()
	if settings.AuditPaused.Get(view.Settings) {
		return nil
	}
	now := service.getTime(current)
	current.mutex.Lock()
	// Planning comes first, since any bytes of results postpone it beyond now.
	planned := current.scores.PlanCrossChecks(now)
	for _, result := range results {
		if node := view.Nodes.GetNode(ids.NodeAlias(result.Alias)); node != nil {
			current.scores.RecordCrossCheck(policy, node, decodeChallengeResult(result), now)
			current.planner.ChargeBytes(float64(result.VerifiedBytes))
			pieceChallengeBytesTotal.Add(float64(result.VerifiedBytes))
		}
	}
	current.mutex.Unlock()
	return service.drawPieces(ctx, current, policy, planned)
}

func decodeChallengeResult(result *auditpb.PieceChallengeResult) servicescore.ChallengeResult {
	return servicescore.ChallengeResult{
		IsRouteCheck:   result.IsRouteCheck,
		IsExtended:     result.IsExtended,
		RequestedBytes: result.RequestedBytes,
		VerifiedBytes:  result.VerifiedBytes,
		IsRefused:      result.IsRefused,
		Duration:       time.Duration(result.DurationNanos),
	}
}

// drawPieces selects a random piece for each of planned.
func (service *Service) drawPieces(
	ctx context.Context, current *term, policy *servicescore.Policy, planned []servicescore.Challenge,
) (challenges []*auditpb.PieceChallenge) {
	view, _ := service.config.Control.GetView()
	now := service.getTime(current)
	usage := current.usage.Load()
	requests := drawRequests{}
	nodeChallenges := map[ids.NodeAlias]servicescore.Challenge{}
	current.mutex.Lock()
	for _, plan := range planned {
		current.addDraw(requests, usage, plan.Alias, schedule.ByBytes)
		if !plan.IsRouteCheck {
			nodeChallenges[plan.Alias] = plan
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
		switch plan, testsNode := nodeChallenges[node.Alias]; {
		case !testsNode:
			pieceChallenge.IsRouteCheck = true
			pieceChallenge.StripeCount = 1
		case plan.IsExtended:
			selectRange(pieceChallenge, int(stripe.StripeIndex))
			pieceChallenge.IsExtended = true
			pieceChallenge.ResponseTimeoutNanos = int64(policy.GetExtendedTimeout())
		case plan.IsRange:
			selectRange(pieceChallenge, int(stripe.StripeIndex))
		}
		delete(nodeChallenges, node.Alias)
		challenges = append(challenges, pieceChallenge)
	}
	return challenges
}

// selectRange limits the challenge of a whole piece to a range that a download would request: its first
// one, or the one that contains the random stripeIndex.
func selectRange(pieceChallenge *auditpb.PieceChallenge, stripeIndex int) {
	ranges := transfer.SplitStripes(merkle.StripeRange{Count: int(pieceChallenge.StripeCount)})
	stripes := ranges[stripeIndex/transfer.RangeStripeCount]
	if stripeIndex%2 == 1 {
		stripes = merkle.StripeRange{Count: min(ranges[0].Count, transfer.RangeStripeCount/2)}
	}
	pieceChallenge.FirstStripe = uint32(stripes.First)
	pieceChallenge.StripeCount = uint32(stripes.Count)
}

func (service *Service) newPieceChallenge(
	policy *servicescore.Policy, node *fleet.Node, stripe *auditpb.Stripe, now clustertime.Time,
) *auditpb.PieceChallenge {
	getOrder := challenge.SignGetOrder(
		service.config.Keys, node, stripe.GetChallenge(0, 0).Piece, stripe.PieceSize, now,
	)
	geometry := merkle.Geometry{PieceLength: int(stripe.PieceSize), ShareSize: int(stripe.ShareSize)}
	return &auditpb.PieceChallenge{
		Alias: uint32(node.Alias), NodeId: node.ID[:], Address: node.Address,
		SegmentId: stripe.SegmentId, PieceNumber: stripe.PieceNumbers[0], Root: stripe.Root,
		PieceSize: stripe.PieceSize, ShareSize: stripe.ShareSize, StripeCount: uint32(geometry.GetStripeCount()),
		OrderExpiry: int64(getOrder.Expiry), KeyVersion: uint32(getOrder.KeyVersion), OrderMac: getOrder.MAC[:],
		ResponseTimeoutNanos: int64(policy.ResponseTimeout), MinimumBytesPerSecond: policy.MinimumBytesPerSecond,
	}
}
