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
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/replication"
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
	// QueueCapacity bounds the queue of one shard. 0 is DefaultQueueCapacity, or the
	// shard's part of maxQueuedSegments if that is less.
	QueueCapacity int
	Logger        *slog.Logger
}

// Checker maintains the Summary and the repair queue of each shard that this
// coordinator leads.
type Checker struct {
	config Config
	// terms is indexed by shard, and has nil for a shard with another leader.
	terms     []atomic.Pointer[term]
	assessors assessorCache
	// periodicLock lets one periodic scan run at a time. cores bounds all scans, and
	// leaves a quarter of the cores to requests.
	periodicLock, cores chan struct{}
}

// New returns a Checker that does nothing until Run.
func New(config Config) *Checker {
	if config.QueueCapacity == 0 {
		config.QueueCapacity = min(DefaultQueueCapacity, maxQueuedSegments/config.Groups.GetShardCount())
	}
	return &Checker{
		config: config,
		terms:  make([]atomic.Pointer[term], config.Groups.GetShardCount()),
		assessors: assessorCache{
			source: config.Fleet, getFeatureVersion: config.Groups.GetGroup(ids.ControlGroup).GetFeatureVersion,
		},
		periodicLock: make(chan struct{}, 1),
		cores:        make(chan struct{}, max(1, runtime.GOMAXPROCS(0)*3/4)),
	}
}

// Run scans the shards that this coordinator leads until ctx is canceled.
func (checker *Checker) Run(ctx context.Context) error {
	var shards sync.WaitGroup
	shards.Go(func() { replication.RunWhileShardLeader(ctx, checker.config.Groups, checker.runTerm) })
	poll.RunNowAndAtEachTick(ctx, scheduleCheckInterval, func() { checker.assessors.refreshAssessor() })
	shards.Wait()
	return nil
}

func (checker *Checker) runTerm(ctx context.Context, shard ids.ShardID) {
	term := newTerm(ctx, checker, shard, checker.config.Groups.GetGroup(shard.Group()))
	checker.terms[shard].Store(term)
	defer checker.terms[shard].Store(nil)
	term.run(ctx)
}

// GetAssessor returns the Assessor of the current fleet view.
func (checker *Checker) GetAssessor() *ranking.Assessor { return checker.assessors.getAssessor() }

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

// RecordSegmentChange queues segment at once if it needs work. It is the
// OnSegmentChanged hook of the shard state machines.
func (checker *Checker) RecordSegmentChange(segment record.View) {
	shard := segment.GetID().Shard()
	if int(shard) >= len(checker.terms) {
		return
	}
	if term := checker.terms[shard].Load(); term != nil {
		term.queue.RecordDamage(segment.GetID())
		if assessment := checker.GetAssessor().AssessRecord(segment); assessment.Action.IsQueued() {
			term.queue.Offer(NewItem(segment, &assessment))
		}
	}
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
	// call, unless the last scan took longer than MaxAge / maxAgePerScanDuration.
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
		case calledAt.Sub(summary.StartedAt) > freshness.MaxAge && summary.Duration*maxAgePerScanDuration < freshness.MaxAge:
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
