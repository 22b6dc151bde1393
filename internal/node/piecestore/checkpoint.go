package piecestore

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
)

// The checkpoint is a cache of the small index files, with which Open reads them sequentially instead of with a seek
// each. It has the magic, then a copy of each file in ascending log order: log number, salt, size, modification
// time and content.
//
// A copy is used only while its index file has that size and time, and if it passes that file's checksum, which covers
// its name. Every other index file is read itself. So no state of the checkpoint is wrong, even one from another copy
// of the store, and appends are not synced.
const (
	checkpointFileName = "store.checkpoint"
	checkpointMagic    = "NBC\x02"
	copyHeaderSize     = 4 + 4 + 4 + 8
	// checkpointBufferSize takes a hard disk about as long as three seeks.
	checkpointBufferSize = 4 << 20
	// defaultMaxUncopiedCount index files, which take a hard disk 2.5 s, may lack a copy.
	defaultMaxUncopiedCount = 256
	// The checkpoint is rewritten once 1/obsoleteDivisor of it is obsolete.
	obsoleteDivisor = 4
)

// checkpointState is guarded by Store.compactionMutex.
type checkpointState struct {
	// fileSize is guarded by Store.mutex too. The copies end at validSize, which is 0 if the file has no valid start.
	fileSize, validSize int64
	// lastLog is that of the last copy.
	lastLog          logNumber
	maxUncopiedCount int
}

// checkpointReader iterates over the copies of a checkpoint. It takes any error for the end of the file.
type checkpointReader struct {
	handle File
	input  *bufio.Reader
	// validSize is the end of the last copy that has been passed, whose log is lastLog.
	validSize int64
	lastLog   logNumber
	// retained is reused, so that a start leaves no garbage of the size of the checkpoint.
	retained []byte
}

// openCheckpoint returns a reader of the first size bytes. The caller must close it.
func (store *Store) openCheckpoint(size int64) *checkpointReader {
	reader := new(checkpointReader)
	if size <= 0 {
		return reader
	}
	handle, err := store.directory.OpenFile(checkpointFileName, false)
	if err != nil {
		store.logger.Warn("ignoring an unreadable checkpoint", "error", err)
		return reader
	}
	reader.handle = handle
	input := bufio.NewReaderSize(io.NewSectionReader(handle, 0, size), int(min(size, checkpointBufferSize)))
	if magic, _ := input.Peek(len(checkpointMagic)); string(magic) == checkpointMagic {
		reader.input = input
		reader.discardBytes(len(checkpointMagic))
	}
	return reader
}

func (reader *checkpointReader) close() {
	if reader.handle != nil {
		_ = reader.handle.Close() // Nothing was written.
	}
}

func (reader *checkpointReader) discardBytes(size int) {
	_, _ = reader.input.Discard(size) // The caller has peeked at them.
	reader.validSize += int64(size)
}

// findCopy returns the content of the index file of log, which has status, or nil. The content is unverified,
// and valid until the next call. Calls must be in ascending log order.
func (reader *checkpointReader) findCopy(log *logFile, status fileStatus) []byte {
	for reader.input != nil {
		header, err := reader.input.Peek(copyHeaderSize)
		if err != nil {
			break
		}
		number := logNumber(binary.LittleEndian.Uint32(header))
		salt := binary.LittleEndian.Uint32(header[4:])
		copied := fileStatus{
			size:       int64(binary.LittleEndian.Uint32(header[8:])),
			modifiedAt: int64(binary.LittleEndian.Uint64(header[12:])),
		}
		if number <= reader.lastLog || copied.size > maxPrefetchSize {
			break
		}
		if number > log.number {
			return nil
		}
		encoded, err := reader.input.Peek(copyHeaderSize + int(copied.size))
		if err != nil {
			break
		}
		reader.discardBytes(len(encoded))
		reader.lastLog = number
		if number == log.number && salt == log.salt && copied == status {
			return encoded[copyHeaderSize:]
		}
	}
	reader.input = nil
	return nil
}

// retainCopy returns a clone of content that is valid until releaseCopies.
func (reader *checkpointReader) retainCopy(content []byte) []byte {
	reader.retained = append(reader.retained, content...)
	return reader.retained[len(reader.retained)-len(content):]
}

func (reader *checkpointReader) releaseCopies() { reader.retained = reader.retained[:0] }

// hasSmallIndexFile requires that the caller holds Store.mutex.
func (log *logFile) hasSmallIndexFile() bool {
	return log.indexFileSize > 0 && log.indexFileSize <= maxPrefetchSize
}

// updateCheckpoint appends the copies that follow the last one, or rewrites a checkpoint that lacks many others or has
// many obsolete ones. The caller holds compactionMutex.
func (store *Store) updateCheckpoint(ctx context.Context, pacer *maintenancePacer) error {
	state := &store.checkpoint
	var copiedSize, totalSize int64
	var skippedCount int
	logs := store.listLogs(func(log *logFile) bool {
		if !log.hasSmallIndexFile() {
			return false
		}
		totalSize += copyHeaderSize + log.indexFileSize
		if log.isInCheckpoint {
			copiedSize += copyHeaderSize + log.indexFileSize
		} else if log.number <= state.lastLog {
			skippedCount++
		}
		return true
	})
	if len(logs) <= state.maxUncopiedCount {
		return store.removeCheckpoint()
	}
	isObsolete := (state.validSize-copiedSize)*obsoleteDivisor > state.validSize
	needsRewrite := state.validSize == 0 || skippedCount > state.maxUncopiedCount || isObsolete
	switch freeBytes := store.GetUsage().FreeBytes; {
	case needsRewrite && totalSize <= freeBytes:
		return store.rewriteCheckpoint(ctx, pacer, logs)
	case state.validSize > 0 && totalSize-copiedSize <= freeBytes:
		isSkipped := func(log *logFile) bool { return log.number <= state.lastLog }
		return store.extendCheckpoint(ctx, pacer, slices.DeleteFunc(logs, isSkipped))
	default:
		return nil
	}
}

