package rebuild

import (
	"context"
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/nodeload"
	"github.com/nimbara/nimbara/internal/model/ranking"
)

const (
	// flushInterval bounds the wait of a small segment for the others of its group or lease. A write costs a sync at every
	// target, and a commit a log entry, however few their segments are.
	flushInterval = 200 * time.Millisecond
	// Unless it is urgent, it waits while the background rate delays a read of its group. It then waits for up to
	// maxFlushDelay, unless most of the group has ended with it.
	maxFlushDelay = time.Second
	// A group repeats the reads of at most one in maxRepeatedDivisor of its jobs, which bounds the unreserved memory.
	maxRepeatedDivisor = 8
)

// jobGroup runs jobs of one batch and one class, whose reads share calls, and passes them to the delivery. One goroutine
// uses it.
type jobGroup struct {
	worker *Worker
	// jobs have not been passed to the delivery.
	jobs    []*job
	backlog *backlog
	// backlogPosition is set by accountJobs.
	backlogPosition backlogPosition
	// urgentHealth is the lowest health of jobs, or nonUrgentHealth if none has been urgent.
	urgentHealth int
	// urgentJobs are those that have become urgent in a group that was not. It is nil once isPromoted is set.
	urgentJobs []*job
	// isPromoted is set if all reads are urgent. Otherwise urgentSession repeats those of urgentJobs, so that a few
	// segments do not exempt thousands from the background rate.
	isPromoted bool
	// idleTimer abandons the jobs after lease.commitWindow in which no read has ended.
	idleTimer *time.Timer
	// overdueProbeCount counts the jobs that have had job.isProbeOverdue.
	overdueProbeCount int
	// These are those of the current call of readSegments. idleDuration counts toward probeTimeout.
	idleDuration           time.Duration
	lacksMemory            bool
	memory                 *reservation
	session, urgentSession *pacedSession
	isRepeated             map[*job]bool
}

func newJobGroup(worker *Worker, jobs []*job) *jobGroup {
	group := &jobGroup{
		worker:       worker,
		jobs:         jobs,
		backlog:      &worker.backlogs[jobs[0].class],
		urgentHealth: nonUrgentHealth,
	}
	if jobs[0].class == classUrgent {
		group.isPromoted = true
		for _, job := range jobs {
			group.urgentHealth = min(group.urgentHealth, job.plan.Counts.Health)
		}
	}
	return group
}

// runJobs calls notifyRequested when the group has requested its memory, and notifyStarted when it has requested its
// ranges. It calls each at least once.
func (group *jobGroup) runJobs(notifyRequested, notifyStarted func()) {
	defer notifyStarted()
	defer notifyRequested()
	lease := group.jobs[0].lease
	ctx, cancel := context.WithCancel(lease.batch.ctx)
	defer cancel()
	group.idleTimer = time.AfterFunc(lease.commitWindow, cancel)
	defer group.idleTimer.Stop()
	defer group.endOverdueProbes()
	view, _ := group.worker.Fleet.GetView()
	group.placeJobs()
	group.deferStalledProbes(view.Nodes)
	group.accountJobs()
	group.deliverEndedJobs()
	for len(group.jobs) > 0 {
		lease.batch.hasTransfers.Store(true)
		group.memory = group.worker.memory.requestBytes(group.getMemorySize(), group.urgentHealth)
		notifyRequested()
		err := group.waitForMemory(ctx)
		if err == nil {
			err = group.readSegments(ctx, notifyStarted)
		}
		for _, job := range group.jobs {
			switch {
			case job.phase == phaseEnded:
			case err != nil:
				job.endWithFailure(resultAbandoned)
			default:
				job.discardReads()
			}
		}
		group.deliverEndedJobs()
		group.memory.release()
	}
}

// accountJobs adds the jobs to the counters from which deliverEndedJobs removes them.
func (group *jobGroup) accountJobs() {
	load := ranking.Load{SegmentCount: int64(len(group.jobs))}
	for _, job := range group.jobs {
		job.transferBytes = int64(job.countInputs()+len(job.outputs)) * int64(job.layout.PieceLength)
		load.ByteCount += job.transferBytes
	}
	group.backlogPosition = group.backlog.addWork(load, time.Now())
	group.worker.statistics.jobCount.Add(load.SegmentCount)
}

