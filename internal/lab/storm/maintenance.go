package storm

import (
	"context"
	"path/filepath"
	"slices"

	"github.com/nimbara/nimbara/internal/lab/workload"
)

// deleteGarbage deletes evenly spaced objects of the preload, whose pieces the nodes then collect and compact.
func (storm *run) deleteGarbage(ctx context.Context) error {
	segmentCount := storm.options.SegmentCount
	garbageCount := int(storm.options.GarbageFraction * float64(segmentCount))
	return workload.ForEachIndex(garbageCount, storm.getConcurrency(), func(index int) error {
		return storm.objects.Delete(ctx, workload.ClientStore{Client: storm.Client}, (index+1)*segmentCount/garbageCount-1)
	})
}

// listPieceLogs returns the sorted paths of the logs of all piece stores.
func (storm *run) listPieceLogs() ([]string, error) {
	paths, err := filepath.Glob(filepath.Join(storm.Directory, "node-*", "*", "*.log"))
	slices.Sort(paths)
	return paths, err
}

// countCompactedLogs returns how many of earlierLogs have been removed.
func (storm *run) countCompactedLogs(earlierLogs []string) (removedCount int, err error) {
	currentLogs, err := storm.listPieceLogs()
	for _, path := range earlierLogs {
		if _, exists := slices.BinarySearch(currentLogs, path); !exists {
			removedCount++
		}
	}
	return removedCount, err
}
