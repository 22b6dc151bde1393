package simulation

import (
	"cmp"
	"math/rand/v2"
	"time"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/replication/consensus"
	"github.com/nimbara/nimbara/internal/replication/kv"
)

// process is one run of a member. It implements consensus.Environment.
type process struct {
	simulation  *simulation
	member      *member
	startNumber int
	startTime   time.Duration
	node        *consensus.Node

	newestStartNumbers map[*member]int
	// stores, stateMachines, views and epochs are indexed by group.
	stores        []store
	stateMachines []replication.StateMachine
	views         []consensus.View
	epochs        []uint64

	queuedWrites, syncingWrites []consensus.LogWrite
	diskStalledUntil            time.Duration
	// A paused process loses its ticks and defers everything else.
	isPaused bool
	deferred []func()
}

func (m *member) start() {
	if m.process != nil || m.isExcluded {
		return
	}
	s, groupCount := m.simulation, len(m.disk.stores)
	m.startCount++
	p := &process{
		simulation: s, member: m, startNumber: m.startCount, startTime: s.now, newestStartNumbers: map[*member]int{},
		views: make([]consensus.View, groupCount),
	}
	m.process = p
	for group := range ids.GroupID(groupCount) {
		p.stores = append(p.stores, m.disk.stores[group].clone())
		p.stateMachines = append(p.stateMachines, s.config.Workload.NewStateMachine(group))
		p.epochs = append(p.epochs, m.disk.getEpoch(group))
		p.loadStateMachine(group)
	}
	p.node = consensus.NewNode(consensus.Config{
		Name:             m.name,
		Seeds:            m.seeds,
		Replicas:         m.disk.loadReplicas(),
		FeatureVersion:   cmp.Or(m.featureVersion, s.getFeatureVersion()),
		RetainedLogBytes: s.parameters.retainedLogBytes,
		Random:           rand.New(rand.NewPCG(s.random.Uint64(), 0)),
		Environment:      p,
		Logger:           s.logger.With("node", m.name),
	})
	if s.config.AfterStart != nil {
		s.config.AfterStart(p.node)
	}
	p.node.Flush()
	s.schedule(time.Duration(s.random.Int64N(int64(consensus.TickInterval))), p.tick)
	p.scheduleFlush()
}

// run calls action on behalf of the process, unless it has crashed.
func (p *process) run(action func()) {
	switch {
	case p.member.process != p:
	case p.isPaused:
		p.deferred = append(p.deferred, action)
	default:
		action()
		p.node.Flush()
	}
}

func (p *process) schedule(delay time.Duration, action func()) {
	p.simulation.schedule(delay, func() { p.run(action) })
}

// resume runs the deferred actions in random order, as goroutines would.
func (p *process) resume() {
	deferred := p.deferred
	p.isPaused = false
	p.deferred = nil
	for _, action := range deferred {
		p.schedule(p.simulation.drawDelay(time.Millisecond), action)
	}
}

func (p *process) tick() {
	if p.member.process != p {
		return
	}
	if !p.isPaused {
		p.node.SetReplacementTimeout(p.getReplacementTimeout())
		p.node.RecordSchedulingDelay(p.member.degradation.schedulingDelay)
		p.run(p.node.Tick)
	}
	p.simulation.schedule(consensus.TickInterval, p.tick)
}

func (p *process) GetElapsed() time.Duration { return p.simulation.now - p.startTime }

func (p *process) Publish(group ids.GroupID, view consensus.View) {
	if view.LeaderTerm != 0 && view.LeaderTerm != p.views[group].LeaderTerm {
		p.simulation.report["leader_terms"]++
		p.simulation.recordLeader(p.getHistory(group), view.LeaderTerm, p.member.name)
	}
	p.views[group] = view
}

// getHistory returns the history that the replica of group follows.
func (p *process) getHistory(group ids.GroupID) *history {
	return p.simulation.allHistories[historyID{group, p.epochs[group]}]
}

// WriteLog recognizes an override by the write that changes the epoch and also has entries.
func (p *process) WriteLog(write consensus.LogWrite) {
	if write.Header.Epoch != p.epochs[write.Group] && len(write.Entries) > 0 {
		p.forkHistory(write.Group, write.Header.Epoch)
	}
	p.epochs[write.Group] = write.Header.Epoch
	p.queuedWrites = append(p.queuedWrites, write)
	p.startSync()
}

func (p *process) startSync() {
	if p.syncingWrites != nil || p.queuedWrites == nil {
		return
	}
	s := p.simulation
	p.syncingWrites = p.queuedWrites
	p.queuedWrites = nil
	faultDelay := max(p.member.degradation.syncDelay, p.diskStalledUntil-s.now)
	p.schedule(faultDelay+s.drawDelay(s.parameters.syncLatency), func() {
		writes := p.syncingWrites
		p.member.disk.writeLog(writes)
		for _, write := range writes {
			p.node.FinishLogWrite(write.Group)
		}
		p.syncingWrites = nil
		p.startSync()
	})
}

func (p *process) scheduleFlush() {
	p.schedule(p.simulation.drawDelay(p.simulation.parameters.flushInterval), func() {
		p.flushStores()
		for group, flushed := range p.stores {
			p.schedule(p.simulation.drawDelay(p.simulation.parameters.syncLatency), func() {
				p.node.RecordFlush(ids.GroupID(group), flushed.replicaID, flushed.state.GetIndex())
			})
		}
		p.scheduleFlush()
	})
}

func (p *process) flushStores() {
	for group, current := range p.stores {
		p.member.disk.stores[group] = current.clone()
	}
}

// Apply separates the effect of task from its report to the node.
func (p *process) Apply(task consensus.ApplyTask) {
	s := p.simulation
	var faultDelay time.Duration
	if task.Group != ids.ControlGroup {
		faultDelay = time.Duration(max(len(task.Entries), 1)) * p.member.degradation.shardApplyDelay
	}
	p.schedule(faultDelay+s.drawDelay(s.parameters.applyLatency), func() {
		result := p.executeTask(task)
		p.schedule(s.drawDelay(s.parameters.applyLatency/4), func() { p.node.FinishApply(task.Group, result) })
	})
}

func (p *process) executeTask(task consensus.ApplyTask) (result consensus.ApplyResult) {
	s, current := p.simulation, &p.stores[task.Group]
	if install := task.Install; install != nil {
		rows, _ := install.Rows.(*kv.Memory)
		if install.ReplicaID == 0 {
			s.report["replicas_deleted"]++
		} else if s.report["snapshots_installed"]++; install.ReplicaID != current.replicaID {
			s.report["replicas_created"]++
		}
		*current = store{
			replicaID: install.ReplicaID,
			state:     install.State,
			tombstone: install.Tombstone,
			rows:      rows,
		}.clone()
		p.flushStores()
		p.loadStateMachine(task.Group)
		return result
	}
	history := p.getHistory(task.Group)
	history.recordEntries(p.member.name, task.Entries, startTime.Add(s.now))
	result = applyEntries(p.stateMachines[task.Group], current.rows, current.state, task.Entries)
	current.state = result.State
	current.history = history
	if s.random.IntN(16) == 0 {
		history.checkStore(p.member.name, *current)
	}
	return result
}

func (p *process) loadStateMachine(group ids.GroupID) {
	if err := p.stateMachines[group].Load(p.stores[group].rows); err != nil {
		failf("load group %s on %s: %w", group, p.member.name, err)
	}
}
