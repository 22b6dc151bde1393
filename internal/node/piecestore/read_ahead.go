package piecestore

import (
	"errors"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/nimbara/nimbara/internal/base/bufferpool"
	"github.com/nimbara/nimbara/internal/model/ids"
)

const (
	// maxReadAheadBytes is a second of a hard disk's reads of mean pieces. Beyond it the least recently used extent
	// without a reader is dropped, and no load starts until that suffices.
	maxReadAheadBytes = 64 << 20
	// maxExtentSize exceeds the pieces of the largest segment.
	maxExtentSize = 3 << 20
	// maxLoadCount extents are read at once. The others have no memory yet, and smaller requests pass them.
	maxLoadCount = 8
	// extentTimeout drops an extent whose reader has stopped. It outlasts the queues of a saturated fleet.
	extentTimeout = 15 * time.Second
	// A range of up to maxDirectRangeSize without a read-ahead creates no extent.
	maxDirectRangeSize = 32 << 10
	// The hashes and the data of an extent are one read if the gap between them is at most gapFactor times the data,
	// and at most maxGapSize, which a hard disk transfers within the time of a seek.
	gapFactor  = 4
	maxGapSize = 1280 << 10
)

// extent is the hashes and a part of the data of one record. The fields are guarded by readAheadCache.mutex, except
// that parts is read without it after loaded is closed.
type extent struct {
	record location
	// data is relative to the piece's data, and has what its readers plan to request. Once isLoading is set, it can grow
	// only down to loadedStart.
	data        byteRange
	loadedStart int64
	isLoading   bool
	loaded      chan struct{}
	// parts lacks what could not be read. Readers then read their own bytes.
	parts []extentPart
	// servedSize counts the data that readers have taken.
	servedSize int64
	// referenceCount counts the readers, and the cache's list.
	referenceCount int
	timer          *time.Timer
}

type extentPart struct {
	recordOffset int
	buffer       *bufferpool.Buffer
}

// readAheadCache holds what a hard disk has read for the next requests of a download, so that a piece takes one seek
// however little the page cache retains (journal/read-seeks.md). An extent is dropped once it has served as many bytes
// as it holds: repeated reads are left to the page cache.
type readAheadCache struct {
	seeks     seekDetector
	loadSlots chan struct{}

	mutex sync.Mutex
	// extents ends with the most recently used one.
	extents []*extent
	// size is that of the buffers of all loaded extents, also those that only readers retain.
	size int64
}

// OpenRange is like OpenPiece, for a reader of the data bytes [start, end). The same client plans to read on until
// plannedEnd, which may lie beyond the piece.
func (store *Store) OpenRange(id ids.PieceID, start, end, plannedEnd int64) (*Reader, error) {
	store.hasRequests.Store(true)
	for {
		stored, log, found := store.findPiece(id)
		if !found {
			return nil, store.getAbsenceError()
		}
		reader, err := store.newReader(&stored, log, true)
		if errors.Is(err, errRecordMoved) {
			continue
		}
		if err != nil {
			return nil, err
		}
		size := stored.getRecordSize()
		requested := byteRange{start: start, end: min(end, size)}
		if size > maxPrefetchedRecord && size <= maxExtentSize && requested.start < requested.end {
			store.readAhead.attachExtent(reader, &stored, requested, min(max(plannedEnd, end), size))
		}
		return reader.readHeader(&stored, true)
	}
}

// attachExtent gives reader a loaded extent with the requested data, if one exists or is worthwhile.
func (cache *readAheadCache) attachExtent(reader *Reader, stored *entry, requested byteRange, plannedEnd int64) {
	acquired, isNew := cache.acquireExtent(stored.location, requested, plannedEnd)
	if acquired == nil {
		return
	}
	reader.extent = acquired
	if isNew {
		cache.loadExtent(acquired, reader, stored.getRecordSize())
	}
	<-acquired.loaded
}

// acquireExtent returns nil, or an extent that the caller must release. It must also load a new one.
func (cache *readAheadCache) acquireExtent(record location, requested byteRange, plannedEnd int64) (acquired *extent, isNew bool) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	index := slices.IndexFunc(cache.extents, func(listed *extent) bool {
		isCovered := listed.loadedStart <= requested.start && requested.end <= listed.data.end
		return listed.record == record && (isCovered || !listed.isLoading)
	})
	planned := byteRange{start: requested.start, end: plannedEnd}
	switch {
	case index >= 0:
		acquired = cache.extents[index]
		cache.extents = slices.Delete(cache.extents, index, index+1)
		acquired.timer.Reset(extentTimeout)
	case cache.seeks.hasSeeks() && planned.end-planned.start > maxDirectRangeSize:
		acquired = &extent{record: record, data: planned, loaded: make(chan struct{}), referenceCount: 1}
		acquired.timer = time.AfterFunc(extentTimeout, func() { cache.expireExtent(acquired) })
	default:
		return nil, false
	}
	acquired.data.start = min(acquired.data.start, planned.start)
	if !acquired.isLoading {
		acquired.data.end = max(acquired.data.end, planned.end)
	}
	acquired.referenceCount++
	cache.extents = append(cache.extents, acquired)
	return acquired, index < 0
}

