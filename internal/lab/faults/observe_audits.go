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

// passedDebt is a debt that closed without a failure, so the node must have served it.
type passedDebt struct {
	node      string
	challenge *auditpb.Challenge
	seenAt    time.Duration
}

// auditObserver follows the debts of every node. One goroutine uses it at a time.
type auditObserver struct {
	run *run
	// debtors has the last state of each node that had a debt in it.
	debtors     map[ids.NodeAlias]*auditpb.NodeAudit
	passedDebts []passedDebt
}

func callAuditAdmin[Request, Response any](ctx context.Context, coordinators *router.Router,
	method func(auditpb.AuditAdminClient, context.Context, Request, ...grpc.CallOption) (Response, error), request Request,
) (Response, error) {
	ctx, cancel := context.WithTimeout(ctx, observationTimeout)
	defer cancel()
	return router.CallMethod(ctx, coordinators, ids.ControlGroup, auditpb.NewAuditAdminClient, method, request)
}

func (r *run) getNodeAudit(ctx context.Context, alias ids.NodeAlias) (*auditpb.NodeAudit, error) {
	return callAuditAdmin(ctx, r.Router, auditpb.AuditAdminClient.GetNodeAudit, &auditpb.GetNodeAuditRequest{Node: r.nodes[alias].NodeID})
}

func (observer *auditObserver) observeDebts(ctx context.Context) {
	for poll.SleepFor(ctx, 2*observationInterval) == nil {
		_ = observer.checkDebts(ctx) // The next round covers one that a fault interrupted.
	}
}

func (observer *auditObserver) checkDebts(ctx context.Context) error {
	list, err := callAuditAdmin(ctx, observer.run.Router, auditpb.AuditAdminClient.ListNodeAudits, &auditpb.ListNodeAuditsRequest{})
	if err != nil {
		return err
	}
	for _, node := range list.GetNodes() {
		alias := ids.NodeAlias(node.GetAlias())
		if node.GetPending() == 0 && observer.debtors[alias] == nil {
			continue
		}
		current, err := observer.run.getNodeAudit(ctx, alias)
		if err != nil {
			return err
		}
		observer.checkClosedDebts(observer.run.nodes[alias].Name, observer.debtors[alias], current)
		if observer.debtors[alias] = current; len(current.GetHistory().GetDebts()) == 0 {
			delete(observer.debtors, alias)
		}
	}
	return nil
}

func (observer *auditObserver) checkClosedDebts(name string, before, after *auditpb.NodeAudit) {
	if fleet.Facts(after.GetFacts()).HasAny(fleet.Disqualified) {
		return
	}
	passCount := after.GetCounters().GetPassed() - min(after.GetCounters().GetPassed(), before.GetCounters().GetPassed())
	for _, debt := range before.GetHistory().GetDebts() {
		challenge := debt.GetChallenge()
		isOwed := slices.ContainsFunc(after.GetHistory().GetDebts(), func(other *auditpb.Debt) bool { return other.GetChallenge().GetId() == challenge.GetId() })
		hasFailed := slices.ContainsFunc(after.GetHistory().GetFailures(), func(failure *auditpb.Failure) bool {
			return getPieceID(failure.GetChallenge()) == getPieceID(challenge)
		})
		switch {
		case isOwed:
		case hasFailed:
			observer.run.report.countCases(CheckDebtKept, 1)
		case passCount > 0:
			passCount--
			observer.passedDebts = append(observer.passedDebts, passedDebt{node: name, challenge: challenge, seenAt: trace.GetTime()})
		default:
			observer.run.report.expect(CheckDebtKept, false, "the pending challenge of %s for piece %s closed with neither a pass nor a failure", name, getPieceID(challenge))
		}
	}
}

func getPieceID(challenge *auditpb.Challenge) (piece ids.PieceID) {
	copy(piece.Segment[:], challenge.GetSegmentId())
	piece.Number = ids.PieceNumber(challenge.GetPieceNumber())
	return piece
}

// checkPassedDebts compares the passes that the coordinators recorded with the nodes' traces.
func (observer *auditObserver) checkPassedDebts(traces nodeTraces) {
	for _, debt := range observer.passedDebts {
		piece := getPieceID(debt.challenge)
		wasServed := slices.ContainsFunc(traces[debt.node], func(event trace.Event) bool {
			return event.Kind == trace.KindGet && event.Piece == piece && event.FirstStripe == debt.challenge.GetStripeIndex() && event.AnsweredAt <= debt.seenAt
		})
		observer.run.report.expect(CheckDebtKept, wasServed, "the pending challenge of %s for piece %s closed without a failure, but the node never served it", debt.node, piece)
	}
}
