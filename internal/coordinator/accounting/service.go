package accounting

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/proto/ledgerpb"
	"github.com/nimbara/nimbara/proto/repairpb"
)

const (
	// scheduleCheckInterval is the delay with which a due sample starts.
	scheduleCheckInterval = 250 * time.Millisecond
	// failureDelay follows a sample that some shard did not answer.
	failureDelay = 5 * time.Second
	// sampleTimeout allows for the first scan of a new shard leader.
	sampleTimeout = 2 * time.Minute
)

// Config holds the dependencies of a Service.
type Config struct {
	Groups replication.Groups
	State  *State
	// FetchReports is checker.FetchReports.
	FetchReports func(ctx context.Context, request *repairpb.GetShardReportRequest) ([]*repairpb.ShardReport, error)
	// FetchReplicaReport is checker.FetchReplicaReport.
	FetchReplicaReport func(ctx context.Context, request *repairpb.GetShardReportRequest) (*repairpb.ShardReport, error)
	Logger             *slog.Logger
}

// Service records intervals and serves the ledger on the control leader.
type Service struct {
	ledgerpb.UnimplementedLedgerServer
	config Config
	group  replication.Group
	// sampleLock keeps the schedule and an operator's close from rejecting each other.
	sampleLock *semaphore.Weighted
	// lastSample is guarded by sampleLock.
	lastSample shardReports
}

// NewService returns a service, which needs both Register and Run.
func NewService(config Config) *Service {
	return &Service{
		config:     config,
		group:      config.Groups.GetGroup(ids.ControlGroup),
		sampleLock: semaphore.NewWeighted(1),
	}
}

// Register adds the Ledger service.
func (service *Service) Register(registrar grpc.ServiceRegistrar) {
	ledgerpb.RegisterLedgerServer(registrar, service)
}

// Run records intervals while this coordinator leads the control group, until ctx is canceled.
func (service *Service) Run(ctx context.Context) error {
	service.group.RunWhileLeader(ctx, func(leaderContext context.Context) {
		for {
			delay := scheduleCheckInterval
			err := service.recordIntervalIfDue(leaderContext)
			if err != nil && leaderContext.Err() == nil && !errors.Is(err, ErrPaused) {
				service.config.Logger.Warn("accounting interval was not recorded; the next one will cover it",
					"error", err)
				delay = failureDelay
			}
			if poll.SleepFor(leaderContext, delay) != nil {
				return
			}
		}
	})
	return nil
}

func (service *Service) recordIntervalIfDue(ctx context.Context) error {
	if !service.sampleLock.TryAcquire(1) {
		return nil
	}
	defer service.sampleLock.Release(1)
	view, _ := service.config.State.core.GetView()
	period := service.config.State.getOpenPeriod()
	if settings.AccountingPaused.Get(view.Settings) || !service.isIntervalDue(period, view.Settings) {
		return nil
	}
	return service.recordInterval(ctx, period, false)
}

func (service *Service) isIntervalDue(period *ledgerpb.Period, values settings.Values) bool {
	elapsedMilliseconds := service.group.GetTime().Milliseconds() - period.GetEndTime()
	return period.GetPending() != nil ||
		elapsedMilliseconds >= settings.AccountingInterval.Get(values).Milliseconds() ||
		hasMonthEnded(period, service.group.GetWallTime().UnixMilli(), values, service.group.GetFeatureVersion())
}

// recordInterval samples every shard and extends period. If period has a pending interval, it
// completes that one instead and ignores closesPeriod. The caller holds sampleLock.
func (service *Service) recordInterval(ctx context.Context, period *ledgerpb.Period, closesPeriod bool) error {
	ctx, cancel := context.WithTimeout(ctx, sampleTimeout)
	defer cancel()
	quotaOwners := getQuotaOwners(service.config.State.core)
	request := &repairpb.GetShardReportRequest{
		IncludeNodes: true, IncludeAccounts: true, Fresh: closesPeriod,
		MeasuredBucketIds: slices.Sorted(maps.Keys(quotaOwners)),
	}
	reports, err := service.fetchReports(ctx, period, request)
	if err != nil {
		return fmt.Errorf("sample the shards: %w", err)
	}
	sampled := sumReports(reports, quotaOwners)
	if period.GetPending() == nil {
		begin := &ledgerpb.BeginInterval{WallTime: service.group.GetWallTime().UnixMilli()}
		command := &ledgerpb.RecordInterval{
			ClosesPeriod: closesPeriod, Operation: &ledgerpb.RecordInterval_BeginInterval{BeginInterval: begin},
		}
		if err := service.proposeStep(ctx, period, command); err != nil {
			return err
		}
		period = service.config.State.getOpenPeriod()
	}
	if err := service.completeInterval(ctx, period, sampled); err != nil {
		return err
	}
	service.lastSample = shardReports{reports: reports, endTime: service.config.State.getOpenPeriod().GetEndTime()}
	return nil
}

// completeInterval proposes one page at a time, so that other commands wait for at most one.
func (service *Service) completeInterval(ctx context.Context, period *ledgerpb.Period, sampled sample) error {
	for _, page := range listPages(service.config.State.core) {
		if comparePages(page, decodePageID(period.GetPending().GetNextPage())) < 0 {
			continue
		}
		if err := service.proposeStep(ctx, period, sampled.newPageCommand(page)); err != nil {
			return err
		}
	}
	finish := &ledgerpb.RecordInterval_FinishInterval{FinishInterval: &ledgerpb.FinishInterval{}}
	return service.proposeStep(ctx, period, &ledgerpb.RecordInterval{Operation: finish})
}

// proposeStep replicates command as a step of the interval that follows period.
func (service *Service) proposeStep(
	ctx context.Context, period *ledgerpb.Period, command *ledgerpb.RecordInterval,
) error {
	command.PeriodNumber = period.GetNumber()
	command.IntervalCount = period.GetIntervalCount()
	_, err := control.Propose(ctx, service.group, control.TagAccounting, command)
	return err
}
