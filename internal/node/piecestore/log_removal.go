package piecestore

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/model/ids"
)

const (
	// A tombstone marks a log that compaction may have shortened or removed. Its content is ignored.
	tombstoneSuffix = ".removed"
	// readerTimeout bounds the wait for a moment at which a log has no reader.
	readerTimeout = 10 * time.Second
)

// removeFile removes name if it exists, and sets recordedSize to 0.
func (store *Store) removeFile(name string, recordedSize *int64) error {
	if err := store.directory.Remove(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	store.mutex.Lock()
	defer store.mutex.Unlock()
	store.resizeFile(recordedSize, 0)
	return nil
}

// removePieceLists replaces the ID and index files of a sealed log by a tombstone. It must precede
// the removal of any record, which recovery would take for a loss. The caller holds
// compactionMutex and maintenanceMutex.
func (store *Store) removePieceLists(log *logFile) error {
	var pieces []ids.PieceID
	for _, stored := range store.listLogEntries(log) {
		pieces = append(pieces, stored.getID())
	}
	store.mutex.Lock()
	log.unindexedPieces = pieces
	store.mutex.Unlock()
	if err := store.removeIDFile(log); err != nil {
		return err
	}
	return store.createTombstone(log)
}

// acquireUnusedFile waits for the readers that may use a former record of a sealed log from offset on.
func (store *Store) acquireUnusedFile(ctx context.Context, log *logFile, offset int64) (File, error) {
	if !log.isTruncatedAt(uint32(offset)) {
		log.truncatedSize.Store(&offset)
	}
	ctx, cancel := context.WithTimeout(ctx, readerTimeout)
	defer cancel()
	for store.files.hasUsers(log) {
		if err := poll.SleepFor(ctx, time.Millisecond); err != nil {
			return nil, fmt.Errorf("wait for the log's readers: %w", err)
		}
	}
	return store.files.acquireFile(log, true)
}

// punchHoles frees the bytes of a sealed log before and between required, which is in ascending order.
func (store *Store) punchHoles(ctx context.Context, log *logFile, required []byteRange) error {
	handle, err := store.acquireUnusedFile(ctx, log, 0)
	if err != nil {
		return err
	}
	defer store.files.releaseFile(log)
	// A hole beyond the end changes nothing, and keeps the index file on a file system without holes.
	if err := handle.PunchHole(log.fileSize, pageSize); err != nil {
		return err
	}
	if err := store.removePieceLists(log); err != nil {
		return err
	}
	var offset int64
	for _, part := range required {
		if part.start > offset {
			if err := handle.PunchHole(offset, part.start-offset); err != nil {
				return err
			}
		}
		offset = max(offset, part.end)
	}
	return handle.SyncData()
}

// truncateLog frees the end of a sealed log, which has no current record from size on.
func (store *Store) truncateLog(ctx context.Context, log *logFile, size int64) error {
	handle, err := store.acquireUnusedFile(ctx, log, size)
	if err != nil {
		return err
	}
	defer store.files.releaseFile(log)
	if err := handle.Truncate(size); err != nil {
		return err
	}
	store.mutex.Lock()
	log.size = min(log.size, size)
	store.resizeFile(&log.fileSize, size)
	store.mutex.Unlock()
	// Some file systems reuse the blocks only after a journal commit.
	return handle.SyncData()
}

// removeLog replaces a log without current records by a tombstone.
func (store *Store) removeLog(log *logFile) error {
	store.mutex.RLock()
	liveBytes := log.liveBytes
	store.mutex.RUnlock()
	if liveBytes != 0 {
		panic(
			fmt.Sprintf("log %s has %d live bytes after compaction, expected 0", log.getFileName(logSuffix), liveBytes),
		)
	}
	if err := store.removePieceLists(log); err != nil {
		return err
	}
	store.files.markRemoved(log)
	if err := store.removeFile(log.getFileName(logSuffix), &log.fileSize); err != nil {
		return err
	}
	store.mutex.Lock()
	delete(store.logs, log.number)
	store.mutex.Unlock()
	return store.directory.Sync()
}

// createTombstone renames the index file of log if it has one, because a full disk may have
// no space for a manifest or any other new file until the log is removed.
func (store *Store) createTombstone(log *logFile) error {
	name := log.getFileName(tombstoneSuffix)
	err := store.directory.Rename(log.getFileName(indexSuffix), name)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	store.mutex.Lock()
	store.resizeFile(&log.indexFileSize, 0)
	store.resizeFile(new(store.obsoleteFiles[name]), 0)
	store.mutex.Unlock()
	store.obsoleteFiles[name] = 0
	// This creates the file, or frees the content of the renamed one.
	handle, err := store.directory.OpenFile(name, true)
	if err != nil {
		return err
	}
	return errors.Join(handle.Close(), store.directory.Sync())
}

// findObsoleteFiles returns the logs that have an obsolete file with suffix.
func (store *Store) findObsoleteFiles(suffix string) map[logNumber]*logFile {
	logs := map[logNumber]*logFile{}
	for name := range store.obsoleteFiles {
		if log := parseLogName(name, suffix); log != nil {
			logs[log.number] = log
		}
	}
	return logs
}

// removeObsoleteFiles first saves the inventory. The caller holds compactionMutex.
func (store *Store) removeObsoleteFiles() error {
	err := classifyWriteError(store.SaveInventory())
	if err != nil || len(store.obsoleteFiles) == 0 {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(store.obsoleteFiles)) {
		if removalError := store.removeFile(name, new(store.obsoleteFiles[name])); removalError != nil {
			err = removalError
		} else {
			delete(store.obsoleteFiles, name)
		}
	}
	return errors.Join(err, store.directory.Sync())
}
