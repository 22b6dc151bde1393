package processlimit

import (
	"fmt"
	"math"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// GetAvailableMemory returns the bytes that this process may plan to use: the limit of its cgroup,
// and at most half of the machine's memory, which it shares with other processes.
func GetAvailableMemory() (int64, error) {
	machineSize, err := memlimit.FromSystem()
	if err != nil {
		return 0, fmt.Errorf("read the machine's memory size: %w", err)
	}
	size := min(machineSize/2, math.MaxInt64)
	// An error means that there is no cgroup, or that it has no limit.
	if cgroupLimit, err := memlimit.FromCgroup(); err == nil {
		size = min(size, cgroupLimit)
	}
	return int64(size), nil
}
