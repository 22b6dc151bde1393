package piecestore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/nimbara/nimbara/internal/model/ids"
)

// maxDamagedPieces bounds the pieces that await a report. The next scrub finds
// those that do not fit.
const maxDamagedPieces = 1 << 16

// ScrubPosition is the location at which a scrub continues. The zero value is the
// start of the store.
type ScrubPosition struct {
	Log    uint32 `json:"log"`
	Offset uint32 `json:"offset"`
	// LastLog was the active log at the start of the pass, which later logs do not extend.
	LastLog uint32 `json:"last_log"`
}

// Scrub verifies the checksums of the live pieces from position on, until it has
// read byteLimit bytes or finished a log. It returns the next position, which is the
// zero value at the end of the pass, and the bytes read. Damaged pieces are queued for
// TakeDamagedPieces and stay in the store, because their other shares are usable.
// Before each piece, Scrub calls pace with its size and holds no lock.
func (store *Store) Scrub(
	ctx context.Context, position ScrubPosition, byteLimit int64, pace func(byteCount int64),
) (next ScrubPosition, byteCount int64, err error) {
	logs := store.listLogs(func(log *logFile) bool {
		number := uint32(log.number)
		return number >= position.Log && (position.LastLog == 0 || number <= position.LastLog)
	})
	if len(logs) == 0 {
		return ScrubPosition{}, 0, nil
	}
	position.LastLog = uint32(logs[len(logs)-1].number)
	log := logs[0]
	if uint32(log.number) != position.Log {
		position.Log = uint32(log.number)
		position.Offset = 0
	}
	store.maintenanceMutex.Lock()
	entries := store.listLogEntries(log)
	store.maintenanceMutex.Unlock()
	for _, stored := range entries {
		if stored.location.offset < position.Offset || stored.trashEpoch != 0 {
			continue
		}
		position.Offset = stored.location.offset
		if byteCount >= byteLimit || ctx.Err() != nil {
			return position, byteCount, ctx.Err()
		}
		byteCount += stored.getRecordSize()
		pace(stored.getRecordSize())
		switch _, err := store.ReadPiece(stored.getID()); {
		case IsResourceShortage(err):
			return position, byteCount, err
		case err != nil && !errors.Is(err, ErrNotFound):
			store.recordDamage(&stored, err)
		}
	}
	if len(logs) == 1 {
		return ScrubPosition{}, byteCount, nil
	}
	return ScrubPosition{Log: uint32(logs[1].number), LastLog: position.LastLog}, byteCount, nil
}

func (store *Store) recordDamage(stored *entry, cause error) {
	store.logger.Warn("piece is damaged", "piece", stored.getID(), "error", cause)
	store.mutex.Lock()
	defer store.mutex.Unlock()
	if errors.Is(cause, ErrCorrupt) {
		store.faults.damage = cause
	} else {
		store.faults.read = cause
	}
	store.queueDamagedPiece(stored.getID())
}

// queueDamagedPiece adds id to the result of TakeDamagedPieces. The caller holds mutex.
func (store *Store) queueDamagedPiece(id ids.PieceID) {
	if len(store.damagedPieces) < maxDamagedPieces {
		store.damagedPieces[id] = struct{}{}
	}
}

// TakeDamagedPieces returns the pieces that recovery, scrubs and compactions have found
// damaged since the last call.
func (store *Store) TakeDamagedPieces() []ids.PieceID {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	pieces := slices.SortedFunc(maps.Keys(store.damagedPieces), func(left, right ids.PieceID) int {
		return cmp.Or(bytes.Compare(left.Segment[:], right.Segment[:]), cmp.Compare(left.Number, right.Number))
	})
	store.damagedPieces = map[ids.PieceID]struct{}{}
	return pieces
}
