package piecestore

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
)

const sectorSize = 512

var errPowerLoss = errors.New("simulated power loss")

// fileClock gives each created file its own modification time.
var fileClock atomic.Int64

// memoryDirectory is a directory that distinguishes synced from unsynced state.
type memoryDirectory struct {
	mutex       sync.Mutex
	files       map[string]*memoryFile
	syncedFiles map[string]*memoryFile
	capacity    int64
	// reportedFreeBytes is independent of capacity, as when another program fills
	// the disk between two measurements.
	reportedFreeBytes int64
	supportsHoles     bool
	// injectFault runs before each operation, with mutex held.
	injectFault func(operation string) error

	syncCount, readByteCount, openCount int
}

type memoryFile struct {
	directory      *memoryDirectory
	content        []byte
	syncedContent  []byte
	modifiedAt     int64
	unreadableByte int64
	openError      error
	holes          []byteRange
	// failedSectors has the offsets of the sectors that are cached as clean although their write has failed.
	failedSectors map[int]bool
}

func newMemoryDirectory() *memoryDirectory {
	return &memoryDirectory{
		files:             map[string]*memoryFile{},
		syncedFiles:       map[string]*memoryFile{},
		capacity:          1 << 40,
		reportedFreeBytes: 1 << 40,
	}
}

// cloneAfterPowerLoss keeps the synced state and a random subset of the unsynced
// directory entries, sizes and sectors. A nil random keeps only the synced state.
func (d *memoryDirectory) cloneAfterPowerLoss(random *rand.Rand) *memoryDirectory {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	survives := func() bool { return random != nil && random.IntN(2) == 0 }
	names := maps.Clone(d.syncedFiles)
	maps.Copy(names, d.files)
	clone := newMemoryDirectory()
	for _, name := range slices.Sorted(maps.Keys(names)) {
		source := d.syncedFiles[name]
		if survives() {
			source = d.files[name]
		}
		if source == nil {
			continue
		}
		content := make([]byte, len(source.syncedContent))
		if survives() {
			content = make([]byte, len(source.content))
		}
		copy(content, source.syncedContent)
		for offset := 0; offset < min(len(content), len(source.content)); offset += sectorSize {
			if survives() {
				copy(content[offset:], source.content[offset:min(offset+sectorSize, len(source.content))])
			}
		}
		clone.files[name] = &memoryFile{directory: clone, content: content, syncedContent: bytes.Clone(content)}
		clone.files[name].modifiedAt = source.modifiedAt
	}
	clone.syncedFiles = maps.Clone(clone.files)
	return clone
}

func (d *memoryDirectory) runOperation(operation string, run func() error) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.injectFault != nil {
		if err := d.injectFault(operation); err != nil {
			return err
		}
	}
	return run()
}

func (d *memoryDirectory) getUsedBytes() (size int64) {
	for _, stored := range d.files {
		fileSize := int64(len(stored.content))
		size += fileSize
		for _, hole := range stored.holes {
			size -= max(min(hole.end, fileSize)-hole.start, 0)
		}
	}
	return size
}

func (d *memoryDirectory) OpenFile(name string, create bool) (opened File, err error) {
	err = d.runOperation("open", func() error {
		if create {
			d.files[name] = &memoryFile{directory: d, modifiedAt: fileClock.Add(1)}
		}
		if d.files[name] == nil {
			return fs.ErrNotExist
		}
		if err := d.files[name].openError; err != nil {
			return err
		}
		d.openCount++
		opened = d.files[name]
		return nil
	})
	return opened, err
}

func (d *memoryDirectory) Remove(name string) error {
	return d.runOperation("remove", func() error {
		if d.files[name] == nil {
			return fs.ErrNotExist
		}
		delete(d.files, name)
		return nil
	})
}

func (d *memoryDirectory) ListFiles() (map[string]fileStatus, error) {
	files := map[string]fileStatus{}
	return files, d.runOperation("list", func() error {
		for name, stored := range d.files {
			files[name] = stored.getStatus()
		}
		return nil
	})
}

func (d *memoryDirectory) GetFileStatus(name string) (status fileStatus, err error) {
	err = d.runOperation("stat", func() error {
		if d.files[name] == nil {
			return fs.ErrNotExist
		}
		status = d.files[name].getStatus()
		return nil
	})
	return status, err
}

func (f *memoryFile) getStatus() fileStatus {
	return fileStatus{size: int64(len(f.content)), modifiedAt: f.modifiedAt}
}

func (d *memoryDirectory) Rename(oldName, newName string) error {
	return d.runOperation("rename", func() error {
		if d.files[oldName] == nil {
			return fs.ErrNotExist
		}
		d.files[newName] = d.files[oldName]
		delete(d.files, oldName)
		return nil
	})
}

