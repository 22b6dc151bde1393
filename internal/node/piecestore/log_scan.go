package piecestore

import (
	"bufio"
	"bytes"
	"hash/crc32"
	"io"

	"github.com/nimbara/nimbara/internal/model/ids"
)

const scanBufferSize = 64 << 10

// scannedRecord is a record with a valid header.
type scannedRecord struct {
	entry
	isIntact bool
}

// supersedes reports whether record replaces stored, which may be nil. A damaged record is kept for its intact shares
// and for the scrub's report, but it may be a torn write, so it never supersedes another record.
func (record *scannedRecord) supersedes(stored *entry) bool {
	return stored == nil || record.isIntact && compareLocations(*stored, record.entry) < 0
}

// logScan is the content of a log.
type logScan struct {
	// records is in offset order, and the last one ends at size.
	records []scannedRecord
	size    int64
	// damagedPieces are named by headers in unparsedRanges.
	damagedPieces  []ids.PieceID
	unparsedRanges []byteRange
	unreadable     unreadablePages
}

// logScanner skips damaged regions, since intact records may follow them.
type logScanner struct {
	logScan
	log   *logFile
	input *bufio.Reader
	pages *pageSkippingReader
	// offset is that of the next byte of input.
	offset      int64
	intactCount int
	isConfirmed func(*entry) bool
}

// scanLog reads the whole of log, whose size must not change. A record with a wrong body checksum counts as unparsed
// bytes unless isConfirmed returns true for it.
func scanLog(log *logFile, handle File, isConfirmed func(*entry) bool) (*logScan, error) {
	pages := &pageSkippingReader{handle: handle}
	input := bufio.NewReaderSize(io.NewSectionReader(pages, 0, log.fileSize), scanBufferSize)
	scanner := logScanner{log: log, input: input, pages: pages, isConfirmed: isConfirmed}
	version, err := scanner.peekFormatVersion()
	for err == nil && scanner.offset < log.fileSize {
		err = scanner.scanNext()
	}
	if err != nil {
		return nil, err
	}
	if version > formatVersion && scanner.intactCount == 0 {
		return nil, newFormatError(version)
	}
	scanner.unreadable = pages.unreadable
	return &scanner.logScan, nil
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
	if !isValid && scanner.offset == scanner.size && len(encoded) == headerSize && !isZero(encoded) {
		h, isValid = correctHeader(encoded, log.salt, scanner.offset)
	}
	if isValid {
		scanner.damagedPieces = append(scanner.damagedPieces, h.ID)
	}
	scanner.skipBytes()
	return nil
}

func (scanner *logScanner) scanRecord(h *header) error {
	checksum, err := readBodyChecksum(scanner.input, h.getRecordSize()-headerSize)
	if err != nil {
		return err
	}
	at := location{log: scanner.log.number, offset: uint32(scanner.offset)}
	record := scannedRecord{
		entry: newEntry(h.ID, at, h.getRecordSize(), h.CommitDeadline), isIntact: checksum == h.bodyChecksum,
	}
	scanner.offset += int64(h.getRecordSize())
	if record.isIntact {
		scanner.intactCount++
	} else if scanner.pages.unreadable.fault == nil && !scanner.isConfirmed(&record.entry) {
		scanner.damagedPieces = append(scanner.damagedPieces, h.ID)
		scanner.extendUnparsedRange(scanner.offset)
		return nil
	}
	scanner.records = append(scanner.records, record)
	scanner.size = scanner.offset
	return nil
}

// skipBytes advances to the next possible header. The bytes between two records form one
// unparsed range, without the preallocated zeros at its end.
func (scanner *logScanner) skipBytes() {
	skipped := skipToMagic(scanner.input)
	if contentSize := len(bytes.TrimRight(skipped, "\x00")); contentSize > 0 {
		scanner.extendUnparsedRange(scanner.offset + int64(contentSize))
	}
	scanner.offset += int64(len(skipped))
}

// extendUnparsedRange adds the bytes from the last record up to end.
func (scan *logScan) extendUnparsedRange(end int64) {
	if last := len(scan.unparsedRanges) - 1; last >= 0 && scan.unparsedRanges[last].start == scan.size {
		scan.unparsedRanges = scan.unparsedRanges[:last]
	}
	scan.unparsedRanges = append(scan.unparsedRanges, byteRange{start: scan.size, end: end})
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
	handle     File
	unreadable unreadablePages
}

func (reader *pageSkippingReader) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := reader.handle.ReadAt(buffer, offset)
	for isReadFault(err) && count < len(buffer) {
		position := offset + int64(count)
		page := buffer[count:min(count+pageSize-int(position%pageSize), len(buffer))]
		if _, err := reader.handle.ReadAt(page, position); err != nil {
			reader.unreadable.addPage(byteRange{start: position, end: position + int64(len(page))}, err)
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
