package piecestore

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"
)

const (
	// maintenanceInterval retries failed maintenance, and closes idle descriptors.
	maintenanceInterval = 5 * time.Minute
	// progressInterval is the time between two reports of a pass over many logs.
	progressInterval = 10 * time.Second
)

// signalChannel sends to a channel of capacity 1 unless a signal is pending.
func signalChannel(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

func (store *Store) requestMaintenance() { signalChannel(store.maintenanceNeeded) }

// RunMaintenance does the work of Compact in a fifth of the disk's time whenever there may be any, and
// tests a disk that has failed a write or a read of Open, until ctx ends.
func (store *Store) RunMaintenance(ctx context.Context) {
	var probes sync.WaitGroup
	defer probes.Wait()
	probes.Go(func() { store.runWriteProbes(ctx) })
	probes.Go(func() { store.runRescans(ctx) })
	ticker := time.NewTicker(maintenanceInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-store.maintenanceNeeded:
		case <-ticker.C:
			store.files.closeUnusedFiles()
		}
		if err := store.compactWithPacer(ctx, newMaintenancePacer()); err != nil && ctx.Err() == nil {
			store.logger.Warn("compaction failed", "error", err)
			// A failure may itself request maintenance, which must not retry at once.
			select {
			case <-store.maintenanceNeeded:
			default:
			}
		}
	}
}

// maintainLogs calls maintain for each log, with maintenanceMutex held. It returns one of
// the errors, which is ErrFull if any is.
func (store *Store) maintainLogs(
	ctx context.Context, pacer *maintenancePacer, action string, logs []*logFile, maintain func(*logFile) error,
) error {
	reportProgress := limitProgressReports(func(completedCount int) {
		store.logger.Info("maintaining the piece store",
			"action", action, "completed_logs", completedCount, "total_logs", len(logs))
	})
	var selectedError error
	for index, log := range logs {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		reportProgress(index)
		store.maintenanceMutex.Lock()
		err := maintain(log)
		store.maintenanceMutex.Unlock()
		pacer.pauseAfterStep(ctx)
		if err != nil && !errors.Is(selectedError, ErrFull) {
			selectedError = fmt.Errorf("%s log %s: %w", action, log.getFileName(logSuffix), err)
		}
	}
	return selectedError
}

// limitProgressReports returns a function that calls report once in each progressInterval,
// except in the first.
func limitProgressReports(report func(completedCount int)) func(completedCount int) {
	reportedAt := time.Now()
	return func(completedCount int) {
		if time.Since(reportedAt) >= progressInterval {
			reportedAt = time.Now()
			report(completedCount)
		}
	}
}
