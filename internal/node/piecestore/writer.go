package piecestore

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/nimbara/nimbara/internal/base/bufferpool"
)

const (
	// A small append that passes the end of the file also writes zeros after its
	// records: a quarter of the log's size, within these bounds. Later appends then
	// change no file system metadata, and their syncs need no journal commit.
	// fallocate does not achieve that (journal/piece-store.md).
	minPreallocation = 64 << 10
	maxPreallocation = 512 << 10
	// maxPreallocatedAppend is the size above which writing every block twice costs
	// more than the journal commit.
	maxPreallocatedAppend = 32 << 10
	// While repair batches alternate with customers' pieces, a batch overwrites the
	// zeros that remain. After a large append the step is therefore the size of the
	// recent small appends, within these bounds, until they have filled minPreallocation.
	minInterleavedPreallocation = 4 << 10
	maxInterleavedPreallocation = 32 << 10
	pageSize                    = 4 << 10
	// Record parts of up to maxGatheredPartSize are copied into writes of up to
	// maxGatheredWriteSize, so that a repair batch takes few system calls. A larger buffer would be
	// new memory for most batches, and cause a collection.
	maxGatheredPartSize  = 64 << 10
	maxGatheredWriteSize = 128 << 10
)

var zeroBytes [maxPreallocation + pageSize]byte

// logWriter is the state of the commit token's holder.
type logWriter struct {
	// log and handle are nil if the next append must start a new log.
	log    *logFile
	handle File
	// idFile is nil until the first append.
	idFile   File
	idBuffer []byte
	// smallAppendBytes counts the appends since the last large one, if hasLargeAppend.
	smallAppendBytes int64
	hasLargeAppend   bool
}

func (store *Store) attachWriter(log *logFile) error {
	handle, err := store.files.acquireFile(log, true)
	if err == nil {
		store.writer = logWriter{log: log, handle: handle}
	}
	return err
}

func (store *Store) detachWriter() {
	if store.writer.idFile != nil {
		_ = store.writer.idFile.Close() // The file is optional.
	}
	if store.writer.log != nil {
		store.files.releaseFile(store.writer.log)
		store.writer = logWriter{}
	}
}

// startLog seals the active log and starts an empty one.
func (store *Store) startLog() error {
	var salt [4]byte
	_, _ = rand.Read(salt[:]) // crypto/rand.Read never returns an error.
	log := &logFile{number: 1, salt: binary.LittleEndian.Uint32(salt[:])}
	if store.activeLog != nil {
		log.number = store.activeLog.number + 1
	}
	name := log.getFileName(logSuffix)
	handle, err := store.directory.OpenFile(name, true)
	if err != nil {
		return fmt.Errorf("create log: %w", err)
	}
	if err := errors.Join(handle.Close(), store.directory.Sync()); err != nil {
		return fmt.Errorf("create log %s: %w", name, errors.Join(err, store.directory.Remove(name)))
	}
	store.detachWriter()
	store.mutex.Lock()
	store.logs[log.number] = log
	store.activeLog = log
	store.mutex.Unlock()
	store.requestMaintenance()
	return store.attachWriter(log)
}

// prepareAppend gives the writer a log that is empty or has room for size bytes.
func (store *Store) prepareAppend(size int64) error {
	if store.recoveryFault != nil {
		return store.recoveryFault
	}
	if log := store.writer.log; log == nil || (log.size > 0 && log.size+size > store.logSizeLimit) {
		return store.startLog()
	}
	return nil
}

