package faults

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/lab/faults/trace"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/auditpb"
)

// passedChallenge is a pending challenge that closed without a failure, so the node must have served it.
type passedChallenge struct {
	node      string
	challenge *auditpb.Challenge
	seenAt    time.Duration
}

// auditObserver follows the pending challenges of every node. One goroutine uses it at a time.
type auditObserver struct {
	run *run
	// challengedNodes has the last state of each node that had a pending challenge in it.
	challengedNodes  map[ids.NodeAlias]*auditpb.NodeAudit
	passedChallenges []passedChallenge
}

func callAuditAdmin[Request, Response any](
	ctx context.Context,
	coordinators *router.Router,
	method func(auditpb.AuditAdminClient, context.Context, Request, ...grpc.CallOption) (Response, error),
	request Request,
) (Response, error) {
	ctx, cancel := context.WithTimeout(ctx, observationTimeout)
	defer cancel()
	return router.CallMethod(ctx, coordinators, ids.ControlGroup, auditpb.NewAuditAdminClient, method, request)
}

func (r *run) getNodeAudit(ctx context.Context, alias ids.NodeAlias) (*auditpb.NodeAudit, error) {
	return callAuditAdmin(
		ctx, r.Router, auditpb.AuditAdminClient.GetNodeAudit, &auditpb.GetNodeAuditRequest{Node: r.nodes[alias].NodeID},
	)
}

func (observer *auditObserver) observePendingChallenges(ctx context.Context) {
	for poll.SleepFor(ctx, 2*observationInterval) == nil {
		_ = observer.checkPendingChallenges(ctx) // The next round covers one that a fault interrupted.
	}
}

func (observer *auditObserver) checkPendingChallenges(ctx context.Context) error {
	list, err := callAuditAdmin(
		ctx, observer.run.Router, auditpb.AuditAdminClient.ListNodeAudits, &auditpb.ListNodeAuditsRequest{},
	)
	if err != nil {
		return err
	}
	for _, node := range list.GetNodes() {
		alias := ids.NodeAlias(node.GetAlias())
		if node.GetPending() == 0 && observer.challengedNodes[alias] == nil {
			continue
		}
		current, err := observer.run.getNodeAudit(ctx, alias)
		if err != nil {
			return err
		}
		observer.checkClosedChallenges(observer.run.nodes[alias].Name, observer.challengedNodes[alias], current)
		observer.challengedNodes[alias] = current
		if len(current.GetHistory().GetPendingChallenges()) == 0 {
			delete(observer.challengedNodes, alias)
		}
	}
	return nil
}

func (observer *auditObserver) checkClosedChallenges(name string, before, after *auditpb.NodeAudit) {
	if fleet.Facts(after.GetFacts()).HasAny(fleet.Disqualified) {
		return
	}
	passCount := after.GetCounters().GetPassed() - min(
		after.GetCounters().GetPassed(), before.GetCounters().GetPassed(),
	)
	for _, entry := range before.GetHistory().GetPendingChallenges() {
		challenge := entry.GetChallenge()
		isStillPending := slices.ContainsFunc(
			after.GetHistory().GetPendingChallenges(),
			func(other *auditpb.PendingChallenge) bool {
				return other.GetChallenge().GetId() == challenge.GetId()
			},
		)
		hasFailed := slices.ContainsFunc(after.GetHistory().GetFailures(), func(failure *auditpb.Failure) bool {
			return getPieceID(failure.GetChallenge()) == getPieceID(challenge)
		})
		switch {
		case isStillPending:
		case hasFailed:
			observer.run.report.countCases(CheckChallengeKept, 1)
		case passCount > 0:
			passCount--
			observer.passedChallenges = append(
				observer.passedChallenges, passedChallenge{node: name, challenge: challenge, seenAt: trace.GetTime()},
			)
		default:
			observer.run.report.expect(
				CheckChallengeKept,
				false,
				"the pending challenge of %s for piece %s closed with neither a pass nor a failure",
				name,
				getPieceID(challenge),
			)
		}
	}
}

func getPieceID(challenge *auditpb.Challenge) (piece ids.PieceID) {
	copy(piece.Segment[:], challenge.GetSegmentId())
	piece.Number = ids.PieceNumber(challenge.GetPieceNumber())
	return piece
}

// checkPassedChallenges compares the passes that the coordinators recorded with the nodes' traces.
func (observer *auditObserver) checkPassedChallenges(traces nodeTraces) {
	for _, entry := range observer.passedChallenges {
		piece := getPieceID(entry.challenge)
		wasServed := slices.ContainsFunc(traces[entry.node], func(event trace.Event) bool {
			return event.Kind == trace.KindGet && event.Piece == piece &&
				event.FirstStripe == entry.challenge.GetStripeIndex() &&
				event.AnsweredAt <= entry.seenAt
		})
		observer.run.report.expect(
			CheckChallengeKept,
			wasServed,
			"the pending challenge of %s for piece %s closed without a failure, but the node never served it",
			entry.node,
			piece,
		)
	}
}
