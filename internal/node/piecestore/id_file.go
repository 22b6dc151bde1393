package piecestore

import (
	"fmt"
	"slices"

	"github.com/nimbara/nimbara/internal/model/ids"
)

// An ID file has the piece ID of each synced record of a log without an index file. It is the
// only other source for the ID of a record whose header is damaged. It is never synced and has
// no checksum: a missing ID loses only a report, and the report of a wrong ID has no effect.
const idFileSuffix = ".ids"

// appendPieceIDs adds synced records to the ID file of the writer's log.
func (store *Store) appendPieceIDs(records []*pendingRecord) error {
	writer := &store.writer
	log := writer.log
	if writer.idFile == nil {
		handle, err := store.directory.OpenFile(log.getFileName(idFileSuffix), log.idFileSize == 0)
		if err != nil {
			return err
		}
		writer.idFile = handle
	}
	writer.idBuffer = writer.idBuffer[:0]
	for _, record := range records {
		writer.idBuffer = appendPieceID(writer.idBuffer, record.header.ID)
	}
	offset := log.idFileSize - log.idFileSize%int64(pieceIDSize)
	count, err := writer.idFile.WriteAt(writer.idBuffer, offset)
	store.mutex.Lock()
	defer store.mutex.Unlock()
	store.resizeFile(&log.idFileSize, max(log.idFileSize, offset+int64(count)))
	return err
}

// queueMissingPieces queues those of listedPieces, from the ID file of log, that its scan has not found. Only recovery
// calls it, before it applies the trash files.
func (store *Store) queueMissingPieces(log *logFile, listedPieces []ids.PieceID) {
	for _, id := range listedPieces {
		if store.findEntry(id) == nil {
			store.queueDamagedPiece(id)
			log.missingIDCount++
			// A power loss can tear a row, so the log must confirm the damage.
			if len(log.unparsedRanges) > 0 {
				store.faults.damage = fmt.Errorf("read log %s: %w", log.getFileName(logSuffix), ErrCorrupt)
			}
		}
	}
}

// readIDFile returns nothing if the file is unreadable.
func (store *Store) readIDFile(log *logFile) (pieces []ids.PieceID) {
	content, err := store.readWholeFile(log.getFileName(idFileSuffix), log.idFileSize)
	if err != nil {
		store.logger.Warn("ignoring an unreadable ID file", "error", err)
	}
	for row := range slices.Chunk(content, pieceIDSize) {
		if len(row) == pieceIDSize && !isZero(row) {
			pieces = append(pieces, parsePieceID(row))
		}
	}
	return pieces
}

// removeIDFile requires that log is sealed.
func (store *Store) removeIDFile(log *logFile) error {
	return store.removeFile(log.getFileName(idFileSuffix), &log.idFileSize)
}
