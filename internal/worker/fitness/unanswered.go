package fitness

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/repairpb"
)

// The nodes of an outage fail the jobs of whichever worker has leased their segments. So a job that nodes did not answer
// counts against the worker only if the control leader reaches those nodes.
const (
	maxSampleSize = 8
	// leaderProbeTimeout exceeds the leader's own timeout for the handshakes.
	leaderProbeTimeout = 5 * time.Second
	// For outageMargin after the leader has confirmed an outage, calls from before its end can still time out.
	outageMargin = 30 * time.Second
	// The leader misses an outage that ends before its probe, so the first failures after maxFailureGap without any do
	// not count for minFailureDuration.
	minFailureDuration = 3 * time.Second
	maxFailureGap      = time.Minute
)

// unansweredJobs are those that have not been attributed yet.
type unansweredJobs struct {
	jobCount int
	// sampledAliases has the nodes of a uniform sample of the jobs.
	sampledAliases []uint32
	// attributedAt is the time of the last attribution. None before countedFrom counts against the worker.
	attributedAt, countedFrom time.Time
}

// RecordUnansweredJob counts a job that failed for lack of answers. node is one that did not answer.
func (monitor *Monitor) RecordUnansweredJob(node ids.NodeAlias) {
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	jobs := &monitor.unanswered
	jobs.jobCount++
	if len(jobs.sampledAliases) < maxSampleSize {
		jobs.sampledAliases = append(jobs.sampledAliases, uint32(node))
	} else if index := rand.IntN(jobs.jobCount); index < maxSampleSize {
		jobs.sampledAliases[index] = uint32(node)
	}
}

// attributeUnansweredJobs counts the recorded jobs as failed, or discards them.
func (monitor *Monitor) attributeUnansweredJobs(ctx context.Context, countReachable func(context.Context, []uint32) int) {
	jobs := &monitor.unanswered
	monitor.mutex.Lock()
	jobCount := jobs.jobCount
	aliases := jobs.sampledAliases
	jobs.jobCount = 0
	jobs.sampledAliases = nil
	monitor.mutex.Unlock()
	if jobCount == 0 {
		return
	}
	slices.Sort(aliases)
	aliases = slices.Compact(aliases)
	isOutage := 2*countReachable(ctx, aliases) <= len(aliases)

	now := time.Now()
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	switch {
	case isOutage:
		jobs.countedFrom = now.Add(outageMargin)
	case now.Sub(jobs.attributedAt) > maxFailureGap:
		jobs.countedFrom = now.Add(minFailureDuration)
	case !now.Before(jobs.countedFrom):
		monitor.failedJobs += float64(jobCount)
	}
	jobs.attributedAt = now
}

// countReachableByLeader returns 0 if the leader does not answer.
func (monitor *Monitor) countReachableByLeader(ctx context.Context, aliases []uint32) int {
	ctx, cancel := context.WithTimeout(ctx, leaderProbeTimeout)
	defer cancel()
	response, err := router.CallMethod(ctx, monitor.config.Coordinators, ids.ControlGroup,
		repairpb.NewWorkerServiceClient, repairpb.WorkerServiceClient.ProbeNodes, &repairpb.ProbeNodesRequest{Aliases: aliases})
	if err != nil {
		monitor.config.Logger.Debug("the control leader cannot probe nodes", "error", err)
	}
	return len(response.GetReachableAliases())
}
