package measure

import (
	"errors"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// ReadIdleSeconds returns the total idle time of the cores that this process may use.
func ReadIdleSeconds() (idleSeconds float64, err error) {
	var allowedCores unix.CPUSet
	fileSystem, err := procfs.NewDefaultFS()
	if err := errors.Join(err, unix.SchedGetaffinity(0, &allowedCores)); err != nil {
		return 0, err
	}
	statistics, err := fileSystem.Stat()
	for core, times := range statistics.CPU {
		if allowedCores.IsSet(int(core)) {
			idleSeconds += times.Idle + times.Iowait
		}
	}
	return idleSeconds, err
}

// ReadDialCount returns the number of TCP connections that all programs of this network namespace have opened.
func ReadDialCount() (float64, error) {
	process, err := procfs.Self()
	if err != nil {
		return 0, err
	}
	counters, err := process.Snmp()
	if err != nil || counters.ActiveOpens == nil {
		return 0, err
	}
	return *counters.ActiveOpens, nil
}
