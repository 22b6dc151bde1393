package replication_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/replication/kv"
)

const benchmarkShardCount = 16

func readProcessCPU(b *testing.B) time.Duration {
	var usage syscall.Rusage
	testcheck.RequireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// runClients reports closed-loop throughput, latency, and the CPU of all three replicas.
func runClients(
	b *testing.B, cluster *testCluster, clientCount int, request func(context.Context, replication.Group, int64) error,
) {
	var nextIndex atomic.Int64
	latencies := make([]time.Duration, b.N)
	startCPU := readProcessCPU(b)
	var clients sync.WaitGroup
	for range clientCount {
		clients.Go(func() {
			for index := nextIndex.Add(1) - 1; index < int64(b.N); index = nextIndex.Add(1) - 1 {
				start, id := time.Now(), ids.ShardID(index%benchmarkShardCount).Group()
				for attempt := int(id); request(b.Context(), cluster.members[attempt%len(cluster.members)].host.GetGroup(id), index) != nil; {
					attempt++
				}
				latencies[index] = time.Since(start)
			}
		})
	}
	clients.Wait()
	slices.Sort(latencies)
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "ops/s")
	b.ReportMetric(float64((readProcessCPU(b)-startCPU).Microseconds())/float64(b.N), "cpu-us/op")
	b.ReportMetric(latencies[b.N/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(latencies[b.N*99/100].Seconds()*1000, "p99-ms")
}

func BenchmarkThreeReplicas(b *testing.B) {
	cluster := startCluster(b, 3, benchmarkShardCount, 3)
	value := strings.Repeat("x", 600)
	for _, clientCount := range []int{1, 32, 1024} {
		b.Run(fmt.Sprintf("propose/clients=%d", clientCount), func(b *testing.B) {
			runClients(b, cluster, clientCount, func(ctx context.Context, group replication.Group, index int64) error {
				_, err := group.Propose(ctx, fmt.Appendf(nil, "%016d=%s", index, value))
				return err
			})
		})
		b.Run(fmt.Sprintf("read/clients=%d", clientCount), func(b *testing.B) {
			runClients(b, cluster, clientCount, func(ctx context.Context, group replication.Group, index int64) error {
				return group.Read(ctx, func(store kv.Reader, _ clustertime.Time) error {
					_, _, err := store.Get(fmt.Appendf(nil, "%016d", index%1024))
					return err
				})
			})
		})
	}
}

// BenchmarkIdle reports the share of a core that one idle host with 17 groups uses.
func BenchmarkIdle(b *testing.B) {
	cluster := startCluster(b, 3, benchmarkShardCount, 3)
	startCPU := readProcessCPU(b)
	for b.Loop() {
		time.Sleep(time.Second)
	}
	b.ReportMetric(
		100*(readProcessCPU(b)-startCPU).Seconds()/b.Elapsed().Seconds()/float64(len(cluster.members)), "cpu-%/host",
	)
}
