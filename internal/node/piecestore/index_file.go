package piecestore

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/nimbara/nimbara/internal/model/clustertime"
)

const (
	// An index file has the magic and the log's size, then rows of piece ID, offset,
	// record size and commit deadline.
	indexMagic      = "NBI\x01"
	indexHeaderSize = len(indexMagic) + 8
	indexRowSize    = pieceIDSize + 4 + 4 + 8
)

// writeIndexFile lists the current pieces of a sealed log. The caller holds
// maintenanceMutex.
func (store *Store) writeIndexFile(log *logFile) error {
	entries := store.listLogEntries(log)
	// Rows in shard order let Open fill one shard's index at a time, within the CPU cache.
	slices.SortFunc(entries, func(left, right entry) int { return cmp.Compare(left.segment.Shard(), right.segment.Shard()) })
	content := make([]byte, 0, indexHeaderSize+len(entries)*indexRowSize+checksumSize)
	content = binary.LittleEndian.AppendUint64(append(content, indexMagic...), uint64(log.size))
	for index := range entries {
		stored := &entries[index]
		content = appendPieceID(content, stored.getID())
		content = binary.LittleEndian.AppendUint32(content, stored.location.offset)
		content = binary.LittleEndian.AppendUint32(content, uint32(stored.getRecordSize()))
		content = binary.LittleEndian.AppendUint64(content, uint64(stored.commitDeadline))
	}
	return store.writeDerivedFile(log.getFileName(indexSuffix), content, &log.indexFileSize)
}

// loadIndexFile adds the pieces of log to the index. After an error it has added none.
func (store *Store) loadIndexFile(log *logFile, fileSize int64) error {
	name := log.getFileName(indexSuffix)
	content, err := store.readDerivedFile(name, fileSize, indexMagic, indexHeaderSize, indexRowSize)
	if err != nil {
		return err
	}
	rows := slices.Chunk(content[indexHeaderSize:], indexRowSize)
	for row := range rows {
		if size := binary.LittleEndian.Uint32(row[pieceIDSize+4:]); size < headerSize || size > maxRecordSize {
			return fmt.Errorf("read %s: %w: record size is %d", name, ErrCorrupt, size)
		}
	}
	log.size = int64(binary.LittleEndian.Uint64(content[len(indexMagic):]))
	for row := range rows {
		fields := row[pieceIDSize:]
		at := location{log: log.number, offset: binary.LittleEndian.Uint32(fields)}
		size, deadline := binary.LittleEndian.Uint32(fields[4:]), binary.LittleEndian.Uint64(fields[8:])
		store.setEntry(newEntry(parsePieceID(row), at, int(size), clustertime.Time(deadline)))
	}
	store.resizeFile(&log.indexFileSize, fileSize)
	return nil
}
