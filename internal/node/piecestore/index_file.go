package piecestore

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/ids"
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
	// An indexed log is never scanned again, so its unparsed ranges would be forgotten.
	if err := store.saveUnparsedBytes(log, nil); err != nil {
		return err
	}
	entries := store.listLogEntries(log)
	// Rows in shard order let Open fill one shard's index at a time, within the CPU cache.
	slices.SortFunc(entries, func(left, right entry) int {
		return cmp.Compare(left.segment.Shard(), right.segment.Shard())
	})
	content := make([]byte, 0, indexHeaderSize+len(entries)*indexRowSize+checksumSize)
	content = binary.LittleEndian.AppendUint64(append(content, indexMagic...), uint64(log.size))
	for index := range entries {
		stored := &entries[index]
		content = appendPieceID(content, stored.getID())
		content = binary.LittleEndian.AppendUint32(content, stored.location.offset)
		content = binary.LittleEndian.AppendUint32(content, uint32(stored.getRecordSize()))
		content = binary.LittleEndian.AppendUint64(content, uint64(stored.commitDeadline))
	}
	// After a crash, no later step would remove the ID file of an indexed log.
	if err := store.removeIDFile(log); err != nil {
		return err
	}
	if err := store.writeDerivedFile(log.getFileName(indexSuffix), content, &log.indexFileSize); err != nil {
		return err
	}
	store.mutex.Lock()
	defer store.mutex.Unlock()
	log.unindexedPieces = nil
	log.isInCheckpoint = false
	return nil
}

// readIndexFile returns the validated content of the index file of log.
func (store *Store) readIndexFile(log *logFile, fileSize int64) ([]byte, error) {
	encoded, err := store.readWholeFile(log.getFileName(indexSuffix), fileSize)
	if err != nil {
		return nil, err
	}
	return parseIndexFile(log, encoded)
}

// parseIndexFile returns the prefix of encoded that precedes the checksum.
func parseIndexFile(log *logFile, encoded []byte) ([]byte, error) {
	name := log.getFileName(indexSuffix)
	content, err := parseDerivedFile(name, encoded, indexMagic, indexHeaderSize, indexRowSize)
	if err != nil {
		return nil, err
	}
	for row := range slices.Chunk(content[indexHeaderSize:], indexRowSize) {
		if size := binary.LittleEndian.Uint32(row[pieceIDSize+4:]); size < headerSize || size > maxRecordSize {
			return nil, fmt.Errorf("read %s: %w: record size is %d", name, ErrCorrupt, size)
		}
	}
	return content, nil
}

// stageIndexRows counts the pieces of log, which the index has after insertStagedEntries. content is from readIndexFile.
func (store *Store) stageIndexRows(log *logFile, content []byte) {
	log.size = int64(binary.LittleEndian.Uint64(content[len(indexMagic):]))
	for row := range slices.Chunk(content[indexHeaderSize:], indexRowSize) {
		fields := row[pieceIDSize:]
		at := location{log: log.number, offset: binary.LittleEndian.Uint32(fields)}
		size := binary.LittleEndian.Uint32(fields[4:])
		deadline := clustertime.Time(binary.LittleEndian.Uint64(fields[8:]))
		value := newEntry(parsePieceID(row), at, int(size), deadline)
		store.getShard(value.segment.Shard()).index.stageEntry(value)
		store.countEntry(&value, 1)
	}
	store.resizeFile(&log.indexFileSize, int64(len(content)+checksumSize))
}

func (store *Store) insertStagedEntries() {
	for _, id := range slices.Sorted(maps.Keys(store.shards)) {
		store.shards[id].index.insertStagedEntries(func(previous, value entry) {
			store.countEntry(&previous, -1)
			store.recordSupersession(previous, store.logs[value.location.log])
		})
	}
}

// addUnindexedEntry is setEntry for a record of a log without an index file. The caller
// holds mutex.
func (store *Store) addUnindexedEntry(value entry) {
	log := store.logs[value.location.log]
	log.unindexedPieces = append(log.unindexedPieces, value.getID())
	store.setEntry(value)
}

// listLogEntries returns the entries of log in offset order. Its cost is proportional to
// the log, unless the log's index file is damaged. The caller holds maintenanceMutex.
func (store *Store) listLogEntries(log *logFile) []entry {
	isInLog := func(stored *entry) bool { return stored != nil && stored.location.log == log.number }
	pieces, err := store.listLogPieces(log)
	if err != nil {
		store.logger.Warn("searching all pieces instead of a damaged index file", "error", err)
		entries := store.listEntries(isInLog)
		if isDamage(err) {
			store.discardIndexFile(log, entries)
		}
		return entries
	}
	var entries []entry
	for batch := range slices.Chunk(pieces, visitBatchLength) {
		store.mutex.RLock()
		for _, id := range batch {
			if stored := store.findEntry(id); isInLog(stored) {
				entries = append(entries, *stored)
			}
		}
		store.mutex.RUnlock()
	}
	slices.SortFunc(entries, compareLocations)
	return slices.Compact(entries) // A piece may have been put twice into one log.
}

// discardIndexFile makes maintenance replace the damaged index file of log, which has entries. Open does not find
// the damage of a file that has a copy in the checkpoint.
func (store *Store) discardIndexFile(log *logFile, entries []entry) {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	for index := range entries {
		log.unindexedPieces = append(log.unindexedPieces, entries[index].getID())
	}
	store.resizeFile(&log.indexFileSize, 0)
	store.requestMaintenance()
}

// listLogPieces returns a superset of the pieces whose current record is in log.
func (store *Store) listLogPieces(log *logFile) ([]ids.PieceID, error) {
	store.mutex.RLock()
	pieces := log.unindexedPieces
	fileSize := log.indexFileSize
	liveBytes := log.liveBytes
	store.mutex.RUnlock()
	if liveBytes == 0 {
		return nil, nil
	}
	if fileSize == 0 {
		return pieces, nil
	}
	content, err := store.readIndexFile(log, fileSize)
	if err != nil {
		return nil, err
	}
	pieces = make([]ids.PieceID, 0, len(content)/indexRowSize)
	for row := range slices.Chunk(content[indexHeaderSize:], indexRowSize) {
		pieces = append(pieces, parsePieceID(row))
	}
	return pieces, nil
}
