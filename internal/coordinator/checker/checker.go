package checker

import (
	"context"
	"fmt"
	"log/slog"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/coordinator/repair/queue"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/ranking"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/replication/kv"
)

// DefaultQueueCapacity is 25 seconds of work for a whole cluster that repairs 10,000
// segments a second, in one shard. An entry takes about 105 bytes.
const DefaultQueueCapacity = 1 << 18

// maxQueuedSegments bounds the queues of all shards together.
const maxQueuedSegments = 1 << 23

// Config holds the dependencies of a Checker.
type Config struct {
	Groups    replication.Groups
	Fleet     fleet.Source
	Observers []Observer
	// ReadReplica is replication.Host.ReadAppliedReplica. If it is nil, only leaders scan.
	ReadReplica func(ids.GroupID, func(kv.Reader) error) error
	// QueueCapacity bounds the queue of one shard. 0 is DefaultQueueCapacity, or the
	// shard's part of maxQueuedSegments if that is less.
	QueueCapacity int
	Logger        *slog.Logger
}

// Checker maintains the Summary and the repair queue of each shard that this
// coordinator leads, and a healthTable for each of its replicas.
type Checker struct {
	config Config
	// terms is indexed by shard, and has nil for a shard with another leader. termStartMutex orders
	// the start of a term and that of a follower's scan.
	terms          []atomic.Pointer[term]
	termStartMutex sync.Mutex
	// tables is indexed by shard.
	tables []atomic.Pointer[healthTable]
	fleet  *fleet.Derived[*fleetState]
	// periodicLock lets one periodic scan run at a time. cores bounds the goroutines of leaders' scans, and
	// leaves a quarter of the cores to requests. passCores does the same for the passes over tables.
	periodicLock, cores, passCores chan struct{}
	// replicaCores bounds the calls of ScanReplicaUsage to about a quarter of the cores.
	replicaCores chan struct{}
}

// New returns a Checker that does nothing until Run.
func New(config Config) *Checker {
	shardCount := config.Groups.GetShardCount()
	if config.QueueCapacity == 0 {
		config.QueueCapacity = min(DefaultQueueCapacity, maxQueuedSegments/shardCount)
	}
	builder := &fleetStateBuilder{getFeatureVersion: config.Groups.GetGroup(ids.ControlGroup).GetFeatureVersion}
	coreCount := max(1, runtime.GOMAXPROCS(0)*3/4)
	checker := &Checker{
		config:       config,
		terms:        make([]atomic.Pointer[term], shardCount),
		tables:       make([]atomic.Pointer[healthTable], shardCount),
		fleet:        fleet.NewDerived(config.Fleet, builder.buildState),
		periodicLock: make(chan struct{}, 1),
		cores:        make(chan struct{}, coreCount),
		passCores:    make(chan struct{}, coreCount),
		replicaCores: make(chan struct{}, max(1, coreCount/3)),
	}
	for shard := range checker.tables {
		checker.tables[shard].Store(newHealthTable())
	}
	return checker
}

// Run scans the replicas of this coordinator until ctx is canceled.
func (checker *Checker) Run(ctx context.Context) error {
	var loops sync.WaitGroup
	loops.Go(func() { checker.fleet.Run(ctx) })
	loops.Go(func() { replication.RunWhileShardLeader(ctx, checker.config.Groups, checker.runTerm) })
	if checker.config.ReadReplica != nil {
		loops.Go(func() { checker.maintainFollowerTables(ctx) })
	}
	poll.RunAtEachTick(ctx, scheduleCheckInterval, checker.fleet.Refresh)
	loops.Wait()
	return nil
}

func (checker *Checker) runTerm(ctx context.Context, shard ids.ShardID) {
	term := newTerm(ctx, checker, shard, checker.config.Groups.GetGroup(shard.Group()))
	checker.termStartMutex.Lock()
	checker.terms[shard].Store(term)
	checker.termStartMutex.Unlock()
	defer checker.terms[shard].Store(nil)
	var ranker sync.WaitGroup
	defer ranker.Wait()
	ranker.Go(func() { term.rankTable(ctx) })
	term.run(ctx)
}

