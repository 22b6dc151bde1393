package storage

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication/kv"
)

// The key of an entry of the kv.Index is indexGeneration, the row's key and the row's generation. Invariants:
//   - Every indexed row of a shard's installed generation has an entry, which its transaction writes.
//   - Every entry has a row, so a generation's entries can be found and no reused generation inherits one.
//     Entries are written after an ingestion and deleted before their rows, and a crash preserves that order.
//   - A program that does not maintain the index deletes it with indexFormatKey when it opens the
//     database, because no record refers to indexGeneration.
const (
	indexGeneration = emptyGeneration - 1
	// indexBatchBytes bounds the memory in which the entries of a generation are written or deleted.
	indexBatchBytes = 256 << 10
)

// indexFormatKey has kv.Index.Format once the index is complete. It is below every entry.
var indexFormatKey = encodePrefix(indexGeneration)

var errClosing = errors.New("the state database is closing")

// encodeIndexBound returns the lowest possible entry key of the rows from key on.
func encodeIndexBound(key []byte) []byte {
	return rowReader{generation: indexGeneration}.encodeKey(key)
}

// getGroupIndex returns nil for a group whose rows are not indexed.
func (s *State) getGroupIndex(group ids.GroupID) *kv.Index {
	if group == ids.ControlGroup {
		return nil
	}
	return s.index
}

func (t *Transaction) isIndexed(key []byte) bool {
	return t.index != nil && len(key) > 0 && bytes.IndexByte(t.index.Tables, key[0]) >= 0
}

func (t *Transaction) setIndexEntry(key, value []byte) {
	t.indexValue = t.index.AppendValue(t.indexValue[:0], key, value)
	operation := t.batch.SetDeferred(2*prefixSize+len(key), len(t.indexValue))
	copy(operation.Value, t.indexValue)
	t.finishIndexOperation(operation, key)
	t.addsIndexEntry = true
}

func (t *Transaction) deleteIndexEntry(key []byte) {
	t.finishIndexOperation(t.batch.DeleteDeferred(2*prefixSize+len(key)), key)
}

func (t *Transaction) finishIndexOperation(operation *pebble.DeferredBatchOp, key []byte) {
	bound := rowReader{generation: indexGeneration}.appendKey(operation.Key[:0], key)
	binary.BigEndian.PutUint32(operation.Key[len(bound):], t.generation)
	if err := operation.Finish(); err != nil && t.writeError == nil {
		t.writeError = err
	}
}

// commitBatch is the only way to commit the batch of a transaction, because an entry may end an empty range.
func (t *Transaction) commitBatch() error {
	if t.writeError != nil {
		return t.writeError
	}
	if !t.addsIndexEntry {
		return t.batch.Commit(pebble.NoSync)
	}
	return t.emptyRanges.commitInsertions(t.batch)
}

func (s *State) newTransaction(batch *pebble.Batch, generation uint32, index *kv.Index) *Transaction {
	return &Transaction{
		rowReader: s.newRowReader(batch, generation), batch: batch, index: index, emptyRanges: &s.emptyRanges,
		deletedRanges: &deletedRanges{},
	}
}

// updateEntries calls update with each indexed row of generation from lower on, and commits its writes.
func (s *State) updateEntries(generation uint32, lower []byte, update func(t *Transaction, key, value []byte)) error {
	transaction := s.newTransaction(s.database.NewBatch(), generation, s.index)
	defer transaction.Close()
	visitRow := func(key, value []byte) error {
		update(transaction, key, value)
		if transaction.batch.Len() < indexBatchBytes {
			return nil
		}
		if s.isClosing.Load() {
			return errClosing
		}
		err := transaction.commitBatch()
		transaction.batch.Reset()
		return err
	}
	rows := s.newRowReader(s.database, generation)
	for _, table := range s.index.Tables {
		prefix := []byte{table}
		start := slices.MaxFunc([][]byte{prefix, lower}, bytes.Compare)
		if err := kv.ScanRange(rows, start, kv.PrefixEnd(prefix), visitRow); err != nil {
			return err
		}
	}
	return transaction.commitBatch()
}

// hasCompleteIndex reports whether the database has the index of s.index.
func (s *State) hasCompleteIndex() (bool, error) {
	format, found, err := s.newRowReader(s.database, indexGeneration).Get(nil)
	return found && s.index != nil && string(format) == s.index.Format, err
}

// buildIndex requires a database without entries, and without rows outside the installed generations.
func (s *State) buildIndex(logger *slog.Logger) error {
	logger.Info("building the listing index", "state_bytes", s.GetUsedBytes())
	startedAt := time.Now()
	var tasks errgroup.Group
	tasks.SetLimit(runtime.GOMAXPROCS(0))
	for _, store := range s.groups {
		if generation := store.generation.Load(); generation != 0 && s.getGroupIndex(store.group) != nil {
			tasks.Go(func() error { return s.updateEntries(generation, nil, (*Transaction).setIndexEntry) })
		}
	}
	if err := s.runUntilFailure(tasks.Wait); err != nil {
		return fmt.Errorf("build the index: %w", err)
	}
	logger.Info("built the listing index", "duration", time.Since(startedAt))
	return s.database.Set(indexFormatKey, []byte(s.index.Format), pebble.NoSync)
}

// deleteEntries deletes the entries of the generations from first to before end.
func (s *State) deleteEntries(first, end uint32) error {
	for {
		generation, found, err := s.findGeneration(first, end)
		if err != nil || !found {
			return err
		}
		err = s.updateEntries(generation, nil, func(t *Transaction, key, _ []byte) { t.deleteIndexEntry(key) })
		if err != nil {
			return err
		}
		first = generation + 1
	}
}

// removeGeneration deletes a generation to which no record refers. Its entries take a write each, so with an
// index that continues in the background, or after Close in the next OpenState.
func (s *State) removeGeneration(generation uint32) error {
	if s.index == nil {
		return s.deleteGenerations(generation, generation+1)
	}
	s.backgroundTasks.Go(func() {
		err := s.deleteEntries(generation, generation+1)
		if err == nil {
			err = s.deleteGenerations(generation, generation+1)
		}
		if err != nil && !errors.Is(err, errClosing) {
			s.reportFailure(fmt.Errorf("delete generation %d: %w", generation, err))
		}
	})
	return nil
}
