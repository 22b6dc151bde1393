package measure

import "github.com/prometheus/procfs"

// ReadPeakResidentBytes returns the highest resident size that the process pid has had.
func ReadPeakResidentBytes(pid int) (int64, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return 0, err
	}
	status, err := process.NewStatus()
	return int64(status.VmHWM), err
}
