package piecestore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
)

const (
	temporarySuffix = ".tmp"
	checksumSize    = 4
)

// computeFileChecksum includes the file's name, so that a file is valid only for
// the log or the shard for which it was written.
func computeFileChecksum(name string, content []byte) uint32 {
	return crc32.Update(crc32.Checksum([]byte(name), checksumTable), checksumTable, content)
}

// writeDerivedFile atomically replaces name with content and a checksum, and
// updates recordedSize.
func (store *Store) writeDerivedFile(name string, content []byte, recordedSize *int64) error {
	content = binary.LittleEndian.AppendUint32(content, computeFileChecksum(name, content))
	return store.replaceFile(name, content, recordedSize)
}

// replaceFile atomically and durably replaces name, and updates recordedSize.
func (store *Store) replaceFile(name string, content []byte, recordedSize *int64) error {
	temporaryName := name + temporarySuffix
	handle, err := store.directory.OpenFile(temporaryName, true)
	if err != nil {
		return fmt.Errorf("write %s: %w", name, err)
	}
	err = errors.Join(writeThenSync(handle, content, 0), handle.Close())
	if err == nil {
		err = store.directory.Rename(temporaryName, name)
	}
	if err != nil {
		return fmt.Errorf("write %s: %w", name, errors.Join(err, store.directory.Remove(temporaryName)))
	}
	store.mutex.Lock()
	store.resizeFile(recordedSize, int64(len(content)))
	store.mutex.Unlock()
	return store.directory.Sync()
}

// readDerivedFile returns the content of the file name, which has size bytes. The
// content consists of a header that starts with magic, and rows of rowSize bytes.
func (store *Store) readDerivedFile(
	name string, size int64, magic string, fileHeaderSize, rowSize int,
) ([]byte, error) {
	encoded, err := store.readWholeFile(name, size)
	if err != nil {
		return nil, err
	}
	return parseDerivedFile(name, encoded, magic, fileHeaderSize, rowSize)
}

func (store *Store) readWholeFile(name string, size int64) ([]byte, error) {
	if size <= 0 {
		return nil, nil
	}
	handle, err := store.directory.OpenFile(name, false)
	if err != nil {
		return nil, err
	}
	defer handle.Close()
	encoded := make([]byte, size)
	if _, err := handle.ReadAt(encoded, 0); err != nil {
		return nil, fmt.Errorf("read %s: %w", name, err)
	}
	return encoded, nil
}

// parseDerivedFile returns the prefix of encoded that precedes the checksum.
func parseDerivedFile(name string, encoded []byte, magic string, fileHeaderSize, rowSize int) ([]byte, error) {
	end := len(encoded) - checksumSize
	if end < fileHeaderSize || (end-fileHeaderSize)%rowSize != 0 {
		return nil, fmt.Errorf("read %s: %w: size is %d bytes", name, ErrCorrupt, len(encoded))
	}
	if string(encoded[:len(magic)]) != magic ||
		binary.LittleEndian.Uint32(encoded[end:]) != computeFileChecksum(name, encoded[:end]) {
		return nil, fmt.Errorf("read %s: %w", name, ErrCorrupt)
	}
	return encoded[:end], nil
}