func (store *Store) removeCheckpoint() error {
	if store.checkpoint.fileSize == 0 {
		return nil
	}
	store.resetCheckpoint()
	return store.removeFile(checkpointFileName, &store.checkpoint.fileSize)
}

func (store *Store) resetCheckpoint() {
	store.checkpoint.validSize = 0
	store.checkpoint.lastLog = 0
	store.mutex.Lock()
	defer store.mutex.Unlock()
	for _, log := range store.logs {
		log.isInCheckpoint = false
	}
}

func (store *Store) extendCheckpoint(ctx context.Context, pacer *maintenancePacer, logs []*logFile) error {
	state := &store.checkpoint
	if len(logs) == 0 {
		return nil
	}
	handle, err := store.directory.OpenFile(checkpointFileName, false)
	if err != nil {
		store.resetCheckpoint()
		return err
	}
	writer := checkpointWriter{store: store, handle: handle, size: state.validSize}
	err = writer.writeCopies(ctx, pacer, logs, new(checkpointReader))
	// This removes a torn copy.
	err = errors.Join(err, handle.Truncate(writer.size), handle.Close())
	writer.publishCopies()
	return err
}

// rewriteCheckpoint keeps the previous file until the new one is durable. If ctx ends, it keeps whichever has more copies.
func (store *Store) rewriteCheckpoint(ctx context.Context, pacer *maintenancePacer, logs []*logFile) error {
	const temporaryName = checkpointFileName + temporarySuffix
	handle, err := store.directory.OpenFile(temporaryName, true)
	if err != nil {
		return err
	}
	previous := store.openCheckpoint(store.checkpoint.validSize)
	defer previous.close()
	writer := checkpointWriter{store: store, handle: handle, buffer: []byte(checkpointMagic)}
	err = errors.Join(writer.writeCopies(ctx, pacer, logs, previous), handle.SyncData(), handle.Close())
	if err == nil && (ctx.Err() == nil || writer.size > store.checkpoint.validSize) {
		err = store.directory.Rename(temporaryName, checkpointFileName)
		if err == nil {
			store.resetCheckpoint()
			writer.publishCopies()
			return store.directory.Sync()
		}
	}
	return errors.Join(err, store.directory.Remove(temporaryName))
}

// checkpointWriter appends copies to a file of size bytes.
type checkpointWriter struct {
	store  *Store
	handle File
	size   int64
	buffer []byte
	// logs have a copy. The first writtenCount are in the file, and the others in buffer.
	logs         []*logFile
	writtenCount int
}

// writeCopies ends early when ctx does. It omits the index files that it cannot read.
func (writer *checkpointWriter) writeCopies(
	ctx context.Context, pacer *maintenancePacer, logs []*logFile, previous *checkpointReader,
) error {
	for _, log := range logs {
		if ctx.Err() != nil {
			break
		}
		if content, status := writer.store.fetchIndexCopy(log, previous); content != nil {
			writer.buffer = binary.LittleEndian.AppendUint32(writer.buffer, uint32(log.number))
			writer.buffer = binary.LittleEndian.AppendUint32(writer.buffer, log.salt)
			writer.buffer = binary.LittleEndian.AppendUint32(writer.buffer, uint32(status.size))
			writer.buffer = binary.LittleEndian.AppendUint64(writer.buffer, uint64(status.modifiedAt))
			writer.buffer = append(writer.buffer, content...)
			writer.logs = append(writer.logs, log)
		}
		if len(writer.buffer) >= checkpointBufferSize {
			// Without a sync, the kernel would write hundreds of megabytes at once.
			if err := errors.Join(writer.flushBuffer(), writer.handle.SyncData()); err != nil {
				return err
			}
		}
		pacer.pauseAfterStep(ctx)
	}
	return writer.flushBuffer()
}

func (writer *checkpointWriter) flushBuffer() error {
	if _, err := writer.handle.WriteAt(writer.buffer, writer.size); err != nil {
		return fmt.Errorf("write %s: %w", checkpointFileName, err)
	}
	writer.size += int64(len(writer.buffer))
	writer.buffer = writer.buffer[:0]
	writer.writtenCount = len(writer.logs)
	return nil
}

func (writer *checkpointWriter) publishCopies() {
	store := writer.store
	store.mutex.Lock()
	defer store.mutex.Unlock()
	for _, log := range writer.logs[:writer.writtenCount] {
		log.isInCheckpoint = true
		store.checkpoint.lastLog = log.number
	}
	store.checkpoint.validSize = writer.size
	store.resizeFile(&store.checkpoint.fileSize, writer.size)
}

// fetchIndexCopy returns the verified content of the index file of log, with its checksum, or nil. The caller holds
// compactionMutex, so the file is not replaced meanwhile.
func (store *Store) fetchIndexCopy(log *logFile, previous *checkpointReader) ([]byte, fileStatus) {
	status, err := store.directory.GetFileStatus(log.getFileName(indexSuffix))
	if err != nil || status.size > maxPrefetchSize {
		return nil, status
	}
	if copied := previous.findCopy(log, status); copied != nil {
		if _, err := parseIndexFile(log, copied); err == nil {
			return copied, status
		}
	}
	content, err := store.readIndexFile(log, status.size)
	if err != nil {
		return nil, status
	}
	return content[:status.size], status
}
