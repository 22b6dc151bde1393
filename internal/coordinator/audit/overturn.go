package audit

import (
	"context"
	"fmt"

	"google.golang.org/grpc/codes"

	"github.com/nimbara/nimbara/internal/coordinator/audit/schedule"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/reputation"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/proto/auditpb"
)

// overturnDrawCount random challenges find a loss of 2% with a probability of 99%, and a
// node with 0.01% bit rot passes them all 97 times in 100.
const overturnDrawCount = 256

var errPiecesUnproven = rpcerror.Define(codes.FailedPrecondition, "PIECES_UNPROVEN",
	"the node has not proven its pieces")

// overturnDisqualification has the coordinators challenge the disqualified node, and makes
// it a member again if it proves every random piece and most of its failed pieces.
func (service *Service) overturnDisqualification(
	ctx context.Context, current *term, node *fleet.Node, reason string,
) error {
	if node.Facts.HasAny(fleet.Offline) {
		return fmt.Errorf("node %s is offline: %w", node.ID, errPiecesUnproven)
	}
	if !current.usage.Load().isComplete() {
		return errNoPieceCounts
	}
	sampled, err := service.drawNodeSample(ctx, current, node.Alias)
	if err != nil {
		return fmt.Errorf("draw pieces of node %s: %w: %w", node.ID, rpcerror.ErrUnavailable, err)
	}
	failed, err := service.listFailedPieces(ctx, node.Alias)
	if err != nil {
		return fmt.Errorf("read the failed pieces of node %s: %w: %w", node.ID, rpcerror.ErrUnavailable, err)
	}
	if pieceCount := current.usage.Load().getPieceCount(node.Alias); pieceCount > 0 && len(sampled)+len(failed) == 0 {
		return fmt.Errorf("none of its %d pieces could be drawn: %w", pieceCount, errPiecesUnproven)
	}
	if proven := service.listProvenPieces(ctx, current, sampled); len(proven) < len(sampled) {
		return fmt.Errorf("%d of %d random challenges passed, expected all: %w",
			len(proven), len(sampled), errPiecesUnproven)
	}
	recovered := service.listProvenPieces(ctx, current, failed)
	if len(failed) > 0 && 2*len(recovered) <= len(failed) {
		return fmt.Errorf("%d of %d failed pieces passed, expected over half: %w", len(recovered), len(failed),
			errPiecesUnproven)
	}
	marks := markRequests{}
	for _, challenge := range recovered {
		request := marks.getRequest(challenge.Piece.Segment)
		request.Restored = append(request.Restored, auditpb.NewPiece(node.Alias, challenge.Piece, challenge.Generation))
	}
	if _, failures := service.sendMarks(ctx, marks); len(failures) > 0 {
		return fmt.Errorf("clear the lost flags of proven pieces: %w: %w",
			rpcerror.ErrUnavailable, joinFailures(failures))
	}
	command := &auditpb.OverturnDisqualification{Alias: uint32(node.Alias), Reason: reason}
	return service.proposer.OverturnDisqualification(ctx, command)
}

// drawNodeSample makes overturnDrawCount draws from the pieces of alias.
func (service *Service) drawNodeSample(ctx context.Context, current *term, alias ids.NodeAlias) ([]*auditpb.Stripe, error) {
	usage := current.usage.Load()
	requests := drawRequests{}
	current.mutex.Lock()
	for index := range overturnDrawCount {
		current.addDraw(requests, usage, alias, schedule.Weighting(index%int(schedule.WeightingCount)))
	}
	current.mutex.Unlock()
	return service.drawStripes(ctx, requests)
}

// listFailedPieces returns the uncleared failures of alias, also those that repair has replaced. It
// omits a piece that repair has stored on the node again.
func (service *Service) listFailedPieces(ctx context.Context, alias ids.NodeAlias) ([]*auditpb.Stripe, error) {
	policy, _ := service.getPolicy()
	evidenceStart := service.config.State.GetReputation(alias).GetEvidenceStart(policy)
	failures, err := service.listUnclearedFailures(ctx, alias)
	var stripes []*auditpb.Stripe
	for _, failure := range failures {
		if failure.Time >= evidenceStart && !failure.IsStoredAgain {
			stripes = append(stripes, auditpb.NewStripe(alias, failure.Challenge))
		}
	}
	return stripes, err
}

// listProvenPieces returns the challenges of those stripes, each of one holder, for which
// a coordinator receives a valid proof. A slow link delivers only some within audit.timeout, so the
// unanswered ones are attempted again for as long as any passes.
func (service *Service) listProvenPieces(
	ctx context.Context, current *term, stripes []*auditpb.Stripe,
) (proven []reputation.Challenge) {
	for len(stripes) > 0 {
		request := &auditpb.AttemptTasksRequest{ControlTime: int64(service.getTime(current))}
		for _, stripe := range stripes {
			task := service.newRepeatTask(ids.NodeAlias(stripe.Aliases[0]), stripe.GetChallenge(0, 0))
			request.Tasks = append(request.Tasks, task)
		}
		previousCount := len(proven)
		var unanswered []*auditpb.Stripe
		for index, outcome := range service.config.Fallback.AttemptTasks(ctx, request) {
			if outcome == reputation.OutcomePassed {
				proven = append(proven, stripes[index].GetChallenge(0, 0))
			} else if !outcome.IsFailure() {
				unanswered = append(unanswered, stripes[index])
			}
		}
		if len(proven) == previousCount {
			break
		}
		stripes = unanswered
	}
	return proven
}
