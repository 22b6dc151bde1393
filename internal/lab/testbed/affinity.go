package testbed

import (
	"errors"
	"fmt"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/nimbara/nimbara/internal/operator/devcluster"
)

// SplitCores divides the cores of this process. If it has no more than lastCount, both sets have all of them.
func SplitCores(lastCount int) (first, last *unix.CPUSet, err error) {
	first, last = &unix.CPUSet{}, &unix.CPUSet{}
	if err := unix.SchedGetaffinity(0, last); err != nil || last.Count() <= lastCount {
		return last, last, err
	}
	for core := 0; last.Count() > lastCount; core++ {
		if last.IsSet(core) {
			last.Clear(core)
			first.Set(core)
		}
	}
	return first, last, nil
}

// PinProcess restricts the threads of the process pid to cores.
func PinProcess(pid int, cores *unix.CPUSet) error {
	threads, err := procfs.AllThreads(pid)
	for _, thread := range threads {
		if pinError := unix.SchedSetaffinity(thread.PID, cores); !errors.Is(pinError, unix.ESRCH) {
			err = errors.Join(err, pinError)
		}
	}
	return err
}

// PinProcesses is PinProcess for the processes of roles.
func (bed *Testbed) PinProcesses(cores *unix.CPUSet, roles ...devcluster.Role) error {
	processes, err := bed.ListProcesses(roles...)
	for _, process := range processes {
		if err := PinProcess(process.PID, cores); err != nil {
			return fmt.Errorf("pin %s to %d cores: %w", process.Name, cores.Count(), err)
		}
	}
	return err
}
