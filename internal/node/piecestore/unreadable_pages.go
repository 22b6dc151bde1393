package piecestore

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
)

// maxRescanDelay bounds the time from the disk's recovery to the scan.
const maxRescanDelay = time.Minute

// unreadablePages are the pages of one log that its last scan could not read. They may hide any piece.
type unreadablePages struct {
	// fault is the error of the last page, or nil if there is none.
	fault error
	// span includes all of the pages, which have size bytes.
	span byteRange
	size int64
}

// addPage must be called in ascending order.
func (pages *unreadablePages) addPage(page byteRange, fault error) {
	if pages.fault == nil {
		pages.span.start = page.start
	}
	pages.fault = fault
	pages.span.end = page.end
	pages.size += page.end - page.start
}

// getAbsenceError returns the error for a piece that the index lacks. It is the read fault of a page that may hide the
// piece, unless that has lasted for readFaultTimeout.
func (store *Store) getAbsenceError() error {
	store.mutex.RLock()
	defer store.mutex.RUnlock()
	if len(store.unreadLogs) == 0 || time.Since(store.openedAt) >= readFaultTimeout {
		return ErrNotFound
	}
	log := store.unreadLogs[0]
	return fmt.Errorf("the piece may be in the unread part of log %s: %w", log.getFileName(logSuffix), log.unreadable.fault)
}

// runRescans scans each log with unreadable pages again once the disk has recovered, until none is left or ctx ends.
func (store *Store) runRescans(ctx context.Context) {
	hasUnreadablePages := func(log *logFile) bool { return log.unreadable.fault != nil }
	for delay := minProbeDelay; ; delay = poll.DoubleDelay(delay, minProbeDelay, maxRescanDelay) {
		logs := store.listLogs(hasUnreadablePages)
		if len(logs) == 0 || poll.SleepFor(ctx, delay) != nil {
			return
		}
		for _, log := range logs {
			if ctx.Err() != nil {
				return
			}
			if err := store.rescanLog(log); err != nil {
				store.logger.Debug("a log is still unreadable", "log", log.getFileName(logSuffix), "error", err)
			}
		}
	}
}

// rescanLog indexes the records that the unreadable pages of log have hidden. The log stays retained, so that the next
// Open compares them with the copies that compaction has made of older records.
func (store *Store) rescanLog(log *logFile) error {
	handle, err := store.files.acquireFile(log, true)
	if err != nil {
		return err
	}
	defer store.files.releaseFile(log)
	// A permanently bad sector costs two reads of a page instead of a scan.
	hidden := log.unreadable.span
	page := make([]byte, min(pageSize, hidden.end-hidden.start))
	if _, err = handle.ReadAt(page, hidden.start); err != nil {
		_, err = handle.ReadAt(page, hidden.end-int64(len(page)))
	}
	if err != nil {
		return err
	}
	scan, err := scanLog(log, handle, func(*entry) bool { return true })
	if err != nil {
		return err
	}

	store.maintenanceMutex.Lock()
	defer store.maintenanceMutex.Unlock()
	for _, record := range scan.records {
		if part := record.getRange(); part.start < hidden.end && hidden.start < part.end {
			store.mutex.Lock()
			if record.supersedes(store.findEntry(record.getID())) {
				store.addUnindexedEntry(record.entry)
			}
			store.mutex.Unlock()
		}
	}
	store.mutex.Lock()
	defer store.mutex.Unlock()
	log.size = max(log.size, scan.size)
	log.unreadable = scan.unreadable
	if scan.unreadable.fault == nil {
		store.unreadLogs = slices.DeleteFunc(store.unreadLogs, func(other *logFile) bool { return other == log })
		store.logger.Info("a log is readable again", "log", log.getFileName(logSuffix))
	}
	return scan.unreadable.fault
}
