package auditor

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/nimbara/nimbara/internal/clustertime"
	"github.com/nimbara/nimbara/internal/fleet"
	"github.com/nimbara/nimbara/internal/ids"
	"github.com/nimbara/nimbara/internal/merkle"
	"github.com/nimbara/nimbara/internal/order"
	"github.com/nimbara/nimbara/internal/piecerpc"
	"github.com/nimbara/nimbara/internal/reputation"
	"github.com/nimbara/nimbara/internal/router"
	"github.com/nimbara/nimbara/internal/settings"
	"github.com/nimbara/nimbara/proto/auditpb"
)

const (
	maxLeaseInterval = time.Second
	// callTimeout covers a change of the control leader.
	callTimeout = 30 * time.Second
	// maxActiveRounds exceeds the default audit.timeout divided by the lease interval,
	// so unresponsive nodes do not delay later rounds.
	maxActiveRounds = 32
)

// Config holds the dependencies of a Worker.
type Config struct {
	Router *router.Router
	Fleet  fleet.Source
	Pool   *piecerpc.Pool
	Keys   *order.Keyring
	Logger *slog.Logger
}

// Worker leases rounds of challenges from the control leader and reports their
// outcomes. It keeps no state: a round that it does not report is leased again.
type Worker struct {
	config  Config
	auditor Auditor
}

// NewWorker returns a worker that starts with Run.
func NewWorker(config Config) *Worker {
	return &Worker{config: config, auditor: Auditor{Fleet: config.Fleet, Pool: config.Pool, Keys: config.Keys}}
}

// Run audits until ctx ends.
func (worker *Worker) Run(ctx context.Context) error {
	var rounds sync.WaitGroup
	defer rounds.Wait()
	activeRounds := make(chan struct{}, maxActiveRounds)
	for {
		select {
		case <-ctx.Done():
			return nil
		case activeRounds <- struct{}{}:
		}
		view, _ := worker.config.Fleet.GetView()
		nextLease := time.After(min(maxLeaseInterval, settings.AuditEscalatedInterval.Get(view.Settings)))
		lease, err := callLeader(ctx, worker.config.Router, &auditpb.LeaseRoundRequest{}, auditpb.AuditWorkClient.LeaseRound)
		rounds.Go(func() {
			defer func() { <-activeRounds }()
			if err == nil && (len(lease.Tasks) > 0 || lease.RoundId != 0) {
				// A canceled ctx also cancels the report, so a shutdown creates no debts.
				_, err = callLeader(ctx, worker.config.Router, worker.auditor.ExecuteRound(ctx, lease), auditpb.AuditWorkClient.ReportRound)
			}
			if err != nil && ctx.Err() == nil {
				worker.config.Logger.Warn("audit round failed", "error", err)
			}
		})
		select {
		case <-ctx.Done():
		case <-nextLease:
		}
	}
}

func callLeader[Request, Response any](ctx context.Context, coordinators *router.Router, request Request,
	method func(auditpb.AuditWorkClient, context.Context, Request, ...grpc.CallOption) (Response, error),
) (Response, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return router.CallMethod(ctx, coordinators, ids.ControlGroup, auditpb.NewAuditWorkClient, method, request)
}

// ExecuteRound audits the tasks of lease concurrently and returns their report.
func (auditor *Auditor) ExecuteRound(ctx context.Context, lease *auditpb.LeaseRoundResponse) *auditpb.ReportRoundRequest {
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
		if results[index].Inconsistent {
			report.InconsistentSegments = append(report.InconsistentSegments, task.Stripe.SegmentId)
		}
	}
	return report
}

// executeTask returns an outcome for every holder of task. An offline node owes a new
// challenge without being dialed, so a regional outage causes no burst of dials.
func (auditor *Auditor) executeTask(ctx context.Context, task *auditpb.Task, now clustertime.Time) Result {
	stripe := &Stripe{
		Segment: ids.SegmentID(task.Stripe.SegmentId), Root: ids.Hash(task.Stripe.Root), Index: int(task.Stripe.StripeIndex),
		Geometry: merkle.Geometry{PieceLength: int(task.Stripe.PieceSize), ShareSize: int(task.Stripe.ShareSize)},
	}
	outcomes := make([]reputation.Outcome, len(task.Stripe.Aliases))
	var askedIndexes []int
	for index, alias := range task.Stripe.Aliases {
		outcomes[index] = reputation.OutcomeUnanswered
		if task.IsRepeat || !task.Offline[index] {
			askedIndexes = append(askedIndexes, index)
			stripe.Holders = append(stripe.Holders, Holder{Alias: ids.NodeAlias(alias), Number: ids.PieceNumber(task.Stripe.PieceNumbers[index])})
		}
	}
	result := auditor.AuditStripe(ctx, stripe, now)
	for holderIndex, index := range askedIndexes {
		outcomes[index] = result.Outcomes[holderIndex]
	}
	result.Outcomes = outcomes
	return result
}
