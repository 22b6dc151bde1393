package piecestore

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
)

// maxIncompleteLogDivisor limits the incomplete logs with which a store opens to the fraction
// of its pieces that a node may report in one day without a penalty.
const maxIncompleteLogDivisor = 100

// ErrIncomplete is returned by Open for a store that lacks records which it has confirmed.
var ErrIncomplete = errors.New("the store is incomplete")

// LogInventory is a lower bound of a store's content. It is part of the manifest, so a copy
// that has the current counter also states which logs belong to that counter.
//
// No crash makes a saved inventory false. It names only synced records of logs with a synced
// directory entry, the last log is never shortened, and a compacted log leaves a tombstone
// until an inventory without it is durable.
type LogInventory struct {
	// RunLengths counts consecutive log numbers from 0 on, alternately absent and present ones.
	RunLengths []uint32 `json:"run_lengths"`
	// LastLog had LastLogSize bytes of records. Both are 0 for a store without logs.
	LastLog     uint32 `json:"last_log"`
	LastLogSize int64  `json:"last_log_size"`
}

// takeInventory omits incomplete logs, whose loss Open has accepted.
func (store *Store) takeInventory() *LogInventory {
	inventory := &LogInventory{RunLengths: []uint32{}}
	logs := store.listLogs(func(log *logFile) bool { return !log.isIncomplete })
	store.mutex.RLock()
	defer store.mutex.RUnlock()
	var runEnd logNumber
	for index, log := range logs {
		if index == 0 || log.number != runEnd {
			inventory.RunLengths = append(inventory.RunLengths, uint32(log.number-runEnd), 0)
		}
		inventory.RunLengths[len(inventory.RunLengths)-1]++
		runEnd = log.number + 1
		inventory.LastLog = uint32(log.number)
		inventory.LastLogSize = log.size
	}
	return inventory
}

// countLogs returns how many logs of the inventory are among logs, and how many it has.
func (inventory *LogInventory) countLogs(logs []*logFile) (matchCount, totalCount int64) {
	numbers := make([]int64, len(logs))
	for index, log := range logs {
		numbers[index] = int64(log.number)
	}
	slices.Sort(numbers)
	numbers = slices.Compact(numbers)
	var runStart int64
	for index, length := range inventory.RunLengths {
		runEnd := runStart + int64(length)
		if index%2 == 1 {
			startIndex, _ := slices.BinarySearch(numbers, runStart)
			endIndex, _ := slices.BinarySearch(numbers, runEnd)
			matchCount += int64(endIndex - startIndex)
			totalCount += int64(length)
		}
		runStart = runEnd
	}
	return matchCount, totalCount
}

// markIncompleteLogs finds the logs that lack records of their index file, and queues those
// pieces for TakeDamagedPieces. Only recovery calls it.
func (store *Store) markIncompleteLogs() {
	for _, log := range store.listLogs(func(log *logFile) bool { return log.fileSize < log.size }) {
		for _, stored := range store.listLogEntries(log) {
			if stored.getRange().end > log.fileSize {
				log.isIncomplete = true
				store.queueDamagedPiece(stored.getID())
			}
		}
		if log.isIncomplete {
			store.faults.read = fmt.Errorf("log %s has %d of %d bytes: %w",
				log.getFileName(logSuffix), log.fileSize, log.size, fs.ErrNotExist)
			store.logger.Warn("a log is missing or truncated; reporting its pieces", "error", store.faults.read)
		}
	}
}

// checkCompleteness accepts a loss only if the node can report all of it without a penalty.
// Otherwise an incomplete copy is the likelier cause, and its first put would make the
// complete original outdated.
func (store *Store) checkCompleteness(logs []*logFile) error {
	incompleteLogs := store.listLogs(func(log *logFile) bool { return log.isIncomplete })
	var incompleteCount int64
	if store.manifest != nil && store.manifest.Logs != nil {
		if err := store.checkInventory(store.manifest.Logs, logs); err != nil {
			return err
		}
		incompleteCount, _ = store.manifest.Logs.countLogs(incompleteLogs)
	} else {
		// A program without inventories kept the index file of a log that it truncated.
		emptyLogs := slices.DeleteFunc(incompleteLogs, func(log *logFile) bool { return log.fileSize > 0 })
		incompleteCount = int64(len(emptyLogs))
	}
	if incompleteCount > int64(max(1, len(logs)/maxIncompleteLogDivisor)) {
		return fmt.Errorf("%w: %d of %d logs are missing or truncated: %w",
			ErrIncomplete, incompleteCount, len(logs), store.faults.read)
	}
	return nil
}

// checkInventory finds the losses whose pieces no index file lists.
func (store *Store) checkInventory(inventory *LogInventory, logs []*logFile) error {
	foundCount, expectedCount := inventory.countLogs(slices.Concat(logs, store.tombstones))
	if foundCount < expectedCount {
		return fmt.Errorf("%w: the files of %d of %d logs are missing",
			ErrIncomplete, expectedCount-foundCount, expectedCount)
	}
	log := store.activeLog
	if log == nil || uint32(log.number) != inventory.LastLog {
		return nil // Compaction may have shortened a log that has a successor.
	}
	size := log.size
	endsWithDamage := slices.ContainsFunc(log.unparsedRanges, func(part byteRange) bool { return part.end > log.size })
	if endsWithDamage || log.isRetained {
		size = log.fileSize
	}
	if size < inventory.LastLogSize {
		return fmt.Errorf("%w: log %s has %d bytes of records, expected at least %d",
			ErrIncomplete, log.getFileName(logSuffix), size, inventory.LastLogSize)
	}
	return nil
}
