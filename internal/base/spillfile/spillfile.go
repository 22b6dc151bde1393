// Package spillfile keeps bytes on disk that would otherwise occupy memory for a long time.
package spillfile

import (
	"cmp"
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"slices"
	"sync/atomic"

	"github.com/nimbara/nimbara/internal/base/bufferpool"
)

const (
	// MaxTotalSize bounds the bytes in all files of the process.
	MaxTotalSize = 16 << 30
	// defaultDirectory is on disk, unlike /tmp on many systems.
	defaultDirectory = "/var/tmp"
	writeBlockSize   = 256 << 10
)

var (
	totalSize     atomic.Int64
	checksumTable = crc32.MakeTable(crc32.Castagnoli)
)

// File is an append-only file without a name, encrypted under a key that exists only in memory. Nothing of it
// outlasts the process. It is not safe for concurrent use.
type File struct {
	file     *os.File
	cipher   cipher.Block
	stream   cipher.Stream
	size     int
	checksum uint32
}

// Create returns an empty file in $TMPDIR, or else in /var/tmp. The caller must close it.
func Create() (*File, error) {
	key := make([]byte, 32)
	_, _ = rand.Read(key) // crypto/rand.Read never returns an error.
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	file, err := os.CreateTemp(cmp.Or(os.Getenv("TMPDIR"), defaultDirectory), "nimbara-spill-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &File{file: file, cipher: block, stream: newKeyStream(block)}, nil
}

// newKeyStream uses a constant initialization vector, because each key encrypts one file.
func newKeyStream(block cipher.Block) cipher.Stream {
	return cipher.NewCTR(block, make([]byte, aes.BlockSize))
}

// Append adds data. After an error the content is unchanged, and Append must not be called again.
func (spill *File) Append(data []byte) error {
	if used := totalSize.Load(); used+int64(len(data)) > MaxTotalSize {
		return fmt.Errorf("spill files have %d bytes, expected at most %d", used+int64(len(data)), int64(MaxTotalSize))
	}
	buffer := bufferpool.Get(min(len(data), writeBlockSize))
	defer buffer.Release()
	for block := range slices.Chunk(data, writeBlockSize) {
		spill.stream.XORKeyStream(buffer.Bytes, block)
		if _, err := spill.file.Write(buffer.Bytes[:len(block)]); err != nil {
			return err
		}
	}
	spill.size += len(data)
	spill.checksum = crc32.Update(spill.checksum, checksumTable, data)
	totalSize.Add(int64(len(data)))
	return nil
}

// ReadContent fills destination, whose length is that of the content.
func (spill *File) ReadContent(destination []byte) error {
	if _, err := spill.file.ReadAt(destination, 0); err != nil {
		return fmt.Errorf("read %d bytes of a spill file: %w", len(destination), err)
	}
	newKeyStream(spill.cipher).XORKeyStream(destination, destination)
	if checksum := crc32.Checksum(destination, checksumTable); checksum != spill.checksum {
		return fmt.Errorf("checksum of a spill file is %08x, expected %08x", checksum, spill.checksum)
	}
	return nil
}

// Close frees the disk space. A nil File is ignored.
func (spill *File) Close() {
	if spill != nil {
		_ = spill.file.Close() // The content is no longer needed.
		totalSize.Add(-int64(spill.size))
	}
}
