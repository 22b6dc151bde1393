package spillfile

import (
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"sync"

	"github.com/google/btree"
)

// ErrSpoolFull means that an entry would exceed the capacity of its Spool.
var ErrSpoolFull = errors.New("the spool is full")

// Spool stores entries of any size in one file without a name, and reuses the space of removed ones. It does not
// encrypt them. It is safe for concurrent use, and only AddEntry and ReadEntry wait for the disk.
type Spool struct {
	directory string
	capacity  int64

	// mutex guards the following fields.
	mutex sync.Mutex
	// file is nil while size is 0.
	file *spoolFile
	size int64
	// freeExtents are ordered by offset. Invariant: no two are adjacent, and their lengths sum to capacity - size.
	freeExtents *btree.BTreeG[extent]
}

type extent struct{ offset, length int64 }

// spoolFile is created by its first write.
type spoolFile struct{ open func() (*os.File, error) }

// Entry is the location of stored data. It is immutable.
type Entry struct {
	file     *spoolFile
	extents  []extent
	checksum uint32
}

// NewSpool returns an empty Spool for capacity bytes. It has a file in directory only while it has entries.
func NewSpool(directory string, capacity int64) *Spool {
	const treeDegree = 16
	spool := &Spool{
		directory:   directory,
		capacity:    capacity,
		freeExtents: btree.NewG(treeDegree, func(left, right extent) bool { return left.offset < right.offset }),
	}
	spool.freeExtents.ReplaceOrInsert(extent{length: capacity})
	return spool
}

// GetCapacity returns the argument of NewSpool.
func (spool *Spool) GetCapacity() int64 { return spool.capacity }

// GetSize returns the bytes of all entries.
func (spool *Spool) GetSize() int64 {
	spool.mutex.Lock()
	defer spool.mutex.Unlock()
	return spool.size
}

// AddEntry stores the concatenation of blocks, which is not empty. An error leaves the other entries intact.
func (spool *Spool) AddEntry(blocks [][]byte) (*Entry, error) {
	var size int64
	for _, block := range blocks {
		size += int64(len(block))
	}
	entry, err := spool.allocateEntry(size)
	if err != nil {
		return nil, err
	}
	entry.checksum = computeChecksum(blocks)
	if err := entry.transferBlocks(blocks, (*os.File).WriteAt); err != nil {
		spool.RemoveEntry(entry)
		return nil, fmt.Errorf("write %d bytes to the spool: %w", size, err)
	}
	return entry, nil
}

// ReadEntry fills blocks, whose total length is that of entry.
func (spool *Spool) ReadEntry(entry *Entry, blocks [][]byte) error {
	if err := entry.transferBlocks(blocks, (*os.File).ReadAt); err != nil {
		return fmt.Errorf("read the spool in %s: %w", spool.directory, err)
	}
	if checksum := computeChecksum(blocks); checksum != entry.checksum {
		return fmt.Errorf("read the spool in %s: checksum is %08x, expected %08x", spool.directory, checksum, entry.checksum)
	}
	return nil
}

// RemoveEntry frees the space of entry, so a concurrent or later ReadEntry may fail. It is called once for each entry.
func (spool *Spool) RemoveEntry(entry *Entry) {
	spool.mutex.Lock()
	defer spool.mutex.Unlock()
	for _, freed := range entry.extents {
		spool.size -= freed.length
		if following, found := spool.freeExtents.Delete(extent{offset: freed.offset + freed.length}); found {
			freed.length += following.length
		}
		spool.freeExtents.DescendLessOrEqual(freed, func(preceding extent) bool {
			if preceding.offset+preceding.length == freed.offset {
				freed = extent{offset: preceding.offset, length: preceding.length + freed.length}
			}
			return false
		})
		spool.freeExtents.ReplaceOrInsert(freed)
	}
	if spool.size == 0 {
		spool.file = nil
		// A file system can take seconds to free the blocks of a large file.
		go entry.file.close()
	}
}

func (file *spoolFile) close() {
	if opened, err := file.open(); err == nil {
		_ = opened.Close() // The content is no longer needed.
	}
}

// allocateEntry takes the lowest free offsets, so the file never exceeds the highest size so far.
func (spool *Spool) allocateEntry(size int64) (*Entry, error) {
	spool.mutex.Lock()
	defer spool.mutex.Unlock()
	if spool.size+size > spool.capacity {
		return nil, fmt.Errorf("%w: it has %d of %d bytes in %s", ErrSpoolFull, spool.size, spool.capacity, spool.directory)
	}
	if spool.file == nil {
		spool.file = &spoolFile{open: sync.OnceValues(func() (*os.File, error) { return createUnnamedFile(spool.directory) })}
	}
	spool.size += size
	entry := &Entry{file: spool.file}
	for size > 0 {
		free, _ := spool.freeExtents.DeleteMin()
		if free.length > size {
			spool.freeExtents.ReplaceOrInsert(extent{offset: free.offset + size, length: free.length - size})
			free.length = size
		}
		entry.extents = append(entry.extents, free)
		size -= free.length
	}
	return entry, nil
}

// transferBlocks calls transfer for each contiguous part of blocks, with its offset in the file.
func (entry *Entry) transferBlocks(blocks [][]byte, transfer func(*os.File, []byte, int64) (int, error)) error {
	file, err := entry.file.open()
	if err != nil {
		return err
	}
	var remaining extent
	extents := entry.extents
	for _, block := range blocks {
		for len(block) > 0 {
			if remaining.length == 0 {
				remaining = extents[0]
				extents = extents[1:]
			}
			length := min(int64(len(block)), remaining.length)
			if _, err := transfer(file, block[:length], remaining.offset); err != nil {
				return err
			}
			block = block[length:]
			remaining = extent{offset: remaining.offset + length, length: remaining.length - length}
		}
	}
	return nil
}

func computeChecksum(blocks [][]byte) (checksum uint32) {
	for _, block := range blocks {
		checksum = crc32.Update(checksum, checksumTable, block)
	}
	return checksum
}
