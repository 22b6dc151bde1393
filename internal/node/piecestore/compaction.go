package piecestore

import (
	"cmp"
	"context"
	"errors"
	"slices"
)

const (
	// A log is compacted once 1/garbageDivisor of it is garbage, which copies at most
	// 3 bytes for each byte reclaimed. A store within one log of the free space at
	// which uploads stop accepts 15 bytes.
	garbageDivisor     = 4
	fullGarbageDivisor = 16
	// A batch of copies is held in memory, and costs a hard disk 50 ms of seeks and flushes.
	maxBatchBytes = 32 << 20
	// maxBatchLength bounds the time for which a batch of small records holds the index.
	maxBatchLength = 4096
)

// Compact replaces the logs that hold much garbage by copies of their live and
// trashed records, and writes the missing derived files and the inventory. A log that cannot
// be compacted is kept and does not stop the others. A filter waits for one log at most.
func (store *Store) Compact(ctx context.Context) error { return store.compactWithPacer(ctx, nil) }

func (store *Store) compactWithPacer(ctx context.Context, pacer *maintenancePacer) error {
	if store.recoveryFault != nil {
		return store.recoveryFault
	}
	store.compactionMutex.Lock()
	defer store.compactionMutex.Unlock()
	compactionError := store.compactLogs(ctx, pacer)

	// A crash before these writes restarts the retention of the moved trash.
	store.maintenanceMutex.Lock()
	trashError := store.writeStaleTrashFiles()
	// Without its saved time, the trash of a node that restarts is never purged.
	if errors.Is(classifyWriteError(trashError), ErrFull) && store.reserveSize > 0 {
		trashError = errors.Join(store.releaseReserveFile(), store.writeStaleTrashFiles())
	}
	store.maintenanceMutex.Unlock()

	indexError := store.maintainLogs(ctx, pacer, "index", store.listUnindexedLogs(), store.writeIndexFile)
	return errors.Join(compactionError, trashError, indexError,
		store.removeObsoleteFiles(), store.writeReserveFile(), store.updateCheckpoint(ctx, pacer))
}

func (store *Store) listUnindexedLogs() []*logFile {
	return store.listLogs(func(log *logFile) bool {
		return log != store.activeLog && log.indexFileSize == 0 && !log.isRetained
	})
}

// indexNewLogs writes the index files of the logs from firstNumber on. A paced pass can last for hours, and a restart
// would have to scan every log that it has filled. The caller holds maintenanceMutex.
func (store *Store) indexNewLogs(firstNumber logNumber) {
	for _, log := range store.listUnindexedLogs() {
		if log.number >= firstNumber {
			_ = store.writeIndexFile(log) // The end of the pass repeats it, and reports the error.
		}
	}
}

// compactLogs makes further passes on a full disk, for as long as each frees space.
func (store *Store) compactLogs(ctx context.Context, pacer *maintenancePacer) error {
	for {
		diskBytes := store.GetUsage().DiskBytes
		firstNewNumber := store.getActiveLogNumber()
		err := store.maintainLogs(ctx, pacer, "compact", store.listCompactionCandidates(), func(log *logFile) error {
			err := store.compactLog(ctx, pacer, log)
			if err == nil && pacer != nil {
				store.indexNewLogs(firstNewNumber)
			}
			return classifyWriteError(err)
		})
		if !errors.Is(err, ErrFull) {
			return err
		}
		releaseError := store.releaseReserveFile()
		if store.GetUsage().DiskBytes >= diskBytes {
			return errors.Join(err, releaseError)
		}
	}
}

// getActiveLogNumber returns 0 for a store without logs.
func (store *Store) getActiveLogNumber() logNumber {
	store.mutex.RLock()
	defer store.mutex.RUnlock()
	if store.activeLog == nil {
		return 0
	}
	return store.activeLog.number
}

// SetReservedBytes sets the Usage.FreeBytes below which the node receives no upload.
func (store *Store) SetReservedBytes(reservedBytes int64) {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	wasShortOfSpace := store.isShortOfSpace()
	store.reservedBytes = reservedBytes
	if !wasShortOfSpace && store.isShortOfSpace() {
		store.requestMaintenance()
	}
}

// isShortOfSpace requires that the caller holds mutex.
func (store *Store) isShortOfSpace() bool {
	return store.getFreeBytes()-store.reservedBytes < store.logSizeLimit
}

