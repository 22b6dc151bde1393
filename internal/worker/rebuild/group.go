package rebuild

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nimbara/nimbara/internal/model/bandwidth"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/ranking"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
	"github.com/nimbara/nimbara/internal/rpc/transfer"
)

const (
	// flushInterval bounds the wait of a small job for the others of its group. A write costs a sync
	// at every target, and a commit a log entry, however few their jobs are.
	flushInterval = 200 * time.Millisecond
	// partialCommitInterval bounds the time for which a slow target delays the other pieces of its segment.
	partialCommitInterval = time.Second
)

// jobGroup runs jobs of one class in one transfer session. Only promoteIfUrgent, isUrgent and urgentHealth
// may be used concurrently with runJobs.
type jobGroup struct {
	worker  *Worker
	batch   *batch
	ctx     context.Context
	jobs    []*job
	session *transfer.Session
	backlog *backlog
	// backlogPosition is set by accountJobs.
	backlogPosition backlogPosition
	// urgentHealth is the argument of the last call of promoteJobs, and nonUrgentHealth before the first.
	urgentHealth atomic.Int64
	// progress describes the unfinished jobs at the last call of publishProgress. It is nil before the first.
	progress atomic.Pointer[[]jobProgress]
	// lastAssessor and lastProgress are those of the last call of promoteIfUrgent.
	lastAssessor *ranking.Assessor
	lastProgress *[]jobProgress
	targets      targetSubset
	// watchers are the goroutines of runTransfers, which ends watcherContext and waits for them.
	watchers       sync.WaitGroup
	watcherContext context.Context

	memory *reservation
	// memorySize is the memory that the jobs need from now on.
	memorySize int64
	// readingCount counts the jobs before phaseWriting, and unfinishedCount those before phaseFinished.
	readingCount, unfinishedCount int
	// writableJobs have unsent outputs.
	writableJobs map[*job]struct{}
	// finishedJobs have not been committed.
	finishedJobs []*job
	// lastCommits has a channel for the last commit of each lease, which is closed at its end.
	lastCommits map[*lease]chan struct{}
}

// jobProgress is an immutable copy of the state from which the priority of a job follows.
type jobProgress struct {
	slots    record.Slots
	flags    record.Flags
	isRepair bool
}

func newJobGroup(batch *batch, jobs []*job) *jobGroup {
	worker := batch.worker
	group := &jobGroup{
		worker:          worker,
		batch:           batch,
		ctx:             batch.ctx,
		jobs:            jobs,
		backlog:         &worker.backlogs[jobs[0].class],
		targets:         targetSubset{seed: rand.Uint64()},
		memory:          worker.memory.newReservation(),
		readingCount:    len(jobs),
		unfinishedCount: len(jobs),
		writableJobs:    map[*job]struct{}{},
		lastCommits:     map[*lease]chan struct{}{},
	}
	group.urgentHealth.Store(nonUrgentHealth)
	group.session = worker.Transfers.NewSession(transfer.SessionConfig{
		Priority:    piecerpc.Background,
		MaxCallSize: int(bandwidth.GetLeaseSize(worker.getBandwidthLimit())),
		Admit: func(ctx context.Context, byteCount int64) error {
			err := worker.pacer.WaitForLease(ctx, byteCount, group.isUrgent)
			group.backlog.recordTransfer(time.Now())
			return err
		},
	})
	if jobs[0].class == classUrgent {
		lowestHealth := ids.TotalPieces
		for _, job := range jobs {
			lowestHealth = min(lowestHealth, job.plan.Counts.Health)
		}
		group.promoteJobs(lowestHealth)
	}
	return group
}

func (group *jobGroup) isUrgent() bool { return group.urgentHealth.Load() != nonUrgentHealth }

func (group *jobGroup) promoteJobs(lowestHealth int) {
	group.urgentHealth.Store(int64(lowestHealth))
	group.session.Promote(lowestHealth)
	group.memory.setHealth(lowestHealth)
}

