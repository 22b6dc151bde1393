package piecestore

import (
	"bufio"
	"bytes"
	"fmt"
	"hash/crc32"
	"io"
)

const scanBufferSize = 64 << 10

// logScanner adds the records of a log without a usable index file to the index. It skips
// damaged regions, since intact records may follow them.
type logScanner struct {
	store *Store
	log   *logFile
	input *bufio.Reader
	// offset is that of the next byte of input. log.size is the end of the last record.
	offset      int64
	intactCount int
}

// scanLog sets the size and the unparsed ranges of log.
func (store *Store) scanLog(log *logFile, handle File) error {
	pages := &pageSkippingReader{handle: handle}
	input := bufio.NewReaderSize(io.NewSectionReader(pages, 0, log.fileSize), scanBufferSize)
	scanner := logScanner{store: store, log: log, input: input}
	version, err := scanner.peekFormatVersion()
	for err == nil && scanner.offset < log.fileSize {
		err = scanner.scanNext()
	}
	if err != nil {
		return err
	}
	if version > formatVersion && scanner.intactCount == 0 {
		return newFormatError(version)
	}
	if pages.fault != nil {
		store.retainLog(log, pages.fault)
	} else if size := sumRangeSizes(log.unparsedRanges); size > maxUnparsedBytes {
		store.retainLog(log, fmt.Errorf("%d bytes are not records: %w", size, ErrCorrupt))
	}
	return nil
}

// peekFormatVersion returns the version in the magic at the start of the log, or 0.
func (scanner *logScanner) peekFormatVersion() (int, error) {
	const versionIndex = len(recordMagic) - 1
	if scanner.log.fileSize < int64(len(recordMagic)) {
		return 0, nil
	}
	magic, err := scanner.input.Peek(len(recordMagic))
	if err != nil || string(magic[:versionIndex]) != recordMagic[:versionIndex] {
		return 0, err
	}
	return int(magic[versionIndex]), nil
}

// scanNext consumes one record, or some bytes that do not start one.
func (scanner *logScanner) scanNext() error {
	log := scanner.log
	encoded, err := scanner.input.Peek(int(min(headerSize, log.fileSize-scanner.offset)))
	if err != nil {
		return err
	}
	h, isValid := parseHeader(encoded, log.salt, scanner.offset)
	if isValid && scanner.offset+int64(h.getRecordSize()) <= log.fileSize {
		return scanner.scanRecord(&h)
	}
	if !isValid && scanner.offset == log.size && len(encoded) == headerSize && !isZero(encoded) {
		h, isValid = correctHeader(encoded, log.salt, scanner.offset)
	}
	if isValid {
		scanner.store.queueDamagedPiece(h.ID)
	}
	scanner.skipBytes()
	return nil
}

func (scanner *logScanner) scanRecord(h *header) error {
	store := scanner.store
	checksum, err := readBodyChecksum(scanner.input, h.getRecordSize()-headerSize)
	if err != nil {
		return err
	}
	at := location{log: scanner.log.number, offset: uint32(scanner.offset)}
	scanner.offset += int64(h.getRecordSize())
	scanner.log.size = scanner.offset
	isIntact := checksum == h.bodyChecksum
	if isIntact {
		scanner.intactCount++
	}
	previous := store.findEntry(h.ID)
	if isIntact && previous != nil {
		store.recordSupersession(*previous, scanner.log)
	}
	// A damaged record is kept for its intact shares and for the scrub's report, but it
	// may be a torn write, so it never supersedes another record.
	if isIntact || previous == nil {
		store.addUnindexedEntry(newEntry(h.ID, at, h.getRecordSize(), h.CommitDeadline))
	} else {
		store.queueDamagedPiece(h.ID) // The other record may have been purged.
	}
	return nil
}

// skipBytes advances to the next possible header. The bytes between two records form one
// unparsed range, without the preallocated zeros at its end.
func (scanner *logScanner) skipBytes() {
	log := scanner.log
	skipped := skipToMagic(scanner.input)
	contentSize := len(bytes.TrimRight(skipped, "\x00"))
	unparsed := byteRange{start: log.size, end: scanner.offset + int64(contentSize)}
	scanner.offset += int64(len(skipped))
	if contentSize == 0 {
		return
	}
	if last := len(log.unparsedRanges) - 1; last >= 0 && log.unparsedRanges[last].start == unparsed.start {
		log.unparsedRanges = log.unparsedRanges[:last]
	}
	log.unparsedRanges = append(log.unparsedRanges, unparsed)
}

// isZero requires that content is not longer than zeroBytes.
func isZero(content []byte) bool { return bytes.Equal(content, zeroBytes[:len(content)]) }

// skipToMagic discards at least one buffered byte, up to the next possible header. The
// returned bytes are valid until the next read.
func skipToMagic(input *bufio.Reader) []byte {
	buffered, _ := input.Peek(input.Buffered())
	count := 1 + bytes.IndexByte(buffered[1:], recordMagic[0])
	if count == 0 {
		count = len(buffered)
	}
	_, _ = input.Discard(count) // Buffered bytes are always discarded.
	return buffered[:count]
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
	// fault is the error of the last unreadable page.
	fault error
}

func (reader *pageSkippingReader) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := reader.handle.ReadAt(buffer, offset)
	for isReadFault(err) && count < len(buffer) {
		position := offset + int64(count)
		page := buffer[count:min(count+pageSize-int(position%pageSize), len(buffer))]
		if _, err := reader.handle.ReadAt(page, position); err != nil {
			reader.fault = err
			clear(page)
		}
		count += len(page)
		var nextCount int
		nextCount, err = reader.handle.ReadAt(buffer[count:], offset+int64(count))
		count += nextCount
	}
	if count == len(buffer) {
		return count, nil
	}
	return count, err
}
