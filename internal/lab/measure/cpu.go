// Package measure collects the CPU time and latency figures of the benchmarks.
package measure

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nimbara/nimbara/internal/operator/devcluster"
)

// RoleLab is the benchmark process itself, which is the Go client and the S3 client.
const RoleLab devcluster.Role = "lab"

// CPUTimes is user plus system time by role.
type CPUTimes map[devcluster.Role]time.Duration

// ProcessLister is a *devcluster.Cluster or another set of processes.
type ProcessLister interface {
	ListProcesses(roles ...devcluster.Role) ([]devcluster.Process, error)
}

// CPUMeter sums the CPU time of a cluster's processes and of this process. A process
// that has exited counts with its last reading.
type CPUMeter struct {
	cluster ProcessLister

	mutex    sync.Mutex
	readings map[int]cpuReading
}

type cpuReading struct {
	role devcluster.Role
	time time.Duration
}

// NewCPUMeter returns a meter for cluster.
func NewCPUMeter(cluster ProcessLister) *CPUMeter {
	return &CPUMeter{cluster: cluster, readings: map[int]cpuReading{}}
}

// Read returns the totals since the processes started.
func (meter *CPUMeter) Read() (CPUTimes, error) {
	processes, err := meter.cluster.ListProcesses()
	if err != nil {
		return nil, err
	}
	meter.mutex.Lock()
	defer meter.mutex.Unlock()
	for _, process := range append(processes, devcluster.Process{Role: RoleLab, PID: os.Getpid()}) {
		if process.PID == 0 {
			continue
		}
		cpuTime, err := ReadProcessCPU(process.PID)
		if _, hasReading := meter.readings[process.PID]; hasReading && errors.Is(err, unix.EINVAL) {
			continue // The process has exited since it was listed.
		}
		if err != nil {
			return nil, fmt.Errorf("read the CPU time of %s: %w", process.Name, err)
		}
		meter.readings[process.PID] = cpuReading{process.Role, cpuTime}
	}
	times := CPUTimes{}
	for _, reading := range meter.readings {
		times[reading.role] += reading.time
	}
	return times, nil
}

// Subtract returns times less weight times other.
func (times CPUTimes) Subtract(other CPUTimes, weight float64) CPUTimes {
	difference := CPUTimes{}
	for role, value := range times {
		difference[role] = value - time.Duration(weight*float64(other[role]))
	}
	return difference
}

// DivideMilliseconds returns the total and each role's part, in milliseconds per operation.
func (times CPUTimes) DivideMilliseconds(operationCount int) (total float64, byRole map[devcluster.Role]float64) {
	byRole = map[devcluster.Role]float64{}
	for role, value := range times {
		byRole[role] = ToMilliseconds(value) / float64(max(operationCount, 1))
		total += byRole[role]
	}
	return total, byRole
}

// ReadProcessCPU returns the user and system time of the process pid, with the scheduler's precision.
func ReadProcessCPU(pid int) (time.Duration, error) {
	// This is the result of clock_getcpuclockid(3).
	const schedulerClock = 2
	clockID := int32(^pid<<3 | schedulerClock)
	var reading unix.Timespec
	if err := unix.ClockGettime(clockID, &reading); err != nil {
		return 0, fmt.Errorf("read the CPU clock of process %d: %w", pid, err)
	}
	return time.Duration(reading.Nano()), nil
}

// PinToCores restricts this process and its later children to coreCount of the
// cores that it may use now. If that is a change, it executes the program again,
// because an affinity mask applies to one thread and the runtime sizes itself from it.
func PinToCores(coreCount int) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var allowed, selected unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil || allowed.Count() <= coreCount {
		return err
	}
	for core := 0; selected.Count() < coreCount; core++ {
		if allowed.IsSet(core) {
			selected.Set(core)
		}
	}
	if err := unix.SchedSetaffinity(0, &selected); err != nil {
		return fmt.Errorf("pin to %d cores: %w", coreCount, err)
	}
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	return syscall.Exec(executable, os.Args, os.Environ())
}
