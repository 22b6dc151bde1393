package repair

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/coordinator/checker"
	"github.com/nimbara/nimbara/internal/coordinator/metadata"
	"github.com/nimbara/nimbara/internal/coordinator/repair/queue"
	"github.com/nimbara/nimbara/internal/coordinator/repair/schedule"
	"github.com/nimbara/nimbara/internal/model/bandwidth"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/ranking"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/proto/repairpb"
)

const (
	// queuePollInterval is the delay with which the scheduler learns of new work.
	queuePollInterval = 50 * time.Millisecond
	// firstReportDelay lets the workers restore their leases before a new leader reports or leases any segment.
	firstReportDelay = 2 * ranking.LeaseRenewInterval
	// maintenanceInterval is the precision of lease expiry and of retry delays.
	maintenanceInterval = 500 * time.Millisecond
	// The trial retries of all shards get 1/trialRateDivisor of repair.bandwidth_limit, or of unlimitedRepairRate.
	trialRateDivisor    = 10
	unlimitedRepairRate = 1 << 30
)

// shardTerm is the state of one shard during one term of leadership.
type shardTerm struct {
	shard     ids.ShardID
	group     replication.Group
	traffic   *trafficMeter
	commits   *shardCommits
	startedAt time.Time
	// isReportStale is set when a lease may have differed from the scheduler's plan.
	isReportStale atomic.Bool
	// leaseAges is the last result of queue.Queue.AgeLeases.
	leaseAges atomic.Pointer[map[ranking.WorkerID]time.Duration]
	// isInTail is from the scheduler's last response since the leases were aged.
	isInTail atomic.Bool
	// demand is the last result of measureDemand.
	demand atomic.Pointer[bandwidth.Demand]
}

func (service *Service) leadShard(ctx context.Context, shard ids.ShardID) {
	group := service.config.Groups.GetGroup(shard.Group())
	ticker := time.NewTicker(maintenanceInterval)
	defer ticker.Stop()
	counters, err := readCounters(ctx, group)
	for ; err != nil; counters, err = readCounters(ctx, group) {
		if !waitForTick(ctx, ticker) {
			return
		}
		service.config.Logger.Warn("cannot read repair counters", "shard", shard, "error", err)
	}
	term := &shardTerm{shard: shard, group: group, traffic: newTrafficMeter(counters), commits: newShardCommits(), startedAt: time.Now()}
	term.leaseAges.Store(&map[ranking.WorkerID]time.Duration{})
	term.demand.Store(&bandwidth.Demand{})
	service.terms[shard].Store(term)
	defer service.terms[shard].Store(nil)

	var reporter sync.WaitGroup
	defer reporter.Wait()
	reporter.Go(func() { service.reportQueue(ctx, term) })
	previous, _ := service.config.Fleet.GetView()
	for waitForTick(ctx, ticker) {
		repairQueue, err := service.config.Checker.GetQueue(shard)
		if err != nil {
			continue
		}
		view, _ := service.config.Fleet.GetView()
		if view.Nodes != previous.Nodes && hasNodeReturned(previous.Nodes, view.Nodes) {
			repairQueue.ShortenRetryDelays()
		}
		previous = view
		now := time.Now()
		repairQueue.Advance(now)
		repairQueue.StartTrialRetry(schedule.NewRankBounds(view.Settings).UrgentEnd, service.getTrialRate(view.Settings), now)
		term.traffic.expireLeases(now)
		// Ticks are counted instead of time, because no lease can commit while this process is paused.
		leaseAges := repairQueue.AgeLeases(maintenanceInterval, queue.AgingRules{
			Policy:         &service.config.Checker.GetAssessor().Policy,
			BandwidthLimit: settings.RepairBandwidthLimit.Get(view.Settings),
			EmergencyLimit: bandwidth.GetLimit(view.Settings, true),
			IsInTail:       term.isInTail.Swap(false),
		}, now)
		previousAges := term.leaseAges.Swap(&leaseAges)
		demand := service.measureDemand(ctx, shard, repairQueue, view.Settings)
		previousDemand := term.demand.Swap(&demand)
		hasInjuredSegments := repairQueue.SumLoadBelow(schedule.NewRankBounds(view.Settings).NormalEnd).SegmentCount > 0
		if hasInjuredSegments || len(leaseAges)+len(*previousAges) > 0 || demand.InjuredBytes+previousDemand.InjuredBytes > 0 {
			term.isReportStale.Store(true)
		}
	}
}

