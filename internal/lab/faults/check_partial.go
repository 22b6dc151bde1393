package faults

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"time"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/lab/faults/schedule"
	"github.com/nimbara/nimbara/internal/lab/faults/trace"
	"github.com/nimbara/nimbara/internal/lab/testbed"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
)

// The checks of a run with partial faults. Those of requests, latency, repair and leadership
// apply from 10 s after a fault begins.
const (
	// CheckPartialRequests requires that no request fails.
	CheckPartialRequests Check = "partial_requests"
	// CheckPartialLatency requires that the p99 is at most twice that before the fault. Other load
	// on the machine can fail this check.
	CheckPartialLatency Check = "partial_latency"
	// CheckPartialRepair requires that repair moves 90% of its cap.
	CheckPartialRepair Check = "partial_repair"
	// CheckPartialAlert requires that an alert names the target within a minute, if one is due.
	CheckPartialAlert Check = "partial_alert"
	// CheckPartialLeadership requires that no group changes its leader twice, and that a coordinator
	// that must be unfit leads nothing.
	CheckPartialLeadership Check = "partial_leadership"
	// CheckPartialReadiness requires that /ready fails on an unfit coordinator and on a gateway without nodes.
	CheckPartialReadiness Check = "partial_readiness"
	// CheckPartialWorker requires that a worker repairs while it cannot reach one coordinator, and afterwards.
	CheckPartialWorker Check = "partial_worker"
	// CheckObjectTime requires that no object has the time of the wrong clock.
	CheckObjectTime Check = "object_time"
)

// The bounds for any one degraded process or link. Those on requests, repair and leadership apply
// from adaptationTimeout after the start of the fault.
const (
	adaptationTimeout = 10 * time.Second
	alertTimeout      = time.Minute
	maxLatencyFactor  = 2
	minRepairRate     = 0.9
	// maxLeaderChanges allows one transfer of a group for balance.
	maxLeaderChanges = 1
	// maxObjectAge exceeds the duration of any run.
	maxObjectAge = 24 * time.Hour
)

// PartialOutcome is what one partial fault did to the cluster.
type PartialOutcome struct {
	Kind                   schedule.Kind `json:"kind"`
	Target                 string        `json:"target"`
	RequestCount           int           `json:"requests"`
	FailedRequestCount     int           `json:"failed_requests"`
	EarlierP99Milliseconds float64       `json:"earlier_p99_ms"`
	P99Milliseconds        float64       `json:"p99_ms"`
	// RepairRate is a fraction of the cap.
	RepairRate   float64 `json:"repair_rate"`
	Alert        string  `json:"alert,omitempty"`
	AlertSeconds float64 `json:"alert_seconds,omitempty"`
	// MaxLeaderChanges is the highest count of any group.
	MaxLeaderChanges int    `json:"max_leader_changes"`
	HasTargetLed     bool   `json:"target_led"`
	UnreadyReason    string `json:"unready_reason,omitempty"`

	// windowStart and windowEnd are the trace.GetTime values between which the bounds apply.
	windowStart, windowEnd time.Duration
}

