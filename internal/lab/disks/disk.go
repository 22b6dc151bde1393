// Package disks emulates the hard disk of a storage node by delaying the file operations of its
// piece store. The content stays in the real files.
//
// A disk serves one request at a time, in arrival order. It models seeks, flushes, bandwidth, a page
// cache with read-ahead, and the journal commit of a file that has grown. It models neither directory
// operations nor inode reads. journal/disk-model.md compares it with ext4.
package disks

import (
	"maps"
	"slices"
	"sync"
	"time"
)

const (
	seekTime       = 10 * time.Millisecond
	flushTime      = 10 * time.Millisecond
	bytesPerSecond = 150e6
	pageSize       = 4 << 10
	// A request that starts within adjacentPageCount of the end of the previous one needs no seek.
	adjacentPageCount = 4
	// readAheadPageCount is Linux's default of 128 KiB. It follows a read that continues cached pages.
	readAheadPageCount = 32
	// journalFileName is no valid name of a real file. A commit writes journalPageCount pages.
	journalFileName  = "/journal"
	journalPageCount = 4
)

// Disk is the disk of one node. Its methods are safe for concurrent use.
type Disk struct {
	state *State

	mutex sync.Mutex
	cache pageCache
	head  pageAddress
	// idleAt is the end of the last queued request.
	idleAt time.Time
}

// fileState is guarded by Disk.mutex.
type fileState struct {
	name       string
	dirtyPages map[int64]bool
	// size is the end of the writes since the file was opened.
	size             int64
	hasDirtyMetadata bool
}

// NewDisk returns a disk with an empty page cache of cacheBytes.
func NewDisk(state *State, cacheBytes int64) *Disk {
	disk := &Disk{state: state}
	disk.cache.initialize(int(cacheBytes / pageSize))
	return disk
}

func getPageRange(offset int64, size int) (first, end int64) {
	if size == 0 {
		return 0, 0
	}
	return offset / pageSize, (offset + int64(size) + pageSize - 1) / pageSize
}

func (disk *Disk) isEnabled() bool { return disk.state.variables.isEnabled.Load() }

// enqueueRequest, enqueueTransfer and isCached require that the caller holds mutex.
func (disk *Disk) enqueueRequest(usage Usage) {
	disk.state.addUsage(usage)
	if now := time.Now(); disk.idleAt.Before(now) {
		disk.idleAt = now
	}
	disk.idleAt = disk.idleAt.Add(usage.GetBusyTime())
}

func (disk *Disk) enqueueTransfer(start pageAddress, usage Usage) {
	distance := start.index - disk.head.index
	if start.fileName != disk.head.fileName || max(distance, -distance) > adjacentPageCount {
		usage.SeekCount = 1
		usage.ReadSeekCount = min(usage.ReadBytes, 1)
	}
	disk.head = pageAddress{start.fileName, start.index + (usage.ReadBytes+usage.WrittenBytes)/pageSize}
	disk.enqueueRequest(usage)
}

func (disk *Disk) isCached(fileName string, index int64) bool {
	return disk.cache.elements[pageAddress{fileName, index}] != nil
}

// scheduleRead returns the time at which size bytes at offset have been read.
func (disk *Disk) scheduleRead(fileName string, offset int64, size int) (completeAt time.Time) {
	if !disk.isEnabled() {
		return completeAt
	}
	disk.mutex.Lock()
	defer disk.mutex.Unlock()
	for index, end := getPageRange(offset, size); index < end; {
		start := pageAddress{fileName, index}
		if readyAt, found := disk.cache.findPage(start); found {
			if readyAt.After(completeAt) {
				completeAt = readyAt
			}
			index++
			continue
		}
		limit := end
		if disk.isCached(fileName, index-1) {
			limit += readAheadPageCount
		}
		for index < limit && !disk.isCached(fileName, index) {
			index++
		}
		disk.enqueueTransfer(start, Usage{ReadBytes: (index - start.index) * pageSize})
		completeAt = disk.idleAt
		for page := start; page.index < index; page.index++ {
			disk.cache.addPage(page, completeAt)
		}
	}
	return completeAt
}

// isReadable reports whether size bytes at offset can be read without waiting.
func (disk *Disk) isReadable(fileName string, offset int64, size int) bool {
	if !disk.isEnabled() {
		return true
	}
	disk.mutex.Lock()
	defer disk.mutex.Unlock()
	now := time.Now()
	for index, end := getPageRange(offset, size); index < end; index++ {
		if readyAt, found := disk.cache.findPage(pageAddress{fileName, index}); !found || readyAt.After(now) {
			return false
		}
	}
	return true
}

func (disk *Disk) recordWrite(file *fileState, offset int64, size int) {
	disk.mutex.Lock()
	defer disk.mutex.Unlock()
	if end := offset + int64(size); end > file.size {
		file.size = end
		file.hasDirtyMetadata = true
	}
	if !disk.isEnabled() {
		return
	}
	for index, end := getPageRange(offset, size); index < end; index++ {
		file.dirtyPages[index] = true
		disk.cache.addPage(pageAddress{file.name, index}, time.Time{})
	}
}

func (disk *Disk) recordTruncation(file *fileState, size int64) {
	disk.mutex.Lock()
	defer disk.mutex.Unlock()
	file.size = size
	file.hasDirtyMetadata = true
}

// enqueueDirtyPages requires that the caller holds mutex.
func (disk *Disk) enqueueDirtyPages(file *fileState) {
	indexes := slices.Sorted(maps.Keys(file.dirtyPages))
	file.dirtyPages = map[int64]bool{}
	if !disk.isEnabled() {
		return
	}
	for _, index := range indexes {
		disk.enqueueTransfer(pageAddress{file.name, index}, Usage{WrittenBytes: pageSize})
	}
}

// scheduleWriteBack returns the time at which the disk has received the writes to file.
func (disk *Disk) scheduleWriteBack(file *fileState) time.Time {
	disk.mutex.Lock()
	defer disk.mutex.Unlock()
	disk.enqueueDirtyPages(file)
	return disk.idleAt
}

// scheduleSync returns the time at which the writes to file are durable.
func (disk *Disk) scheduleSync(file *fileState) time.Time {
	disk.mutex.Lock()
	defer disk.mutex.Unlock()
	disk.enqueueDirtyPages(file)
	needsCommit := file.hasDirtyMetadata
	file.hasDirtyMetadata = false
	if !disk.isEnabled() {
		return time.Time{}
	}
	if needsCommit {
		commit := Usage{WrittenBytes: journalPageCount * pageSize, FlushCount: 1}
		disk.enqueueTransfer(pageAddress{fileName: journalFileName}, commit)
	}
	disk.enqueueRequest(Usage{FlushCount: 1})
	return disk.idleAt
}
