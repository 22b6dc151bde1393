// Package spillfile keeps bytes on disk that would otherwise occupy memory for a long time.
package spillfile

import (
	"cmp"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"slices"

	"github.com/nimbara/nimbara/internal/base/bufferpool"
	"github.com/nimbara/nimbara/internal/base/fairshare"
)

const (
	// MaxTotalSize bounds the bytes in all files of the process. It is divided between accounts.
	MaxTotalSize = 16 << 30
	// minGrantSize bounds the number of grants of a file that grows by small appends.
	minGrantSize = 1 << 20
	// defaultDirectory is on disk, unlike /tmp on many systems.
	defaultDirectory = "/var/tmp"
	writeBlockSize   = 256 << 10
)

var (
	space         = fairshare.NewSemaphore(MaxTotalSize)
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
	// grants have grantedSize bytes of space in all, which is at least size.
	grants      []*fairshare.Grant
	grantedSize int
}

// Create returns an empty file in GetDirectory. The caller must close it.
func Create() (*File, error) {
	key := make([]byte, 32)
	_, _ = rand.Read(key) // crypto/rand.Read never returns an error.
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	file, err := createUnnamedFile(GetDirectory())
	if err != nil {
		return nil, err
	}
	return &File{file: file, cipher: block, stream: newKeyStream(block)}, nil
}

// GetDirectory returns $TMPDIR, or else /var/tmp.
func GetDirectory() string { return cmp.Or(os.Getenv("TMPDIR"), defaultDirectory) }

func createUnnamedFile(directory string) (*os.File, error) {
	file, err := os.CreateTemp(directory, "nimbara-spill-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// newKeyStream uses a constant initialization vector, because each key encrypts one file.
func newKeyStream(block cipher.Block) cipher.Stream {
	return cipher.NewCTR(block, make([]byte, aes.BlockSize))
}

// reserveSpace extends the grants to requiredSize bytes.
func (spill *File) reserveSpace(ctx context.Context, requiredSize int) error {
	if requiredSize <= spill.grantedSize {
		return nil
	}
	grantSize := max(requiredSize-spill.grantedSize, minGrantSize)
	grant := space.TryAcquire(ctx, int64(grantSize))
	if grant == nil {
		return fmt.Errorf("spill files have %d of %d bytes, and %d more would exceed the account's share",
			space.GetHeldSize(), int64(MaxTotalSize), grantSize)
	}
	spill.grants = append(spill.grants, grant)
	spill.grantedSize += grantSize
	return nil
}

// Append adds data, within the share of the account of ctx. After an error the content is
// unchanged, and Append must not be called again.
func (spill *File) Append(ctx context.Context, data []byte) error {
	if err := spill.reserveSpace(ctx, spill.size+len(data)); err != nil {
		return err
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
		for _, grant := range spill.grants {
			grant.Release()
		}
	}
}
