package piecestore

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
)

const (
	// maxLossDivisor limits the loss with which a store opens to the fraction of its pieces that
	// a node may report in one day without a penalty.
	maxLossDivisor = 100
	// Up to maxZeroedEndSize zeros in place of a log's last records are taken for bad sectors,
	// whatever the store's size. More may be the preallocated space of an older copy.
	maxZeroedEndSize = 4 * pageSize
)

// ErrIncomplete is returned by Open for a store that lacks records which it has confirmed.
var ErrIncomplete = errors.New("the store is incomplete")

// checkCompleteness accepts a loss only if the node can report all of it without a penalty.
// Otherwise an incomplete copy is the likelier cause, and its first put would make the
// complete original outdated. Only recovery calls it.
func (store *Store) checkCompleteness() error {
	truncatedEntries := store.queueTruncatedEntries()
	if err := store.checkSkippedBytes(); err != nil {
		return err
	}
	if store.getLogSummary() == nil {
		return store.checkEmptyLogs()
	}
	expectedSizes, err := store.loadExpectedSizes(store.manifest.Logs)
	if err != nil {
		return err
	}
	lostCount, err := store.countUnindexedLoss(expectedSizes, store.manifest.Logs.TotalSize/maxLossDivisor)
	if err != nil {
		return err
	}
	pieceCount := store.usage.PieceCount + lostCount
	for _, stored := range truncatedEntries {
		// An earlier Open has accepted the loss of a record beyond the expected size.
		if stored.getRange().end <= expectedSizes[stored.location.log] {
			lostCount++
		}
	}
	if limit := max(1, pieceCount/maxLossDivisor); lostCount > limit {
		return fmt.Errorf("%w: %d of %d pieces are missing, the limit is %d: %w",
			ErrIncomplete, lostCount, pieceCount, limit, store.faults.read)
	}
	return nil
}

// checkSkippedBytes limits what the scans have skipped within the logs, beyond what an earlier Open has accepted.
func (store *Store) checkSkippedBytes() error {
	accepted := cmp.Or(store.getLogSummary(), new(LogSummary))
	var totalSize, unreadableSize, skippedCount int64
	for _, log := range store.logs {
		totalSize += log.fileSize
		// A write that failed before a crash can be unreadable. Only the ID file shows whether later bytes were confirmed.
		if store.mayBeInInventory(location{log: log.number, offset: uint32(log.unreadable.span.start)}) {
			unreadableSize += log.unreadable.size
		}
		skippedCount += log.countSkippedPieces()
	}
	if limit := accepted.UnreadableSize + max(maxZeroedEndSize, totalSize/maxLossDivisor); unreadableSize > limit {
		return fmt.Errorf("%w: %d of %d bytes are unreadable, the limit is %d: %w",
			ErrIncomplete, unreadableSize, totalSize, limit, store.faults.read)
	}
	pieceCount := store.usage.PieceCount + skippedCount
	if limit := accepted.SkippedPieceCount + max(1, pieceCount/maxLossDivisor); skippedCount > limit {
		return fmt.Errorf("%w: %d of %d pieces are erased or unreadable within their logs, the limit is %d",
			ErrIncomplete, skippedCount, pieceCount, limit)
	}
	return nil
}

// countSkippedPieces returns the missing pieces of log if more than a few bad sectors explain them.
func (log *logFile) countSkippedPieces() int64 {
	if max(log.skippedSize, log.unreadable.size) <= maxZeroedEndSize {
		return 0
	}
	return log.missingIDCount
}

// queueTruncatedEntries returns the current records that an index file lists beyond the end of
// its log, and queues their pieces for TakeDamagedPieces.
func (store *Store) queueTruncatedEntries() []entry {
	var truncatedEntries []entry
	for _, log := range store.listLogs(func(log *logFile) bool { return log.fileSize < log.size }) {
		isPresent := func(stored entry) bool { return stored.getRange().end <= log.fileSize }
		entries := slices.DeleteFunc(store.listLogEntries(log), isPresent)
		for _, stored := range entries {
			store.queueDamagedPiece(stored.getID())
		}
		if len(entries) > 0 {
			store.recordTruncation(log, log.size)
		}
		truncatedEntries = append(truncatedEntries, entries...)
	}
	return truncatedEntries
}

