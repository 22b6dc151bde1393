package piecestore

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/nimbara/nimbara/internal/model/ids"
)

const (
	// maxNonBlockingRecord is the largest record that TryOpenPiece reads.
	maxNonBlockingRecord = 16 << 10
	// maxPrefetchedRecord is the largest record that OpenPiece reads whole. A hard disk transfers it in a
	// twentieth of the time of a second operation.
	maxPrefetchedRecord = 64 << 10
	// The prefix of a larger record has prefixMargin bytes for the header and the path, and one byte of leaf
	// hashes for each dataBytesPerHashByte. A wrong estimate costs only another read.
	prefixMargin         = 1 << 10
	dataBytesPerHashByte = 128
)

// maxNonBlockingRead is the largest read that is first tried in the page cache, which
// wakes no other thread. Its copy keeps the processor for about 0.1 ms.
const maxNonBlockingRead = 1 << 20

// Reader reads one version of a piece, even if the piece is rewritten, moved or
// purged meanwhile. It verifies only the record's header; clients verify shares.
type Reader struct {
	header header
	store  *Store
	log    *logFile
	handle File
	offset int64
	// prefix holds the first bytes of the record.
	prefix []byte
	// extent may be nil. servedSize counts the bytes of ReadData.
	extent     *extent
	servedSize int64
}

var readers = sync.Pool{New: func() any { return new(Reader) }}

func (store *Store) findPiece(id ids.PieceID) (stored entry, log *logFile, found bool) {
	store.mutex.RLock()
	defer store.mutex.RUnlock()
	if current := store.findEntry(id); current != nil {
		return *current, store.logs[current.location.log], true
	}
	return stored, nil, false
}

// OpenPiece returns a reader of a live or trashed piece. The caller must close it.
func (store *Store) OpenPiece(id ids.PieceID) (*Reader, error) {
	store.hasRequests.Store(true)
	return store.openPiece(id, true)
}

// TryOpenPiece is like OpenPiece, but neither it nor the reader waits for the disk.
// It returns ErrWouldBlock unless the record is small and in the page cache.
func (store *Store) TryOpenPiece(id ids.PieceID) (*Reader, error) { return store.openPiece(id, false) }

func (store *Store) openPiece(id ids.PieceID, mayBlock bool) (*Reader, error) {
	for {
		stored, log, found := store.findPiece(id)
		if !found {
			return nil, store.getAbsenceError()
		}
		reader, err := store.openRecord(&stored, log, mayBlock)
		if !errors.Is(err, errRecordMoved) {
			return reader, err
		}
	}
}

// getPrefixSize returns the size of the first read of a record.
func getPrefixSize(recordSize int) int {
	if recordSize <= maxPrefetchedRecord {
		return recordSize
	}
	return prefixMargin + recordSize/dataBytesPerHashByte
}

func (store *Store) openRecord(stored *entry, log *logFile, mayBlock bool) (*Reader, error) {
	if !mayBlock && stored.getRecordSize() > maxNonBlockingRecord {
		return nil, ErrWouldBlock
	}
	reader, err := store.newReader(stored, log, mayBlock)
	if err != nil {
		return nil, err
	}
	return reader.readHeader(stored, mayBlock)
}

// newReader returns a reader that has read nothing.
func (store *Store) newReader(stored *entry, log *logFile, mayBlock bool) (*Reader, error) {
	handle, err := store.files.acquireFile(log, mayBlock)
	if err != nil {
		return nil, err
	}
	// This check follows acquireFile, because a truncation waits for the earlier users.
	if log.isTruncatedAt(stored.location.offset) && !store.isLocatedAt(stored.getID(), stored.location) {
		store.files.releaseFile(log)
		return nil, errRecordMoved
	}
	reader := readers.Get().(*Reader)
	*reader = Reader{
		store:  store,
		log:    log,
		handle: handle,
		offset: int64(stored.location.offset),
		prefix: reader.prefix[:0],
	}
	return reader, nil
}

// readHeader returns reader, or closes it.
func (reader *Reader) readHeader(stored *entry, mayBlock bool) (*Reader, error) {
	prefixSize := getPrefixSize(int(stored.getRecordSize()))
	var err error
	if mayBlock {
		err = reader.extendPrefix(prefixSize)
	} else {
		reader.prefix = slices.Grow(reader.prefix, prefixSize)[:prefixSize]
		if !reader.handle.TryReadAt(reader.prefix, reader.offset) {
			err = ErrWouldBlock
		}
	}
	if err == nil {
		var valid bool
		reader.header, valid = parseHeader(reader.prefix, reader.log.salt, reader.offset)
		if !valid || !reader.header.matchesEntry(stored) {
			err = reader.wrapError(ErrCorrupt)
		}
	}
	if err != nil {
		reader.Close()
		return nil, err
	}
	return reader, nil
}

