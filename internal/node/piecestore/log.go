package piecestore

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nimbara/nimbara/internal/model/ids"
)

const (
	logSuffix   = ".log"
	indexSuffix = ".index"
	// maxCachedFiles bounds the descriptors of logs without a user and of the active log's ID file.
	maxCachedFiles = 64
	maxCachedLogs  = maxCachedFiles - 1
)

// errRecordMoved means that compaction moved the record: look the piece up again.
var errRecordMoved = errors.New("record was moved by compaction")

// logFile is one log. Its number and salt are its file name.
type logFile struct {
	number logNumber
	salt   uint32
	// isRetained is set if recovery could not read the log, or not parse much of it. The
	// log is not appended to, indexed or compacted, and the next start reads it again.
	isRetained bool
	// missingIDCount counts the pieces of the log's ID file that recovery has not found.
	missingIDCount int64
	// skippedSize counts the bytes before the last record in which recovery has found none.
	skippedSize int64
	// truncatedSize is the lowest offset at which bytes may have been freed. A reader of a
	// record at or after it must check that the record is current.
	truncatedSize atomic.Pointer[int64]

	// These fields are guarded by Store.maintenanceMutex.
	unparsedRanges []byteRange // Found by recovery and not yet saved, in ascending order.
	damageFoundAt  time.Time   // When compaction first failed to read a record.

	// These fields are guarded by Store.mutex, and only the holder of the commit token
	// writes the first two of the active log.
	size          int64 // The end of the last synced record.
	fileSize      int64 // size plus preallocated space.
	liveBytes     int64 // The records that the index names.
	indexFileSize int64 // 0 if the log has no valid index file.
	idFileSize    int64
	// isInCheckpoint is set if the checkpoint has a copy of the current index file.
	isInCheckpoint bool
	// unindexedPieces includes every piece of the log while indexFileSize is 0.
	unindexedPieces []ids.PieceID
	// unreadable is written only by recovery and runRescans.
	unreadable unreadablePages

	// These fields are guarded by fileCache.mutex.
	handle    File
	userCount int
	removed   bool
}

func (log *logFile) getFileName(suffix string) string {
	return fmt.Sprintf("%010d-%08x%s", log.number, log.salt, suffix)
}

func (log *logFile) isTruncatedAt(offset uint32) bool {
	size := log.truncatedSize.Load()
	return size != nil && int64(offset) >= *size
}

// parseLogName returns the log whose file with suffix has name, or nil.
func parseLogName(name, suffix string) *logFile {
	stem, hasSuffix := strings.CutSuffix(name, suffix)
	numberText, saltText, _ := strings.Cut(stem, "-")
	if !hasSuffix || len(numberText) != 10 || len(saltText) != 8 || saltText != strings.ToLower(saltText) {
		return nil
	}
	number, numberError := strconv.ParseUint(numberText, 10, 32)
	salt, saltError := strconv.ParseUint(saltText, 16, 32)
	if numberError != nil || saltError != nil {
		return nil
	}
	return &logFile{number: logNumber(number), salt: uint32(salt)}
}

// fileCache opens logs on demand, and closes the earliest opened ones.
type fileCache struct {
	directory directory
	mutex     sync.Mutex
	openLogs  []*logFile
}

// acquireFile returns the log's file, which stays open until releaseFile. Unless
// mayBlock is set it returns ErrWouldBlock for a log that is not open.
func (cache *fileCache) acquireFile(log *logFile, mayBlock bool) (File, error) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if log.handle == nil {
		if !mayBlock {
			return nil, ErrWouldBlock
		}
		cache.mutex.Unlock()
		handle, err := cache.directory.OpenFile(log.getFileName(logSuffix), false)
		cache.mutex.Lock()
		switch {
		case err != nil && log.removed:
			return nil, errRecordMoved
		case err != nil:
			return nil, err
		case log.handle != nil:
			_ = handle.Close() // Another caller opened the log meanwhile.
		default:
			cache.evictFiles(maxCachedLogs - 1)
			log.handle = handle
			cache.openLogs = append(cache.openLogs, log)
		}
	}
	log.userCount++
	return log.handle, nil
}

func (cache *fileCache) releaseFile(log *logFile) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	log.userCount--
	if log.removed {
		cache.evictFiles(maxCachedLogs)
	}
}

func (cache *fileCache) hasUsers(log *logFile) bool {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	return log.userCount > 0
}

// markRemoved must precede the removal of the log's file.
func (cache *fileCache) markRemoved(log *logFile) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	log.removed = true
	cache.evictFiles(maxCachedLogs)
}

func (cache *fileCache) closeUnusedFiles() {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	cache.evictFiles(0)
}

// evictFiles closes unused logs that are removed or exceed limit. The caller holds
// mutex.
func (cache *fileCache) evictFiles(limit int) {
	excessCount := len(cache.openLogs) - limit
	cache.openLogs = slices.DeleteFunc(cache.openLogs, func(log *logFile) bool {
		if log.userCount > 0 || (excessCount <= 0 && !log.removed) {
			return false
		}
		_ = log.handle.Close() // Every write that was acknowledged has been synced.
		log.handle = nil
		excessCount--
		return true
	})
}
