package rebuild

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/transfer"
)

const (
	// probeTimeout is the time without an ended read after which a group defers its jobs in phaseProbing. Waits for the
	// bandwidth limit and the background rate do not count.
	probeTimeout = 5 * time.Second
	// stalledHolderLifetime exceeds the time in which a shard demotes a segment whose attempts fail at once.
	stalledHolderLifetime = 30 * time.Second
	// One group of a worker continues up to maxOverdueProbes probes without the memory of their repairs, so that holders that
	// are only slow still supply their pieces.
	maxOverdueProbes = 64
)

// stalledHolders has the unconfirmed holders of the probes that have timed out. Salvage attempts have the lowest health,
// so those that wait for hung holders would keep the memory and the backlog from every segment that can be rebuilt.
// A probe that shares a holder with a stalled one is therefore deferred at once. It is safe for concurrent use.
type stalledHolders struct {
	mutex     sync.Mutex
	stalledAt map[ids.NodeAlias]time.Time
	// hasOverdueProbes is set while a group has jobGroup.overdueProbeCount.
	hasOverdueProbes atomic.Bool
}

func (stalled *stalledHolders) addHolders(holders []transfer.Holder) {
	stalled.mutex.Lock()
	defer stalled.mutex.Unlock()
	if stalled.stalledAt == nil {
		stalled.stalledAt = map[ids.NodeAlias]time.Time{}
	}
	for _, holder := range holders {
		stalled.stalledAt[holder.Node.Alias] = time.Now()
	}
}

func (stalled *stalledHolders) removeHolders(holders []transfer.Holder) {
	stalled.mutex.Lock()
	defer stalled.mutex.Unlock()
	for _, holder := range holders {
		delete(stalled.stalledAt, holder.Node.Alias)
	}
}

func (stalled *stalledHolders) containsAnyHolder(holders []transfer.Holder) bool {
	stalled.mutex.Lock()
	defer stalled.mutex.Unlock()
	return slices.ContainsFunc(holders, func(holder transfer.Holder) bool {
		stalledAt, found := stalled.stalledAt[holder.Node.Alias]
		return found && time.Since(stalledAt) < stalledHolderLifetime
	})
}

// deferProbe handles a job whose probe is overdue or has a stalled holder. It fails, unless it can be one of the worker's
// overdue probes.
func (group *jobGroup) deferProbe(job *job) {
	isOwner := group.overdueProbeCount > 0
	if !isOwner {
		isOwner = group.worker.stalledHolders.hasOverdueProbes.CompareAndSwap(false, true)
	}
	if !isOwner || group.overdueProbeCount == maxOverdueProbes {
		job.endWithFailure(resultTooFewSources)
		return
	}
	group.overdueProbeCount++
	job.isProbeOverdue = true
}

// endOverdueProbes lets another group have overdue probes.
func (group *jobGroup) endOverdueProbes() {
	if group.overdueProbeCount > 0 {
		group.worker.stalledHolders.hasOverdueProbes.Store(false)
	}
}

func (job *job) hasTimelyProbe() bool { return job.phase == phaseProbing && !job.isProbeOverdue }

// deferStalledProbes defers the jobs that would probe one of the worker's stalledHolders.
func (group *jobGroup) deferStalledProbes(nodes *fleet.Table) {
	worker := group.worker
	for _, job := range group.jobs {
		if !job.hasTimelyProbe() || worker.memory.hasCachedSources(job.segment.ID) {
			continue
		}
		holders, requiredCount := job.listUnconfirmedHolders(nodes)
		if requiredCount > 0 && worker.stalledHolders.containsAnyHolder(holders) {
			group.deferProbe(job)
		}
	}
}

// advanceProbeTimer is called at each flushInterval of readSegments.
func (group *jobGroup) advanceProbeTimer(nodes *fleet.Table) {
	if group.session.pacedCallCount.Load()+group.session.limitedCallCount.Load() == 0 {
		group.idleDuration += flushInterval
	}
	if group.idleDuration < probeTimeout {
		return
	}
	for _, job := range group.jobs {
		if job.hasTimelyProbe() {
			holders, _ := job.listUnconfirmedHolders(nodes)
			group.worker.stalledHolders.addHolders(holders)
			group.deferProbe(job)
		}
	}
}

// handleSuccessfulProbe starts the reads of job, or has readSegments return if the job lacks their memory.
func (group *jobGroup) handleSuccessfulProbe(reader *job, probe *transfer.Read) {
	group.worker.stalledHolders.removeHolders(probe.Holders)
	reader.phase = phaseRebuilding
	if reader.isProbeOverdue {
		group.lacksMemory = true
		return
	}
	group.startReads(group.session, []*job{reader})
}
