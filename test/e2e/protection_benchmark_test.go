package e2e

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/lab/measure"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
	"github.com/nimbara/nimbara/internal/rpc/transfer"
)

var (
	protectedObjectCount = flag.Int("protection.count", 100_000, "the number of objects that expire in the benchmarks")
	expiryWindowCount    = flag.Int("protection.windows", 8, "the number of windows of BenchmarkRepairDuringExpiries")
	injuredSegmentCount  = flag.Int("protection.injured", 60_000, "the backlog of BenchmarkRepairDuringExpiries")
)

// BenchmarkLocksAndLifecycle extends the retention of every object of a bucket, and then lets a rule expire them
// while another customer writes.
func BenchmarkLocksAndLifecycle(b *testing.B) {
	shape := devtest.NewShape(42)
	shape.ShardCount = 128
	cluster := devtest.Start(b, shape, map[string]string{"lifecycle.day": "1s"}).Client
	ctx := b.Context()
	lock := &client.ObjectLock{DefaultMode: client.Compliance, DefaultDays: 1}
	for name, options := range map[string]client.BucketOptions{"locked": {ObjectLock: lock}, "probe": {}} {
		_, err := cluster.CreateBucketWithOptions(ctx, name, options)
		testcheck.RequireNoError(b, err)
	}
	reportRate := func(unit string, run func()) {
		startTime := time.Now()
		run()
		b.ReportMetric(float64(*protectedObjectCount)/time.Since(startTime).Seconds(), unit)
	}
	reportRate("puts/s", func() {
		callForEachKey(b, *protectedObjectCount, func(key string) error {
			_, err := cluster.Put(ctx, "locked", key, strings.NewReader(""), 0, client.PutOptions{})
			return err
		})
	})
	retention := client.Retention{Mode: client.Compliance, Until: time.Now().AddDate(1, 0, 0)}
	reportRate("extensions/s", func() {
		callForEachKey(b, *protectedObjectCount, func(key string) error {
			return cluster.SetRetention(ctx, "locked", key, retention, client.RetentionOptions{})
		})
	})

	const idleDuration = 20 * time.Second
	reportProbeLatency(b, cluster, "before", func() { time.Sleep(idleDuration) })
	reportProbeLatency(b, cluster, "during", func() {
		reportRate("expiries/s", func() {
			testcheck.RequireNoError(b, cluster.SetLifecycle(ctx, "locked", []client.LifecycleRule{{ExpirationDays: 1}}))
			waitForExpiry(b, cluster)
		})
	})
	testcheck.RequireNoError(b, cluster.SetLifecycle(ctx, "locked", nil))
	reportProbeLatency(b, cluster, "after", func() { time.Sleep(idleDuration) })
}

// waitForExpiry samples the keys, because a listing that passes the deleted ones would itself load the coordinators.
func waitForExpiry(b *testing.B, cluster *client.Client) {
	const sampleCount = 2000
	for index := 0; index < *protectedObjectCount; {
		_, err := cluster.Head(b.Context(), "locked", fmt.Sprint("key-", index))
		if errors.Is(err, client.ErrObjectNotFound) {
			index += max(1, *protectedObjectCount/sampleCount)
			continue
		}
		testcheck.RequireNoError(b, err)
		time.Sleep(100 * time.Millisecond)
	}
}

func callForEachKey(b *testing.B, keyCount int, call func(key string) error) {
	var calls errgroup.Group
	calls.SetLimit(512)
	for index := range keyCount {
		calls.Go(func() error { return call(fmt.Sprint("key-", index)) })
	}
	testcheck.RequireNoError(b, calls.Wait())
}

func reportProbeLatency(b *testing.B, cluster *client.Client, phase string, run func()) {
	latencies := measureProbeLatency(b, cluster, run)
	for _, percentile := range []int{50, 99} {
		b.ReportMetric(latencies[len(latencies)*percentile/100].Seconds()*1000, fmt.Sprintf("p%d-%s-ms", percentile, phase))
	}
}

// measureProbeLatency puts empty objects, which depend only on the coordinators, while run is in progress. The
// result is sorted.
func measureProbeLatency(b *testing.B, cluster *client.Client, run func()) []time.Duration {
	ctx, cancel := context.WithCancel(b.Context())
	var latencies []time.Duration
	var probe errgroup.Group
	probe.Go(func() error {
		for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
			startTime := time.Now()
			_, err := cluster.Put(b.Context(), "probe", fmt.Sprint(len(latencies)), strings.NewReader(""), 0, client.PutOptions{})
			if err != nil {
				return err
			}
			latencies = append(latencies, time.Since(startTime))
		}
		return nil
	})
	run()
	cancel()
	testcheck.RequireNoError(b, probe.Wait())
	slices.Sort(latencies)
	return latencies
}

