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
	segmentsTotal = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "nimbara_worker_segments_total",
		Help: "Segments that have completed each stage of a repair. One that needs a further read counts again.",
	}, []string{"stage"})
	leasedSegmentsTotal    = segmentsTotal.WithLabelValues("leased")
	readSegmentsTotal      = segmentsTotal.WithLabelValues("read")
	rebuiltSegmentsTotal   = segmentsTotal.WithLabelValues("rebuilt")
	writtenSegmentsTotal   = segmentsTotal.WithLabelValues("written")
	committedSegmentsTotal = segmentsTotal.WithLabelValues("committed")

	bottleneckGauge = promauto.NewGaugeVec(prometheus.GaugeOpts{
		Name: "nimbara_worker_bottleneck",
		Help: "1 for the resource that limits the worker's repair rate, and 0 for the others.",
	}, []string{"resource"})
	memoryGauge = promauto.NewGaugeVec(prometheus.GaugeOpts{
		Name: "nimbara_worker_memory_bytes",
		Help: "The worker's memory budget for pieces, and the reserved part of it.",
	}, []string{"kind"})
	spoolGauge = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "nimbara_worker_spool_bytes",
		Help: "Rebuilt pieces that wait for their targets on the worker's disk.",
	})
	spoolErrorsTotal = promauto.NewCounter(prometheus.CounterOpts{
		Name: "nimbara_worker_spool_errors_total",
		Help: "Times that the worker's spool was full or failed.",
	})
	droppedPiecesTotal = promauto.NewCounter(prometheus.CounterOpts{
		Name: "nimbara_worker_dropped_pieces_total",
		Help: "Rebuilt pieces that the worker discarded because its spool was full or failed.",
	})
)

// statistics describes the jobs of a worker. It is safe for concurrent use.
type statistics struct {
	// jobCount counts the jobs that have not ended, and deliveringCount the tasks in the delivery.
	jobCount, deliveringCount atomic.Int64
	// sendingBytes is the used part of memoryLimits.send.
	sendingBytes atomic.Int64
	// bottleneck is a repairpb.Bottleneck.
	bottleneck atomic.Int32
	// unloggedResults counts the jobs since the last call of logFailures.
	unloggedResults [jobResultCount]atomic.Int64
}

func (statistics *statistics) addResult(result jobResult) {
	statistics.unloggedResults[result].Add(1)
	jobsTotal.WithLabelValues(jobResultLabels[result]).Inc()
}

// GetBottleneck returns what has limited the worker's rate for most of the last second.
func (worker *Worker) GetBottleneck() repairpb.Bottleneck {
	return repairpb.Bottleneck(worker.statistics.bottleneck.Load())
}

// publishStatistics updates the bottleneck, the metrics and the log until ctx is canceled.
func (worker *Worker) publishStatistics(ctx context.Context) {
	for _, label := range jobResultLabels {
		jobsTotal.WithLabelValues(label) // This exports every series from the start.
	}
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
		memory := worker.memory.getStatus()
		reservedBytes := memory.grantedBytes + memory.pendingBytes + worker.statistics.sendingBytes.Load()
		memoryGauge.WithLabelValues("reserved").Set(float64(reservedBytes))
		spoolGauge.Set(float64(worker.Spool.GetSize()))
	}
}

func (worker *Worker) sampleBottleneck() repairpb.Bottleneck {
	readingCount := worker.statistics.jobCount.Load()
	writingCount := worker.statistics.deliveringCount.Load()
	switch {
	case readingCount+writingCount == 0:
		return repairpb.Bottleneck_BOTTLENECK_NONE
	case worker.pacer.GetBacklog(false) > 0:
		return repairpb.Bottleneck_BOTTLENECK_CAP
	case worker.load.getQueueDelay(stageStarting, 0) > 0:
		return repairpb.Bottleneck_BOTTLENECK_CUSTOMERS
	case worker.cores.waiterCount.Load() > 0:
		return repairpb.Bottleneck_BOTTLENECK_CPU
	case worker.memory.getStatus().waiterSize > 0:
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
