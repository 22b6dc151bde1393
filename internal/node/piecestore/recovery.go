package piecestore

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"strings"
	"syscall"
)

const scanBufferSize = 64 << 10

// recoverState builds the index. No other goroutine uses the store yet.
func (store *Store) recoverState() error {
	fileSizes, err := store.directory.ListFiles()
	if err != nil {
		return err
	}
	var logs []*logFile
	for name, size := range fileSizes {
		if log := parseLogName(name, logSuffix); log != nil {
			// An empty duplicate remains if a log's creation failed and was repeated.
			if size == 0 && hasDuplicate(log, fileSizes) {
				continue
			}
			logs = append(logs, log)
		} else if isAbandonedFile(name, fileSizes) {
			if err := store.directory.Remove(name); err != nil {
				store.logger.Warn("cannot remove an unused file", "error", err)
			}
		}
	}
	slices.SortFunc(logs, compareLogs)
	for _, log := range logs {
		if err := store.recoverLog(log, fileSizes); err != nil {
			return fmt.Errorf("recover log %s: %w", log.getFileName(logSuffix), err)
		}
	}
	for name, size := range fileSizes {
		if shard, isTrashFile := parseTrashFileName(name); isTrashFile {
			if err := store.loadTrashFile(shard, size); err != nil {
				store.logger.Warn("ignoring a damaged trash file; its pieces are live again", "error", err)
			}
		}
	}
	return store.resumeActiveLog()
}

// isAbandonedFile reports whether name is left from an interrupted write or removal.
func isAbandonedFile(name string, fileSizes map[string]int64) bool {
	if log := parseLogName(name, indexSuffix); log != nil {
		_, hasLog := fileSizes[log.getFileName(logSuffix)]
		return !hasLog
	}
	return strings.HasSuffix(name, temporarySuffix)
}

// hasDuplicate reports whether another file should represent the number of the
// empty log: one with content, or else the one with the greatest name.
func hasDuplicate(log *logFile, fileSizes map[string]int64) bool {
	for name, size := range fileSizes {
		if other := parseLogName(name, logSuffix); other != nil && other.number == log.number && (size > 0 || other.salt > log.salt) {
			return true
		}
	}
	return false
}

func (store *Store) recoverLog(log *logFile, fileSizes map[string]int64) error {
	if other := store.logs[log.number]; other != nil {
		return fmt.Errorf("%s has the same number; the directory mixes the files of two stores", other.getFileName(logSuffix))
	}
	store.logs[log.number], store.activeLog = log, log
	store.resizeFile(&log.fileSize, fileSizes[log.getFileName(logSuffix)])
	if size, found := fileSizes[log.getFileName(indexSuffix)]; found {
		err := store.loadIndexFile(log, size)
		if err == nil {
			return nil
		}
		store.logger.Warn("rebuilding a damaged index file from its log", "error", err)
		// The log may become the active one, for which the file must never be trusted.
		if err := store.directory.Remove(log.getFileName(indexSuffix)); err != nil {
			return err
		}
	}
	handle, err := store.files.acquireFile(log, true)
	if err != nil {
		return err
	}
	defer store.files.releaseFile(log)
	// After a process crash, complete records may exist only in the page cache.
	if err := handle.SyncData(); err != nil {
		return err
	}
	err = store.scanLog(log, handle)
	if log.hasUnreadablePages {
		store.logger.Warn("skipped unreadable pages; check the disk", "log", log.getFileName(logSuffix))
	}
	return err
}

// scanLog adds the records of log to the index, and sets log.size to the end of the
// last intact one. It skips damaged regions, since intact records may follow them.
func (store *Store) scanLog(log *logFile, handle File) error {
	input := bufio.NewReaderSize(io.NewSectionReader(pageSkippingReader{handle, log}, 0, log.fileSize), scanBufferSize)
	// damaged holds the records with a wrong body checksum since the last intact one.
	var damaged []entry
	for offset := int64(0); offset+headerSize <= log.fileSize; {
		encoded, err := input.Peek(headerSize)
		if err != nil {
			return err
		}
		h, valid := parseHeader(encoded, log.salt, offset)
		if !valid || offset+int64(h.getRecordSize()) > log.fileSize {
			offset += skipToMagic(input)
			continue
		}
		checksum, err := readBodyChecksum(input, h.getRecordSize()-headerSize)
		if err != nil {
			return err
		}
		value := newEntry(h.ID, location{log: log.number, offset: uint32(offset)}, h.getRecordSize(), h.CommitDeadline)
		offset += value.getRecordSize()
		if checksum != h.bodyChecksum {
			damaged = append(damaged, value)
			continue
		}
		// A damaged record is kept for its intact shares and for the scrub's report,
		// but it may be a torn write, so it never supersedes another record.
		for _, kept := range damaged {
			if store.findEntry(kept.getID()) == nil {
				store.setEntry(kept)
			}
		}
		damaged = damaged[:0]
		store.setEntry(value)
		log.size = offset
	}
	return nil
}

// skipToMagic discards at least one buffered byte, up to the next possible header.
func skipToMagic(input *bufio.Reader) int64 {
	buffered, _ := input.Peek(input.Buffered())
	count := 1 + bytes.IndexByte(buffered[1:], recordMagic[0])
	if count == 0 {
		count = len(buffered)
	}
	_, _ = input.Discard(count) // Buffered bytes are always discarded.
	return int64(count)
}

// readBodyChecksum consumes the record at the start of input.
func readBodyChecksum(input *bufio.Reader, bodySize int) (checksum uint32, err error) {
	_, _ = input.Discard(headerSize) // The caller has peeked at the header.
	for bodySize > 0 {
		chunk, err := input.Peek(min(bodySize, scanBufferSize))
		if err != nil {
			return 0, err
		}
		checksum = crc32.Update(checksum, checksumTable, chunk)
		bodySize -= len(chunk)
		_, _ = input.Discard(len(chunk))
	}
	return checksum, nil
}

// pageSkippingReader reads unreadable pages as zeros, so that a bad sector costs
// the records on it and does not prevent the start.
type pageSkippingReader struct {
	handle File
	log    *logFile
}

func (reader pageSkippingReader) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := reader.handle.ReadAt(buffer, offset)
	for errors.Is(err, syscall.EIO) {
		position := offset + int64(count)
		page := buffer[count:min(count+pageSize-int(position%pageSize), len(buffer))]
		if _, err := reader.handle.ReadAt(page, position); err != nil {
			reader.log.hasUnreadablePages = true
			clear(page)
		}
		count += len(page)
		var nextCount int
		nextCount, err = reader.handle.ReadAt(buffer[count:], offset+int64(count))
		count += nextCount
	}
	return count, err
}

// resumeActiveLog continues the last log if it ends with an intact record or with
// preallocated zeros. Any other log is left as it is, and the next put starts a new
// one: recovery never overwrites or truncates bytes that it could not interpret.
func (store *Store) resumeActiveLog() error {
	log := store.activeLog
	if log == nil {
		return nil
	}
	// A process crash may have preceded the sync of the log's directory entry.
	if err := store.directory.Sync(); err != nil {
		return err
	}
	if log.indexFileSize > 0 || log.hasUnreadablePages || log.fileSize-log.size > int64(len(zeroBytes)) {
		return nil
	}
	if err := store.attachWriter(log); err != nil {
		return err
	}
	tail := make([]byte, log.fileSize-log.size)
	if _, err := store.writer.handle.ReadAt(tail, log.size); err != nil || !bytes.Equal(tail, zeroBytes[:len(tail)]) {
		store.detachWriter()
	}
	return nil
}
