package storagenode

import (
	"os"
	"runtime"
	"syscall"
	"time"
)

// maxProcessorCount saturates a 10 Gbit/s link with large pieces.
const maxProcessorCount = 4

// isProcessorCountFixed reports whether the owner has chosen the processor count.
func isProcessorCountFixed() bool { return os.Getenv("GOMAXPROCS") != "" }

// limitProcessors starts the node with one scheduler processor. With a second, idle
// one, every put wakes another thread (journal/data-path-speed.md).
func limitProcessors() {
	if !isProcessorCountFixed() {
		runtime.GOMAXPROCS(1)
	}
}

// processorTuner adds processors while the node uses them.
type processorTuner struct {
	sampledAt time.Time
	cpuTime   time.Duration
}

// adjustCount applies the CPU use since the previous call.
func (tuner *processorTuner) adjustCount() {
	var usage syscall.Rusage
	if isProcessorCountFixed() || syscall.Getrusage(syscall.RUSAGE_SELF, &usage) != nil {
		return
	}
	previous := *tuner
	*tuner = processorTuner{sampledAt: time.Now(), cpuTime: time.Duration(usage.Utime.Nano() + usage.Stime.Nano())}
	if !previous.sampledAt.IsZero() {
		busyCores := float64(tuner.cpuTime-previous.cpuTime) / float64(tuner.sampledAt.Sub(previous.sampledAt))
		runtime.GOMAXPROCS(selectProcessorCount(busyCores, runtime.NumCPU()))
	}
}

// selectProcessorCount keeps each processor less than half busy.
func selectProcessorCount(busyCores float64, coreCount int) int {
	return min(1+int(2*busyCores), maxProcessorCount, coreCount)
}
