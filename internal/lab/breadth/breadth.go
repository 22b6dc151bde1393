// Package breadth times one customer's operations, one at a time, through S3, the Go
// client and the command line. Every answer is checked.
package breadth

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/nimbara/nimbara/internal/lab/measure"
	"github.com/nimbara/nimbara/internal/lab/testbed"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
	"github.com/nimbara/nimbara/internal/replication"
)

const (
	// A transfer is repeated until it has moved repeatedBytes, at most maxRepeatCount times.
	repeatedBytes  = 192 << 20
	maxRepeatCount = 15
)

var (
	interfaceNames = []string{"s3", "client", "cli"}
	rangeLengths   = []int64{4 << 10, 1 << 20}
)

// Options configures Run.
type Options struct {
	testbed.Options
	// Interfaces is a subset of s3, client and cli.
	Interfaces []string
	Sizes      []int64
	KeyCount   int
}

// Row is the median of the repetitions of one operation.
type Row struct {
	Interface string `json:"interface"`
	Operation string `json:"operation"`
	Bytes     int64  `json:"bytes,omitempty"`
	// Entries counts the keys or common prefixes.
	Entries          int     `json:"entries,omitempty"`
	Repetitions      int     `json:"repetitions"`
	Milliseconds     float64 `json:"ms"`
	MiBPerSecond     float64 `json:"mib_per_second,omitempty"`
	EntriesPerSecond float64 `json:"entries_per_second,omitempty"`
	// CPUMillisecondsByRole is the mean per repetition. It omits the processes of the CLI.
	CPUMillisecondsByRole map[devcluster.Role]float64 `json:"cpu_ms_by_role"`
}

// Result is the report of one run.
type Result struct {
	Rows []Row `json:"rows"`
}

// NewCommand returns the "breadth" command.
func NewCommand() *cobra.Command {
	var options Options
	options.Shape = devcluster.DefaultShape
	options.NodeCount = 100
	// Listings and deletions cost a call per shard, so the smaller count of a local cluster would understate them.
	options.ShardCount = replication.DefaultShardCount
	var sizes []string
	command := &cobra.Command{
		Use:   "breadth",
		Short: "Time transfers, range reads, listings and bulk deletes through every interface",
		Long:  "Time transfers, range reads, listings and bulk deletes through every interface.\nThe nodes need 2.8 times each size on disk, for each interface.",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			for _, text := range sizes {
				size, err := settings.ParseBytes(text)
				if err != nil {
					return fmt.Errorf("--sizes: %w", err)
				}
				options.Sizes = append(options.Sizes, size)
			}
			result, err := Run(command.Context(), options)
			if err != nil {
				return err
			}
			return testbed.PrintResult(command, result)
		},
	}
	testbed.AddFlags(command, &options.Options)
	command.Flags().StringSliceVar(&options.Interfaces, "interfaces", interfaceNames, "any of s3, client and cli")
	command.Flags().StringSliceVar(
		&sizes, "sizes", []string{"1KiB", "1MiB", "16MiB", "512MiB"}, "object sizes; ranges are read from the largest",
	)
	command.Flags().IntVar(
		&options.KeyCount, "keys", 1_000_000, "number of empty objects to list and delete; 0 skips these steps",
	)
	return command
}

func (options Options) validate() error {
	for _, name := range options.Interfaces {
		if !slices.Contains(interfaceNames, name) {
			return fmt.Errorf("--interfaces has %q, expected any of %v", name, interfaceNames)
		}
	}
	if len(options.Interfaces) == 0 || len(options.Interfaces) > len(interfaceNames) || options.GatewayCount < 1 {
		return errors.New("--interfaces must have 1 to 3 names, and --gateways must be positive")
	}
	if slices.ContainsFunc(options.Sizes, func(size int64) bool {
		return size < 1
	}) || (options.KeyCount != 0 && options.KeyCount < len(options.Interfaces)) {
		return errors.New("--sizes must be positive, and --keys 0 or at least one per interface")
	}
	return nil
}

