// Package fallback attempts challenges from the coordinators, for nodes that are online
// and do not answer the workers or the gateways.
package fallback

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/nimbara/nimbara/internal/auth/order"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/reputation"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/rpc/challenge"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/internal/rpc/servicereport"
	"github.com/nimbara/nimbara/internal/rpc/transfer"
	"github.com/nimbara/nimbara/proto/auditpb"
)

const (
	// maxCoordinatorCount bounds the coordinators, drawn at random, that make one attempt.
	maxCoordinatorCount = 9
	// maxNodeConnections is twice the nodes that the control leader has asked at a time.
	maxNodeConnections = 128
	// callMargin is added to audit.timeout to give the timeout of a call to a coordinator.
	callMargin = 5 * time.Second
)

// Config holds the dependencies of a Service.
type Config struct {
	Fleet  fleet.Source
	Keys   *order.Keyring
	Router *router.Router
	// ListCoordinators returns a new slice of the names of the reachable coordinators.
	ListCoordinators func() []string
	Logger           *slog.Logger
}

// Service implements audit.Fallback, and serves the attempts of this coordinator.
type Service struct {
	config  Config
	pool    *piecerpc.Pool
	auditor challenge.Auditor
}

// NewService returns a service, which needs both Register and Run.
func NewService(config Config) *Service {
	pool := piecerpc.NewPool(piecerpc.PoolConfig{MaxConnections: maxNodeConnections})
	scheduler := transfer.NewScheduler(transfer.SchedulerConfig{Pool: pool})
	auditor := challenge.Auditor{Fleet: config.Fleet, Scheduler: scheduler, Keys: config.Keys}
	return &Service{config: config, pool: pool, auditor: auditor}
}

// Register adds auditpb.AuditFallbackServer to registrar.
func (service *Service) Register(registrar grpc.ServiceRegistrar) {
	auditpb.RegisterAuditFallbackServer(registrar, server{auditor: &service.auditor})
}

// Run executes the control leader's cross-checks until ctx ends.
func (service *Service) Run(ctx context.Context) error {
	servicereport.NewReporter(servicereport.Config{
		Recorder:  &servicereport.Recorder{},
		Send:      servicereport.NewSendFunc(service.config.Router),
		ReadPiece: challenge.PieceReader{Scheduler: service.auditor.Scheduler}.ReadPiece,
		Logger:    service.config.Logger,
	}).Run(ctx)
	service.pool.Close()
	return nil
}

// AttemptTasks implements audit.Fallback. It asks several coordinators, because a node
// sends its heartbeats to only one and may have no route to the others.
func (service *Service) AttemptTasks(ctx context.Context, request *auditpb.AttemptTasksRequest) []reputation.Outcome {
	view, _ := service.config.Fleet.GetView()
	ctx, cancel := context.WithTimeout(ctx, settings.AuditTimeout.Get(view.Settings)+callMargin)
	defer cancel()
	names := service.config.ListCoordinators()
	rand.Shuffle(len(names), func(left, right int) { names[left], names[right] = names[right], names[left] })
	responses := make([]*auditpb.AttemptTasksResponse, min(len(names), maxCoordinatorCount))
	var calls sync.WaitGroup
	for index := range responses {
		calls.Go(func() {
			// A coordinator that does not answer has made no attempt.
			if connection, err := service.config.Router.GetConnection(ctx, names[index]); err == nil {
				firstIndex := index * len(request.Tasks) / len(responses)
				responses[index] = attemptTasksFrom(ctx, auditpb.NewAuditFallbackClient(connection), request, firstIndex)
			}
		})
	}
	calls.Wait()
	return mergeOutcomes(len(request.Tasks), responses)
}

// attemptTasksFrom has a coordinator start with the task at firstIndex, so that the coordinators do not
// fill a slow link with the same shares. It returns nil after an error.
func attemptTasksFrom(
	ctx context.Context, client auditpb.AuditFallbackClient, request *auditpb.AttemptTasksRequest, firstIndex int,
) *auditpb.AttemptTasksResponse {
	response, err := client.AttemptTasks(ctx, &auditpb.AttemptTasksRequest{
		Tasks: rotateSlice(request.Tasks, firstIndex), ControlTime: request.ControlTime,
	})
	if err != nil || len(response.Outcomes) != len(request.Tasks) {
		return nil
	}
	return &auditpb.AttemptTasksResponse{Outcomes: rotateSlice(response.Outcomes, len(request.Tasks)-firstIndex)}
}

func rotateSlice[Element any](elements []Element, firstIndex int) []Element {
	return slices.Concat(elements[firstIndex:], elements[:firstIndex])
}

// outcomePrecedence is ascending: a valid proof decides, whatever the others received.
var outcomePrecedence = []reputation.Outcome{
	reputation.OutcomeVoid,
	reputation.OutcomeUnanswered,
	reputation.OutcomeNotFound,
	reputation.OutcomeInvalidProof,
	reputation.OutcomePassed,
}

func mergeOutcomes(taskCount int, responses []*auditpb.AttemptTasksResponse) []reputation.Outcome {
	merged := make([]reputation.Outcome, taskCount)
	for _, response := range responses {
		for index, encoded := range response.GetOutcomes()[:min(taskCount, len(response.GetOutcomes()))] {
			outcome := reputation.Outcome(encoded)
			if slices.Index(outcomePrecedence, outcome) > slices.Index(outcomePrecedence, merged[index]) {
				merged[index] = outcome
			}
		}
	}
	return merged
}

type server struct {
	auditpb.UnimplementedAuditFallbackServer
	auditor *challenge.Auditor
}

func (server server) AttemptTasks(
	ctx context.Context, request *auditpb.AttemptTasksRequest,
) (*auditpb.AttemptTasksResponse, error) {
	for index, task := range request.Tasks {
		if err := task.Stripe.Validate(); err != nil || len(task.Stripe.Aliases) != 1 || !task.IsRepeat {
			return nil, fmt.Errorf("task %d is not a valid repeat for one holder: %w",
				index, rpcerror.ErrInvalidArgument)
		}
	}
	report := server.auditor.ExecuteRound(ctx,
		&auditpb.LeaseRoundResponse{Tasks: request.Tasks, ControlTime: request.ControlTime})
	return &auditpb.AttemptTasksResponse{Outcomes: report.Outcomes}, ctx.Err()
}