// appendRecords makes records, of size bytes in all, durable and visible. After an
// error none of them is visible.
func (store *Store) appendRecords(records []*pendingRecord, size int64) error {
	if err := store.prepareAppend(size); err != nil {
		return err
	}
	log, handle := store.writer.log, store.writer.handle
	end := log.size + size
	fileSize := max(log.fileSize, end)
	storage := bufferpool.Get(getGatherBufferSize(size))
	defer storage.Release()
	unwritten, err := writeRecords(handle, log, records, storage.Bytes[:0])
	// Zeros after a copy would take the space that compaction has just freed on a full disk.
	isCopy := records[0].source != nil
	if step := store.writer.recordAppend(size, end); step > 0 && !isCopy && err == nil && end > log.fileSize {
		target := min((end+step+pageSize-1)/pageSize*pageSize, max(store.logSizeLimit, end))
		// Preallocation is optional, so a full disk must not fail the put here.
		count, _ := handle.WriteAt(zeroBytes[:target-end], end)
		fileSize += int64(count)
	}
	if err == nil {
		err = writeThenSync(handle, unwritten, end-int64(len(unwritten)))
	}
	if err != nil {
		store.abortAppend()
		return fmt.Errorf("append %d bytes to log %s: %w", size, log.getFileName(logSuffix), err)
	}
	if err := store.appendPieceIDs(records); err != nil {
		store.logger.Debug("cannot extend the ID file", "error", err)
	}
	store.mutex.Lock()
	defer store.mutex.Unlock()
	log.size = end
	store.resizeFile(&log.fileSize, fileSize)
	store.publishRecords(records)
	store.recordGrowth(size)
	return nil
}

func writeThenSync(file File, data []byte, offset int64) error {
	if len(data) > 0 {
		if _, err := file.WriteAt(data, offset); err != nil {
			return err
		}
	}
	return file.SyncData()
}

// recordAppend returns the number of zeros that should follow an append of size bytes,
// which ends at offset end, if it extends the file.
func (writer *logWriter) recordAppend(size, end int64) (step int64) {
	if size > maxPreallocatedAppend {
		// The customers' pieces before the next batch then need not extend the file.
		if writer.hasLargeAppend && writer.smallAppendBytes > 0 {
			step = writer.getInterleavedStep()
		}
		writer.hasLargeAppend = true
		writer.smallAppendBytes = 0
		return step
	}
	writer.smallAppendBytes += size
	if writer.hasLargeAppend && writer.smallAppendBytes < minPreallocation {
		return writer.getInterleavedStep()
	}
	return min(max(end/4, minPreallocation), maxPreallocation)
}

func (writer *logWriter) getInterleavedStep() int64 {
	return min(max(writer.smallAppendBytes, minInterleavedPreallocation), maxInterleavedPreallocation)
}

// getGatherBufferSize returns one of two sizes, so that the buffers are reused.
func getGatherBufferSize(appendSize int64) int {
	if appendSize <= maxGatheredPartSize {
		return maxGatheredPartSize
	}
	return maxGatheredWriteSize
}

// abortAppend discards the unsynced end of the active log. After a failed sync the
// kernel may hold pages that it will never write, and report success for the next
// sync, so a log with records is never appended to again.
func (store *Store) abortAppend() {
	log := store.writer.log
	err := store.writer.handle.Truncate(log.size)
	if err == nil {
		store.mutex.Lock()
		store.resizeFile(&log.fileSize, log.size)
		store.mutex.Unlock()
	}
	if err != nil || log.size > 0 {
		store.detachWriter()
	}
}

// writeRecords writes records at the end of log and sets their locations. It leaves
// their last bytes in buffer, which is empty and has a capacity of at least
// maxGatheredPartSize. It skips the first records if an earlier call has written them.
func writeRecords(handle File, log *logFile, records []*pendingRecord, buffer []byte) (unwritten []byte, err error) {
	offset := log.size
	writeBytes := func(content []byte) {
		if err == nil && len(content) > 0 {
			_, err = handle.WriteAt(content, offset)
		}
		offset += int64(len(content))
	}
	reserveSpace := func(size int) {
		if len(buffer)+size > cap(buffer) || size > maxGatheredPartSize {
			writeBytes(buffer)
			buffer = buffer[:0]
		}
	}
	for _, record := range records {
		if len(buffer) == 0 && record.location == (location{log: log.number, offset: uint32(offset)}) {
			offset += int64(record.header.getRecordSize())
			continue
		}
		reserveSpace(headerSize)
		recordOffset := offset + int64(len(buffer))
		record.location = location{log: log.number, offset: uint32(recordOffset)}
		buffer = record.header.appendEncoding(buffer, log.salt, recordOffset)
		for _, part := range record.body {
			reserveSpace(len(part))
			if len(part) > maxGatheredPartSize {
				writeBytes(part)
			} else {
				buffer = append(buffer, part...)
			}
		}
	}
	return buffer, err
}
