// Package transfer schedules all piece transfers of a process: those of uploads, downloads, repair, exits,
// audits and verification. journal/transfer-scheduler.md describes its behavior.
//
// A caller adds reads and writes to a Session. The session groups them into calls, each for one node. A
// call waits in the queue of that node's link until the link's window admits it. The session verifies every
// answer, replaces the holders that fail, and moves or duplicates the calls that fall behind.
//
// No mutex is common to all nodes. The lock order is Session.mutex, then peer.mutex.
package transfer

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/nimbara/nimbara/internal/auth/order"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/linkshare"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
	"github.com/nimbara/nimbara/internal/rpc/servicereport"
)

// SchedulerConfig holds the dependencies of a Scheduler.
type SchedulerConfig struct {
	Pool *piecerpc.Pool
	// Keys signs orders and verifies receipts. If it is nil, every Holder and Write has an Order.
	Keys *order.Keyring
	// GetControlTime returns an estimate of the control group's time. It is required with Keys.
	GetControlTime func() clustertime.Time
	// Recorder, which may be nil, receives the result of every read.
	Recorder *servicereport.Recorder
	// IsUnreported gives order.UnreportedRead to the get orders that Keys signs.
	IsUnreported bool
	// ReceivedSize, if not nil, is that of Pool's configuration. It enables the throttle for downlinks below about
	// 1.5 Mbit/s. Gateways and workers have none, so that slow nodes can never limit their concurrency.
	ReceivedSize *atomic.Int64
	// MinTransferCount is the number of bulk calls that the process's own link is assumed to carry at least. Without it,
	// calls to slow or frozen nodes can occupy a link that only seems slow.
	MinTransferCount int
}

// Scheduler holds the speed estimates and the queues of every node that the process has used. It is safe
// for concurrent use, and has no goroutine apart from those of its sessions and its observations.
type Scheduler struct {
	config SchedulerConfig
	// peers maps ids.NodeID to *peer.
	peers      sync.Map
	directions [directionCount]directionState
	// regions maps fleet.RegionID to *regionState.
	regions sync.Map
	// failedTargets maps to its alias each *peer whose write link may still be failing.
	failedTargets sync.Map
	// uploadBacklogSizes has the total size of every UploadAdmission, by the lane of its pieces.
	uploadBacklogSizes [laneCount]atomic.Int64
	spareDials         *rate.Limiter
	observations       *semaphore.Weighted
	minRoundTrip       atomic.Int64
	readThrottle       linkshare.Throttle
	permitWaiters      permitWaiterCounts
	seeks              seekStatistics
	// pendingCallCount is the total of the sessions' calls, without those in SessionConfig.Admit.
	pendingCallCount atomic.Int64
	coreCount        int
}

type direction uint8

const (
	directionRead direction = iota
	directionWrite
	directionCount
)

// directionState is common to the links of one direction.
type directionState struct {
	typical typicalSpeed
	// ownLink admits the calls of the bulk lanes, and ownWindow those of up to maxWindowedCallSize.
	ownLink   linkshare.Limiter
	ownWindow linkshare.Window
	// duplicates counts bytes, and stallDuplicates calls.
	duplicates      duplicateBudget
	stallDuplicates duplicateBudget
}

// NewScheduler returns a scheduler without estimates.
func NewScheduler(config SchedulerConfig) *Scheduler {
	scheduler := &Scheduler{
		config:       config,
		spareDials:   rate.NewLimiter(spareDialsPerSecond, ids.TotalPieces),
		observations: semaphore.NewWeighted(maxObservationCount),
		coreCount:    runtime.GOMAXPROCS(0),
	}
	// Too many reads on a slow link only take longer, while too many writes fail.
	scheduler.directions[directionRead].ownLink.InitialLimit = ids.RequiredPieces
	for index := range scheduler.directions {
		scheduler.directions[index].duplicates.limits = duplicateByteLimits
		scheduler.directions[index].stallDuplicates.limits = stallDuplicateLimits
		scheduler.directions[index].ownLink.MinLimit = config.MinTransferCount
		scheduler.directions[index].ownWindow.MinSize = int64(config.MinTransferCount) * linkshare.TargetBytesPerSecond
	}
	return scheduler
}

func (scheduler *Scheduler) getPeer(id ids.NodeID) *peer {
	if known, isKnown := scheduler.peers.Load(id); isKnown {
		return known.(*peer)
	}
	created := &peer{}
	for index := range created.links {
		created.links[index].peer = created
		created.links[index].typical = &scheduler.directions[index].typical
	}
	stored, _ := scheduler.peers.LoadOrStore(id, created)
	return stored.(*peer)
}

// Prediction describes a write that would be added now.
type Prediction struct {
	// QueueDelay is the time until it would be sent, and Duration the time until its receipt.
	QueueDelay time.Duration
	Duration   time.Duration
	// IsFailing is set if ListFailingNodes would list the node.
	IsFailing bool
}

// PredictWrite predicts a write of size bytes to node, after all that is queued for it.
func (scheduler *Scheduler) PredictWrite(node *fleet.Node, size int) Prediction {
	link := &scheduler.getPeer(node.ID).links[directionWrite]
	forecast := link.getForecast(scheduler.config.Pool.GetConnectionStatus(node.ID), laneBulk, lastRank, time.Now())
	return Prediction{
		QueueDelay: forecast.queueDelay,
		Duration:   forecast.predictCompletion(size),
		IsFailing:  forecast.isFailing,
	}
}

// GetWriteWindow returns the bytes of bulk writes that keep the link to node busy, or 0 if its rate is unknown.
func (scheduler *Scheduler) GetWriteWindow(node *fleet.Node) int {
	link := &scheduler.getPeer(node.ID).links[directionWrite]
	link.peer.mutex.Lock()
	defer link.peer.mutex.Unlock()
	if !link.rate.hasSample() {
		return 0
	}
	duration := link.getRoundTrip() + queueTarget
	return int(min(link.rate.getRate(link.typical, time.Now())*duration.Seconds(), maxWindowSize))
}

// ListFailingNodes returns the nodes that recently left a call unanswered or rejected a write. A node
// leaves the list with its next receipt, or after a period that doubles with each failure.
func (scheduler *Scheduler) ListFailingNodes() (aliases []ids.NodeAlias) {
	now := time.Now()
	for key, alias := range scheduler.failedTargets.Range {
		peer := key.(*peer)
		peer.mutex.Lock()
		if peer.links[directionWrite].failures.isActive(now) {
			aliases = append(aliases, alias.(ids.NodeAlias))
		} else {
			scheduler.failedTargets.Delete(key)
		}
		peer.mutex.Unlock()
	}
	return aliases
}

// HasRecentProgress is that of the pool. It visits every connection.
func (scheduler *Scheduler) HasRecentProgress() bool {
	return scheduler.config.Pool.HasRecentProgress()
}
