package piecestore

import (
	"errors"
	"fmt"
	"math"
	"runtime"
	"time"

	"github.com/nimbara/nimbara/internal/base/bufferpool"
	"github.com/nimbara/nimbara/internal/model/ids"
)

// maxGroupBytes ends a commit group, so that a log exceeds its size limit by at
// most one request and offsets fit in 32 bits.
const maxGroupBytes = 1 << 30

// pendingRecord is a record to append.
type pendingRecord struct {
	header header
	body   [3][]byte
	// source is set for a copy made by compaction. commitCopies skips it if the piece
	// is no longer at that location.
	source *location
	// location is set once the record has been passed to the writer.
	location location
	err      error
}

var recordSlices bufferpool.SlicePool[pendingRecord]

type commitRequest struct {
	records []pendingRecord
	size    int64
	done    chan struct{}
}

// Put stores pieces with one sync, which it shares with concurrent calls, and
// returns one error for each piece. A piece whose error is nil is durable.
//
// A put of a stored piece with the same root writes it again, keeps the later
// commit deadline and takes it out of the trash. With another root it fails with
// ErrConflict.
func (store *Store) Put(pieces []Piece) []error {
	store.hasRequests.Store(true)
	storage := recordSlices.Get(len(pieces))
	defer storage.Release()
	records := storage.Items
	var totalSize int
	for index := range pieces {
		piece, record := &pieces[index], &records[index]
		record.header = newHeader(piece)
		record.body = [...][]byte{piece.Path, piece.LeafHashes, piece.Data}
		size := record.header.getRecordSize()
		totalSize += size
		if size > maxRecordSize || len(piece.Path) > maxPathSize || totalSize > maxGroupBytes {
			record.err = fmt.Errorf("%w: record has %d bytes, path %d, batch %d; limits are %d, %d and %d",
				ErrTooLarge, size, len(piece.Path), totalSize, maxRecordSize, maxPathSize, maxGroupBytes)
		}
	}
	store.commitRecords(records)
	results := make([]error, len(pieces))
	for index := range records {
		if err := records[index].err; err != nil {
			results[index] = fmt.Errorf("put piece %s: %w", pieces[index].ID, err)
		} else {
			store.putCount.Add(1)
		}
	}
	return results
}

// commitRecords appends records and sets their err fields. The caller that obtains
// the commit token commits the queued requests of all callers, so an uncontended
// put wakes no other goroutine.
func (store *Store) commitRecords(records []pendingRecord) {
	request := &commitRequest{records: records, done: make(chan struct{})}
	for index := range records {
		request.size += int64(records[index].header.getRecordSize())
	}
	if store.isDiskBlocked() {
		request.failRecords(errDiskBlocked)
		return
	}
	store.queueMutex.Lock()
	store.queue = append(store.queue, request)
	store.queueMutex.Unlock()
	for store.waitForToken(request) {
		// The previous holder may have committed the request. A caller that is done
		// must not be delayed by another sync.
		select {
		case <-request.done:
		default:
			// With one processor, the other puts of the same socket read are runnable but
			// not queued yet. Without the yield they would need a second sync.
			runtime.Gosched()
			store.commitGroup(store.dequeueGroup(store.logSizeLimit, 1))
		}
		<-store.commitToken
	}
}

// waitForToken returns true with the commit token, or false once request is done. If no group ends within
// blockedDiskTimeout, it fails the queued requests, whose memory would otherwise be missing for reads.
func (store *Store) waitForToken(request *commitRequest) bool {
	select {
	case <-request.done:
		return false
	case store.commitToken <- struct{}{}:
		return true
	default:
	}
	timeouts := time.NewTicker(blockedDiskTimeout)
	defer timeouts.Stop()
	for {
		commitCount := store.commitCount.Load()
		select {
		case <-request.done:
			return false
		case store.commitToken <- struct{}{}:
			return true
		case <-timeouts.C:
		}
		if store.commitCount.Load() == commitCount {
			store.recordWriteFault(errDiskBlocked)
			for _, queued := range store.dequeueGroup(math.MaxInt64, 0) {
				queued.failRecords(errDiskBlocked)
			}
		}
	}
}

