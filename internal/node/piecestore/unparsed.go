package piecestore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"
)

const (
	// An unparsed file has the magic, then the offset, the size and the bytes of each range.
	unparsedMagic  = "NBU\x01"
	unparsedSuffix = ".unparsed"
	// maxUnparsedBytes bounds an unparsed file. A log with more such bytes is kept whole.
	maxUnparsedBytes = 2 * maxRecordSize
	// readFaultTimeout is the time for which a read fault is assumed to be transient.
	readFaultTimeout = time.Hour
)

// byteRange is the part of a log from start up to end.
type byteRange struct{ start, end int64 }

func sumRangeSizes(ranges []byteRange) (size int64) {
	for _, part := range ranges {
		size += part.end - part.start
	}
	return size
}

// listUnparsedRanges returns the ranges that recovery could not parse, and those of damaged.
func listUnparsedRanges(log *logFile, damaged []damagedRecord) []byteRange {
	ranges := slices.Clone(log.unparsedRanges)
	for _, record := range damaged {
		if part := record.getRange(); part.start < log.fileSize {
			ranges = append(ranges, part)
		}
	}
	return ranges
}

// saveUnparsedBytes copies the bytes of listUnparsedRanges into a file that the store
// never removes. Unreadable pages become zeros. The caller holds maintenanceMutex.
func (store *Store) saveUnparsedBytes(log *logFile, damaged []damagedRecord) error {
	ranges := listUnparsedRanges(log, damaged)
	if len(ranges) == 0 {
		return nil
	}
	size := sumRangeSizes(ranges)
	if size > maxUnparsedBytes {
		return fmt.Errorf("%d bytes are damaged, the limit for an unparsed file is %d", size, maxUnparsedBytes)
	}
	content, err := store.encodeRanges(log, ranges)
	if err != nil {
		return err
	}
	name := log.getFileName(fmt.Sprintf("-%d%s", ranges[0].start, unparsedSuffix))
	if err := store.writeDerivedFile(name, content, new(int64)); err != nil {
		return err
	}
	log.unparsedRanges = nil
	store.logger.Info("saved bytes of an interrupted write or a damaged record", "file", name, "byte_count", size)
	return nil
}

func (store *Store) encodeRanges(log *logFile, ranges []byteRange) ([]byte, error) {
	handle, err := store.files.acquireFile(log, true)
	if err != nil {
		return nil, err
	}
	defer store.files.releaseFile(log)
	pages := pageSkippingReader{handle: handle}
	content := []byte(unparsedMagic)
	for _, part := range ranges {
		buffer := make([]byte, part.end-part.start)
		count, err := pages.ReadAt(buffer, part.start)
		if err != nil && !errors.Is(err, io.EOF) {
			return nil, err
		}
		content = binary.LittleEndian.AppendUint32(content, uint32(part.start))
		content = binary.LittleEndian.AppendUint32(content, uint32(count))
		content = append(content, buffer[:count]...)
	}
	return content, nil
}

// discardDamagedRecords prepares the removal of log, whose other records have copies. If
// it fails, log must be kept. Either way the pieces are queued for TakeDamagedPieces.
func (store *Store) discardDamagedRecords(log *logFile, damaged []damagedRecord) error {
	isFirstAttempt := len(damaged) > 0 && log.damageFoundAt.IsZero()
	if isFirstAttempt {
		log.damageFoundAt = time.Now()
	}
	var err error
	faultIndex := slices.IndexFunc(damaged, func(record damagedRecord) bool { return isReadFault(record.cause) })
	if faultIndex >= 0 && time.Since(log.damageFoundAt) < readFaultTimeout {
		err = damaged[faultIndex].cause
	} else {
		err = store.saveUnparsedBytes(log, damaged)
	}
	for _, record := range damaged {
		if err == nil {
			store.discardRecord(record)
		} else if isFirstAttempt {
			store.recordDamage(&record.entry, record.cause)
		}
	}
	return err
}

// discardRecord removes the piece of record, unless it has been rewritten or purged meanwhile.
func (store *Store) discardRecord(record damagedRecord) {
	store.mutex.Lock()
	stored := store.findEntry(record.getID())
	isCurrent := stored != nil && stored.location == record.location
	if isCurrent {
		store.removeEntry(stored)
	}
	store.mutex.Unlock()
	if isCurrent {
		store.recordDamage(&record.entry, record.cause)
	}
}
