package rebuild

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/proto/repairpb"
)

// jobResult is how a job ended.
type jobResult uint8

const (
	// resultAbandoned is for a job that was canceled, or whose segment needed no work.
	resultAbandoned jobResult = iota
	resultStored
	resultTooFewSources
	resultTooFewTargets
	resultUnanswered
	resultInconsistent
	jobResultCount
)

var jobResultLabels = [jobResultCount]string{
	resultAbandoned:     "abandoned",
	resultStored:        "stored",
	resultTooFewSources: "too_few_sources",
	resultTooFewTargets: "too_few_targets",
	resultUnanswered:    "unanswered",
	resultInconsistent:  "inconsistent",
}

type jobResultCounts [jobResultCount]int

const (
	// The bottleneck is the most frequent of bottleneckSampleCount samples.
	bottleneckSampleInterval = 50 * time.Millisecond
	bottleneckSampleCount    = 20
	failureLogInterval       = 10 * time.Second
)

var (
	jobsTotal = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "nimbara_worker_jobs_total",
		Help: "Repairs and moves of one segment that have ended, by result.",
	}, []string{"result"})
	bottleneckGauge = promauto.NewGaugeVec(prometheus.GaugeOpts{
		Name: "nimbara_worker_bottleneck",
		Help: "1 for the resource that limits the worker's repair rate, and 0 for the others.",
	}, []string{"resource"})
	memoryGauge = promauto.NewGaugeVec(prometheus.GaugeOpts{
		Name: "nimbara_worker_memory_bytes",
		Help: "The worker's memory budget for pieces, and the reserved part of it.",
	}, []string{"kind"})
)

// statistics describes the jobs of a worker. It is safe for concurrent use.
type statistics struct {
	readingJobCount, writingJobCount atomic.Int64
	// bottleneck is a repairpb.Bottleneck.
	bottleneck atomic.Int32
	// unloggedResults counts the jobs since the last call of logFailures.
	unloggedResults [jobResultCount]atomic.Int64
}

func (statistics *statistics) addResults(counts jobResultCounts) {
	for result, count := range counts {
		statistics.unloggedResults[result].Add(int64(count))
		jobsTotal.WithLabelValues(jobResultLabels[result]).Add(float64(count))
	}
}

// GetBottleneck returns what has limited the worker's rate for most of the last second.
func (worker *Worker) GetBottleneck() repairpb.Bottleneck {
	return repairpb.Bottleneck(worker.statistics.bottleneck.Load())
}

// publishStatistics updates the bottleneck, the metrics and the log until ctx is canceled.
func (worker *Worker) publishStatistics(ctx context.Context) {
	worker.statistics.addResults(jobResultCounts{}) // This exports every series from the start.
	memoryGauge.WithLabelValues("budget").Set(float64(worker.MemoryBudget))
	var logger sync.WaitGroup
	defer logger.Wait()
	logger.Go(func() { poll.RunAtEachTick(ctx, failureLogInterval, worker.logFailures) })
	for ctx.Err() == nil {
		sampleCounts := make([]int, len(repairpb.Bottleneck_name))
		for range bottleneckSampleCount {
			sampleCounts[worker.sampleBottleneck()]++
			_ = poll.SleepFor(ctx, bottleneckSampleInterval) // The outer loop checks ctx.
		}
		bottleneck := slices.Index(sampleCounts, slices.Max(sampleCounts))
		worker.statistics.bottleneck.Store(int32(bottleneck))
		for candidate := range sampleCounts {
			value := 0.0
			if candidate == bottleneck {
				value = 1
			}
			bottleneckGauge.WithLabelValues(repairpb.Bottleneck(candidate).GetLabel()).Set(value)
		}
		memoryGauge.WithLabelValues("reserved").Set(float64(worker.memory.reservedBytes.Load()))
	}
}

func (worker *Worker) sampleBottleneck() repairpb.Bottleneck {
	readingCount := worker.statistics.readingJobCount.Load()
	writingCount := worker.statistics.writingJobCount.Load()
	switch {
	case readingCount+writingCount == 0:
		return repairpb.Bottleneck_BOTTLENECK_NONE
	case worker.pacer.GetBacklog(false) > 0:
		return repairpb.Bottleneck_BOTTLENECK_CAP
	case worker.cores.waiterCount.Load() > 0:
		return repairpb.Bottleneck_BOTTLENECK_CPU
	case worker.memory.waiterCount.Load() > 0:
		return repairpb.Bottleneck_BOTTLENECK_MEMORY
	case readingCount >= writingCount:
		return repairpb.Bottleneck_BOTTLENECK_SOURCES
	default:
		return repairpb.Bottleneck_BOTTLENECK_TARGETS
	}
}

// logFailures writes one line if any job has failed since the last call.
func (worker *Worker) logFailures() {
	attributes := []any{"interval", failureLogInterval}
	hasFailures := false
	for result := range jobResultCount {
		if count := worker.statistics.unloggedResults[result].Swap(0); count > 0 {
			attributes = append(attributes, jobResultLabels[result], count)
			hasFailures = hasFailures || result > resultStored
		}
	}
	if hasFailures {
		worker.Logger.Warn("some repair jobs stored no piece", attributes...)
	}
}
