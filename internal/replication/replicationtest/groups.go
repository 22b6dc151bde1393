// Package replicationtest provides single-replica, in-memory groups for the unit
// tests of state machines and of the components that use them.
package replicationtest

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/replication/kv"
)

// StartTime is the time of a new group. Only AdvanceTime changes a group's time.
const StartTime = clustertime.Time(1_800_000_000 * time.Second)

// Groups implements replication.Groups.
type Groups struct {
	groups []*Group
}

// NewGroups returns a control group and shardCount shard groups, all leading.
func NewGroups(shardCount int, newStateMachine func(ids.GroupID) replication.StateMachine) *Groups {
	groups := &Groups{}
	for id := range ids.GroupID(shardCount + 1) {
		groups.groups = append(groups.groups, NewGroup(id, newStateMachine(id)))
	}
	return groups
}

// GetGroup implements replication.Groups.
func (g *Groups) GetGroup(id ids.GroupID) replication.Group {
	if int(id) >= len(g.groups) {
		return nil
	}
	return g.groups[id]
}

// GetTestGroup returns group id with its test controls.
func (g *Groups) GetTestGroup(id ids.GroupID) *Group { return g.groups[id] }

// GetShardCount implements replication.Groups.
func (g *Groups) GetShardCount() int { return len(g.groups) - 1 }

// AdvanceTime advances the time of every group by duration.
func (g *Groups) AdvanceTime(duration time.Duration) {
	for _, group := range g.groups {
		group.AdvanceTime(duration)
	}
}

// Group implements replication.Group. It panics if the state machine returns an
// error, as the real host stops the process.
type Group struct {
	id         ids.GroupID
	leadership *replication.Leadership

	// applyMutex serializes the calls of stateMachine and guards index.
	applyMutex   sync.Mutex
	stateMachine replication.StateMachine
	index        uint64

	mutex sync.Mutex
	store *kv.Memory
	// termStart is the argument of a replication.ProposalCheck.
	now, termStart clustertime.Time
}

// NewGroup returns a leading group with an empty store.
func NewGroup(id ids.GroupID, stateMachine replication.StateMachine) *Group {
	group := &Group{id: id, leadership: replication.NewLeadership(), store: kv.NewMemory(), now: StartTime}
	group.Reload(stateMachine)
	group.SetLeader(true)
	return group
}

// Reload replaces the state machine and loads it from the store, as a restart does.
func (g *Group) Reload(stateMachine replication.StateMachine) {
	g.applyMutex.Lock()
	defer g.applyMutex.Unlock()
	g.stateMachine = stateMachine
	if err := stateMachine.Load(g.CloneStore()); err != nil {
		panic(fmt.Sprintf("load group %s: %v", g.id, err))
	}
}

// SetLeader starts or ends a term of leadership.
func (g *Group) SetLeader(isLeader bool) {
	if isLeader {
		g.mutex.Lock()
		g.termStart = g.now
		g.mutex.Unlock()
		g.leadership.BeginTerm()
	} else {
		g.leadership.EndTerm()
	}
}

// AdvanceTime advances the group's time by duration. Like an idle tick of the
// real host, it does not call the state machine.
func (g *Group) AdvanceTime(duration time.Duration) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.now = g.now.Add(duration)
}

// CloneStore returns a copy of the group's store.
func (g *Group) CloneStore() *kv.Memory { return g.openView().Memory }

func (g *Group) openView() view {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return view{Memory: g.store.Clone(), now: g.now}
}

// Propose implements replication.Group.
func (g *Group) Propose(ctx context.Context, command []byte) (any, error) {
	if err := g.checkRequest(ctx); err != nil {
		return nil, err
	}
	if err := replication.CheckCommandSize(command); err != nil {
		return nil, err
	}
	g.applyMutex.Lock()
	defer g.applyMutex.Unlock()
	g.mutex.Lock()
	termStart := g.termStart
	g.mutex.Unlock()
	if err := replication.GetProposalCheck(ctx)(termStart); err != nil {
		return nil, err
	}
	g.index++
	transaction := g.openView()
	result, err := g.stateMachine.Apply(
		transaction.Memory,
		replication.Entry{
			Index:          g.index,
			Time:           transaction.now,
			FeatureVersion: feature.Latest,
			Command:        bytes.Clone(command),
		},
	)
	if err != nil {
		panic(fmt.Sprintf("apply entry %d of group %s: %v", g.index, g.id, err))
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.store = transaction.Memory
	return result, nil
}

// Read implements replication.Group.
func (g *Group) Read(ctx context.Context, visit func(kv.Reader, clustertime.Time) error) error {
	snapshot, err := g.OpenSnapshot(ctx)
	if err != nil {
		return err
	}
	return visit(snapshot, snapshot.Time())
}

// OpenSnapshot implements replication.Group.
func (g *Group) OpenSnapshot(ctx context.Context) (replication.Snapshot, error) {
	if err := g.checkRequest(ctx); err != nil {
		return nil, err
	}
	g.applyMutex.Lock() // An entry in progress has an earlier time than the view.
	defer g.applyMutex.Unlock()
	return g.openView(), nil
}

// GetTime implements replication.Group.
func (g *Group) GetTime() clustertime.Time {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.now
}

// CheckLeader implements replication.Group.
func (g *Group) CheckLeader() error {
	if !g.leadership.IsLeader() {
		return &replication.NotLeaderError{Group: g.id}
	}
	return nil
}

// CheckCurrent implements replication.Group. The only replica is always current.
func (g *Group) CheckCurrent() error { return nil }

// RunWhileLeader implements replication.Group.
func (g *Group) RunWhileLeader(ctx context.Context, task func(context.Context)) {
	g.leadership.RunWhileLeader(ctx, task)
}

func (g *Group) checkRequest(ctx context.Context) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	return g.CheckLeader()
}

type view struct {
	*kv.Memory
	now clustertime.Time
}

func (v view) Time() clustertime.Time { return v.now }
func (v view) Close() error           { return nil }

// GetFeatureVersion implements replication.Group.
func (g *Group) GetFeatureVersion() uint32 { return feature.Latest }

// GetWallTime implements replication.Group.
func (g *Group) GetWallTime() time.Time { return time.Now() }

// GetConfirmedWallTime implements replication.Group.
func (g *Group) GetConfirmedWallTime() time.Time { return g.GetWallTime() }