// getTrialRate returns the bytes per second of one shard's trial retries.
func (service *Service) getTrialRate(values settings.Values) float64 {
	limit := cmp.Or(settings.RepairBandwidthLimit.Get(values), unlimitedRepairRate)
	return float64(limit) / float64(trialRateDivisor*service.config.Groups.GetShardCount())
}

// measureDemand returns the zero value unless an emergency would raise the bandwidth limit.
func (service *Service) measureDemand(
	ctx context.Context, shard ids.ShardID, repairQueue *queue.Queue, values settings.Values,
) (demand bandwidth.Demand) {
	if !bandwidth.HasEmergencyLimit(values) {
		return demand
	}
	bounds := schedule.NewRankBounds(values)
	demand.UrgentSegmentCount = repairQueue.SumLoadBelow(bounds.UrgentEnd).SegmentCount
	demand.InjuredBytes = repairQueue.SumLoadBelow(bounds.NormalEnd).ByteCount
	// The queue is bounded, unlike the sum of a scan. The first scan of a term is not awaited.
	ctx, cancel := context.WithTimeout(ctx, queuePollInterval)
	defer cancel()
	if summary, err := service.config.Checker.GetSummary(ctx, shard, checker.Freshness{}); err == nil && demand.InjuredBytes > 0 {
		demand.InjuredBytes = max(demand.InjuredBytes, int64(summary.Workload.InjuredBytes))
	}
	return demand
}

// hasNodeReturned reports whether a node became reachable, healthy or selectable.
func hasNodeReturned(before, after *fleet.Table) bool {
	for _, node := range before.AllDifferences(after) {
		if node == nil {
			continue
		}
		previous := before.GetFacts(node.Alias)
		if (node.Facts.IsReachable() && !previous.IsReachable()) || (node.Facts.IsHealthy() && !previous.IsHealthy()) ||
			(node.Facts.IsSelectable() && !previous.IsSelectable()) {
			return true
		}
	}
	return false
}

// reportQueue sends the queue's histogram to the scheduler when it changes, and
// repeats it while it is not empty.
func (service *Service) reportQueue(ctx context.Context, term *shardTerm) {
	if poll.SleepFor(ctx, firstReportDelay) != nil {
		return
	}
	ticker := time.NewTicker(queuePollInterval)
	defer ticker.Stop()
	var reported ranking.Histogram
	var reportedAt time.Time
	for waitForTick(ctx, ticker) {
		repairQueue, err := service.config.Checker.GetQueue(term.shard)
		if err != nil {
			continue
		}
		isStale := term.isReportStale.Swap(false)
		waiting := repairQueue.GetStatus().Waiting
		isExpiring := waiting != ranking.Histogram{} && time.Since(reportedAt) > schedule.ReportLifetime/6
		if waiting == reported && !isStale && !isExpiring {
			continue
		}
		demand := term.demand.Load()
		request := &repairpb.ReportQueueRequest{
			Shard: uint32(term.shard), LeaseAgesMs: map[uint64]uint64{},
			UrgentSegmentCount: uint64(demand.UrgentSegmentCount), InjuredBytes: uint64(demand.InjuredBytes),
		}
		for worker, leaseAge := range *term.leaseAges.Load() {
			request.LeaseAgesMs[uint64(worker)] = uint64(leaseAge.Milliseconds())
		}
		for _, load := range waiting {
			request.SegmentCounts = append(request.SegmentCounts, uint64(load.SegmentCount))
			request.ByteCounts = append(request.ByteCounts, uint64(load.ByteCount))
		}
		callContext, cancel := context.WithTimeout(ctx, reportTimeout)
		response, err := service.config.ReportQueue(callContext, request)
		cancel()
		if err != nil {
			service.config.Logger.Debug("cannot report the repair queue", "shard", term.shard, "error", err)
			term.isReportStale.Store(true)
			continue
		}
		term.isInTail.Store(response.GetIsInTail())
		reported = waiting
		reportedAt = time.Now()
	}
}

func readCounters(ctx context.Context, group replication.Group) (counters metadata.RepairCounters, err error) {
	err = group.Read(ctx, func(store kv.Reader, _ clustertime.Time) error {
		counters, err = metadata.ReadRepairCounters(store)
		return err
	})
	return counters, err
}

// waitForTick reports whether ticker fired before ctx ended.
func waitForTick(ctx context.Context, ticker *time.Ticker) bool {
	select {
	case <-ticker.C:
		return true
	case <-ctx.Done():
		return false
	}
}