func (d *memoryDirectory) Sync() error {
	return d.runOperation("sync directory", func() error {
		d.syncedFiles = maps.Clone(d.files)
		return nil
	})
}

func (d *memoryDirectory) GetAvailableBytes() (int64, error) { return d.reportedFreeBytes, nil }
func (d *memoryDirectory) Close() error                      { return nil }

func (f *memoryFile) ReadAt(buffer []byte, offset int64) (count int, err error) {
	err = f.directory.runOperation("read", func() error {
		if f.unreadableByte != 0 && offset <= f.unreadableByte && f.unreadableByte < offset+int64(len(buffer)) {
			return syscall.EIO
		}
		count = copy(buffer, f.content[min(offset, int64(len(f.content))):])
		f.directory.readByteCount += count
		if count < len(buffer) {
			return io.EOF
		}
		return nil
	})
	return count, err
}

func (f *memoryFile) TryReadAt(buffer []byte, offset int64) bool {
	_, err := f.ReadAt(buffer, offset)
	return err == nil
}

// WriteAt writes as much as fits in the directory's capacity.
func (f *memoryFile) WriteAt(buffer []byte, offset int64) (count int, err error) {
	err = f.directory.runOperation("write", func() error {
		growth := min(offset+int64(len(buffer)-len(f.content)), f.directory.capacity-f.directory.getUsedBytes())
		f.content = append(f.content, make([]byte, max(growth, 0))...)
		count = copy(f.content[min(offset, int64(len(f.content))):], buffer)
		maps.DeleteFunc(f.failedSectors, func(start int, _ bool) bool {
			return start < int(offset)+count && int(offset) < start+sectorSize
		})
		if count < len(buffer) {
			return syscall.ENOSPC
		}
		return nil
	})
	return count, err
}

func (f *memoryFile) Truncate(size int64) error {
	return f.directory.runOperation("truncate", func() error {
		f.content = f.content[:size]
		maps.DeleteFunc(f.failedSectors, func(start int, _ bool) bool { return start >= int(size) })
		return nil
	})
}

// WriteBack makes nothing durable, because the disk's cache is volatile.
func (f *memoryFile) WriteBack(int64, int64) error {
	return f.markFailedSectors(f.directory.runOperation("write back", func() error { return nil }))
}

// markFailedSectors returns err. After an I/O error, no later sync writes the unsynced sectors, as on Linux.
func (f *memoryFile) markFailedSectors(err error) error {
	if !errors.Is(err, syscall.EIO) {
		return err
	}
	f.directory.mutex.Lock()
	defer f.directory.mutex.Unlock()
	f.failedSectors = map[int]bool{}
	for start := 0; start < len(f.content); start += sectorSize {
		end := min(start+sectorSize, len(f.content))
		if end > len(f.syncedContent) || !bytes.Equal(f.content[start:end], f.syncedContent[start:end]) {
			f.failedSectors[start] = true
		}
	}
	return err
}

// readBack returns the content as the disk has it after a sync.
func (f *memoryFile) readBack() []byte {
	content := bytes.Clone(f.content)
	for start := range f.failedSectors {
		sector := content[start:min(start+sectorSize, len(content))]
		clear(sector)
		copy(sector, f.syncedContent[min(start, len(f.syncedContent)):])
	}
	return content
}

func (f *memoryFile) EvictCache() error {
	return f.directory.runOperation("evict", func() error {
		f.content = f.readBack()
		f.failedSectors = nil
		return nil
	})
}

func (*memoryFile) Prefetch(int64, int64) {}

// PunchHole requires that the holes of a file do not overlap.
func (f *memoryFile) PunchHole(offset, size int64) error {
	return f.directory.runOperation("punch hole", func() error {
		if !f.directory.supportsHoles {
			return syscall.ENOTSUP
		}
		clear(f.content[offset:min(offset+size, int64(len(f.content)))])
		f.holes = append(f.holes, byteRange{start: offset, end: offset + size})
		return nil
	})
}

func (f *memoryFile) SyncData() error {
	return f.markFailedSectors(f.directory.runOperation("sync", func() error {
		if len(f.failedSectors) > 0 {
			f.syncedContent = f.readBack()
		} else {
			f.syncedContent = append(f.syncedContent[:0], f.content...)
		}
		f.directory.syncCount++
		return nil
	}))
}

func (f *memoryFile) Close() error {
	f.directory.mutex.Lock()
	defer f.directory.mutex.Unlock()
	f.directory.openCount--
	return nil
}
