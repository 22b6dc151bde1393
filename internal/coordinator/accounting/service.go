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
	"github.com/nimbara/nimbara/internal/model/feature"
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
	// FetchReports returns the report of every shard, or an error.
	FetchReports func(ctx context.Context, request *repairpb.GetShardReportRequest) ([]*repairpb.ShardReport, error)
	Logger       *slog.Logger
}

// Service records intervals and serves the ledger on the control leader.
type Service struct {
	ledgerpb.UnimplementedLedgerServer
	config Config
	group  replication.Group
	// sampleLock keeps the schedule and an operator's close from rejecting each other.
	sampleLock *semaphore.Weighted
}

// NewService returns a service, which needs both Register and Run.
func NewService(config Config) *Service {
	return &Service{config: config, group: config.Groups.GetGroup(ids.ControlGroup), sampleLock: semaphore.NewWeighted(1)}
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
			if err := service.recordIntervalIfDue(leaderContext); err != nil && leaderContext.Err() == nil && !errors.Is(err, ErrPaused) {
				service.config.Logger.Warn("accounting interval was not recorded; the next one will cover it", "error", err)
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
	elapsedMilliseconds := service.group.GetTime().Milliseconds() - period.GetEndTime()
	if settings.AccountingPaused.Get(view.Settings) || elapsedMilliseconds < settings.AccountingInterval.Get(view.Settings).Milliseconds() {
		return nil
	}
	return service.recordInterval(ctx, period, false)
}

// recordInterval samples every shard and extends period. The caller holds sampleLock.
func (service *Service) recordInterval(ctx context.Context, period *ledgerpb.Period, closesPeriod bool) error {
	ctx, cancel := context.WithTimeout(ctx, sampleTimeout)
	defer cancel()
	reports, err := service.config.FetchReports(ctx, &repairpb.GetShardReportRequest{IncludeNodes: true, IncludeAccounts: true, Fresh: closesPeriod})
	if err != nil {
		return fmt.Errorf("sample the shards: %w", err)
	}
	command := sumReports(reports)
	command.PeriodNumber, command.IntervalCount, command.ClosesPeriod = period.GetNumber(), period.GetIntervalCount(), closesPeriod
	if service.group.GetFeatureVersion() >= feature.Version2 {
		command.TrashBytes = sumTrash(reports)
	}
	_, err = control.Propose(ctx, service.group, control.TagAccounting, command)
	return err
}

// holdingSums is keyed by node alias or account ID.
type holdingSums map[uint64]holding

func (sums holdingSums) addHolding(id, itemCount, byteCount uint64) {
	if itemCount > 0 {
		sums[id] = holding{itemCount: sums[id].itemCount + itemCount, byteCount: sums[id].byteCount + byteCount}
	}
}

func (sums holdingSums) toMessage() *ledgerpb.Holdings {
	holdings := &ledgerpb.Holdings{Ids: slices.Sorted(maps.Keys(sums))}
	for _, id := range holdings.Ids {
		holdings.ItemCounts, holdings.ByteCounts = append(holdings.ItemCounts, sums[id].itemCount), append(holdings.ByteCounts, sums[id].byteCount)
	}
	return holdings
}

func sumReports(reports []*repairpb.ShardReport) *ledgerpb.RecordInterval {
	nodes, accounts := holdingSums{}, holdingSums{}
	for _, report := range reports {
		for alias, pieceCount := range report.Nodes.GetPieceCounts() {
			nodes.addHolding(uint64(alias), pieceCount, report.Nodes.PieceBytes[alias])
		}
		for index, id := range report.Accounts.GetAccountIds() {
			accounts.addHolding(id, report.Accounts.SegmentCounts[index], report.Accounts.PlaintextBytes[index])
		}
	}
	return &ledgerpb.RecordInterval{Nodes: nodes.toMessage(), Accounts: accounts.toMessage()}
}

func sumTrash(reports []*repairpb.ShardReport) map[uint64]uint64 {
	bytesByAccount := map[uint64]uint64{}
	for _, report := range reports {
		for account, byteCount := range report.Accounts.GetTrashBytes() {
			bytesByAccount[account] += byteCount
		}
	}
	return bytesByAccount
}
