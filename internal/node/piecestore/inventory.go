package piecestore

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
)

// The inventory is a lower bound of the size of each log. The inventory file has the sealed
// logs, and the manifest's LogSummary the last one, so that puts do not change the file.
//
// No crash makes a saved inventory false. It names only synced records of logs with a synced
// directory entry, and the last log is never shortened. Compaction creates a tombstone before it
// shortens or removes a log, and keeps it until both files are durable again.
const (
	// The inventory file has the magic and the last log's number, then rows of log number and size.
	inventoryFileName   = "store.inventory"
	inventoryMagic      = "NBL\x01"
	inventoryHeaderSize = len(inventoryMagic) + 4
	inventoryRowSize    = 4 + 4
)

// LogSummary is the part of the inventory that shares a file with the counter, so that a copy with
// the current counter also states its content. It has a fixed size, because earlier
// releases read only 64 KiB of a manifest.
type LogSummary struct {
	// LastLog had LastLogSize bytes of records. Both are 0 for a store without logs.
	LastLog     uint32 `json:"last_log"`
	LastLogSize int64  `json:"last_log_size"`
	// TotalSize includes the last log. It replaces a missing, damaged or outdated inventory file.
	TotalSize int64 `json:"total_size"`
	// UnreadableSize and SkippedPieceCount are the loss within logs without an index file that Open has accepted.
	UnreadableSize    int64 `json:"unreadable_size,omitempty"`
	SkippedPieceCount int64 `json:"skipped_piece_count,omitempty"`
	// Open has accepted erased records in the logs up to LastErasedLog.
	LastErasedLog uint32 `json:"last_erased_log,omitempty"`
}

// getLogSummary returns nil for a store without a usable inventory. Only recovery calls it.
func (store *Store) getLogSummary() *LogSummary {
	if store.manifest == nil {
		return nil
	}
	return store.manifest.Logs
}

// mayBeInInventory is false for a location that was written after the saved inventory. Only recovery calls it.
func (store *Store) mayBeInInventory(at location) bool {
	summary := store.getLogSummary()
	if summary == nil {
		return true
	}
	number := uint32(at.log)
	return number < summary.LastLog || number == summary.LastLog && int64(at.offset) < summary.LastLogSize
}

// takeInventory returns the summary and the inventory file's content. They omit the losses
// that Open has accepted.
func (store *Store) takeInventory() (*LogSummary, []byte) {
	logs := store.listLogs(func(*logFile) bool { return true })
	store.mutex.RLock()
	defer store.mutex.RUnlock()
	summary := &LogSummary{LastErasedLog: uint32(store.lastErasedLog)}
	var rows []byte
	for index, log := range logs {
		size := min(log.size, log.fileSize)
		summary.TotalSize += size
		if log.indexFileSize == 0 {
			summary.UnreadableSize += log.unreadable.size
			summary.SkippedPieceCount += log.countSkippedPieces()
		}
		if index == len(logs)-1 {
			summary.LastLog = uint32(log.number)
			summary.LastLogSize = size
		} else {
			rows = binary.LittleEndian.AppendUint32(rows, uint32(log.number))
			rows = binary.LittleEndian.AppendUint32(rows, uint32(size))
		}
	}
	return summary, append(binary.LittleEndian.AppendUint32([]byte(inventoryMagic), summary.LastLog), rows...)
}

// saveInventoryFile returns the summary for the next manifest. The caller holds manifestMutex.
func (store *Store) saveInventoryFile() (*LogSummary, error) {
	summary, content := store.takeInventory()
	if bytes.Equal(content, store.savedInventory) {
		return summary, nil
	}
	if err := store.writeDerivedFile(inventoryFileName, content, &store.inventoryFileSize); err != nil {
		return nil, err
	}
	store.savedInventory = content
	return summary, nil
}

// loadInventoryFile adds the sizes of the sealed logs to expectedSizes. The file is saved before
// the manifest, so only a copy has one that is older than summary.
func (store *Store) loadInventoryFile(summary *LogSummary, expectedSizes map[logNumber]int64) error {
	content, err := store.readDerivedFile(
		inventoryFileName, store.inventoryFileSize, inventoryMagic, inventoryHeaderSize, inventoryRowSize,
	)
	if err != nil {
		return err
	}
	if lastLog := binary.LittleEndian.Uint32(content[len(inventoryMagic):]); lastLog < summary.LastLog {
		return fmt.Errorf("%s ends at log %d, expected at least %d", inventoryFileName, lastLog, summary.LastLog)
	}
	for row := range slices.Chunk(content[inventoryHeaderSize:], inventoryRowSize) {
		expectedSizes[logNumber(binary.LittleEndian.Uint32(row))] = int64(binary.LittleEndian.Uint32(row[4:]))
	}
	store.savedInventory = content
	return nil
}

// HasStaleInventory reports whether Options.HasStaleInventory still applies to the saved manifest.
func (store *Store) HasStaleInventory() bool {
	store.mutex.RLock()
	defer store.mutex.RUnlock()
	return store.hasStaleInventory
}
