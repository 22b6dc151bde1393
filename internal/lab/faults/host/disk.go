package host

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nimbara/nimbara/internal/node/piecestore"
)

// maxSyncDelay widens the interval in which a kill loses a write.
const maxSyncDelay = 3 * time.Millisecond

// disk keeps written bytes in the memory of the process until they are synced, so
// that a kill loses them as a power failure would. The operating system's page cache
// represents the stable medium, and no real fsync is issued.
type disk struct {
	conditions atomic.Pointer[Conditions]

	mutex sync.Mutex
	// unsynced has the write cache of each piece store file, which outlives its handles.
	unsynced map[string]*writeCache
	// onSync, if set, receives the bytes that a sync of a piece store file has stored.
	onSync func(content []byte)
}

func (d *disk) getConditions() *Conditions { return cmp.Or(d.conditions.Load(), &Conditions{}) }

func (d *disk) waitForSync() { time.Sleep(d.getConditions().SyncDelay + rand.N(maxSyncDelay)) }

// limitWrite returns the part of content that the disk accepts.
func (d *disk) limitWrite(content []byte) ([]byte, error) {
	switch writeError := d.getConditions().WriteError; {
	case writeError == 0 || len(content) == 0:
		return content, nil
	case writeError == syscall.ENOSPC:
		return content[:rand.N(len(content))], writeError
	default:
		return nil, writeError
	}
}

type cachedWrite struct {
	offset  int64
	content []byte
}

type writeCache struct {
	mutex  sync.RWMutex
	writes []cachedWrite
}

func (d *disk) wrapPieceFile(name string, opened piecestore.File) piecestore.File {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.unsynced == nil {
		d.unsynced = map[string]*writeCache{}
	}
	file := &pieceFile{File: opened, disk: d, writeCache: d.unsynced[name]}
	// An empty file is new or truncated, and its name may be that of a removed file.
	if count, _ := opened.ReadAt(make([]byte, 1), 0); file.writeCache == nil || count == 0 {
		file.writeCache = &writeCache{}
		d.unsynced[name] = file.writeCache
	}
	return file
}

// pieceFile extends the real file with zeros at once, and stores content at a sync.
type pieceFile struct {
	piecestore.File
	*writeCache
	disk *disk
}

func (file *pieceFile) WriteAt(content []byte, offset int64) (int, error) {
	content, limitError := file.disk.limitWrite(content)
	if len(content) == 0 {
		return 0, limitError
	}
	file.mutex.Lock()
	defer file.mutex.Unlock()
	end := offset + int64(len(content))
	if _, err := file.File.ReadAt(make([]byte, 1), end-1); errors.Is(err, io.EOF) {
		if err := file.File.Truncate(end); err != nil {
			return 0, err
		}
	}
	file.writes = append(file.writes, cachedWrite{offset: offset, content: bytes.Clone(content)})
	return len(content), limitError
}

func (file *pieceFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if readError := file.disk.getConditions().ReadError; readError != 0 {
		return 0, readError
	}
	file.mutex.RLock()
	defer file.mutex.RUnlock()
	count, err := file.File.ReadAt(buffer, offset)
	for _, write := range file.writes {
		start := max(offset, write.offset)
		end := min(offset+int64(count), write.offset+int64(len(write.content)))
		if start < end {
			copy(buffer[start-offset:end-offset], write.content[start-write.offset:])
		}
	}
	return count, err
}

func (file *pieceFile) TryReadAt(buffer []byte, offset int64) bool {
	_, err := file.ReadAt(buffer, offset)
	return err == nil
}

func (file *pieceFile) Truncate(size int64) error {
	file.mutex.Lock()
	defer file.mutex.Unlock()
	for index, write := range file.writes {
		file.writes[index].content = write.content[:min(int64(len(write.content)), max(size-write.offset, 0))]
	}
	return file.File.Truncate(size)
}

func (file *pieceFile) SyncData() error {
	file.disk.waitForSync()
	file.mutex.Lock()
	defer file.mutex.Unlock()
	for _, write := range file.writes {
		if _, err := file.File.WriteAt(write.content, write.offset); err != nil {
			return err
		}
		if file.disk.onSync != nil {
			file.disk.onSync(write.content)
		}
	}
	file.writes = nil
	return nil
}

// pebbleFileSystem applies the disk to the files that Pebble writes, all sequentially.
type pebbleFileSystem struct {
	vfs.FS
	disk *disk
}

func (fileSystem pebbleFileSystem) wrapFile(opened vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &pebbleFile{File: opened, disk: fileSystem.disk}, nil
}

func (fileSystem pebbleFileSystem) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fileSystem.wrapFile(fileSystem.FS.Create(name, category))
}

func (fileSystem pebbleFileSystem) ReuseForWrite(
	oldName, newName string, category vfs.DiskWriteCategory,
) (vfs.File, error) {
	return fileSystem.wrapFile(fileSystem.FS.ReuseForWrite(oldName, newName, category))
}

// pebbleFile treats Close as a sync, because Pebble reads a file through another handle.
type pebbleFile struct {
	vfs.File
	disk     *disk
	unsynced bytes.Buffer
}

func (file *pebbleFile) Write(content []byte) (int, error) {
	content, err := file.disk.limitWrite(content)
	file.unsynced.Write(content)
	return len(content), err
}

func (file *pebbleFile) Sync() error {
	file.disk.waitForSync()
	_, err := file.unsynced.WriteTo(file.File)
	return err
}

func (file *pebbleFile) SyncData() error                { return file.Sync() }
func (file *pebbleFile) SyncTo(int64) (bool, error)     { return false, nil }
func (file *pebbleFile) Preallocate(int64, int64) error { return nil }
func (file *pebbleFile) Close() error                   { return errors.Join(file.Sync(), file.File.Close()) }
