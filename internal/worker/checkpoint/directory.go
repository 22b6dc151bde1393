// Package checkpoint keeps copies of a worker's pending pieces in files that outlast its process.
//
// A checkpoint has pieces of one segment, and neither a lease nor a slot, so it cannot become stale. Its reader verifies
// each piece against the segment root. Files are therefore neither synced nor renamed, and several workers may share a
// directory.
package checkpoint

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"

	"github.com/nimbara/nimbara/internal/model/ids"
)

// blockSize is the unit in which a file system allocates space.
const blockSize = 4096

// Directory has one file for each checkpoint. It is safe for concurrent use, and its methods wait for the disk.
type Directory struct {
	path     string
	capacity int64
	// writerID is in the name of each file that this Directory writes.
	writerID  string
	fileCount atomic.Int64
	// allocatedSize covers the results of WriteFile and ListEarlierFiles that have not been removed.
	allocatedSize atomic.Int64
}

// File identifies a checkpoint. It is immutable.
type File struct {
	Segment ids.SegmentID
	Size    int64
	name    string
}

func (file File) getAllocatedSize() int64 { return (file.Size + blockSize - 1) / blockSize * blockSize }

// NewDirectory returns a Directory for capacity bytes. Its first write creates path.
func NewDirectory(path string, capacity int64) *Directory {
	return &Directory{path: path, capacity: capacity, writerID: rand.Text()}
}

// ListEarlierFiles returns the files of other writers, ordered by segment. It succeeds at most once.
func (directory *Directory) ListEarlierFiles() (files []File, err error) {
	entries, err := os.ReadDir(directory.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, entry := range entries {
		file := File{name: entry.Name()}
		fields := strings.Split(file.name, "-")
		if len(fields) != 3 || fields[1] == directory.writerID || file.Segment.UnmarshalText([]byte(fields[0])) != nil {
			continue
		}
		info, err := entry.Info()
		if err != nil {
			continue // Its writer has removed it.
		}
		file.Size = info.Size()
		directory.allocatedSize.Add(file.getAllocatedSize())
		files = append(files, file)
	}
	return files, nil
}

// WriteFile stores content, which has the records of AppendRecord.
func (directory *Directory) WriteFile(segment ids.SegmentID, content []byte) (File, error) {
	name := fmt.Sprintf("%s-%s-%d", segment, directory.writerID, directory.fileCount.Add(1))
	file := File{Segment: segment, Size: int64(len(content)), name: name}
	if size := directory.allocatedSize.Load(); size+file.getAllocatedSize() > directory.capacity {
		return File{}, fmt.Errorf("%s has %d of %d bytes, and no room for %d more", directory.path, size, directory.capacity, file.Size)
	}
	path := filepath.Join(directory.path, name)
	err := os.WriteFile(path, content, 0o600)
	if errors.Is(err, fs.ErrNotExist) {
		if err = os.MkdirAll(directory.path, 0o700); err == nil {
			err = os.WriteFile(path, content, 0o600)
		}
	}
	if err != nil {
		_ = os.Remove(path) // It may not exist.
		return File{}, err
	}
	directory.allocatedSize.Add(file.getAllocatedSize())
	return file, nil
}

// ReadFile returns the argument of WriteFile, or damaged content after a crash.
func (directory *Directory) ReadFile(file File) ([]byte, error) {
	return os.ReadFile(filepath.Join(directory.path, file.name))
}

// RemoveFile is called at most once for each file.
func (directory *Directory) RemoveFile(file File) error {
	if err := os.Remove(filepath.Join(directory.path, file.name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	directory.allocatedSize.Add(-file.getAllocatedSize())
	return nil
}
