package piecestore

import (
	"crypto/rand"
	"fmt"
)

// The reserve file occupies blocks that compaction releases once another program has filled the
// disk. A full XFS refuses to create or rename a file, and a full btrfs to punch an unaligned hole,
// but both remove files. Its content is ignored.
const (
	reserveFileName = "store.reserve"
	// reserveFileSize holds the copy of the largest piece (2.3 MB) and the metadata of a few files.
	reserveFileSize = 4 << 20
	// A smaller store has little to free, and the reserve would be over an eighth of it.
	minDiskBytesForReserve = 8 * reserveFileSize
)

// writeReserveFile creates a missing reserve file, unless it would take space that compaction
// needs. The caller holds compactionMutex.
func (store *Store) writeReserveFile() error {
	usage := store.GetUsage()
	if store.reserveSize == reserveFileSize || usage.DiskBytes < minDiskBytesForReserve ||
		usage.FreeBytes < reserveFileSize {
		return nil
	}
	// Random bytes also occupy a file system that compresses or deduplicates.
	content := make([]byte, reserveFileSize)
	_, _ = rand.Read(content) // crypto/rand.Read never returns an error.
	return store.replaceFile(reserveFileName, content, &store.reserveSize)
}

// releaseReserveFile requires that the caller holds compactionMutex.
func (store *Store) releaseReserveFile() error {
	if store.reserveSize == 0 {
		return nil
	}
	if err := store.removeFile(reserveFileName, &store.reserveSize); err != nil {
		return fmt.Errorf("release %s: %w", reserveFileName, err)
	}
	// Some file systems reuse the blocks only after a journal commit.
	return store.directory.Sync()
}
