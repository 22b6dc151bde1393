package piecestore

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
)

const (
	// defaultPrefetchCount index files are read at once, so that a hard disk can order its
	// seeks. A file above maxPrefetchSize is not bound by its seek.
	defaultPrefetchCount = 32
	maxPrefetchSize      = 1 << 20
)

// recoverState builds the index. No other goroutine uses the store yet.
func (store *Store) recoverState(options Options) error {
	files, err := store.directory.ListFiles()
	if err != nil {
		return err
	}
	logs, err := findLogs(files)
	if err != nil {
		return err
	}
	if err := store.checkIdentity(files, len(logs), options.RequiredContent); err != nil {
		return err
	}
	if options.HasStaleInventory && store.getLogSummary() != nil {
		store.manifest.Logs = nil
		store.hasStaleInventory = true
	}
	staleIndexFiles := store.listStaleIndexFiles(logs, files)
	for _, name := range staleIndexFiles {
		delete(files, name)
	}
	if err := store.recoverLogs(logs, files, options); err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(files)) {
		store.recoverOtherFile(name, files[name].size)
	}
	store.acceptedLoss = store.checkCompleteness()
	if store.acceptedLoss == nil || options.AcceptsLoss {
		store.acceptedLoss = errors.Join(store.acceptedLoss, store.checkNewErasedRecords(options))
	}
	if store.acceptedLoss != nil && !options.AcceptsLoss {
		return store.acceptedLoss
	}
	// The evidence that an index file is stale ends with the next inventory or ID file.
	for _, name := range staleIndexFiles {
		store.recordRecoverySync(store.directory.Remove(name))
	}
	// A process crash may have preceded the sync of a directory entry.
	store.recordRecoverySync(store.directory.Sync())
	store.resumeActiveLog(files)
	return nil
}

// findLogs returns the logs in order, including those of which only the index file exists.
func findLogs(files map[string]fileStatus) ([]*logFile, error) {
	hasContent := func(log *logFile) bool { return files[log.getFileName(logSuffix)].size != 0 }
	logs := map[logNumber]*logFile{}
	for _, name := range slices.Sorted(maps.Keys(files)) {
		log := cmp.Or(parseLogName(name, logSuffix), parseLogName(name, indexSuffix))
		if log == nil {
			continue
		}
		// An empty duplicate remains if a log's creation failed and was repeated.
		other := logs[log.number]
		if other == nil || !hasContent(other) {
			logs[log.number] = log
		} else if other.salt != log.salt && hasContent(log) {
			return nil, fmt.Errorf("logs %s and %s have the same number; the directory mixes the files of two "+
				"copies of a store, so copy the current one into an empty directory",
				other.getFileName(logSuffix), log.getFileName(logSuffix))
		}
	}
	return slices.SortedFunc(maps.Values(logs), compareLogs), nil
}

// listStaleIndexFiles returns the index files that may be those of another copy of the store, which has sealed a log
// that this copy has continued or shortened. A log's own index file replaces its ID file, and its tombstone replaces both.
func (store *Store) listStaleIndexFiles(logs []*logFile, files map[string]fileStatus) (names []string) {
	for _, log := range logs {
		hasFile := func(suffix string) bool {
			_, found := files[log.getFileName(suffix)]
			return found
		}
		summary := store.getLogSummary()
		isLast := summary != nil && logNumber(summary.LastLog) == log.number
		// Only the index file names the pieces of a missing log.
		canScan := files[log.getFileName(logSuffix)].size > 0
		if hasFile(indexSuffix) && canScan && (isLast || hasFile(idFileSuffix) || hasFile(tombstoneSuffix)) {
			names = append(names, log.getFileName(indexSuffix))
		}
	}
	return names
}

// indexReader returns the result of readIndexFile, and reads the file only once.
type indexReader func() ([]byte, error)