// listCompactionCandidates returns the cheapest logs first, so that a full disk
// gains space before it needs any.
func (store *Store) listCompactionCandidates() []*logFile {
	liveBytes := map[*logFile]int64{}
	candidates := store.listLogs(func(log *logFile) bool {
		divisor := int64(garbageDivisor)
		if store.isShortOfSpace() {
			divisor = fullGarbageDivisor
		}
		liveBytes[log] = log.liveBytes
		garbageBytes := log.size - log.liveBytes
		isDue := garbageBytes*divisor >= log.size
		return isDue && !log.isRetained && (garbageBytes > 0 || log != store.activeLog)
	})
	slices.SortStableFunc(candidates, func(left, right *logFile) int {
		return cmp.Compare(liveBytes[left], liveBytes[right])
	})
	return candidates
}

// damagedRecord is a current record that compaction could not read.
type damagedRecord struct {
	entry
	cause error
}

func (store *Store) compactLog(ctx context.Context, pacer *maintenancePacer, log *logFile) error {
	if err := store.sealLog(log); err != nil {
		return err
	}
	damaged, err := store.copyLogRecords(ctx, pacer, log)
	if err != nil {
		return err
	}
	if err := store.discardDamagedRecords(log, damaged); err != nil {
		return err
	}
	// A crash before the removal leaves duplicates, which the copies supersede.
	return store.removeLog(log)
}

// copyLogRecords copies the readable records of log, and returns the others. Each batch is read in ascending order
// and synced once. The batches start at the end, so that on a full disk a truncation of log makes room for the next.
// If not even the last record fits, it frees the garbage between the records. The caller holds maintenanceMutex,
// which a pause releases.
func (store *Store) copyLogRecords(ctx context.Context, pacer *maintenancePacer, log *logFile) ([]damagedRecord, error) {
	batchBytes := store.logSizeLimit
	remaining := store.listLogEntries(log)
	var damaged []damagedRecord
	hasHoles := false
	for len(remaining) > 0 && ctx.Err() == nil {
		byteLimit := min(batchBytes, maxBatchBytes)
		batch := selectLastEntries(remaining, byteLimit)
		damagedInBatch, err := store.copyRecords(log, batch)
		if err == nil {
			damaged = append(damaged, damagedInBatch...)
			remaining = remaining[:len(remaining)-len(batch)]
			batchBytes = min(2*batchBytes, store.logSizeLimit)
			if pacer != nil {
				store.maintenanceMutex.Unlock()
				pacer.pauseAfterStep(ctx)
				store.maintenanceMutex.Lock()
			}
			continue
		}
		if !errors.Is(err, ErrFull) {
			return nil, err
		}
		required := listRequiredRanges(log, remaining, damaged)
		requiredSize := required[len(required)-1].end
		switch {
		case requiredSize < log.fileSize:
			if err := store.removePieceLists(log); err != nil {
				return nil, err
			}
			if err := store.truncateLog(ctx, log, requiredSize); err != nil {
				return nil, err
			}
		case len(batch) > 1:
			batchBytes = byteLimit / 2
		case !hasHoles:
			if punchError := store.punchHoles(ctx, log, required); punchError != nil {
				return nil, errors.Join(err, punchError)
			}
			hasHoles = true
		default:
			return nil, err
		}
	}
	return damaged, ctx.Err()
}

// selectLastEntries returns the longest suffix of entries within byteLimit, or the last entry.
func selectLastEntries(entries []entry, byteLimit int64) []entry {
	start := len(entries) - 1
	size := entries[start].getRecordSize()
	for start > max(len(entries)-maxBatchLength, 0) && size+entries[start-1].getRecordSize() <= byteLimit {
		start--
		size += entries[start].getRecordSize()
	}
	return entries[start:]
}

// listRequiredRanges returns the parts of log that have no copy, in ascending order.
func listRequiredRanges(log *logFile, remaining []entry, damaged []damagedRecord) []byteRange {
	ranges := listUnparsedRanges(log, damaged)
	for _, stored := range remaining {
		ranges = append(ranges, stored.getRange())
	}
	slices.SortFunc(ranges, func(left, right byteRange) int { return cmp.Compare(left.start, right.start) })
	return ranges
}

// sealLog starts a new log if log is the active one.
func (store *Store) sealLog(log *logFile) error {
	store.commitToken <- struct{}{}
	defer func() { <-store.commitToken }()
	if log != store.activeLog {
		return nil
	}
	return store.startLog()
}