// failRecords ends request, which is not queued.
func (request *commitRequest) failRecords(err error) {
	for index := range request.records {
		request.records[index].err = err
	}
	close(request.done)
}

// dequeueGroup takes the requests that fit in maxSize bytes, and at least minCount.
func (store *Store) dequeueGroup(maxSize int64, minCount int) []*commitRequest {
	store.queueMutex.Lock()
	defer store.queueMutex.Unlock()
	var count int
	var size int64
	for count < len(store.queue) && (count < minCount || size+store.queue[count].size <= maxSize) {
		size += store.queue[count].size
		count++
	}
	group := store.queue[:count]
	store.queue = append([]*commitRequest(nil), store.queue[count:]...)
	return group
}

// commitGroup writes, syncs and publishes a group. The caller holds the commit token.
func (store *Store) commitGroup(group []*commitRequest) {
	if len(group) == 0 {
		return
	}
	defer store.commitCount.Add(1)
	admitted, size := store.admitGroup(group)
	if len(admitted) > 0 {
		if err := classifyWriteError(store.appendRecords(admitted, size)); err != nil {
			store.recordWriteFault(err)
			for _, record := range admitted {
				record.err = err
			}
		}
	}
	for _, request := range group {
		close(request.done)
	}
}

// admitGroup returns the records to write and their total size. Copies precede all puts.
func (store *Store) admitGroup(group []*commitRequest) (admitted []*pendingRecord, size int64) {
	store.mutex.RLock()
	freeBytes := store.getFreeBytes()
	store.mutex.RUnlock()
	// latest has the headers that this group adds, which the index lacks.
	latest := make(map[ids.PieceID]*header, len(group[0].records))
	admitted = make([]*pendingRecord, 0, len(group[0].records))
	for _, request := range group {
		for index := range request.records {
			record := &request.records[index]
			id := record.header.ID
			recordSize := int64(record.header.getRecordSize())
			switch {
			case record.err != nil, record.source != nil:
			case size+recordSize > freeBytes:
				record.err = fmt.Errorf("%w: record has %d bytes, %d are free",
					ErrFull, recordSize, max(freeBytes-size, 0))
			default:
				record.err = store.mergeWithStored(&record.header, latest[id])
			}
			if record.err == nil {
				latest[id] = &record.header
				admitted = append(admitted, record)
				size += recordSize
			}
		}
	}
	return admitted, size
}

func (store *Store) isLocatedAt(id ids.PieceID, at location) bool {
	store.mutex.RLock()
	defer store.mutex.RUnlock()
	stored := store.findEntry(id)
	return stored != nil && stored.location == at
}

// mergeWithStored applies the rules for a repeated put to next. previous is the
// piece's earlier header in the same group, or nil.
func (store *Store) mergeWithStored(next, previous *header) error {
	if previous == nil {
		stored, _, found := store.findPiece(next.ID)
		if !found {
			return nil
		}
		next.CommitDeadline = max(next.CommitDeadline, stored.commitDeadline)
		reader, err := store.OpenPiece(next.ID)
		if errors.Is(err, ErrNotFound) || isDamage(err) {
			return nil // The stored record serves no read, so the put may replace it.
		}
		if err != nil {
			return err
		}
		defer reader.Close()
		previous = &reader.header
	}
	if previous.Root != next.Root {
		return fmt.Errorf("%w: root is %s, stored root is %s", ErrConflict, next.Root, previous.Root)
	}
	next.CommitDeadline = max(next.CommitDeadline, previous.CommitDeadline)
	return nil
}

// publishRecords adds synced records to the index. The caller holds mutex.
func (store *Store) publishRecords(records []*pendingRecord) {
	for _, record := range records {
		value := newEntry(
			record.header.ID, record.location, record.header.getRecordSize(), record.header.CommitDeadline,
		)
		if record.source != nil {
			// Compaction holds maintenanceMutex, so the entry is still present.
			value.trashEpoch = store.findEntry(record.header.ID).trashEpoch
		}
		store.addUnindexedEntry(value)
	}
	store.faults.write = nil
	store.faults.probeDelay = 0
}
