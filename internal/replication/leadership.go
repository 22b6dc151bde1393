package replication

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/replication/kv"
)

// ConfirmLeadership returns nil once a quorum has confirmed that the local replica leads group.
// Its state machine then has every command that was acknowledged before the call.
func ConfirmLeadership(ctx context.Context, group Group) error {
	return group.Read(ctx, func(kv.Reader, clustertime.Time) error { return nil })
}

// Leadership publishes the terms in which a replica leads, for implementations
// of Group. It is safe for concurrent use.
type Leadership struct {
	isLeader atomic.Bool

	mutex sync.Mutex
	// changed is closed and replaced whenever a term begins or ends.
	changed chan struct{}
}

// NewLeadership returns the state of a replica that does not lead.
func NewLeadership() *Leadership { return &Leadership{changed: make(chan struct{})} }

// BeginTerm ends the current term, if any, and begins a new one.
func (l *Leadership) BeginTerm() { l.setLeader(true) }

// EndTerm ends the current term, if any.
func (l *Leadership) EndTerm() { l.setLeader(false) }

// IsLeader reports whether a term is in progress.
func (l *Leadership) IsLeader() bool { return l.isLeader.Load() }

func (l *Leadership) setLeader(isLeader bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isLeader.Store(isLeader)
	close(l.changed)
	l.changed = make(chan struct{})
}

// RunWhileLeader implements Group.RunWhileLeader.
func (l *Leadership) RunWhileLeader(ctx context.Context, task func(leaderContext context.Context)) {
	for ctx.Err() == nil {
		l.mutex.Lock()
		isLeader, changed := l.isLeader.Load(), l.changed
		l.mutex.Unlock()

		termContext, cancel := context.WithCancel(ctx)
		var watcher sync.WaitGroup
		watcher.Go(func() {
			defer cancel()
			select {
			case <-changed:
			case <-ctx.Done():
			}
		})
		if isLeader {
			task(termContext)
		}
		watcher.Wait()
	}
}
