package e2e

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
)

var protectedObjectCount = flag.Int("protection.count", 100_000, "the number of objects of BenchmarkLocksAndLifecycle")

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
		callForEachKey(b, func(key string) error {
			_, err := cluster.Put(ctx, "locked", key, strings.NewReader(""), 0, client.PutOptions{})
			return err
		})
	})
	retention := client.Retention{Mode: client.Compliance, Until: time.Now().AddDate(1, 0, 0)}
	reportRate("extensions/s", func() {
		callForEachKey(b, func(key string) error {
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

func callForEachKey(b *testing.B, call func(key string) error) {
	var calls errgroup.Group
	calls.SetLimit(512)
	for index := range *protectedObjectCount {
		calls.Go(func() error { return call(fmt.Sprint("key-", index)) })
	}
	testcheck.RequireNoError(b, calls.Wait())
}

// reportProbeLatency puts empty objects, which depend only on the coordinators, while run is in progress.
func reportProbeLatency(b *testing.B, cluster *client.Client, phase string, run func()) {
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
	for _, percentile := range []int{50, 99} {
		b.ReportMetric(latencies[len(latencies)*percentile/100].Seconds()*1000, fmt.Sprintf("p%d-%s-ms", percentile, phase))
	}
}
