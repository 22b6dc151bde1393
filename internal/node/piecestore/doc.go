// Package piecestore keeps a storage node's pieces in append-only log files.
//
// The logs are the only source of truth. Records are ordered by log number and
// offset, and the last record of a piece supersedes the earlier ones. An index in
// memory maps each piece to its record. Three kinds of files are derived, and each
// may be lost or damaged without losing a piece:
//
//   - An index file lists the pieces of one sealed log, so that Open need not
//     read that log.
//   - The checkpoint has copies of the index files, so that Open need not seek to each.
//   - A trash file lists the trashed and the purged records of one shard. Without
//     it those pieces are live until a later filter trashes them again.
//
// Invariants:
//
//   - The index names only records that have been synced, or that Open has read from the disk itself.
//   - A piece is not reported as absent while a page that Open could not read may hide it.
//   - Only the log with the highest number is appended to, and it is never
//     removed, so no location is used twice for a synced record.
//   - Bytes of a log are removed only after every readable record that the index
//     names in them has a synced copy in a later log, and every range that could not
//     be parsed has one in an unparsed file.
//   - Every log has at least its size in the saved inventory, or a tombstone.
//   - Open changes no file before it has accepted the manifest and every log's format.
//
// The store does not verify Merkle trees; its caller does. docs/formats.md specifies
// the file formats, and journal/piece-store.md has the measured alternatives.
package piecestore
