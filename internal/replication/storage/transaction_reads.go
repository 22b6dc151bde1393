package storage

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/nimbara/nimbara/internal/replication/kv"
)

// Get implements kv.Reader. Most keys that a command reads do not exist yet, so unlike
// pebble.Batch.Get it consults the filters of the lowest level before it reads a block.
func (t *Transaction) Get(key []byte) (value []byte, found bool, err error) {
	encodedKey := t.encodeKey(key)
	if _, isDeleted := t.deletedRanges.findContaining(encodedKey); isDeleted {
		return nil, false, nil
	}
	options := pebble.IterOptions{UseL6Filters: true}
	if t.pointIterator != nil {
		t.pointIterator.SetOptions(&options) // It then sees the writes since the last call.
	} else if t.pointIterator, err = t.batch.NewIter(&options); err != nil {
		return nil, false, fmt.Errorf("read key %x: %w", key, err)
	}
	found = t.pointIterator.SeekPrefixGE(encodedKey)
	if found {
		value = append([]byte{}, t.pointIterator.Value()...)
	}
	if err := t.pointIterator.Error(); err != nil {
		return nil, false, fmt.Errorf("read key %x: %w", key, err)
	}
	if !found {
		stepCount := t.pointIterator.Stats().ForwardStepCount[pebble.InternalIterCall] - t.pointStepCount
		t.pointStepCount += stepCount
		if stepCount >= minDeletedRowCount {
			t.deletedRanges.addRange(newKeyRange(encodedKey, stepCount))
		}
	}
	return value, found, nil
}

func (t *Transaction) closePointIterator() {
	if t.pointIterator != nil {
		_ = t.pointIterator.Close() // Get has returned its errors.
		t.pointIterator = nil
	}
}

// NewIterator implements kv.Reader.
func (t *Transaction) NewIterator(lower, upper []byte) (kv.Iterator, error) {
	return t.newRangeIterator(t.encodeBounds(lower, upper))
}

func (t *Transaction) newRangeIterator(lower, upper []byte) (*transactionIterator, error) {
	entries, err := newEntryIterator(t.batch, t.deletedRanges, lower, upper)
	if err != nil {
		return nil, fmt.Errorf("create iterator: %w", err)
	}
	entries.minCandidateSize = minDeletedRowCount
	return &transactionIterator{transaction: t, entries: entries, lower: lower, initialSetCount: t.setCount}, nil
}

// transactionIterator seeks past the deletedRanges of its transaction, and adds those that it crosses.
type transactionIterator struct {
	transaction     *Transaction
	entries         *entryIterator
	lower           []byte
	initialSetCount int
	isValid         bool
}

func (rows *transactionIterator) First() bool { return rows.seekRow(rows.lower) }

func (rows *transactionIterator) SeekGE(key []byte) bool {
	return rows.seekRow(slices.MaxFunc([][]byte{rows.lower, rows.transaction.encodeKey(key)}, bytes.Compare))
}

func (rows *transactionIterator) seekRow(encodedKey []byte) bool {
	rows.isValid = rows.entries.seekEntry(encodedKey)
	return rows.isValid
}

func (rows *transactionIterator) Next() bool {
	rows.isValid = rows.isValid && rows.entries.advanceEntry()
	return rows.isValid
}

func (rows *transactionIterator) Key() []byte   { return rows.entries.iterator.Key()[prefixSize:] }
func (rows *transactionIterator) Value() []byte { return rows.entries.iterator.Value() }

func (rows *transactionIterator) Close() error {
	transaction := rows.transaction
	if err := rows.entries.iterator.Close(); err != nil {
		transaction.failure.reportFailure(err)
		return transaction.failure.GetFailure()
	}
	// The iterator has not seen a row that was set after its creation.
	if transaction.setCount == rows.initialSetCount {
		for _, crossed := range rows.entries.candidates {
			transaction.deletedRanges.addRange(crossed)
		}
	}
	return nil
}
