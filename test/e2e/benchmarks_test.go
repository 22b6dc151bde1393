package e2e

import (
	"os"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/lab/floor"
	"github.com/nimbara/nimbara/internal/lab/load"
	"github.com/nimbara/nimbara/internal/lab/storm"
	"github.com/nimbara/nimbara/internal/lab/testbed"
	"github.com/nimbara/nimbara/internal/lab/workload"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
)

func TestStormRepairsEveryInjuredSegment(t *testing.T) {
	t.Parallel()
	result, err := storm.Run(t.Context(), storm.Options{
		Options:        testbed.Options{Launch: devtest.Reserve(t), Shape: devtest.NewShape(112), Progress: t.Output()},
		TrafficOptions: workload.TrafficOptions{WriteRate: 3, ReadRate: 10},
		SegmentCount:   300, ObjectSize: 29 << 10, Health: workload.HealthRange{Min: 52, Max: 60},
		CalmDuration: time.Second, RepairTimeout: devtest.WaitTimeout, KillsLeader: true,
	})
	testcheck.RequireNoError(t, err)
	testcheck.RequireNoError(t, result.Check())
	if result.InjuredSegments < 200 || result.BytesMoved < result.MinimumBytes/2 || result.MinVerifiedPieces < 52 {
		t.Errorf("the storm reported %+v, expected at least 200 injured segments, all repaired", result)
	}
}

func TestStormRunsSharedProcessesOnEmulatedDisks(t *testing.T) {
	t.Parallel()
	options := testbed.Options{Launch: devtest.Reserve(t), Shape: devtest.NewShape(112), Progress: t.Output()}
	options.NodesPerProcess = 8
	options.Hardware = testbed.Hardware{HasHardDisks: true, NodeCores: 1}
	result, err := storm.Run(t.Context(), storm.Options{
		Options: options, SegmentCount: 40, ObjectSize: 29 << 10, Health: workload.HealthRange{Min: 52, Max: 54},
		CalmDuration: time.Second, RepairTimeout: devtest.WaitTimeout,
	})
	testcheck.RequireNoError(t, err)
	testcheck.RequireNoError(t, result.Check())
	// Without a cache, each of a repair's 29 reads takes at least one page of 4 KiB from a disk.
	if result.InjuredSegments < 30 || result.DiskPerRepair.ReadMegabytes < 0.1 {
		t.Errorf("%d segments were injured and each took %+v, expected at least 30 and 0.1 MB of reads",
			result.InjuredSegments, *result.DiskPerRepair)
	}
}

func TestLoadChecksEachOperation(t *testing.T) {
	t.Parallel()
	for _, operation := range []load.Operation{load.Upload, load.Download, load.Audit} {
		t.Run(string(operation), func(t *testing.T) {
			t.Parallel()
			result, err := load.Run(t.Context(), load.Options{
				Options: testbed.Options{
					Launch:   devtest.Reserve(t),
					Shape:    devtest.NewShape(40),
					Progress: t.Output(),
				},
				Operation:      operation,
				UsesS3:         true,
				ObjectSize:     1 << 10,
				MaxUploadBytes: 1 << 20,
				Concurrency:    2,
				Duration:       time.Second,
			})
			testcheck.RequireNoError(t, err)
			if result.Operations == 0 || result.CPUMillisecondsPerOperation <= 0 {
				t.Errorf("load reported %+v, expected operations that cost CPU time", result)
			}
		})
	}
}

func TestFloorMeasuresEachOperation(t *testing.T) {
	t.Parallel()
	cluster := testbed.Options{Launch: devtest.Reserve(t), Shape: devtest.NewShape(8), ParentDirectory: t.TempDir()}
	for _, options := range []load.Options{
		{Operation: load.Upload, ObjectSize: 29 << 10, Concurrency: 1},
		{Operation: load.Upload, ObjectSize: 8 << 20},
		{Operation: load.Download, ObjectSize: 1 << 10},
		{Operation: load.Operation(floor.Repair), ObjectSize: 1 << 10},
	} {
		options.Options, options.MaxUploadBytes, options.Duration = cluster, 16<<20, 300*time.Millisecond
		result, err := load.RunFloor(t.Context(), options)
		testcheck.RequireNoError(t, err)
		if result.Operations == 0 || len(result.ArithmeticMilliseconds) < 2 || result.CPUMillisecondsPerOperation <= 0 {
			t.Errorf("the floor of %s reported %+v, expected operations that cost CPU time", options.Operation, result)
		}
	}
	if entries, err := os.ReadDir(cluster.ParentDirectory); err != nil || len(entries) > 0 {
		t.Errorf("the floor left %v in its parent directory (error: %v), expected nothing", entries, err)
	}
}