func (store *Store) recoverLogs(logs []*logFile, files map[string]fileStatus, options Options) error {
	reportProgress := limitProgressReports(func(completedCount int) {
		if options.ReportProgress != nil {
			options.ReportProgress(completedCount, len(logs))
		}
	})
	store.resizeFile(&store.checkpoint.fileSize, max(files[checkpointFileName].size, 0))
	checkpoint := store.openCheckpoint(store.checkpoint.fileSize)
	defer checkpoint.close()
	for batch := range slices.Chunk(logs, cmp.Or(options.prefetchCount, defaultPrefetchCount)) {
		indexReaders := store.prefetchIndexFiles(batch, files, checkpoint)
		for _, log := range batch {
			reportProgress(len(store.logs))
			name := log.getFileName(logSuffix)
			store.resizeFile(&log.idFileSize, max(files[log.getFileName(idFileSuffix)].size, 0))
			if err := store.recoverLog(log, files[name].size, indexReaders[log]); err != nil {
				return fmt.Errorf("recover log %s: %w", name, err)
			}
		}
	}
	store.insertStagedEntries()
	// A checkpoint that is ahead of the logs is cut off by the next append.
	store.checkpoint.validSize = checkpoint.validSize
	store.checkpoint.lastLog = checkpoint.lastLog
	return nil
}

// prefetchIndexFiles returns a reader for each of logs that has an index file. Those of the previous call
// become invalid.
func (store *Store) prefetchIndexFiles(
	logs []*logFile, files map[string]fileStatus, checkpoint *checkpointReader,
) map[*logFile]indexReader {
	indexReaders := map[*logFile]indexReader{}
	checkpoint.releaseCopies()
	var prefetches sync.WaitGroup
	for _, log := range logs {
		status, found := files[log.getFileName(indexSuffix)]
		if !found {
			continue
		}
		if copied := checkpoint.findCopy(log, status); copied != nil {
			if content, err := parseIndexFile(log, checkpoint.retainCopy(copied)); err == nil {
				log.isInCheckpoint = true
				indexReaders[log] = func() ([]byte, error) { return content, nil }
				continue
			}
		}
		readIndex := sync.OnceValues(func() ([]byte, error) { return store.readIndexFile(log, status.size) })
		indexReaders[log] = readIndex
		if status.size <= maxPrefetchSize {
			prefetches.Go(func() { _, _ = readIndex() }) // The next call returns the error.
		}
	}
	prefetches.Wait()
	return indexReaders
}

// recoverLog adds the pieces of log to the index. readIndex may be nil.
func (store *Store) recoverLog(log *logFile, fileSize int64, readIndex indexReader) error {
	store.logs[log.number] = log
	store.activeLog = log
	store.resizeFile(&log.fileSize, max(fileSize, 0))
	if readIndex != nil {
		content, err := readIndex()
		if err == nil {
			store.stageIndexRows(log, content)
			log.isRetained = fileSize == unknownFileSize
			return nil
		}
		store.logger.Warn("rebuilding a damaged index file from its log", "error", err)
	}
	// Without the list of this log's pieces, compaction would copy records that it supersedes.
	handle, err := store.files.acquireFile(log, true)
	if isReadFault(err) {
		return fmt.Errorf("%w; repair the file system, or move the log's files away and adopt the store", err)
	}
	if err != nil {
		return err
	}
	defer store.files.releaseFile(log)
	if fileSize == unknownFileSize {
		return errors.New("the file's size is unreadable")
	}
	// After a process crash, complete records may exist only in the page cache. The sync omits those whose write has
	// already failed, because the kernel keeps their pages as clean. So the scan must read the disk itself.
	store.recordRecoverySync(errors.Join(handle.SyncData(), handle.EvictCache()))
	store.insertStagedEntries()
	return store.indexRecords(log, handle)
}

