package simulated

import (
	"context"
	"time"

	"google.golang.org/grpc"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/reputation"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/auditpb"
)

// leaseInterval is that of a real worker.
const leaseInterval = time.Second

// AnswerChallenges leases audit rounds until ctx ends, and returns the number of
// challenges that it reported. An online node passes, and an offline one does not
// answer. coordinators needs the worker role.
func AnswerChallenges(ctx context.Context, coordinators *router.Router) (challengeCount int) {
	ticker := time.NewTicker(leaseInterval)
	defer ticker.Stop()
	for {
		// The coordinator leases a round again if it is not reported.
		reportedCount, err := router.Call(
			ctx,
			coordinators,
			ids.ControlGroup,
			func(ctx context.Context, connection grpc.ClientConnInterface) (int, error) {
				return answerRound(ctx, auditpb.NewAuditWorkClient(connection))
			},
		)
		if err == nil {
			challengeCount += reportedCount
		}
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return challengeCount
		}
	}
}

func answerRound(ctx context.Context, service auditpb.AuditWorkClient) (int, error) {
	round, err := service.LeaseRound(ctx, &auditpb.LeaseRoundRequest{})
	if err != nil || len(round.Tasks) == 0 {
		return 0, err
	}
	report := &auditpb.ReportRoundRequest{RoundId: round.RoundId}
	for _, task := range round.Tasks {
		report.Aliases = append(report.Aliases, task.Stripe.Aliases...)
		report.ChallengeIds = append(report.ChallengeIds, task.ChallengeIds...)
		report.Offline = append(report.Offline, task.Offline...)
		for _, isOffline := range task.Offline {
			outcome := reputation.OutcomePassed
			if isOffline {
				outcome = reputation.OutcomeUnanswered
			}
			report.Outcomes = append(report.Outcomes, uint32(outcome))
		}
	}
	_, err = service.ReportRound(ctx, report)
	return len(report.Outcomes), err
}
