package storage

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication/kv"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

// GroupStore is the part of a State that belongs to one group.
type GroupStore struct {
	database *pebble.DB
	state    *State
	group    ids.GroupID

	// mutex is held across a commit, so that a view's rows match its record.
	mutex  sync.Mutex
	record *pb.ReplicaRecord
	// generation is that of record, or 0 without a replica. Only its writers need mutex.
	generation atomic.Uint32
	// shared is the snapshot of the last commit, or nil. Only its writers need mutex.
	shared atomic.Pointer[sharedSnapshot]
	// deletedRanges is nil while a transaction has it. Only a commit returns it, because it reflects the batch.
	deletedRanges *deletedRanges
	// deletedRangeBytes is the part of State.deletedRangeBytes from the last commit.
	deletedRangeBytes int64
}

// GetRecord returns the current record. Its State is nil if there is no replica.
func (s *GroupStore) GetRecord() *pb.ReplicaRecord {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.record
}

func (s *GroupStore) replaceRecord(record *pb.ReplicaRecord) (previous *pb.ReplicaRecord) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.shared.Swap(nil).release()
	previous = s.record
	s.record = record
	s.generation.Store(record.Generation)
	s.keepDeletedRanges(&deletedRanges{}) // The ranges of the previous generation count toward maxTotalRangeBytes.
	return previous
}

// Transaction implements kv.Transaction. A group has at most one at a time.
type Transaction struct {
	rowReader
	store  *GroupStore
	record *pb.ReplicaRecord
	batch  *pebble.Batch
	// writeError is the first error of Set or Delete. Commit returns it.
	writeError error
	// pointIterator serves every Get, which spares the later ones its construction and the opening of tables.
	pointIterator *pebble.Iterator
	// pointStepCount is that of pointIterator after the last Get of an absent key.
	pointStepCount int
	deletedRanges  *deletedRanges
	setCount       int

	// index is nil if the rows are not indexed. indexValue is a buffer.
	index          *kv.Index
	indexValue     []byte
	addsIndexEntry bool
	emptyRanges    *emptyRanges
}

// Begin starts a transaction, which the caller must close.
func (s *GroupStore) Begin() *Transaction {
	record := s.GetRecord()
	transaction := s.state.newTransaction(s.database.NewIndexedBatch(), record.Generation, s.state.getGroupIndex(s.group))
	transaction.store = s
	transaction.record = record
	if s.deletedRanges != nil {
		transaction.deletedRanges = s.deletedRanges
		s.deletedRanges = nil
	}
	return transaction
}

// GetState returns the applied state at the start of the transaction.
func (t *Transaction) GetState() *pb.AppliedState { return t.record.State }

// Set implements kv.Transaction.
func (t *Transaction) Set(key, value []byte) {
	operation := t.batch.SetDeferred(prefixSize+len(key), len(value))
	copy(operation.Value, value)
	t.deletedRanges.recordSet(t.finishOperation(operation, key))
	t.setCount++
	if t.isIndexed(key) {
		t.setIndexEntry(key, value)
	}
}

// Delete implements kv.Transaction.
func (t *Transaction) Delete(key []byte) {
	t.deletedRanges.recordDeletion(t.finishOperation(t.batch.DeleteDeferred(prefixSize+len(key)), key))
	if t.deletedRanges.deletionCount%deletionsPerProbe == 0 {
		t.writeError = cmp.Or(t.writeError, t.probeDeletion(t.encodeKey(key)))
	}
	if t.deletedRanges.deletionCount%deletionsPerSample == 0 && t.store != nil {
		t.writeError = cmp.Or(t.writeError, t.sampleDeletion(t.encodeKey(key)))
	}
	if t.isIndexed(key) {
		t.deleteIndexEntry(key)
	}
}

// finishOperation returns the encoded key, which is valid until the next write.
func (t *Transaction) finishOperation(operation *pebble.DeferredBatchOp, key []byte) []byte {
	encodedKey := t.appendKey(operation.Key[:0], key)
	if err := operation.Finish(); err != nil && t.writeError == nil {
		t.writeError = err
	}
	return encodedKey
}

// Commit makes the writes and state visible together, without making them durable.
func (t *Transaction) Commit(state *pb.AppliedState) error {
	t.closePointIterator()
	store := t.store
	record := &pb.ReplicaRecord{ReplicaId: t.record.ReplicaId, Generation: t.record.Generation, State: state}
	if err := errors.Join(t.writeError, setMessage(t.batch, encodeRecordKey(store.group), record)); err != nil {
		return fmt.Errorf("write state of group %s: %w", store.group, err)
	}
	store.mutex.Lock()
	defer store.mutex.Unlock()
	if err := t.commitBatch(); err != nil {
		return fmt.Errorf("commit state of group %s: %w", store.group, err)
	}
	store.record = record
	store.keepDeletedRanges(t.deletedRanges)
	store.renewSnapshot()
	return nil
}

// Close releases the transaction.
func (t *Transaction) Close() {
	t.closePointIterator()
	_ = t.batch.Close() // Only a second Close fails.
}

// emptyGeneration never has rows. It is read in a group without a replica.
const emptyGeneration = math.MaxUint32 - 1

// rowReader implements kv.Reader for one generation.
type rowReader struct {
	reader     pebble.Reader
	generation uint32
	failure    *failureSignal
}

func (s *State) newRowReader(reader pebble.Reader, generation uint32) rowReader {
	return rowReader{reader: reader, generation: cmp.Or(generation, emptyGeneration), failure: s.failureSignal}
}

func (r rowReader) appendKey(buffer, key []byte) []byte {
	return append(binary.BigEndian.AppendUint32(buffer, r.generation), key...)
}

func (r rowReader) encodeKey(key []byte) []byte {
	return r.appendKey(make([]byte, 0, prefixSize+len(key)), key)
}

// Get implements kv.Reader.
func (r rowReader) Get(key []byte) ([]byte, bool, error) {
	value, closer, err := r.reader.Get(r.encodeKey(key))
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, false, nil
	}
	if err != nil {
		r.failure.reportFailure(err)
		return nil, false, fmt.Errorf("read key %x: %w", key, r.failure.GetFailure())
	}
	owned := append([]byte{}, value...)
	return owned, true, closer.Close()
}

// encodeBounds takes the bounds of kv.Reader.NewIterator. The results are ordered, and within the generation.
func (r rowReader) encodeBounds(lower, upper []byte) (encodedLower, encodedUpper []byte) {
	encodedLower = r.encodeKey(lower)
	switch {
	case upper == nil:
		return encodedLower, encodePrefix(r.generation + 1)
	case bytes.Compare(upper, lower) < 0:
		return encodedLower, encodedLower
	default:
		return encodedLower, r.encodeKey(upper)
	}
}

// NewIterator implements kv.Reader.
func (r rowReader) NewIterator(lower, upper []byte) (kv.Iterator, error) {
	lower, upper = r.encodeBounds(lower, upper)
	iterator, err := r.reader.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return nil, fmt.Errorf("create iterator: %w", err)
	}
	return &rowIterator{Iterator: iterator, rows: r}, nil
}

type rowIterator struct {
	*pebble.Iterator
	rows rowReader
}

func (i *rowIterator) SeekGE(key []byte) bool { return i.Iterator.SeekGE(i.rows.encodeKey(key)) }
func (i *rowIterator) Key() []byte            { return i.Iterator.Key()[prefixSize:] }

func (i *rowIterator) Close() error {
	if err := i.Iterator.Close(); err != nil {
		i.rows.failure.reportFailure(err)
		return i.rows.failure.GetFailure()
	}
	return nil
}
