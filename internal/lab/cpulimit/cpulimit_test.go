package cpulimit

import (
	"os/exec"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/nimbara/nimbara/internal/base/testcheck"
)

func TestBusyProcessGetsItsShareAndOneBurst(t *testing.T) {
	bucket := tokenBucket{cores: 0.25}
	bucket.checkedAt = time.Unix(0, 0)
	bucket.applyReading(0, bucket.checkedAt.Add(time.Hour))
	var cpuTime time.Duration
	for range 10 * time.Second / checkInterval {
		if !bucket.isStopped() {
			cpuTime += checkInterval
		}
		bucket.applyReading(cpuTime, bucket.checkedAt.Add(checkInterval))
	}
	const expected = 2525 * time.Millisecond
	if (cpuTime-expected).Abs() > checkInterval || bucket.stoppedTime != 10*time.Second-cpuTime {
		t.Errorf("the process ran for %s and was stopped for %s, expected %s and the rest of 10s",
			cpuTime, bucket.stoppedTime, expected)
	}
}

func TestStopResumesAThrottledProcess(t *testing.T) {
	command := exec.CommandContext(t.Context(), "sh", "-c", "while :; do :; done")
	testcheck.RequireNoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // The context has killed the process.
	process, err := procfs.NewProc(command.Process.Pid)
	testcheck.RequireNoError(t, err)
	isStopped := func() bool {
		status, err := process.Stat()
		testcheck.RequireNoError(t, err)
		return status.State == "T"
	}
	limiter, err := Start(t.Context(), map[int]float64{process.PID: 1e-9})
	testcheck.RequireNoError(t, err)
	testcheck.WaitUntil(t, "the process is stopped", isStopped)
	testcheck.RequireNoError(t, limiter.Stop())
	testcheck.WaitUntil(t, "the process runs", func() bool { return !isStopped() })
}
