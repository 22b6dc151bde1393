package measure

import (
	"errors"
	"math/rand/v2"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
)

func TestQuantileIsTheNearestRankWithFailuresIncluded(t *testing.T) {
	var samples Samples
	for _, index := range rand.New(rand.NewPCG(1, 1)).Perm(200) {
		samples = append(samples, Sample{Latency: time.Duration(index+1) * time.Second, HasFailed: index >= 190})
	}
	for quantile, expectedSeconds := range map[float64]float64{0: 1, 0.5: 100, 0.99: 198, 0.991: 199, 1: 200} {
		if actual := samples.GetQuantileMilliseconds(quantile); actual != 1000*expectedSeconds {
			t.Errorf("quantile %v is %v ms, expected %v s", quantile, actual, expectedSeconds)
		}
	}
	if actual := samples.CountFailures(); actual != 10 {
		t.Errorf("CountFailures is %d, expected 10", actual)
	}
	if actual := (Samples{}).GetQuantileMilliseconds(0.99); actual != 0 {
		t.Errorf("quantile of no samples is %v, expected 0", actual)
	}
}

func TestWorstQuantileCoversExactlyTheInterval(t *testing.T) {
	start := time.Unix(1000, 0)
	end := start.Add(10 * time.Second)
	for slowSecond, expected := range map[int]float64{-1: 1000, 0: 9000, 6: 9000, 9: 9000, 10: 1000} {
		var samples Samples
		for second := -1; second <= 10; second++ {
			sample := Sample{ScheduledAt: start.Add(time.Duration(second) * time.Second), Latency: time.Second}
			if second == slowSecond {
				sample.Latency = 9 * time.Second
			}
			samples = append(samples, sample)
		}
		if actual := samples.GetWorstQuantileMilliseconds(0.99, start, end, 3*time.Second); actual != expected {
			t.Errorf("worst p99 with a slow request in second %d is %v ms, expected %v", slowSecond, actual, expected)
		}
	}
}

func TestLatencyCountsFromTheScheduledTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var recorder Recorder
		recorder.Record(time.Now().Add(-time.Second), true, nil)
		recorder.Record(time.Now().Add(-time.Minute), false, nil)
		if actual := recorder.GetSamples().SelectOperation(true).GetQuantileMilliseconds(1); actual != 1000 {
			t.Errorf("longest write is %v ms, expected 1000", actual)
		}
	})
}

func TestClosedLoopEndsAtItsFirstLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		runOperation := func() error {
			time.Sleep(time.Second)
			return nil
		}
		for maxOperationCount, expected := range map[int64]int{1000: 40, 30: 15} {
			loop := ClosedLoop{Concurrency: 4, Duration: 10 * time.Second, MaxOperationCount: maxOperationCount}
			samples, err := loop.RepeatOperation(2, runOperation)
			if err != nil || len(samples) != expected {
				t.Errorf("%+v gave %d batches and error %v, expected %d batches", loop, len(samples), err, expected)
			}
		}
		failure := errors.New("operation failed")
		loop := ClosedLoop{Concurrency: 4, Duration: time.Hour, MaxOperationCount: 1000}
		samples, err := loop.RepeatOperation(1, func() error { return failure })
		if !errors.Is(err, failure) || len(samples) > 0 {
			t.Errorf("failing operations gave %d samples and error %v, expected none and %v",
				len(samples), err, failure)
		}
	})
}

func TestCPUTimeIsSubtractedAndDividedByRole(t *testing.T) {
	after := CPUTimes{RoleLab: 3 * time.Second, devcluster.RoleNode: 5 * time.Second}
	total, byRole := after.Subtract(CPUTimes{RoleLab: 4 * time.Second}, 0.5).DivideMilliseconds(1000)
	if total != 6 || byRole[RoleLab] != 1 || byRole[devcluster.RoleNode] != 5 {
		t.Errorf("CPU time is %v ms with parts %v, expected 6 with 1 for the lab and 5 for nodes", total, byRole)
	}
}

func TestProcessCPUTimeAgreesWithGetrusage(t *testing.T) {
	readUsage := func() time.Duration {
		var usage syscall.Rusage
		testcheck.RequireNoError(t, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	before := readUsage()
	for before < 100*time.Millisecond {
		before = readUsage()
	}
	actual, err := ReadProcessCPU(os.Getpid())
	testcheck.RequireNoError(t, err)
	if after := readUsage(); actual < before || actual > after+2*time.Microsecond {
		t.Errorf("ReadProcessCPU is %s, expected %s to %s plus its rounding", actual, before, after)
	}
}
