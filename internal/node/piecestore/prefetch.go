package piecestore

import "github.com/nimbara/nimbara/internal/model/ids"

// maxPrefetchGap is the unneeded bytes that a prefetch reads through. A hard disk transfers them in a third of the
// time of a seek.
const maxPrefetchGap = 512 << 10

// PrefetchPiece starts to read the header, the hashes and the data bytes [start, end) of a piece into the page cache,
// if possible in one disk operation. It ignores a missing piece and the part of the range beyond the piece.
func (store *Store) PrefetchPiece(id ids.PieceID, start, end int64) {
	stored, log, found := store.findPiece(id)
	if !found {
		return
	}
	handle, err := store.files.acquireFile(log, true)
	if err != nil {
		return // The read that follows reports it.
	}
	defer store.files.releaseFile(log)
	recordOffset := int64(stored.location.offset)
	// The data begins within the prefix.
	prefixSize := int64(getPrefixSize(int(stored.getRecordSize())))
	end = min(prefixSize+end, stored.getRecordSize())
	if start <= maxPrefetchGap {
		handle.Prefetch(recordOffset, end)
	} else if start < end {
		handle.Prefetch(recordOffset+start, end-start)
	}
}