// checkPartialOutcome sets outcome.RepairRate from repairTransfers, and applies the bounds.
func checkPartialOutcome(report *report, outcome *PartialOutcome, repairTransfers []trace.Event) {
	byteCount := 0.0
	for _, transfer := range repairTransfers {
		if transfer.ArrivedAt >= outcome.windowStart && transfer.ArrivedAt < outcome.windowEnd {
			byteCount += float64(transfer.ByteCount)
		}
	}
	outcome.RepairRate = byteCount / (outcome.windowEnd - outcome.windowStart).Seconds() / repairCap

	expect := func(check Check, holds bool, format string, arguments ...any) {
		report.expect(check, holds, "%s of %s: %s", outcome.Kind, outcome.Target, fmt.Sprintf(format, arguments...))
	}
	fault := partialFaults[outcome.Kind]
	expect(CheckPartialRequests, outcome.RequestCount > 0 && outcome.FailedRequestCount == 0,
		"%d of %d requests failed", outcome.FailedRequestCount, outcome.RequestCount)
	expect(CheckPartialLatency, outcome.P99Milliseconds <= maxLatencyFactor*outcome.EarlierP99Milliseconds,
		"p99 rose from %.0f to %.0f ms", outcome.EarlierP99Milliseconds, outcome.P99Milliseconds)
	expect(CheckPartialRepair, outcome.RepairRate >= minRepairRate,
		"repair reached %.2f of its cap, expected at least %v", outcome.RepairRate, minRepairRate)
	expect(CheckPartialLeadership, outcome.MaxLeaderChanges <= maxLeaderChanges,
		"a group changed its leader %d times", outcome.MaxLeaderChanges)
	if fault.demotesTarget {
		expect(CheckPartialLeadership, !outcome.HasTargetLed, "it led a group after %s", adaptationTimeout)
	}
	if fault.alertPattern != "" {
		expect(CheckPartialAlert, outcome.Alert != "",
			"no alert %q named it within %s", fault.alertPattern, alertTimeout)
	}
	if fault.makesTargetUnready {
		expect(CheckPartialReadiness, outcome.UnreadyReason != "", "it reports that it is ready")
	}
}

var storedJobsPattern = regexp.MustCompile(`nimbara_worker_jobs_total\{result="stored"\} (\S+)`)

// checkFirstWorkerRepairs waits until that worker has stored another segment.
func (r *run) checkFirstWorkerRepairs(ctx context.Context, period string) {
	ctx, cancel := context.WithTimeout(ctx, r.options.HealTimeout)
	defer cancel()
	name := r.listNames(devcluster.RoleWorker)[0]
	firstCount := ""
	err := poll.WaitUntil(ctx, pollInterval, func() error {
		page, err := r.environment.processes[name].FetchPage(ctx, "/metrics")
		match := storedJobsPattern.FindStringSubmatch(page)
		if match == nil {
			return errors.Join(err, errors.New("its metrics lack the stored jobs"))
		}
		firstCount = cmp.Or(firstCount, match[1])
		if match[1] == firstCount {
			return errors.Join(fmt.Errorf("it has stored %s segments, as before", firstCount), r.refillBacklog(ctx))
		}
		return nil
	})
	r.report.expect(CheckPartialWorker, err == nil, "%s repaired nothing %s: %v", name, period, err)
}

// checkFirstWorkerReachesAllShards covers the shards of the fault's target, without which that worker still stores segments.
func (r *run) checkFirstWorkerReachesAllShards(ctx context.Context, kind schedule.Kind) {
	ctx, cancel := context.WithTimeout(ctx, r.options.HealTimeout)
	defer cancel()
	name := r.listNames(devcluster.RoleWorker)[0]
	err := poll.WaitUntil(ctx, pollInterval, func() error {
		page, err := r.environment.processes[name].FetchPage(ctx, "/metrics")
		if !strings.Contains(page, "\nnimbara_worker_unreachable_shards 0\n") {
			return errors.Join(err, errors.New("nimbara_worker_unreachable_shards is not 0"))
		}
		return nil
	})
	r.report.expect(CheckPartialWorker, err == nil, "%s cannot reach every shard after %s: %v", name, kind, err)
}

// checkModificationTimes covers the probes' objects, which are in every shard.
func (r *run) checkModificationTimes(ctx context.Context) {
	for page, err := range r.Client.ListPages(ctx, testbed.Bucket, client.ListOptions{Prefix: "probe/"}) {
		if err != nil {
			r.report.expect(CheckPartialRequests, false, "the listing of the probes failed: %v", err)
			return
		}
		for _, object := range page.Objects {
			r.report.expect(CheckObjectTime, time.Since(object.ModifiedAt).Abs() < maxObjectAge,
				"%s was modified at %s", object.Key, object.ModifiedAt)
		}
	}
}