func (parsed *header) matchesEntry(stored *entry) bool {
	return parsed.ID == stored.getID() && int64(parsed.getRecordSize()) == stored.getRecordSize()
}

func (reader *Reader) wrapError(err error) error {
	return fmt.Errorf("read record at offset %d of log %s: %w", reader.offset, reader.log.getFileName(logSuffix), err)
}

func (reader *Reader) readRecordAt(buffer []byte, recordOffset int) error {
	if reader.extent.copyBytes(buffer, recordOffset) {
		return nil
	}
	if len(buffer) <= maxNonBlockingRead && reader.handle.TryReadAt(buffer, reader.offset+int64(recordOffset)) {
		return nil
	}
	startedAt := time.Now()
	_, err := reader.handle.ReadAt(buffer, reader.offset+int64(recordOffset))
	reader.store.readAhead.seeks.recordRead(len(buffer), time.Since(startedAt))
	if errors.Is(err, io.EOF) {
		err = fmt.Errorf("%w: the log is truncated", ErrCorrupt)
	}
	if err != nil {
		return reader.wrapError(err)
	}
	return nil
}

func (reader *Reader) extendPrefix(size int) error {
	length := len(reader.prefix)
	if size <= length {
		return nil
	}
	extended := slices.Grow(reader.prefix, size-length)[:size]
	err := reader.readRecordAt(extended[length:], length)
	if err == nil {
		reader.prefix = extended
	}
	return err
}

// GetMetadata returns the piece's metadata.
func (reader *Reader) GetMetadata() Metadata { return reader.header.Metadata }

// GetDataSize returns the length of the piece's data in bytes.
func (reader *Reader) GetDataSize() int { return reader.header.dataSize }

func (reader *Reader) getDataOffset() int {
	return reader.header.getRecordSize() - reader.header.dataSize
}

// ReadHashes returns the path and the leaf hashes, which are valid until Close.
func (reader *Reader) ReadHashes() (path, leafHashes []byte, err error) {
	pathEnd := headerSize + reader.header.pathSize
	end := reader.getDataOffset()
	if err := reader.extendPrefix(end); err != nil {
		return nil, nil, err
	}
	return reader.prefix[headerSize:pathEnd:pathEnd], reader.prefix[pathEnd:end:end], nil
}

// ReadData fills buffer with the piece's data from offset on.
func (reader *Reader) ReadData(buffer []byte, offset int) error {
	if offset < 0 || offset+len(buffer) > reader.header.dataSize {
		return fmt.Errorf("read %d bytes at offset %d of piece %s: size is %d",
			len(buffer), offset, reader.header.ID, reader.header.dataSize)
	}
	reader.servedSize += int64(len(buffer))
	start := reader.getDataOffset() + offset
	if start+len(buffer) <= len(reader.prefix) {
		copy(buffer, reader.prefix[start:])
		return nil
	}
	return reader.readRecordAt(buffer, start)
}

// readBody returns the record's body, unverified, in a new slice.
func (reader *Reader) readBody() ([]byte, error) {
	body := make([]byte, reader.header.getRecordSize()-headerSize)
	if count := copy(body, reader.prefix[headerSize:]); count < len(body) {
		return body, reader.readRecordAt(body[count:], headerSize+count)
	}
	return body, nil
}

// Close releases the reader, which must not be used again.
func (reader *Reader) Close() {
	if reader.extent != nil {
		reader.store.readAhead.releaseExtent(reader.extent, reader.servedSize, int64(reader.header.dataSize))
	}
	reader.store.files.releaseFile(reader.log)
	*reader = Reader{prefix: reader.prefix}
	readers.Put(reader)
}

// ReadPiece returns a whole piece. It returns ErrCorrupt unless every byte of the
// record matches its checksum.
func (store *Store) ReadPiece(id ids.PieceID) (Piece, error) {
	reader, err := store.openPiece(id, true)
	if err != nil {
		return Piece{}, err
	}
	defer reader.Close()
	return reader.readPiece()
}

func (reader *Reader) readPiece() (Piece, error) {
	body, err := reader.readBody()
	if err != nil {
		return Piece{}, err
	}
	if !reader.header.matchesBody(body) {
		return Piece{}, reader.wrapError(ErrCorrupt)
	}
	pathEnd := reader.header.pathSize
	dataStart := len(body) - reader.header.dataSize
	return Piece{
		Metadata:   reader.header.Metadata,
		Path:       body[:pathEnd],
		LeafHashes: body[pathEnd:dataStart],
		Data:       body[dataStart:],
	}, nil
}
