package storm

import (
	"context"
	"errors"
	"path/filepath"
	"slices"

	"github.com/nimbara/nimbara/internal/base/poll"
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

// waitForCompaction returns the current piece logs once a node has compacted garbage, so that the loss
// coincides with the compaction of the others. Without garbage it does not wait.
func (storm *run) waitForCompaction(ctx context.Context) ([]string, error) {
	initialLogs, err := storm.listPieceLogs()
	if err != nil || storm.options.GarbageFraction == 0 {
		return initialLogs, err
	}
	storm.Logf("Waiting for the first compaction")
	ctx, cancel := context.WithTimeout(ctx, storm.options.RepairTimeout)
	defer cancel()
	err = poll.WaitUntil(ctx, observationInterval, func() error {
		removedCount, err := storm.countCompactedLogs(initialLogs)
		if err == nil && removedCount == 0 {
			err = errors.New("no node has compacted a log, which can take 5 minutes: raise --timeout or --garbage")
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return storm.listPieceLogs()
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
