package piecestore

import (
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/base/bufferpool"
)

// defaultStepBytes is the most that compaction reads or writes in one request to the disk. A client's request may wait for
// it, 56 ms on a hard disk, and then costs compaction one seek (journal/disk-priority.md).
const defaultStepBytes = 8 << 20

// copyRecords commits copies of the readable records of batch, and returns the others.
func (store *Store) copyRecords(log *logFile, batch []entry) ([]damagedRecord, error) {
	var copies []pendingRecord
	var damaged []damagedRecord
	buffer := bufferpool.Get(int(min(batch[len(batch)-1].getRange().end-batch[0].getRange().start, store.stepBytes)))
	defer buffer.Release()
	var previousEnd int64
	for remaining := store.listCurrentEntries(batch); len(remaining) > 0; {
		span, run := store.selectRun(remaining, previousEnd)
		remaining = remaining[len(run):]
		previousEnd = span.end
		content := store.readSpan(log, span, buffer.Bytes)
		for index := range run {
			stored := &run[index]
			record, isIntact := parseForCopy(stored, log, content, span.start)
			var err error
			if !isIntact {
				record, err = store.readForCopy(stored, log)
			}
			switch {
			case isDamage(err):
				damaged = append(damaged, damagedRecord{entry: *stored, cause: err})
			case err != nil:
				return nil, err
			default:
				store.markTrashFileStale(stored)
				copies = append(copies, record)
			}
		}
	}
	// If the disk fills after some of the copies, their sources are the end of the log, which a truncation frees.
	slices.Reverse(copies)
	return damaged, store.commitCopies(copies)
}

// listCurrentEntries returns the present state of those of listed that are still at their location. A filter or a put
// may have run since the listing.
func (store *Store) listCurrentEntries(listed []entry) (current []entry) {
	for _, former := range listed {
		if stored, _, found := store.findPiece(former.getID()); found && stored.location == former.location {
			current = append(current, stored)
		}
	}
	return current
}

func (store *Store) markTrashFileStale(copied *entry) {
	if copied.trashEpoch != 0 {
		store.mutex.RLock()
		defer store.mutex.RUnlock()
		store.shards[copied.segment.Shard()].isTrashFileStale = true
	}
}

// selectRun returns the first entries, up to the next large gap, and the bytes to read for them. A request that is served at
// a gap costs compaction no further seek. While the head of a hard disk is still at previousEnd, the span starts there
// if that is faster than a seek.
func (store *Store) selectRun(entries []entry, previousEnd int64) (span byteRange, run []entry) {
	span = entries[0].getRange()
	hasHeadMoved := store.hasRequests.Swap(false)
	isGapShort := previousEnd > 0 && span.start-previousEnd <= maxGapSize && span.end-previousEnd <= store.stepBytes
	if isGapShort && !hasHeadMoved && store.readAhead.seeks.hasSeeks() {
		span.start = previousEnd
	}
	count := 1
	for ; count < len(entries); count++ {
		record := entries[count].getRange()
		if record.start-span.end > maxPrefetchedRecord || record.end-span.start > store.stepBytes {
			break
		}
		span.end = record.end
	}
	return span, entries[:count]
}

// readSpan returns the bytes of span in buffer, or nil if they do not fit or are not all readable.
func (store *Store) readSpan(log *logFile, span byteRange, buffer []byte) []byte {
	size := span.end - span.start
	if size > int64(len(buffer)) {
		return nil
	}
	handle, err := store.files.acquireFile(log, true)
	if err != nil {
		return nil
	}
	defer store.files.releaseFile(log)
	startedAt := time.Now()
	handle.Prefetch(span.start, size)
	if _, err := handle.ReadAt(buffer[:size], span.start); err != nil {
		return nil
	}
	store.readAhead.seeks.recordRead(int(size), time.Since(startedAt))
	return buffer[:size]
}

// parseForCopy reports whether content, the bytes of log from contentOffset on, has the intact record of stored. The
// copy does not reference content.
func parseForCopy(stored *entry, log *logFile, content []byte, contentOffset int64) (copied pendingRecord, isIntact bool) {
	if content == nil {
		return copied, false
	}
	offset := int64(stored.location.offset)
	encoded := content[offset-contentOffset:][:stored.getRecordSize()]
	parsed, isValid := parseHeader(encoded, log.salt, offset)
	if !isValid || !parsed.matchesEntry(stored) || !parsed.matchesBody(encoded[headerSize:]) {
		return copied, false
	}
	return pendingRecord{header: parsed, body: [3][]byte{slices.Clone(encoded[headerSize:])}, source: &stored.location}, true
}

// readForCopy reads one record that may be damaged. It keeps the body's checksum, so a damaged body stays detectable. It
// also verifies that checksum, because the copy lies beyond the end of the current scrub pass.
func (store *Store) readForCopy(stored *entry, log *logFile) (pendingRecord, error) {
	reader, err := store.openRecord(stored, log, true)
	if err != nil {
		return pendingRecord{}, err
	}
	defer reader.Close()
	body, err := reader.readBody()
	if err == nil && stored.trashEpoch == 0 && !reader.header.matchesBody(body) {
		store.recordDamage(stored, reader.wrapError(ErrCorrupt))
	}
	return pendingRecord{header: reader.header, body: [3][]byte{body}, source: &stored.location}, err
}