type benchmark struct {
	Options
	bed      *testbed.Testbed
	accesses map[string]access
	rows     []Row
}

// Run executes the benchmark. Any failed operation or wrong answer is an error.
func Run(ctx context.Context, options Options) (Result, error) {
	if err := options.validate(); err != nil {
		return Result{}, err
	}
	run := benchmark{Options: options, accesses: map[string]access{}}
	err := testbed.Run(ctx, options.Options, func(bed *testbed.Testbed) (err error) {
		run.bed = bed
		for _, name := range options.Interfaces {
			if run.accesses[name], err = newAccess(name, bed); err != nil {
				return err
			}
			for _, size := range options.Sizes {
				if err := run.measureTransfers(ctx, name, size); err != nil {
					return err
				}
			}
		}
		if options.KeyCount == 0 {
			return nil
		}
		return run.measureKeys(ctx)
	})
	return Result{Rows: run.rows}, err
}

func (run *benchmark) measureTransfers(ctx context.Context, name string, size int64) error {
	via := run.accesses[name]
	repeatCount := int(min(max(repeatedBytes/size, 1), maxRepeatCount))
	formatKey := func(index int) string { return fmt.Sprintf("%s/%d/%d", name, size, index) }
	checkRange := func(key string, offset, length int64) error {
		return checkContent(key, offset, length, func(output io.Writer) error {
			return via.getRange(ctx, key, offset, length, output)
		})
	}
	err := run.measureRow(Row{Interface: name, Operation: "upload", Bytes: size}, repeatCount, func(index int) error {
		return via.putObject(ctx, formatKey(index), newContentReader(formatKey(index), 0, size), size)
	})
	if err == nil {
		err = run.measureRow(
			Row{Interface: name, Operation: "download", Bytes: size},
			repeatCount,
			func(index int) error {
				return checkRange(formatKey(index), 0, size)
			},
		)
	}
	for _, length := range rangeLengths {
		if err == nil && size == slices.Max(run.Sizes) && length < size {
			err = run.measureRow(
				Row{Interface: name, Operation: "range", Bytes: length},
				maxRepeatCount,
				func(int) error {
					return checkRange(formatKey(0), rand.Int64N(size-length), length)
				},
			)
		}
	}
	return err
}

// measureRow completes row with the timing of operation, and adds it to the report.
func (run *benchmark) measureRow(row Row, repeatCount int, operation func(index int) error) error {
	cpuBefore, err := run.bed.CPU.Read()
	if err != nil {
		return err
	}
	var recorder measure.Recorder
	for index := range repeatCount {
		startedAt := time.Now()
		if err := operation(index); err != nil {
			return fmt.Errorf("%s through %s: %w", row.Operation, row.Interface, err)
		}
		recorder.Record(startedAt, false, nil)
	}
	cpuAfter, err := run.bed.CPU.Read()
	if err != nil {
		return err
	}
	_, row.CPUMillisecondsByRole = cpuAfter.Subtract(cpuBefore, 1).DivideMilliseconds(repeatCount)
	row.Repetitions = repeatCount
	row.Milliseconds = recorder.GetSamples().GetQuantileMilliseconds(0.5)
	row.MiBPerSecond = float64(row.Bytes) / (1 << 20) / row.Milliseconds * 1000
	row.EntriesPerSecond = float64(row.Entries) / row.Milliseconds * 1000
	run.rows = append(run.rows, row)
	amount := fmt.Sprintf("%d entries, %.0f/s", row.Entries, row.EntriesPerSecond)
	if row.Bytes > 0 {
		amount = fmt.Sprintf("%s, %.1f MiB/s", new(testbed.ByteSize(row.Bytes)), row.MiBPerSecond)
	}
	run.bed.Logf("%-6s %-17s %9.1f ms  %s", row.Interface, row.Operation, row.Milliseconds, amount)
	return nil
}
