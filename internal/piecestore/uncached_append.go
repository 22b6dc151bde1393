package piecestore

import (
	"errors"
	"os"
	"syscall"

	"github.com/nimbara/nimbara/internal/bufferpool"
	"github.com/nimbara/nimbara/internal/ids"
)

// Large parity pieces are written with direct I/O. Downloads read data pieces, so caching
// parity would only evict those, and the page cache is a sixth of a node's CPU time for a
// large put (journal/data-path-speed.md).
const (
	// defaultMinUncachedRecordSize amortizes the disk read of a later cached append, which
	// continues a page that is not in the cache.
	defaultMinUncachedRecordSize = 256 << 10
	// maxUncachedAppend bounds the buffer in which the records are assembled.
	maxUncachedAppend = 8 << 20
)

// uncachedWriter is the direct I/O state of the active log.
type uncachedWriter struct {
	// file is a second descriptor of the log, opened by the first uncached append.
	file          *os.File
	isUnsupported bool
	// lastPage holds the log's bytes from its last page boundary to lastPageEnd. It is
	// outdated if the log has another size.
	lastPage    []byte
	lastPageEnd int64
}

func (store *Store) isUncachedAppend(records []*pendingRecord, size int64) bool {
	for _, record := range records {
		if record.header.ID.Number < ids.RequiredPieces || record.header.getRecordSize() < store.minUncachedRecordSize {
			return false
		}
	}
	return size <= maxUncachedAppend && !store.writer.uncached.isUnsupported
}

// appendUncached writes and syncs records as whole pages, and returns the end of the last.
// The first page begins with the bytes that it already has, so a torn write damages no
// earlier record, and the last ends with zeros.
func (writer *logWriter) appendUncached(records []*pendingRecord, size int64) (writtenEnd int64, err error) {
	log, uncached := writer.log, &writer.uncached
	start, end := log.size/pageSize*pageSize, log.size+size
	writer.recordAppend(size, end) // The zeros that it proposes are not written.
	writtenEnd = roundUpToPage(end)
	storage := bufferpool.Get(int(writtenEnd - start))
	defer storage.Release()
	pages := storage.Bytes[:log.size-start]
	if uncached.lastPageEnd == log.size {
		copy(pages, uncached.lastPage)
	} else if _, err := writer.handle.ReadAt(pages, start); err != nil && len(pages) > 0 {
		return 0, err
	}
	for _, record := range records {
		pages = record.appendHeader(pages, log, start+int64(len(pages)))
		for _, part := range record.body {
			pages = append(pages, part...)
		}
	}
	clear(storage.Bytes[len(pages):])
	if err := uncached.writeAndSync(writer.handle, storage.Bytes, start); err != nil {
		return 0, err
	}
	uncached.lastPage, uncached.lastPageEnd = append(uncached.lastPage[:0], pages[len(pages)/pageSize*pageSize:]...), end
	return writtenEnd, nil
}

// writeAndSync uses the page cache if handle or its file system has no direct I/O.
func (uncached *uncachedWriter) writeAndSync(handle File, pages []byte, offset int64) error {
	opened, isOSFile := handle.(osFile)
	if !isOSFile {
		return writeThenSync(handle, pages, offset)
	}
	if uncached.file == nil {
		uncached.file = opened.openDirect()
	}
	if uncached.file != nil {
		err := opened.syncs.writeAndSync(uncached.file, pages, offset)
		// EINVAL refuses the alignment. A failed sync must never be repeated.
		if failure, _ := errors.AsType[*os.PathError](err); failure == nil || failure.Op != "write" || !errors.Is(err, syscall.EINVAL) {
			return err
		}
	}
	uncached.isUnsupported = true
	return writeAndSync(handle, pages, offset)
}

func (uncached *uncachedWriter) closeFile() {
	if uncached.file != nil {
		_ = uncached.file.Close() // Every write that was acknowledged has been synced.
	}
}
