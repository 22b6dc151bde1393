package audit

import (
	"context"
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/auth/peerauth"
	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/reputation"
	"github.com/nimbara/nimbara/proto/auditpb"
)

// testWorker is a named worker that also sends service reports.
type testWorker struct {
	name string
	// isCoordinator makes it a coordinator instead, which executes only cross-checks.
	isCoordinator bool
	// isGateway makes it a gateway instead, which executes only piece challenges.
	isGateway bool
	// isUnrouted and refusesPieces, if set, select the nodes that answer it nothing, and
	// those that serve it only single shares.
	isUnrouted    func(ids.NodeAlias) bool
	refusesPieces func(ids.NodeAlias) bool
	// cannotDial, if set, selects the nodes at which its attempts are void.
	cannotDial func(ids.NodeAlias) bool
	// crashesAtTimeouts is set if it is restarted before it can report a round with an unanswered challenge.
	crashesAtTimeouts bool
	// hasErrorStatus is set if the nodes of refusesPieces answer with an error, and not "busy".
	hasErrorStatus bool
	// droppedPieceSize, if set, is the size of the pieces for which subject answers it with an error.
	droppedPieceSize uint32
	// reads is part of every report.
	reads []*auditpb.NodeReads

	sequence       uint64
	results        []*auditpb.PieceChallengeResult
	challengeCount int
}

func (worker *testWorker) reachesNode(alias uint32) bool {
	return worker.isUnrouted == nil || !worker.isUnrouted(ids.NodeAlias(alias))
}

// runWorkers gives each worker a turn every 5 s, and calls afterTurn after each.
func (h *harness) runWorkers(duration time.Duration, afterTurn func(), workers ...*testWorker) {
	const period = 5 * time.Second
	for range duration / period {
		for _, worker := range workers {
			h.groups.AdvanceTime(period / time.Duration(len(workers)))
			h.advanceSamples()
			h.runWorkerTurn(worker)
			afterTurn()
		}
	}
}

func (h *harness) runWorkerTurn(worker *testWorker) {
	if worker.isCoordinator {
		h.reportService(peerauth.WithPeer(h.t.Context(), peerauth.Peer{Role: pki.RoleCoordinator}), worker)
		return
	}
	if worker.isGateway {
		gateway := peerauth.Peer{Role: pki.RoleGateway, Name: worker.name}
		h.reportService(peerauth.WithPeer(h.t.Context(), gateway), worker)
		return
	}
	ctx := peerauth.WithPeer(h.t.Context(), peerauth.Peer{Role: pki.RoleWorker, Name: worker.name})
	lease, err := h.service.LeaseRound(ctx, &auditpb.LeaseRoundRequest{})
	testcheck.RequireNoError(h.t, err)
	report := h.answerRound(lease)
	worker.challengeCount += len(report.Aliases)
	for index, alias := range report.Aliases {
		if !worker.reachesNode(alias) {
			report.Outcomes[index] = uint32(reputation.OutcomeUnanswered)
		}
		if worker.cannotDial != nil && worker.cannotDial(ids.NodeAlias(alias)) {
			report.Outcomes[index] = uint32(reputation.OutcomeVoid)
		}
	}
	if worker.crashesAtTimeouts && slices.Contains(report.Outcomes, uint32(reputation.OutcomeUnanswered)) {
		h.reportService(ctx, worker)
		return
	}
	_, err = h.service.ReportRound(ctx, report)
	testcheck.RequireNoError(h.t, err)
	h.reportService(ctx, worker)
}

func (h *harness) reportService(ctx context.Context, worker *testWorker) {
	worker.sequence++
	response, err := h.service.ReportService(ctx, &auditpb.ReportServiceRequest{
		Sequence: worker.sequence, Nodes: worker.reads, ChallengeResults: worker.results,
	})
	testcheck.RequireNoError(h.t, err)
	worker.results = nil
	for _, challenge := range response.Challenges {
		result := &auditpb.PieceChallengeResult{
			Alias: challenge.Alias, IsRouteCheck: challenge.IsRouteCheck,
			RequestedBytes: uint64(challenge.StripeCount * challenge.ShareSize),
		}
		isRefused := challenge.StripeCount > 1 && worker.refusesPieces != nil &&
			worker.refusesPieces(ids.NodeAlias(challenge.Alias))
		isDropped := challenge.Alias == uint32(subject) && challenge.PieceSize == worker.droppedPieceSize
		if worker.reachesNode(challenge.Alias) && !isRefused && !isDropped {
			result.VerifiedBytes = result.RequestedBytes
		}
		result.IsRefused = isRefused && worker.hasErrorStatus || isDropped
		worker.results = append(worker.results, result)
	}
	testcheck.RequireNoError(h.t, h.service.closeInterval(ctx, h.service.term.Load()))
}