func (group *jobGroup) getMemorySize() (size int64) {
	for _, job := range group.jobs {
		size += job.getMemorySize()
	}
	return size
}

func (group *jobGroup) isUrgent() bool { return group.urgentHealth != nonUrgentHealth }

// updateHealth gives the group the memory and cores of urgent work if one of its segments is urgent in view.
func (group *jobGroup) updateHealth(view fleet.View) {
	assessor := group.worker.policies.getAssessor(view)
	lowestHealth := ids.TotalPieces
	for _, job := range group.jobs {
		assessment := assessor.AssessSlots(&job.slots, job.flags)
		lowestHealth = min(lowestHealth, assessment.Counts.Health)
		if !group.isPromoted && classifyWork(&assessment) == classUrgent && !slices.Contains(group.urgentJobs, job) {
			group.urgentJobs = append(group.urgentJobs, job)
			// Only the single read of a small repair can be repeated, because the first to arrive ends its job.
			group.isPromoted = job.assessor == nil || job.isLarge() || len(group.urgentJobs) > len(group.jobs)/maxRepeatedDivisor
		}
	}
	if group.isPromoted {
		group.urgentJobs = nil
	}
	if group.isPromoted || len(group.urgentJobs) > 0 {
		group.urgentHealth = lowestHealth
		group.memory.setHealth(lowestHealth)
	}
}

// prioritizeReads applies updateHealth to the sessions.
func (group *jobGroup) prioritizeReads() {
	group.urgentSession.setUrgentHealth(group.urgentHealth)
	if group.isPromoted {
		group.session.setUrgentHealth(group.urgentHealth)
	}
	var repeatedJobs []*job
	for _, job := range group.urgentJobs {
		if !group.isRepeated[job] {
			group.isRepeated[job] = true
			repeatedJobs = append(repeatedJobs, job)
		}
	}
	group.startReads(group.urgentSession, repeatedJobs)
}

