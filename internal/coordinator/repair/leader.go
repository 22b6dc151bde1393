package repair

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/coordinator/metadata"
	"github.com/nimbara/nimbara/internal/coordinator/repair/schedule"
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
	// firstReportDelay lets the workers restore their leases before a new leader offers any segment.
	firstReportDelay = 2 * ranking.LeaseRenewInterval
	// maintenanceInterval is the precision of lease expiry and of retry delays.
	maintenanceInterval = 500 * time.Millisecond
)

// shardTerm is the state of one shard during one term of leadership.
type shardTerm struct {
	shard   ids.ShardID
	group   replication.Group
	traffic *trafficMeter
	// isReportStale is set when a lease may have differed from the scheduler's plan.
	isReportStale atomic.Bool
	// leaseAges is the last result of queue.Queue.AgeLeases.
	leaseAges atomic.Pointer[map[ranking.WorkerID]time.Duration]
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
	term := &shardTerm{shard: shard, group: group, traffic: newTrafficMeter(counters)}
	term.leaseAges.Store(&map[ranking.WorkerID]time.Duration{})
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
		term.traffic.expireLeases(now)
		// Ticks are counted instead of time, because no lease can commit while this process is paused.
		policy := &service.config.Checker.GetAssessor().Policy
		bandwidthLimit := settings.RepairBandwidthLimit.Get(view.Settings)
		leaseAges := repairQueue.AgeLeases(maintenanceInterval, policy, bandwidthLimit, now)
		previousAges := term.leaseAges.Swap(&leaseAges)
		if len(leaseAges)+len(*previousAges) > 0 {
			term.isReportStale.Store(true)
		}
	}
}

// hasNodeReturned reports whether a node became reachable or selectable.
func hasNodeReturned(before, after *fleet.Table) bool {
	for node := range after.AllNodes() {
		previous := before.GetFacts(node.Alias)
		if (node.Facts.IsReachable() && !previous.IsReachable()) ||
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
		request := &repairpb.ReportQueueRequest{Shard: uint32(term.shard), LeaseAgesMs: map[uint64]uint64{}}
		for worker, leaseAge := range *term.leaseAges.Load() {
			request.LeaseAgesMs[uint64(worker)] = uint64(leaseAge.Milliseconds())
		}
		for _, load := range waiting {
			request.SegmentCounts = append(request.SegmentCounts, uint64(load.SegmentCount))
			request.ByteCounts = append(request.ByteCounts, uint64(load.ByteCount))
		}
		callContext, cancel := context.WithTimeout(ctx, reportTimeout)
		_, err = service.config.ReportQueue(callContext, request)
		cancel()
		if err != nil {
			service.config.Logger.Debug("cannot report the repair queue", "shard", term.shard, "error", err)
			term.isReportStale.Store(true)
			continue
		}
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
