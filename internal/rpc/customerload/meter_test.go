package customerload

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/nimbara/nimbara/internal/model/nodeload"
	"github.com/nimbara/nimbara/proto/repairpb"
)

// recordReads records 100 small reads a second, and returns their report.
func recordReads(meter *Meter, latency, duration time.Duration) *repairpb.CustomerLoadReport {
	const interval = 10 * time.Millisecond
	for range duration / interval {
		meter.RecordTransfer(nodeload.Read, 1000, latency)
		time.Sleep(interval)
	}
	return meter.TakeReport()
}

func TestTransfersAreComparedWithTheBaselineBeforeTheRepair(t *testing.T) {
	for _, testCase := range []struct {
		baseline, latency       time.Duration
		delayedCount, slowCount uint32
	}{
		{10 * time.Millisecond, 40 * time.Millisecond, 0, 0},
		{10 * time.Millisecond, 45 * time.Millisecond, 0, 15},
		{10 * time.Millisecond, 100 * time.Millisecond, 100, 15},
		{50 * time.Millisecond, 140 * time.Millisecond, 100, 0},
		{10 * time.Millisecond, 160 * time.Millisecond, 100, 100},
		{400 * time.Millisecond, 690 * time.Millisecond, 100, 0},
		{400 * time.Millisecond, 710 * time.Millisecond, 100, 100},
	} {
		synctest.Test(t, func(t *testing.T) {
			var meter Meter
			recordReads(&meter, testCase.baseline, time.Minute)
			meter.ApplyResponse(&repairpb.CustomerLoadResponse{IsBaseline: false})
			recordReads(&meter, testCase.latency, time.Minute)
			report := recordReads(&meter, testCase.latency, time.Second)
			if expected := float64(max(testCase.baseline*7/4, minSlowLatency))/float64(testCase.baseline) - 1; report.LatencyHeadroom != expected {
				t.Errorf("LatencyHeadroom is %v, expected %v", report.LatencyHeadroom, expected)
			}
			if report.SampleCount != 100 || report.DelayedCount != testCase.delayedCount || report.SlowCount != testCase.slowCount {
				t.Errorf("the report is %v, expected %+v", report, testCase)
			}
		})
	}
}

func TestBaselineAdoptsALatencyThatRepairHasNotCaused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var meter Meter
		recordReads(&meter, 10*time.Millisecond, time.Minute)
		if report := recordReads(&meter, 500*time.Millisecond, minPeriodDuration); report.SlowCount != report.SampleCount {
			t.Errorf("the report is %v, expected only slow transfers", report)
		}
		recordReads(&meter, 500*time.Millisecond, 3*time.Second)
		meter.ApplyResponse(&repairpb.CustomerLoadResponse{IsBaseline: false})
		if report := recordReads(&meter, 500*time.Millisecond, time.Minute); report.DelayedCount != 0 {
			t.Errorf("the report is %v, expected no delayed transfer", report)
		}
	})
}

func TestBaselineDropsARiseThatEndsDuringTheRepair(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var meter Meter
		recordReads(&meter, 10*time.Millisecond, time.Minute)
		recordReads(&meter, 500*time.Millisecond, 6*time.Second)
		meter.ApplyResponse(&repairpb.CustomerLoadResponse{IsBaseline: false})
		recordReads(&meter, 10*time.Millisecond, time.Second)
		if report := recordReads(&meter, 200*time.Millisecond, time.Minute); report.SlowCount != report.SampleCount {
			t.Errorf("the report is %v, expected only slow transfers", report)
		}
	})
}

func TestLargeTransfersCountOnlyAsLoad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var meter Meter
		recordReads(&meter, 10*time.Millisecond, time.Minute)
		meter.RecordTransfer(nodeload.Read, 1<<20, time.Second)
		if report := meter.TakeReport(); report.NodeSeconds == 0 || report.SampleCount != 0 {
			t.Errorf("the report is %v, expected a load and no sample", report)
		}
		if report := meter.TakeReport(); report != nil {
			t.Errorf("the report is %v, expected none", report)
		}
	})
}
