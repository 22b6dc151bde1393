package piecestore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/model/ids"
)

const (
	// A log is compacted once 1/garbageDivisor of it is garbage, which copies at most
	// 3 bytes for each byte reclaimed. A store with less free space than one log
	// accepts 15 bytes.
	garbageDivisor     = 4
	fullGarbageDivisor = 16
	// compactionBatchBytes bounds the memory of a compaction, and the delay that it
	// adds to a put.
	compactionBatchBytes = 1 << 20
	// maintenanceInterval retries failed maintenance, and closes idle descriptors.
	maintenanceInterval = 5 * time.Minute
)

func (store *Store) requestMaintenance() {
	select {
	case store.maintenanceNeeded <- struct{}{}:
	default:
	}
}

// RunMaintenance calls Compact whenever it may have work, until ctx ends.
func (store *Store) RunMaintenance(ctx context.Context) {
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
		if err := store.Compact(ctx); err != nil && ctx.Err() == nil {
			store.logger.Warn("compaction failed", "error", err)
			// A failure may itself request maintenance, which must not retry at once.
			select {
			case <-store.maintenanceNeeded:
			default:
			}
		}
	}
}

// Compact replaces the logs that hold much garbage by copies of their live and
// trashed records, and writes the missing index files. A log that cannot be
// compacted is kept and does not stop the others.
func (store *Store) Compact(ctx context.Context) error {
	store.maintenanceMutex.Lock()
	defer store.maintenanceMutex.Unlock()
	var errs []error
	movedTrash := map[ids.ShardID]bool{}
	for _, log := range store.listCompactionCandidates() {
		if ctx.Err() != nil {
			break
		}
		if err := store.compactLog(ctx, log, movedTrash); err != nil {
			errs = append(errs, fmt.Errorf("compact log %s: %w", log.getFileName(logSuffix), err))
		}
	}
	// A crash before these writes restarts the retention of the moved trash.
	for shard := range movedTrash {
		errs = append(errs, store.writeTrashFile(shard, nil))
	}
	needsIndexFile := func(log *logFile) bool {
		return log != store.activeLog && log.indexFileSize == 0 && !log.hasUnreadablePages
	}
	for _, log := range store.listLogs(needsIndexFile) {
		if ctx.Err() != nil {
			break
		}
		errs = append(errs, store.writeIndexFile(log))
	}
	return errors.Join(append(errs, ctx.Err())...)
}

// listCompactionCandidates returns the cheapest logs first, so that a full disk
// gains space before it needs any.
func (store *Store) listCompactionCandidates() []*logFile {
	liveBytes := map[*logFile]int64{}
	candidates := store.listLogs(func(log *logFile) bool {
		divisor := int64(garbageDivisor)
		if store.getFreeBytes() < store.logSizeLimit {
			divisor = fullGarbageDivisor
		}
		liveBytes[log] = log.liveBytes
		garbageBytes := log.size - log.liveBytes
		return !log.hasUnreadablePages && garbageBytes*divisor >= log.size && (garbageBytes > 0 || log != store.activeLog)
	})
	slices.SortStableFunc(candidates, func(left, right *logFile) int { return cmp.Compare(liveBytes[left], liveBytes[right]) })
	return candidates
}

func (store *Store) compactLog(ctx context.Context, log *logFile, movedTrash map[ids.ShardID]bool) error {
	if err := store.sealLog(log); err != nil {
		return err
	}
	var batch []pendingRecord
	var batchBytes int64
	for _, stored := range store.listLogEntries(log) {
		record, err := store.readForCopy(&stored, log)
		if errors.Is(err, ErrCorrupt) {
			store.discardUnreadablePiece(&stored, err)
			continue
		}
		if err != nil {
			return err
		}
		if stored.trashEpoch != 0 {
			movedTrash[stored.segment.Shard()] = true
		}
		batch = append(batch, record)
		if batchBytes += stored.getRecordSize(); batchBytes >= min(compactionBatchBytes, store.logSizeLimit) {
			if err := cmp.Or(store.commitCopies(batch), ctx.Err()); err != nil {
				return err
			}
			batch, batchBytes = nil, 0
		}
	}
	if err := store.commitCopies(batch); err != nil {
		return err
	}
	// A crash before the removal leaves duplicates, which the copies supersede.
	return store.removeLog(log)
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

// readForCopy keeps the body's checksum, so the scrub still finds a damaged body.
func (store *Store) readForCopy(stored *entry, log *logFile) (pendingRecord, error) {
	reader, err := store.openRecord(stored, log, true)
	if err != nil {
		return pendingRecord{}, err
	}
	defer reader.Close()
	body, err := reader.readBody()
	return pendingRecord{header: reader.header, body: [3][]byte{body}, source: &stored.location}, err
}

// discardUnreadablePiece removes a piece whose record has a damaged header or lies
// beyond the end of its log, and queues it for TakeDamagedPieces.
func (store *Store) discardUnreadablePiece(stored *entry, cause error) {
	store.mutex.Lock()
	current := store.findEntry(stored.getID())
	isCurrent := current.location == stored.location
	if isCurrent {
		store.removeEntry(current)
	}
	store.mutex.Unlock()
	if isCurrent {
		store.recordDamage(stored, cause)
	}
}

func (store *Store) commitCopies(records []pendingRecord) error {
	if len(records) > 0 {
		store.commitRecords(records)
	}
	for index := range records {
		if records[index].err != nil {
			return records[index].err
		}
	}
	return nil
}

func (store *Store) removeLog(log *logFile) error {
	store.mutex.RLock()
	liveBytes := log.liveBytes
	store.mutex.RUnlock()
	if liveBytes != 0 {
		panic(fmt.Sprintf("log %s has %d live bytes after compaction, expected 0", log.getFileName(logSuffix), liveBytes))
	}
	store.files.markRemoved(log)
	for _, suffix := range []string{logSuffix, indexSuffix} {
		if err := store.directory.Remove(log.getFileName(suffix)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	store.mutex.Lock()
	store.resizeFile(&log.fileSize, 0)
	store.resizeFile(&log.indexFileSize, 0)
	delete(store.logs, log.number)
	store.mutex.Unlock()
	return store.directory.Sync()
}