func (checker *Checker) getTable(shard ids.ShardID) *healthTable { return checker.tables[shard].Load() }

// GetAssessor returns the Assessor of a recent fleet view, as fleet.Derived.Get defines it.
func (checker *Checker) GetAssessor() *ranking.Assessor { return checker.fleet.Get().assessor }

// GetShardAssessor is GetAssessor, fitted to the backlog of the last scan of shard. Objects are
// spread evenly over the shards, so that backlog represents those of the others.
func (checker *Checker) GetShardAssessor(shard ids.ShardID) *ranking.Assessor {
	assessor := checker.GetAssessor()
	if shardTerm := checker.terms[shard].Load(); shardTerm != nil {
		if summary := shardTerm.result.Load().summary; summary != nil {
			return assessor.FitBacklog(&summary.Backlog, len(checker.terms))
		}
	}
	return assessor
}

// GetQueue returns the repair queue of shard for the current term. It returns
// *replication.NotLeaderError unless this coordinator leads the shard.
func (checker *Checker) GetQueue(shard ids.ShardID) (*queue.Queue, error) {
	term, err := checker.getTerm(shard)
	if err != nil {
		return nil, err
	}
	return term.queue, nil
}

// Freshness selects the scan that GetSummary returns. The zero value accepts any scan
// of the current term.
type Freshness struct {
	// IsFresh requires a scan that starts after the call.
	IsFresh bool
	// MaxAge, if not 0, requires a scan that started at most this long before the
	// call, unless the last scan took longer than MaxAge / maxAgePerScanDuration. It is raised to the
	// time that one core needs for all shards, so that callers who poll cause no more load than that.
	MaxAge time.Duration
}

// maxAgePerScanDuration limits the scans that MaxAge causes to a tenth of a core per shard.
const maxAgePerScanDuration = 10

// GetSummary returns the last complete scan of shard, and waits for one if necessary.
// It returns *replication.NotLeaderError unless this coordinator leads the shard.
func (checker *Checker) GetSummary(ctx context.Context, shard ids.ShardID, freshness Freshness) (*Summary, error) {
	term, err := checker.getTerm(shard)
	if err != nil {
		return nil, err
	}
	calledAt := time.Now()
	for {
		last := term.result.Load()
		switch summary := last.summary; {
		case last.err != nil && !last.startedAt.Before(calledAt):
			return nil, fmt.Errorf("scan shard %d: %w", shard, last.err)
		case summary == nil:
		case freshness.IsFresh && summary.StartedAt.Before(calledAt):
		case checker.isTooOld(summary, calledAt, freshness.MaxAge):
		default:
			return summary, nil
		}
		term.requestScan(calledAt)
		select {
		case <-last.replaced:
		case <-term.ended:
			return nil, fmt.Errorf("leadership of shard %d ended: %w", shard, rpcerror.ErrUnavailable)
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (checker *Checker) isTooOld(summary *Summary, now time.Time, maxAge time.Duration) bool {
	clusterDuration := summary.Duration * time.Duration(len(checker.terms))
	return now.Sub(summary.StartedAt) > max(maxAge, clusterDuration) && summary.Duration*maxAgePerScanDuration < maxAge
}

func (checker *Checker) getTerm(shard ids.ShardID) (*term, error) {
	group, err := replication.GetShardGroup(checker.config.Groups, uint32(shard))
	if err != nil {
		return nil, err
	}
	if err := group.CheckLeader(); err != nil {
		return nil, err
	}
	if term := checker.terms[shard].Load(); term != nil {
		return term, nil
	}
	return nil, fmt.Errorf("checker of shard %d has not started: %w", shard, rpcerror.ErrUnavailable)
}
