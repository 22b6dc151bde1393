package piecestore

import (
	"fmt"
	"slices"

	"github.com/nimbara/nimbara/internal/base/bufferpool"
)

// commitCopies makes copies durable and visible, in order. After an error that may hold for some of them. The caller
// holds maintenanceMutex.
func (store *Store) commitCopies(copies []pendingRecord) (err error) {
	for len(copies) > 0 && err == nil {
		copies, err = store.commitCopiesUntilPut(copies)
	}
	return err
}

// commitCopiesUntilPut writes copies in steps, between which the disk serves reads. It ends with one sync after the last
// copy, or after the step during which a put has arrived. That put shares the sync. It returns the other copies.
func (store *Store) commitCopiesUntilPut(copies []pendingRecord) (remaining []pendingRecord, err error) {
	store.commitToken <- struct{}{}
	defer func() { <-store.commitToken }()
	// With the token and maintenanceMutex held no further source moves.
	copies = slices.DeleteFunc(copies, func(record pendingRecord) bool { return !store.isLocatedAt(record.header.ID, *record.source) })
	if len(copies) == 0 {
		return nil, nil
	}
	count, size, err := store.writeCopySteps(copies)
	if err != nil {
		err = classifyWriteError(err)
		store.recordWriteFault(err)
		return nil, err
	}
	// The puts must fit in the log, because commitGroup must not start another.
	puts := store.dequeueGroup(store.logSizeLimit-store.writer.log.size-size, 0)
	request := &commitRequest{records: copies[:count], done: make(chan struct{})}
	store.commitGroup(append([]*commitRequest{request}, puts...))
	return copies[count:], copies[0].err
}

// writeCopySteps writes the first count copies, of size bytes, where appendRecords expects them. It stops while a
// put is queued, but not before the first step. After an error it has discarded them.
func (store *Store) writeCopySteps(copies []pendingRecord) (count int, size int64, err error) {
	var totalSize int64
	for index := range copies {
		totalSize += int64(copies[index].header.getRecordSize())
	}
	if err := store.prepareAppend(totalSize); err != nil {
		return 0, 0, err
	}
	var written []*pendingRecord
	for len(written) < len(copies) && (len(written) == 0 || !store.hasQueuedRequests()) {
		stepStart := size
		for len(written) < len(copies) {
			record := &copies[len(written)]
			recordSize := int64(record.header.getRecordSize())
			if size > stepStart && size+recordSize-stepStart > store.stepBytes {
				break
			}
			written = append(written, record)
			size += recordSize
		}
		if err := store.writeCopyStep(written, byteRange{start: stepStart, end: size}); err != nil {
			err = fmt.Errorf("append %d bytes to log %s: %w", size, store.writer.log.getFileName(logSuffix), err)
			store.abortAppend()
			return 0, 0, err
		}
	}
	return len(written), size, nil
}

// writeCopyStep writes the last of records, which occupy step, relative to the end of the log's synced records.
func (store *Store) writeCopyStep(records []*pendingRecord, step byteRange) error {
	log, handle := store.writer.log, store.writer.handle
	storage := bufferpool.Get(getGatherBufferSize(step.end - step.start))
	defer storage.Release()
	unwritten, err := writeRecords(handle, log, records, storage.Bytes[:0])
	if err == nil && len(unwritten) > 0 {
		_, err = handle.WriteAt(unwritten, log.size+step.end-int64(len(unwritten)))
	}
	if err != nil {
		return err
	}
	return handle.WriteBack(log.size+step.start, step.end-step.start)
}

func (store *Store) hasQueuedRequests() bool {
	store.queueMutex.Lock()
	defer store.queueMutex.Unlock()
	return len(store.queue) > 0
}
