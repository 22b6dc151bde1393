package measure

import (
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nimbara/nimbara/internal/operator/devcluster"
)

const (
	warmUpDuration = time.Second
	// warmUpDivisor limits the warm-up to that fraction of MaxOperationCount.
	warmUpDivisor = 8
)

// ClosedLoop describes clients that each start an operation when their last one ends.
// The measurement ends after Duration or MaxOperationCount, whichever is first.
type ClosedLoop struct {
	Concurrency       int
	Duration          time.Duration
	MaxOperationCount int64
}

// LoopResult is the report of a ClosedLoop. CPU time covers all processes, the benchmark
// included.
type LoopResult struct {
	Operations                  int                         `json:"operations"`
	Concurrency                 int                         `json:"concurrency"`
	OperationsPerSecond         float64                     `json:"operations_per_second"`
	CPUMillisecondsPerOperation float64                     `json:"cpu_ms_per_operation"`
	CPUMillisecondsByRole       map[devcluster.Role]float64 `json:"cpu_ms_per_operation_by_role"`
	CPUSecondsPerGiB            float64                     `json:"cpu_seconds_per_gib,omitempty"`
	P50Milliseconds             float64                     `json:"p50_ms"`
	P99Milliseconds             float64                     `json:"p99_ms"`
}

// SetCPUPerGiB derives CPUSecondsPerGiB for operations of objectSize bytes.
func (result *LoopResult) SetCPUPerGiB(objectSize int) {
	result.CPUSecondsPerGiB = result.CPUMillisecondsPerOperation / 1000 * (1 << 30) / float64(objectSize)
}

// MeasureOperation warms operation up and then measures it. Each call of operation counts
// as batchSize operations.
func (loop ClosedLoop) MeasureOperation(meter *CPUMeter, batchSize int, operation func() error) (LoopResult, error) {
	warmUp := ClosedLoop{
		Concurrency:       loop.Concurrency,
		Duration:          warmUpDuration,
		MaxOperationCount: loop.MaxOperationCount / warmUpDivisor,
	}
	if _, err := warmUp.RepeatOperation(batchSize, operation); err != nil {
		return LoopResult{}, err
	}
	cpuBefore, err := meter.Read()
	if err != nil {
		return LoopResult{}, err
	}
	start := time.Now()
	samples, err := loop.RepeatOperation(batchSize, operation)
	elapsed := time.Since(start)
	cpuAfter, cpuError := meter.Read()

	count := len(samples) * batchSize
	result := LoopResult{
		Operations: count, Concurrency: loop.Concurrency, OperationsPerSecond: float64(count) / elapsed.Seconds(),
		P50Milliseconds: samples.GetQuantileMilliseconds(0.5), P99Milliseconds: samples.GetQuantileMilliseconds(0.99),
	}
	result.CPUMillisecondsPerOperation, result.CPUMillisecondsByRole = cpuAfter.Subtract(
		cpuBefore, 1,
	).DivideMilliseconds(count)
	return result, errors.Join(err, cpuError)
}

// RepeatOperation runs the loop without a warm-up, until it ends or an operation fails.
func (loop ClosedLoop) RepeatOperation(batchSize int, operation func() error) (Samples, error) {
	var recorder Recorder
	var startedCount atomic.Int64
	var group errgroup.Group
	end := time.Now().Add(loop.Duration)
	for range loop.Concurrency {
		group.Go(func() error {
			for start := time.Now(); start.Before(end) && startedCount.Add(int64(batchSize)) <= loop.MaxOperationCount; start = time.Now() {
				if err := operation(); err != nil {
					startedCount.Store(loop.MaxOperationCount)
					return err
				}
				recorder.Record(start, false, nil)
			}
			return nil
		})
	}
	err := group.Wait()
	return recorder.GetSamples(), err
}
