package worker

import (
	"github.com/nimbara/nimbara/internal/base/processlimit"
	"github.com/nimbara/nimbara/internal/model/config"
)

const (
	// maxDefaultMemoryBudget sustains more than a 10 Gbit/s link carries in both directions.
	maxDefaultMemoryBudget = 2 << 30
	// runtimeOverhead covers the fleet's state, the audits and the garbage collector's headroom.
	runtimeOverhead = 256 << 20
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