// loadExtent reads through the file of reader.
func (cache *readAheadCache) loadExtent(loading *extent, reader *Reader, recordSize int64) {
	defer close(loading.loaded)
	// The ranges of one socket read start in any order. After the yield all of them have extended the extent.
	runtime.Gosched()
	cache.loadSlots <- struct{}{}
	defer func() { <-cache.loadSlots }()

	var parts []extentPart
	for _, part := range cache.startLoad(loading, recordSize) {
		buffer := bufferpool.Get(int(part.end - part.start))
		startedAt := time.Now()
		// Without the prefetch, Linux would read as much again.
		reader.handle.Prefetch(reader.offset+part.start, part.end-part.start)
		_, err := reader.handle.ReadAt(buffer.Bytes, reader.offset+part.start)
		cache.seeks.recordRead(len(buffer.Bytes), time.Since(startedAt))
		if err != nil {
			buffer.Release()
			break
		}
		parts = append(parts, extentPart{recordOffset: int(part.start), buffer: buffer})
	}

	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	loading.parts = parts
	cache.size += loading.getSize()
	cache.evictExtents()
}

// startLoad returns the parts of the record to read for loading. If the cache has no room, it drops loading and returns none.
func (cache *readAheadCache) startLoad(loading *extent, recordSize int64) []byteRange {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	loading.isLoading = true
	cache.evictExtents()
	if cache.size > maxReadAheadBytes {
		cache.dropExtent(loading)
		return nil
	}
	ranges := listExtentRanges(loading.data, recordSize)
	loading.loadedStart = ranges[len(ranges)-1].start
	return ranges
}

// evictExtents keeps the extents with a reader, since dropping them frees nothing. The caller holds mutex.
func (cache *readAheadCache) evictExtents() {
	for cache.size > maxReadAheadBytes {
		oldest := slices.IndexFunc(cache.extents, func(listed *extent) bool { return listed.referenceCount == 1 })
		if oldest < 0 {
			return
		}
		cache.dropExtent(cache.extents[oldest])
	}
}

// listExtentRanges returns the parts of a record that have its header, its hashes and data.
func listExtentRanges(data byteRange, recordSize int64) []byteRange {
	// The data begins within the prefix.
	prefixSize := int64(getPrefixSize(int(recordSize)))
	end := min(prefixSize+data.end, recordSize)
	if data.start <= min(gapFactor*(data.end-data.start), maxGapSize) {
		return []byteRange{{end: end}}
	}
	return []byteRange{{end: prefixSize}, {start: data.start, end: end}}
}

func (extent *extent) getSize() (size int64) {
	for _, part := range extent.parts {
		size += int64(cap(part.buffer.Bytes))
	}
	return size
}

// copyBytes reports whether it has filled buffer with the record's bytes from recordOffset on. extent may be nil.
func (extent *extent) copyBytes(buffer []byte, recordOffset int) bool {
	if extent == nil {
		return false
	}
	for _, part := range extent.parts {
		start := recordOffset - part.recordOffset
		if start >= 0 && start+len(buffer) <= len(part.buffer.Bytes) {
			copy(buffer, part.buffer.Bytes[start:])
			return true
		}
	}
	return false
}

// releaseExtent ends a reader that has taken servedSize of the piece's dataSize bytes.
func (cache *readAheadCache) releaseExtent(released *extent, servedSize, dataSize int64) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	released.servedSize += servedSize
	if released.servedSize >= min(released.data.end, dataSize)-released.data.start {
		cache.dropExtent(released)
	}
	cache.removeReference(released)
}

func (cache *readAheadCache) expireExtent(expired *extent) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	cache.dropExtent(expired)
}

// dropExtent removes dropped from the list, if it is listed. The caller holds mutex.
func (cache *readAheadCache) dropExtent(dropped *extent) {
	if index := slices.Index(cache.extents, dropped); index >= 0 {
		cache.extents = slices.Delete(cache.extents, index, index+1)
		dropped.timer.Stop()
		cache.removeReference(dropped)
	}
}

func (cache *readAheadCache) removeReference(released *extent) {
	released.referenceCount--
	if released.referenceCount == 0 {
		cache.size -= released.getSize()
		for _, part := range released.parts {
			part.buffer.Release()
		}
	}
}
