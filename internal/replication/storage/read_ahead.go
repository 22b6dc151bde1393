package storage

import (
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// readAheadSize is many blocks, and a small part of a core's second-level cache.
const readAheadSize = 128 << 10

// readAheadFile serves consecutive reads from one system call. It is not safe for concurrent use.
type readAheadFile struct {
	vfs.File
	// buffer has the bytes of the file from bufferOffset. Its capacity never changes.
	buffer       []byte
	bufferOffset int64
	// nextOffset is the end of the last read.
	nextOffset int64
}

func (f *readAheadFile) ReadAt(destination []byte, offset int64) (int, error) {
	isConsecutive := offset == f.nextOffset
	f.nextOffset = offset + int64(len(destination))
	if offset < f.bufferOffset || f.nextOffset > f.bufferOffset+int64(len(f.buffer)) {
		if !isConsecutive || len(destination) > cap(f.buffer) {
			return f.File.ReadAt(destination, offset)
		}
		length, err := f.File.ReadAt(f.buffer[:cap(f.buffer)], offset)
		f.buffer, f.bufferOffset = f.buffer[:length], offset
		if length < len(destination) || err != nil && !errors.Is(err, io.EOF) {
			return 0, err
		}
	}
	return copy(destination, f.buffer[offset-f.bufferOffset:]), nil
}
