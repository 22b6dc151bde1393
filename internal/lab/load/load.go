// Package load measures one operation at saturation: closed-loop clients, with every
// answer checked.
package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"time"

	"github.com/nimbara/nimbara/internal/lab/floor"
	"github.com/nimbara/nimbara/internal/lab/measure"
	"github.com/nimbara/nimbara/internal/lab/testbed"
	"github.com/nimbara/nimbara/internal/lab/workload"
	"github.com/nimbara/nimbara/internal/model/ids"
)

// Operation is what the benchmark repeats.
type Operation string

// The operations. RunFloor accepts floor.Repair instead of Audit.
const (
	Upload   Operation = "upload"
	Download Operation = "download"
	Audit    Operation = "audit"
)

const (
	// The default concurrency keeps concurrentBytes in progress, within these bounds.
	concurrentBytes = 256 << 20
	minConcurrency  = 2
	maxConcurrency  = 128
	// maxRepairConcurrency counts batches, each of which has about 30 calls in progress.
	maxRepairConcurrency = 8
	// Downloads and audits choose among preloadBytes of objects, at most maxPreloadCount.
	preloadBytes    = 1 << 30
	maxPreloadCount = 2000
)

// Options configures Run and RunFloor.
type Options struct {
	testbed.Options
	Operation  Operation
	ObjectSize workload.ObjectSize
	// UsesS3 sends the requests through the gateways. The default measures the Go client alone.
	UsesS3 bool
	// MaxUploadBytes ends a run that writes early, which bounds its disk use.
	MaxUploadBytes testbed.ByteSize
	Concurrency    int
	Duration       time.Duration
	// WarmUp precedes the loop's own short warm-up.
	WarmUp time.Duration
	// MeasuresFloor makes Run call RunFloor after its cluster has stopped. It is off by
	// default because it repeats the whole workload.
	MeasuresFloor bool
}

// Result is the report of one run.
type Result struct {
	measure.LoopResult
	// The following fields are set for uploads and downloads. The transfer quantiles exclude the time in
	// which the benchmark generates and compares the content.
	MegabytesPerSecond      float64 `json:"mb_per_second,omitempty"`
	TransferP50Milliseconds float64 `json:"transfer_p50_ms,omitempty"`
	TransferP99Milliseconds float64 `json:"transfer_p99_ms,omitempty"`
	MeanPieceCount          float64 `json:"mean_pieces_per_segment,omitempty"`
	// LinkBytesRatio is set with emulated links. It divides their bytes by those of 29 pieces per download, or
	// of the listed pieces of the uploads.
	LinkBytesRatio float64 `json:"link_bytes_ratio,omitempty"`
	// DiskPerOperation is set with emulated disks.
	DiskPerOperation *testbed.DiskFigures `json:"disk_per_operation,omitempty"`
	// The following fields are set with Options.MeasuresFloor.
	Floor           *floor.Result `json:"floor,omitempty"`
	CPURatioToFloor float64       `json:"cpu_ratio_to_floor,omitempty"`
	P50RatioToFloor float64       `json:"p50_ratio_to_floor,omitempty"`
}

func (options Options) getSaturatingConcurrency() int {
	limit := maxConcurrency
	if options.Operation == Operation(floor.Repair) {
		limit = maxRepairConcurrency
	}
	return min(limit, max(minConcurrency, concurrentBytes/options.ObjectSize.GetMeanBytes()))
}

func (options Options) getPreloadCount() int {
	return min(maxPreloadCount, max(1, preloadBytes/options.ObjectSize.GetMeanBytes()))
}

func (options Options) newLoop() (measure.ClosedLoop, error) {
	if options.ObjectSize.GetMeanBytes() < 1 || options.Duration <= 0 || options.Concurrency < 0 {
		return measure.ClosedLoop{}, errors.New("--size, --duration and --concurrency must be positive")
	}
	loop := measure.ClosedLoop{
		Concurrency:       cmp.Or(options.Concurrency, options.getSaturatingConcurrency()),
		Duration:          options.Duration,
		MaxOperationCount: 1 << 62,
	}
	if options.Operation != Download && options.Operation != Audit {
		loop.MaxOperationCount = max(1, int64(options.MaxUploadBytes)/int64(options.ObjectSize.GetMeanBytes()))
	}
	return loop, nil
}

// Run executes the benchmark. Any failed operation or wrong answer is an error.
func Run(ctx context.Context, options Options) (result Result, err error) {
	if options.Operation != Upload && options.Operation != Download && options.Operation != Audit {
		return result, fmt.Errorf("--operation is %q, expected upload, download or audit", options.Operation)
	}
	if options.MeasuresFloor && (options.Operation == Audit || options.ObjectSize > ids.MaxSegmentSize) {
		return result, fmt.Errorf("--floor with %s of %d bytes, expected an upload or a download of at most %d",
			options.Operation, options.ObjectSize, ids.MaxSegmentSize)
	}
	loop, err := options.newLoop()
	if err != nil {
		return result, err
	}
	// A local cluster vets its nodes within the run. While only some are vetted, they receive nearly all pieces.
	clusterSettings := map[string]string{"reputation.vetting_period": "24h"}
	if options.Operation == Download && options.Links.IsEnabled() {
		// LinkBytesRatio would count the responses to the audits of all nodes.
		clusterSettings["audit.paused"] = "true"
	}
	maps.Copy(clusterSettings, options.Settings)
	options.Settings = clusterSettings
	err = testbed.Run(ctx, options.Options, func(bed *testbed.Testbed) (err error) {
		result, err = measureCluster(ctx, bed, options, loop)
		return err
	})
	if err != nil || !options.MeasuresFloor {
		return result, err
	}
	floorResult, err := RunFloor(ctx, options)
	result.Floor = &floorResult
	result.CPURatioToFloor = result.CPUMillisecondsPerOperation / floorResult.CPUMillisecondsPerOperation
	result.P50RatioToFloor = result.P50Milliseconds / floorResult.P50Milliseconds
	return result, err
}

// RunFloor measures the floor of the workload that options describes. Its nodes run
// nimbara-lab from options.BinaryDirectory, or else the running program.
func RunFloor(ctx context.Context, options Options) (floor.Result, error) {
	loop, err := options.newLoop()
	program := filepath.Join(options.BinaryDirectory, "nimbara-lab")
	if err == nil && options.BinaryDirectory == "" {
		program, err = os.Executable()
	}
	if err != nil {
		return floor.Result{}, err
	}
	return floor.Run(ctx, floor.Options{
		ClosedLoop: loop, Operation: floor.Operation(options.Operation), NodeCount: options.NodeCount,
		SegmentSize: options.ObjectSize.GetMeanBytes(), PreloadCount: options.getPreloadCount(),
		ParentDirectory: options.ParentDirectory, NodeCommandLine: []string{program, "floor", floorNodeCommand},
	})
}