// promoteIfUrgent gives the group the memory, cores and link share of urgent work if one of its
// unfinished segments is now urgent. Their lowest health, including the stored pieces, orders it among the urgent groups.
func (group *jobGroup) promoteIfUrgent(assessor *ranking.Assessor) {
	progress := group.progress.Load()
	if assessor == group.lastAssessor && progress == group.lastProgress {
		return
	}
	group.lastAssessor = assessor
	group.lastProgress = progress
	isUrgent := group.isUrgent()
	lowestHealth := ids.TotalPieces
	addAssessment := func(assessment ranking.Assessment) {
		isUrgent = isUrgent || classifyWork(&assessment) == classUrgent
		lowestHealth = min(lowestHealth, assessment.Counts.Health)
	}
	if progress == nil {
		for _, job := range group.jobs {
			addAssessment(assessor.AssessRecord(job.record))
		}
	} else {
		for index := range *progress {
			job := &(*progress)[index]
			assessment := assessor.AssessSlots(&job.slots, job.flags)
			addAssessment(assessment)
			// A running repair is also urgent if too few holders or targets remain to start another.
			isUrgent = isUrgent || (job.isRepair && assessment.Priority == ranking.PriorityUrgent)
		}
	}
	if isUrgent {
		group.promoteJobs(lowestHealth)
	}
}

// publishProgress passes the state of the unfinished jobs to promoteIfUrgent.
func (group *jobGroup) publishProgress() {
	progress := make([]jobProgress, 0, group.unfinishedCount)
	for _, job := range group.jobs {
		if job.phase != phaseFinished {
			progress = append(progress, jobProgress{
				slots:    job.getCurrentSlots(),
				flags:    job.record.GetFlags(),
				isRepair: job.plan.Action == ranking.ActionRepair,
			})
		}
	}
	group.progress.Store(&progress)
}

// runJobs calls notifyRequested once the group has requested its memory, and notifyStarted once it no longer waits for
// it. It returns the jobs that continue with their fallback.
func (group *jobGroup) runJobs(notifyRequested, notifyStarted func()) (fallbacks []*job) {
	worker := group.worker
	worker.groups.addMember(group)
	defer worker.groups.removeMember(group)

	group.placeJobs()
	group.accountJobs()
	group.advanceJobs(group.jobs)
	if group.unfinishedCount > 0 {
		group.batch.hasTransfers.Store(true)
	}
	group.memory.requestBytes(group.memorySize)
	notifyRequested()
	err := group.memory.waitForGrant(group.ctx)
	notifyStarted()
	if err == nil {
		group.runTransfers()
	}
	group.closeSession()
	if group.ctx.Err() != nil {
		return nil
	}
	group.finishCommits()
	for _, job := range group.jobs {
		if job.hasFallback() && !job.isRevoked() {
			job.switchToFallback()
			fallbacks = append(fallbacks, job)
		}
	}
	return fallbacks
}

// accountJobs adds the jobs to the counters from which advanceJobs removes them.
func (group *jobGroup) accountJobs() {
	load := ranking.Load{SegmentCount: int64(len(group.jobs))}
	for _, job := range group.jobs {
		job.transferBytes = int64(job.countInputs()+len(job.outputs)) * int64(job.layout.PieceLength)
		load.ByteCount += job.transferBytes
	}
	group.backlogPosition = group.backlog.addWork(load, time.Now())
	group.worker.statistics.readingJobCount.Add(load.SegmentCount)
}