func (group *jobGroup) waitForMemory(ctx context.Context) error {
	view, viewChanged := group.worker.Fleet.GetView()
	if planner := group.jobs[0].assessor; planner != nil && planner.GetView().Nodes != view.Nodes {
		group.updateHealth(view)
	}
	for {
		select {
		case <-group.memory.waiter.WatchAdmission():
			return nil
		case <-viewChanged:
			view, viewChanged = group.worker.Fleet.GetView()
			group.updateHealth(view)
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// readSegments returns nil when every job has ended, or the memory is recalled or insufficient. It returns an error
// when ctx ends or the segment of a large job has been deleted.
func (group *jobGroup) readSegments(ctx context.Context, notifyStarted func()) error {
	worker := group.worker
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if first := group.jobs[0]; first.isLarge() {
		worker.goroutines.Go(func() { worker.watchDeletion(ctx, first.segment.ID, cancel) })
	}
	recordTransfer := func() { group.backlog.recordTransfer(time.Now()) }
	group.session = worker.newSession(nodeload.Read, nonUrgentHealth, recordTransfer)
	defer group.session.Close()
	group.urgentSession = worker.newSession(nodeload.Read, nonUrgentHealth, recordTransfer)
	defer group.urgentSession.Close()
	group.isRepeated = map[*job]bool{}
	flushTicker := time.NewTicker(flushInterval)
	defer flushTicker.Stop()
	view, viewChanged := worker.Fleet.GetView()
	group.abandonObsoleteJobs()
	group.deferStalledProbes(view.Nodes)
	group.idleDuration = 0
	group.lacksMemory = false
	cachedJobs := group.takeCachedSources()
	group.prioritizeReads()
	group.startReads(group.session, group.jobs)
	group.session.submittedAt.Store(new(time.Now()))
	notifyStarted()
	group.rebuildJobs(cachedJobs)
	var waitStartedAt time.Time
	initialJobCount := len(group.jobs)
	hasEnded := func(job *job) bool { return job.phase == phaseEnded }
	handleEvents := func(session *pacedSession) {
		if !slices.ContainsFunc(group.jobs, hasEnded) {
			flushTicker.Reset(flushInterval)
			waitStartedAt = time.Now()
		}
		group.backlog.recordRead(group.backlogPosition)
		group.idleTimer.Reset(group.jobs[0].lease.commitWindow)
		group.idleDuration = 0
		group.handleReads(session.TakeEvents().Reads)
	}
	cancelCallsToOfflineNodes := func() {
		group.session.CancelCallsToOfflineNodes(view.Nodes)
		group.urgentSession.CancelCallsToOfflineNodes(view.Nodes)
	}
	for !group.lacksMemory && slices.ContainsFunc(group.jobs, func(job *job) bool { return !hasEnded(job) }) {
		select {
		case <-group.session.Ready():
			handleEvents(group.session)
		case <-group.urgentSession.Ready():
			handleEvents(group.urgentSession)
		case <-viewChanged:
			view, viewChanged = worker.Fleet.GetView()
			// The nodes of an outage are marked offline one by one, after its repair has started.
			cancelCallsToOfflineNodes()
			group.updateHealth(view)
			group.prioritizeReads()
		case <-flushTicker.C:
			cancelCallsToOfflineNodes() // A read asks them again as its last resort.
			group.abandonObsoleteJobs()
			group.advanceProbeTimer(view.Nodes)
			isPaced := group.session.pacedCallCount.Load() > 0
			if isPaced {
				waitStartedAt = time.Now()
			}
			isDue := time.Since(waitStartedAt) >= maxFlushDelay || (!isPaced && 4*group.countEndedJobs() >= 3*initialJobCount)
			if isDue || group.isPromoted {
				group.deliverEndedJobs()
			} else if slices.ContainsFunc(group.urgentJobs, hasEnded) {
				group.deliverJobs(func(job *job) bool { return hasEnded(job) && group.isRepeated[job] })
			}
			group.memory.shrinkTo(group.getMemorySize())
		case <-group.memory.recalled:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func (group *jobGroup) countEndedJobs() (endedCount int) {
	for _, job := range group.jobs {
		if job.phase == phaseEnded {
			endedCount++
		}
	}
	return endedCount
}

// abandonObsoleteJobs ends the jobs that have lost their lease, or that the worker would no longer lease. The pending
// pieces of their batch remain.
func (group *jobGroup) abandonObsoleteJobs() {
	isSuspended := group.worker.isSuspended()
	maxBatchBytes := oversizeFactor * group.worker.getBatchByteLimit()
	for _, job := range group.jobs {
		if job.phase == phaseEnded {
			continue
		}
		if isSuspended || job.isRevoked() || (job.isFirst && job.lease.batch.divisibleBytes > maxBatchBytes) {
			job.endWithFailure(resultAbandoned)
		}
	}
}

func (group *jobGroup) deliverEndedJobs() {
	group.deliverJobs(func(job *job) bool { return job.phase == phaseEnded })
}

// deliverJobs passes on the jobs for which isDelivered holds, all of which have ended. It returns when the delivery
// accounts for their memory.
func (group *jobGroup) deliverJobs(isDelivered func(*job) bool) {
	var endedJobs, runningJobs []*job
	var load ranking.Load
	var usefulBytes int64
	for _, job := range group.jobs {
		if !isDelivered(job) {
			runningJobs = append(runningJobs, job)
			continue
		}
		endedJobs = append(endedJobs, job)
		load.SegmentCount++
		load.ByteCount += job.transferBytes
		if len(job.outputs) > 0 {
			usefulBytes += job.transferBytes
		}
	}
	if len(endedJobs) == 0 {
		return
	}
	group.jobs = runningJobs
	group.urgentJobs = slices.DeleteFunc(group.urgentJobs, isDelivered)
	releaseScatteredTargets(endedJobs)
	group.worker.delivery.acceptJobs(endedJobs)
	group.backlog.removeWork(load, usefulBytes, time.Now())
	group.worker.statistics.jobCount.Add(-load.SegmentCount)
}
