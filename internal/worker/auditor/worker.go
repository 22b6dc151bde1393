// Package auditor executes the audit rounds that a worker leases from the control leader.
package auditor

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/nimbara/nimbara/internal/auth/order"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/rpc/challenge"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/internal/rpc/transfer"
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
	Router    *router.Router
	Fleet     fleet.Source
	Scheduler *transfer.Scheduler
	Keys      *order.Keyring
	Logger    *slog.Logger
}

// Worker leases rounds of challenges from the control leader and reports their
// outcomes. It keeps no state: a round that it does not report is leased again.
type Worker struct {
	config  Config
	auditor challenge.Auditor
}

// NewWorker returns a worker that starts with Run.
func NewWorker(config Config) *Worker {
	auditor := challenge.Auditor{Fleet: config.Fleet, Scheduler: config.Scheduler, Keys: config.Keys}
	return &Worker{config: config, auditor: auditor}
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
		lease, err := callLeader(
			ctx, worker.config.Router, &auditpb.LeaseRoundRequest{}, auditpb.AuditWorkClient.LeaseRound,
		)
		rounds.Go(func() {
			defer func() { <-activeRounds }()
			if err == nil && (len(lease.Tasks) > 0 || lease.RoundId != 0) {
				// A canceled ctx also cancels the report, so a shutdown creates no pending challenges.
				_, err = callLeader(
					ctx,
					worker.config.Router,
					worker.auditor.ExecuteRound(ctx, lease),
					auditpb.AuditWorkClient.ReportRound,
				)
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