// BenchmarkRepairDuringExpiries repairs a backlog while a customer writes, with the lifecycle rules alternately
// paused and running. It logs each window.
func BenchmarkRepairDuringExpiries(b *testing.B) {
	const (
		windowDuration = 3 * time.Second
		// injuredPieceCount is below repair.threshold.
		injuredPieceCount = 45
	)
	shape := devtest.NewShape(91)
	shape.ShardCount = 128
	cluster := devtest.Start(b, shape, map[string]string{
		"lifecycle.day": "1s", "lifecycle.paused": "true", "repair.paused": "true", "node.offline_timeout": "2m",
	})
	ctx := b.Context()
	for _, name := range []string{"expired", "injured", "probe"} {
		_, err := cluster.Client.CreateBucket(ctx, name)
		testcheck.RequireNoError(b, err)
	}
	callForEachKey(b, *protectedObjectCount, func(key string) error {
		_, err := cluster.Client.Put(ctx, "expired", key, strings.NewReader(""), 0, client.PutOptions{})
		return err
	})
	callForEachKey(b, *injuredSegmentCount, func(key string) error {
		_, err := cluster.Client.Put(transfer.WithPieceCount(ctx, injuredPieceCount), "injured", key,
			strings.NewReader(key), int64(len(key)), client.PutOptions{})
		return err
	})
	testcheck.RequireNoError(b, cluster.Client.SetLifecycle(ctx, "expired", []client.LifecycleRule{{ExpirationDays: 1}}))
	testcheck.RequireNoError(b, cluster.Admin.SetSettings(ctx, map[string]string{"repair.paused": "false"}))
	devtest.WaitUntil(b, func(context.Context) error {
		if repairedCount, _ := readWorkCounters(b, cluster); repairedCount == 0 {
			return errors.New("no segment has been repaired")
		}
		return nil
	})
	meter := measure.NewCPUMeter(cluster)
	for index := range *expiryWindowCount {
		isPaused := index%2 == 0
		testcheck.RequireNoError(b, cluster.Admin.SetSettings(ctx, map[string]string{"lifecycle.paused": fmt.Sprint(isPaused)}))
		time.Sleep(time.Second) // The rules are checked once a second.
		repairedBefore, expiredBefore := readWorkCounters(b, cluster)
		cpuBefore, err := meter.Read()
		testcheck.RequireNoError(b, err)
		startTime := time.Now()
		latencies := measureProbeLatency(b, cluster.Client, func() { time.Sleep(windowDuration) })
		repaired, expired := readWorkCounters(b, cluster)
		seconds := time.Since(startTime).Seconds()
		cpuAfter, err := meter.Read()
		testcheck.RequireNoError(b, err)
		b.Logf("rules paused: %t, expiries/s: %.0f, repairs/s: %.0f (%.0f in total), p50: %s, p99: %s, CPU: %v", isPaused,
			(expired-expiredBefore)/seconds, (repaired-repairedBefore)/seconds, repaired,
			latencies[len(latencies)/2], latencies[len(latencies)*99/100], cpuAfter.Subtract(cpuBefore, 1))
	}
}

// readWorkCounters sums the metrics of the workers and the coordinators, which starts no scan as a status would.
func readWorkCounters(b *testing.B, cluster *devtest.Cluster) (repairedCount, expiredCount float64) {
	processes, err := cluster.ListProcesses(devcluster.RoleWorker, devcluster.RoleCoordinator)
	testcheck.RequireNoError(b, err)
	totals := map[string]float64{}
	for _, process := range processes {
		page, err := process.FetchPage(b.Context(), "/metrics")
		testcheck.RequireNoError(b, err)
		for line := range strings.Lines(page) {
			name, text, _ := strings.Cut(strings.TrimSpace(line), " ")
			value, _ := strconv.ParseFloat(text, 64) // A comment counts as 0.
			totals[name] += value
		}
	}
	return totals[`nimbara_worker_jobs_total{result="stored"}`], totals["nimbara_lifecycle_expired_total"]
}
