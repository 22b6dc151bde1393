package replication

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication/consensus"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/internal/replication/storage"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

// maxStaleness is the age of the local state up to which CheckCurrent succeeds. It
// exceeds a failover, so that followers keep answering during an election.
const maxStaleness = 5 * time.Second

// hostedGroup implements Group.
type hostedGroup struct {
	host         *Host
	id           ids.GroupID
	store        *storage.GroupStore
	stateMachine StateMachine
	// applyBatches receives the batches that start with a task of this group.
	applyBatches chan []consensus.ApplyTask
	leadership   *Leadership
	view         atomic.Pointer[consensus.View]
	appliedState atomic.Pointer[pb.AppliedState]
	// termStart is the argument of a ProposalCheck. Only the holder of the node uses it.
	termStart clustertime.Time
	// requestCount counts the reads and writes, without background work, since the last tick. Leaders are balanced by it.
	requestCount atomic.Int64
	// proposalPermits lets a backup delay the proposals. Each holds one permit until it returns.
	proposalPermits *semaphore.Weighted
	// changeCount increases after each change of the store's rows, before the reads that wait for it return.
	changeCount atomic.Uint64
	// applyMutex is held while the memory of stateMachine may be ahead of store.
	applyMutex sync.Mutex

	readMutex sync.Mutex
	// openRead is shared by the reads that arrive before it is passed to the node.
	openRead *future
}

// future is the outcome of a request to the node.
type future struct {
	done   chan struct{}
	result any
	err    error
}

func newFuture() *future { return &future{done: make(chan struct{})} }

func (f *future) complete(result any, err error) {
	f.result = result
	f.err = err
	close(f.done)
}

func newHostedGroup(host *Host, id ids.GroupID) *hostedGroup {
	group := &hostedGroup{
		host: host, id: id, store: host.disk.state.GetGroup(id), stateMachine: host.config.NewStateMachine(id),
		applyBatches: make(chan []consensus.ApplyTask, 1), leadership: NewLeadership(),
		proposalPermits: semaphore.NewWeighted(proposalPermitCount),
	}
	group.view.Store(&consensus.View{})
	return group
}

func (g *hostedGroup) publish(view consensus.View) {
	if view.LeaderTerm != 0 && view.LeaderTerm != g.view.Load().LeaderTerm {
		g.termStart = g.GetTime()
	}
	switch previous := g.view.Swap(&view); view.LeaderTerm {
	case previous.LeaderTerm:
	case 0:
		g.leadership.EndTerm()
	default:
		g.leadership.BeginTerm()
	}
}

func (g *hostedGroup) newNotLeaderError() error {
	return &NotLeaderError{Group: g.id, Leader: g.view.Load().Leader}
}

// awaitFuture returns stopError if the host stops first.
func (g *hostedGroup) awaitFuture(ctx context.Context, pending *future, stopError error) (any, error) {
	err := stopError
	select {
	case <-pending.done:
		if err = pending.err; err == nil {
			return pending.result, nil
		}
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-g.host.stopped:
	}
	if errors.Is(err, consensus.ErrNotLeader) {
		return nil, g.newNotLeaderError()
	}
	return nil, err
}

func (g *hostedGroup) checkRequest(ctx context.Context) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	if ctx.Value(backgroundWorkKey{}) == nil {
		g.requestCount.Add(1)
	}
	return g.CheckLeader()
}

// submitWrite passes a request that appends to the log to the node, and waits for it.
func (g *hostedGroup) submitWrite(
	ctx context.Context, request func(*consensus.Node, consensus.Completion),
) (any, error) {
	if err := g.checkRequest(ctx); err != nil {
		return nil, err
	}
	pending := newFuture()
	g.host.requests.Push(func(node *consensus.Node) { request(node, pending.complete) })
	return g.awaitFuture(ctx, pending, ErrOutcomeUnknown)
}

func (g *hostedGroup) Propose(ctx context.Context, command []byte) (any, error) {
	if err := CheckCommandSize(command); err != nil {
		return nil, err
	}
	if err := g.proposalPermits.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer g.proposalPermits.Release(1)
	proposal := consensus.NewProposal(command)
	check := GetProposalCheck(ctx)
	return g.submitWrite(ctx, func(node *consensus.Node, complete consensus.Completion) {
		if !g.host.delaysProposals {
			g.appendProposal(node, proposal, check, complete)
			return
		}
		g.host.delayedProposals = append(g.host.delayedProposals, func(node *consensus.Node) {
			if err := ctx.Err(); err != nil {
				complete(nil, err)
			} else {
				g.appendProposal(node, proposal, check, complete)
			}
		})
	})
}

func (g *hostedGroup) appendProposal(
	node *consensus.Node, proposal consensus.Proposal, check ProposalCheck, complete consensus.Completion,
) {
	if err := g.CheckLeader(); err != nil { // termStart is that of an earlier term.
		complete(nil, err)
	} else if err := check(g.termStart); err != nil {
		complete(nil, err)
	} else {
		node.Propose(g.id, proposal, complete)
	}
}

func (g *hostedGroup) joinRead() *future {
	g.readMutex.Lock()
	defer g.readMutex.Unlock()
	if g.openRead == nil {
		pending := newFuture()
		g.openRead = pending
		g.host.requests.Push(func(node *consensus.Node) {
			g.readMutex.Lock()
			g.openRead = nil
			g.readMutex.Unlock()
			node.Read(g.id, pending.complete)
		})
	}
	return g.openRead
}

func (g *hostedGroup) openView(ctx context.Context) (*storage.View, error) {
	if err := g.confirmRead(ctx); err != nil {
		return nil, err
	}
	view := g.store.OpenView()
	if view.Record.State == nil { // The replica was removed after the read was confirmed.
		return nil, errors.Join(g.newNotLeaderError(), view.Close())
	}
	return view, nil
}

func (g *hostedGroup) Read(ctx context.Context, visit func(kv.Reader, clustertime.Time) error) error {
	view, err := g.openView(ctx)
	if err != nil {
		return err
	}
	defer view.Close()
	return visit(view, view.Time())
}

func (g *hostedGroup) OpenSnapshot(ctx context.Context) (Snapshot, error) {
	view, err := g.openView(ctx)
	if err != nil {
		return nil, err
	}
	return view, nil
}

func (g *hostedGroup) GetFeatureVersion() uint32 {
	return g.appliedState.Load().GetFeatureVersion()
}

func (g *hostedGroup) GetTime() clustertime.Time {
	return clustertime.Time(g.appliedState.Load().GetTime())
}

func (g *hostedGroup) CheckLeader() error {
	if g.view.Load().LeaderTerm == 0 {
		return g.newNotLeaderError()
	}
	return nil
}

func (g *hostedGroup) CheckCurrent() error {
	if view := g.view.Load(); !view.IsCurrent || time.Since(g.host.startTime)-view.CurrentAsOf > maxStaleness {
		return g.newNotLeaderError()
	}
	return nil
}

func (g *hostedGroup) RunWhileLeader(ctx context.Context, task func(context.Context)) {
	g.leadership.RunWhileLeader(MarkBackgroundWork(ctx), task)
}

// GetFeatureVersion returns the feature version that the local replica of group id
// has applied. A command that needs a higher version must not be proposed.
func (h *Host) GetFeatureVersion(id ids.GroupID) uint32 {
	return h.groups[id].GetFeatureVersion()
}