// indexRecords scans log, and adds its records to the index.
func (store *Store) indexRecords(log *logFile, handle File) error {
	listedPieces := store.readIDFile(log)
	scan, err := scanLog(log, handle, func(damaged *entry) bool {
		return store.mayBeInInventory(damaged.location) || slices.Contains(listedPieces, damaged.getID())
	})
	if err != nil {
		return err
	}
	log.size = scan.size
	log.skippedSize = scan.size
	log.unparsedRanges = scan.unparsedRanges
	log.unreadable = scan.unreadable
	for _, record := range scan.records {
		log.skippedSize -= record.getRecordSize()
		previous := store.findEntry(record.getID())
		if !record.supersedes(previous) {
			store.queueDamagedPiece(record.getID()) // The other record may have been purged.
			continue
		}
		if previous != nil {
			store.recordSupersession(*previous, log)
		}
		store.addUnindexedEntry(record.entry)
	}
	for _, id := range scan.damagedPieces {
		store.queueDamagedPiece(id)
	}
	if fault := scan.unreadable.fault; fault != nil {
		store.retainLog(log, fault)
		store.unreadLogs = append(store.unreadLogs, log)
	} else if size := sumRangeSizes(log.unparsedRanges); size > maxUnparsedBytes {
		store.retainLog(log, fmt.Errorf("%d bytes are not records: %w", size, ErrCorrupt))
	}
	store.queueMissingPieces(log, listedPieces)
	return nil
}

// recordRecoverySync makes the store read-only if err, the result of a sync or a removal, is not nil.
func (store *Store) recordRecoverySync(err error) {
	if err != nil {
		store.recoveryFault = fmt.Errorf("%w at the start", err)
		store.recordWriteFault(store.recoveryFault)
	}
}

// recoverOtherFile loads a trash file, removes a temporary file, or records the size of another one.
func (store *Store) recoverOtherFile(name string, size int64) {
	shard, isTrashFile := parseTrashFileName(name)
	idFileLog := parseLogName(name, idFileSuffix)
	isOrphanedIDFile := idFileLog != nil && store.logs[idFileLog.number] == nil
	switch {
	case parseLogName(name, tombstoneSuffix) != nil, isOrphanedIDFile:
		store.obsoleteFiles[name] = max(size, 0)
		store.resizeFile(new(int64), max(size, 0))
	case name == inventoryFileName:
		store.resizeFile(&store.inventoryFileSize, max(size, 0))
	case name == reserveFileName:
		store.resizeFile(&store.reserveSize, max(size, 0))
	case isTrashFile:
		if err := store.loadTrashFile(shard, size); err != nil {
			store.logger.Warn("ignoring a damaged trash file; its pieces are live again", "error", err)
		}
	case strings.HasSuffix(name, unparsedSuffix):
		store.resizeFile(new(int64), max(size, 0))
	case isTemporaryFile(name):
		if err := store.directory.Remove(name); err != nil {
			store.logger.Warn("cannot remove an unused file", "error", err)
		}
	}
}

// isTemporaryFile reports whether name is left from an interrupted write of this format.
func isTemporaryFile(name string) bool {
	target, hasSuffix := strings.CutSuffix(name, temporarySuffix)
	if !hasSuffix {
		return false
	}
	_, isTrashFile := parseTrashFileName(target)
	return isTrashFile || parseLogName(target, indexSuffix) != nil || target == ManifestFileName ||
		target == inventoryFileName || target == reserveFileName || target == checkpointFileName || name == probeFileName
}

// resumeActiveLog continues the last log if it ends with a record or with preallocated
// zeros. Any other log is left as it is, and the next put starts a new one: recovery
// never overwrites or truncates bytes that it could not interpret.
func (store *Store) resumeActiveLog(files map[string]fileStatus) {
	log := store.activeLog
	if log == nil || log.isRetained || len(log.unparsedRanges) > 0 {
		return
	}
	// An index file that is unreadable now may be trusted at the next start.
	if _, hasIndexFile := files[log.getFileName(indexSuffix)]; hasIndexFile {
		return
	}
	if err := store.attachWriter(log); err != nil {
		store.logger.Warn("cannot continue the last log", "error", err)
	}
}
