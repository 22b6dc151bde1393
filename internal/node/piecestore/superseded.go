package piecestore

import (
	"errors"
	"fmt"
)

// An unreadable page can hide the newest record of a piece for one run. Compaction may then copy
// an older record into a later log, where it supersedes the newest one. The log with that page
// is retained without an index file, so the first start that can read the page scans it, and
// compares the two records here.

// recordSupersession notes that recovery has replaced previous by a record of log.
func (store *Store) recordSupersession(previous entry, log *logFile) {
	if previous.location.log != log.number && store.logs[previous.location.log].indexFileSize == 0 {
		store.supersededEntries = append(store.supersededEntries, previous)
	}
}

// restoreSupersededRecords puts a superseded record again if the current one has an earlier
// commit deadline or is damaged. A put never changes an intact piece's root or lowers its
// deadline, so this is also harmless for a record that really is the older one.
func (store *Store) restoreSupersededRecords() {
	for _, superseded := range store.supersededEntries {
		if !store.isPreferredToCurrent(&superseded) {
			continue
		}
		log := store.logs[superseded.location.log]
		err := store.rewriteRecord(&superseded, log)
		if err != nil && !errors.Is(err, ErrCorrupt) && !errors.Is(err, ErrConflict) {
			store.retainLog(log, fmt.Errorf("restore piece %s: %w", superseded.getID(), err))
		}
	}
	store.supersededEntries = nil
}

func (store *Store) isPreferredToCurrent(superseded *entry) bool {
	stored, _, found := store.findPiece(superseded.getID())
	if !found {
		return false
	}
	if stored.commitDeadline != superseded.commitDeadline {
		return stored.commitDeadline < superseded.commitDeadline
	}
	_, err := store.ReadPiece(stored.getID())
	return err != nil
}

func (store *Store) rewriteRecord(stored *entry, log *logFile) error {
	reader, err := store.openRecord(stored, log, true)
	if err != nil {
		return err
	}
	defer reader.Close()
	piece, err := reader.readPiece()
	if err != nil {
		return err
	}
	return store.Put([]Piece{piece})[0]
}
