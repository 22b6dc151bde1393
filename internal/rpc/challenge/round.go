package challenge

import (
	"context"
	"slices"
	"sync"

	"github.com/nimbara/nimbara/internal/coding/merkle"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/reputation"
	"github.com/nimbara/nimbara/proto/auditpb"
)

// ExecuteRound audits the tasks of lease concurrently and returns their report.
func (auditor *Auditor) ExecuteRound(
	ctx context.Context, lease *auditpb.LeaseRoundResponse,
) *auditpb.ReportRoundRequest {
	results := make([]Result, len(lease.Tasks))
	var tasks sync.WaitGroup
	for index, task := range lease.Tasks {
		tasks.Go(func() { results[index] = auditor.executeTask(ctx, task, clustertime.Time(lease.ControlTime)) })
	}
	tasks.Wait()
	report := &auditpb.ReportRoundRequest{RoundId: lease.RoundId}
	for index, task := range lease.Tasks {
		report.Aliases = append(report.Aliases, task.Stripe.Aliases...)
		report.ChallengeIds = append(report.ChallengeIds, task.ChallengeIds...)
		report.Offline = append(report.Offline, task.Offline...)
		for _, outcome := range results[index].Outcomes {
			report.Outcomes = append(report.Outcomes, uint32(outcome))
		}
		for holderIndex, alias := range task.Stripe.Aliases {
			if slices.Contains(results[index].LateAliases, ids.NodeAlias(alias)) {
				report.LateChallengeIds = append(report.LateChallengeIds, task.ChallengeIds[holderIndex])
			}
		}
		if results[index].Inconsistent {
			report.InconsistentSegments = append(report.InconsistentSegments, task.Stripe.SegmentId)
		}
	}
	return report
}

// executeTask returns an outcome for every holder of task. An offline node gets a new
// pending challenge without being dialed, so a regional outage causes no burst of dials.
func (auditor *Auditor) executeTask(ctx context.Context, task *auditpb.Task, now clustertime.Time) Result {
	stripe := &Stripe{
		Segment:    ids.SegmentID(task.Stripe.SegmentId),
		Root:       ids.Hash(task.Stripe.Root),
		Index:      int(task.Stripe.StripeIndex),
		ExtraCount: int(task.Stripe.ExtraStripeCount),
		Geometry:   merkle.Geometry{PieceLength: int(task.Stripe.PieceSize), ShareSize: int(task.Stripe.ShareSize)},
	}
	outcomes := make([]reputation.Outcome, len(task.Stripe.Aliases))
	var askedIndexes []int
	for index, alias := range task.Stripe.Aliases {
		outcomes[index] = reputation.OutcomeUnanswered
		if task.IsRepeat || !task.Offline[index] {
			askedIndexes = append(askedIndexes, index)
			stripe.Holders = append(stripe.Holders,
				Holder{Alias: ids.NodeAlias(alias), Number: ids.PieceNumber(task.Stripe.PieceNumbers[index])})
		}
	}
	result := auditor.AuditStripe(ctx, stripe, now)
	for holderIndex, index := range askedIndexes {
		outcomes[index] = result.Outcomes[holderIndex]
	}
	result.Outcomes = outcomes
	return result
}
