package worker

import (
	"context"
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/base/processlimit"
	"github.com/nimbara/nimbara/internal/model/config"
)

const (
	// maxDefaultMemoryBudget sustains more than a 10 Gbit/s link carries in both directions.
	maxDefaultMemoryBudget = 2 << 30
	// runtimeOverhead covers the fleet's state, the audits and the garbage collector's headroom.
	runtimeOverhead = 256 << 20
	// maxSpoolCapacity holds one piece of each of 15,000 segments of the largest size.
	maxSpoolCapacity = 32 << 30
	// With minResidentConnections, the first batches of small segments fill the default budget.
	minResidentConnections = 4096
)

// getMemoryBudget returns the bytes of pieces that the worker may hold.
func getMemoryBudget(settings *config.Worker) (int64, error) {
	if settings.MemoryBudgetBytes != 0 {
		return settings.MemoryBudgetBytes, nil
	}
	availableMemory, err := processlimit.GetAvailableMemory()
	return getDefaultMemoryBudget(availableMemory), err
}

// getDefaultMemoryBudget leaves half of availableMemory to runtimeOverhead and the node connections.
func getDefaultMemoryBudget(availableMemory int64) int64 {
	return min(max(availableMemory/2, config.MinWorkerMemoryBudget), maxDefaultMemoryBudget)
}

// prepareHeap makes the heap resident once the worker has connected to a wide fleet. The first use of that memory would
// otherwise take seconds at the start of a repair. It omits a budget that the machine may lack.
func prepareHeap(ctx context.Context, memoryBudget int64, getConnectionCount func() int) {
	availableMemory, err := processlimit.GetAvailableMemory()
	if err != nil || memoryBudget > availableMemory/2 {
		return
	}
	for getConnectionCount() < minResidentConnections {
		if poll.SleepFor(ctx, warmInterval) != nil {
			return
		}
	}
	processlimit.MakeHeapResident(ctx, memoryBudget+runtimeOverhead)
}

// getSpoolCapacity leaves half of the free space of directory to other programs.
func getSpoolCapacity(directory string) (int64, error) {
	freeSpace, err := getFreeSpace(directory)
	if err != nil {
		return 0, fmt.Errorf("measure the free space of the spool directory %s, which TMPDIR selects: %w", directory, err)
	}
	return int64(min(freeSpace/2, maxSpoolCapacity)), nil
}

// getCheckpointCapacity leaves a quarter of the free space of directory to other programs, if it also has the spool.
func getCheckpointCapacity(directory string) (int64, error) {
	freeSpace, err := getFreeSpace(directory)
	if err != nil {
		return 0, fmt.Errorf("measure the free space of the configuration directory %s: %w", directory, err)
	}
	return int64(min(freeSpace/4, maxSpoolCapacity/2)), nil
}

func getFreeSpace(directory string) (byteCount float64, err error) {
	var statistics unix.Statfs_t
	err = unix.Statfs(directory, &statistics)
	return float64(statistics.Bavail) * float64(statistics.Bsize), err
}