// runTransfers returns when every job has finished, the batch is canceled, or the segment of a
// large job has been deleted.
func (group *jobGroup) runTransfers() {
	ctx, cancel := context.WithCancel(group.ctx)
	group.watcherContext = ctx
	defer group.watchers.Wait()
	defer cancel()
	if first := group.jobs[0]; first.isLarge() {
		group.watchers.Go(func() { group.worker.watchDeletion(ctx, first.segment.ID, cancel) })
	}
	flushTicker := time.NewTicker(flushInterval)
	defer flushTicker.Stop()
	commitTicker := time.NewTicker(partialCommitInterval)
	defer commitTicker.Stop()
	view, viewChanged := group.worker.Fleet.GetView()
	group.abandonRevokedJobs()
	group.startReads(group.jobs)
	for group.unfinishedCount > 0 {
		select {
		case <-group.session.Ready():
			if len(group.writableJobs)+len(group.finishedJobs) == 0 {
				flushTicker.Reset(flushInterval)
			}
			events := group.session.TakeEvents()
			if len(events.Reads) > 0 {
				group.backlog.recordRead(group.backlogPosition)
			}
			group.advanceJobs(group.handleReads(events.Reads))
			group.advanceJobs(group.handleWrites(events.Writes, events.Stragglers))
			if group.readingCount == 0 {
				group.startWrites()
			}
		case <-viewChanged:
			view, viewChanged = group.worker.Fleet.GetView()
			// The nodes of an outage are marked offline one by one, after its repair has started.
			group.session.CancelCallsToOfflineNodes(view.Nodes)
		case <-flushTicker.C:
			group.session.CancelCallsToOfflineNodes(view.Nodes) // A read asks them again as its last resort.
			group.abandonRevokedJobs()
			group.startWrites()
			group.commitJobs(false)
		case <-commitTicker.C:
			group.startCommits(group.releaseDelayedJobs(time.Now()))
			group.commitJobs(true)
			group.publishProgress()
		case <-ctx.Done():
			return
		}
	}
}

// advanceJobs updates the phases of jobs, whose outputs have changed, and frees their resources.
func (group *jobGroup) advanceJobs(jobs []*job) {
	statistics := &group.worker.statistics
	var finished []*job
	for _, job := range jobs {
		if job.phase < phaseWriting && job.countOutputs(outputReading) == 0 {
			job.phase = phaseWriting
			job.writingSince = time.Now()
			group.readingCount--
			statistics.readingJobCount.Add(-1)
			statistics.writingJobCount.Add(1)
		}
		if job.countOutputs(outputUnsent) > 0 {
			group.writableJobs[job] = struct{}{}
		} else if job.phase == phaseWriting && job.countOutputs(outputSent) == 0 {
			job.phase = phaseFinished
			finished = append(finished, job)
		}
		memorySize := job.getMemorySize()
		group.memorySize += memorySize - job.accountedMemory
		if job.isPreemptible {
			group.worker.stragglerMemory.Add(memorySize - job.accountedMemory)
		}
		job.accountedMemory = memorySize
	}
	group.memory.shrinkTo(group.memorySize)
	if len(finished) > 0 {
		group.recordFinishedJobs(finished)
	}
}

func (group *jobGroup) recordFinishedJobs(finished []*job) {
	group.unfinishedCount -= len(finished)
	group.finishedJobs = append(group.finishedJobs, finished...)
	var load ranking.Load
	var usefulBytes int64
	var results jobResultCounts
	for _, job := range finished {
		hasStoredPiece := job.countOutputs(outputStored) > 0
		if hasStoredPiece {
			results[resultStored]++
		} else {
			results[job.failure]++
		}
		if job.isReleased {
			continue
		}
		load.SegmentCount++
		load.ByteCount += job.transferBytes
		if hasStoredPiece {
			usefulBytes += job.transferBytes
		}
	}
	group.backlog.removeWork(load, usefulBytes, time.Now())
	group.worker.statistics.writingJobCount.Add(-int64(len(finished)))
	group.worker.statistics.addResults(results)
	if finished[0].class == classMove {
		results[resultUnanswered] = 0 // A copy depends on one node, so its failure says nothing about the worker.
	}
	group.worker.Fitness.RecordJobs(results[resultStored], results[resultUnanswered])
}

// closeSession cancels the remaining transfers, ends every job and frees all memory.
func (group *jobGroup) closeSession() {
	group.session.Close()
	for _, job := range group.jobs {
		for output := range job.allOutputs {
			output.releaseBlocks()
			if !output.hasEnded() {
				output.state = outputFailed
			}
		}
	}
	group.advanceJobs(group.jobs)
}