func (store *Store) recordTruncation(log *logFile, expectedSize int64) {
	store.faults.read = fmt.Errorf("log %s has %d of %d bytes: %w",
		log.getFileName(logSuffix), min(log.size, log.fileSize), expectedSize, fs.ErrNotExist)
	store.logger.Warn("a log is missing or truncated", "error", store.faults.read)
}

// checkEmptyLogs is the check for a store without an inventory. A shortened log proves no loss,
// because earlier releases keep the index file of a log that compaction truncates.
func (store *Store) checkEmptyLogs() error {
	emptyLogs := store.listLogs(func(log *logFile) bool { return log.fileSize == 0 && log.liveBytes > 0 })
	if len(emptyLogs) > max(1, len(store.logs)/maxLossDivisor) {
		return fmt.Errorf("%w: %d of %d logs are missing or empty: %w",
			ErrIncomplete, len(emptyLogs), len(store.logs), store.faults.read)
	}
	return nil
}

// loadExpectedSizes returns the inventory's size of each log without a tombstone. If the inventory
// file is unusable, it checks the total size of the logs instead, and returns only the last log.
func (store *Store) loadExpectedSizes(summary *LogSummary) (map[logNumber]int64, error) {
	tombstones := store.findObsoleteFiles(tombstoneSuffix)
	expectedSizes := map[logNumber]int64{logNumber(summary.LastLog): summary.LastLogSize}
	if err := store.loadInventoryFile(summary, expectedSizes); err != nil {
		totalSize := int64(len(tombstones)) * max(store.logSizeLimit, usualLogSizeLimit)
		for _, log := range store.logs {
			totalSize += log.getPresentSize()
		}
		if totalSize < summary.TotalSize {
			return nil, fmt.Errorf("%w: its logs have %d bytes, expected at least %d, and %w",
				ErrIncomplete, totalSize, summary.TotalSize, err)
		}
		store.logger.Warn("rebuilding the inventory file from the logs", "error", err)
	}
	for number := range tombstones {
		delete(expectedSizes, number)
	}
	return expectedSizes, nil
}

// countUnindexedLoss counts the pieces that logs without a valid index file lack. Only ID files
// name those. An ID file may itself be incomplete, so the loss must also be within byteLimit.
func (store *Store) countUnindexedLoss(expectedSizes map[logNumber]int64, byteLimit int64) (int64, error) {
	orphanedIDFiles := store.findObsoleteFiles(idFileSuffix)
	var lostCount, lostBytes int64
	for _, number := range slices.Sorted(maps.Keys(expectedSizes)) {
		expectedSize := expectedSizes[number]
		log := cmp.Or(store.logs[number], orphanedIDFiles[number], &logFile{number: number})
		if log.indexFileSize > 0 || log.size >= expectedSize {
			continue
		}
		if log == orphanedIDFiles[number] {
			log.idFileSize = store.obsoleteFiles[log.getFileName(idFileSuffix)]
			store.queueMissingPieces(log, store.readIDFile(log))
		}
		if presentSize := log.getPresentSize(); presentSize < expectedSize {
			lostCount += log.missingIDCount
			lostBytes += expectedSize - presentSize
			if log.missingIDCount == 0 || lostBytes > byteLimit {
				return 0, fmt.Errorf("%w: log %d has %d bytes of records, expected at least %d",
					ErrIncomplete, number, log.size, expectedSize)
			}
		}
		if !log.endsWithDamage() {
			store.recordTruncation(log, expectedSize)
		}
	}
	return lostCount, nil
}

// getPresentSize returns the bytes of log that recovery has found, with the damaged ones.
func (log *logFile) getPresentSize() int64 {
	if log.endsWithDamage() {
		return log.fileSize
	}
	return min(log.size+maxZeroedEndSize, log.fileSize)
}

// endsWithDamage reports whether unparsed or unreadable bytes may follow the last record of log.
func (log *logFile) endsWithDamage() bool {
	followsLastRecord := func(part byteRange) bool { return part.end > log.size }
	return log.isRetained || slices.ContainsFunc(log.unparsedRanges, followsLastRecord)
}

// GetAcceptedLoss returns the ErrIncomplete that Options.AcceptsLoss has prevented, or nil. The index, and so Usage and
// the lists of pieces, may still have the erased and the truncated pieces.
func (store *Store) GetAcceptedLoss() error { return store.acceptedLoss }
