package storage

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2"
)

// Get implements kv.Reader.
func (r rowReader) Get(key []byte) (value []byte, found bool, err error) {
	encodedKey := r.encodeKey(key)
	iterator, err := r.newPointIterator(encodedKey)
	if err == nil {
		found = iterator.SeekPrefixGE(encodedKey)
		if found {
			value = append([]byte{}, iterator.Value()...)
		}
		err = iterator.Close()
	}
	if err != nil {
		r.state.reportFailure(err)
		return nil, false, fmt.Errorf("read key %x: %w", key, r.state.GetFailure())
	}
	return value, found, nil
}

// newPointIterator returns an iterator that agrees with r.reader on encodedKey. If the last write
// of that key was flushed before r was created, the iterator reads only the current tables.
func (r rowReader) newPointIterator(encodedKey []byte) (*pebble.Iterator, error) {
	writes := r.state.writes
	if writes.isUnchangedAfter(encodedKey, r.flushedEpoch) {
		options := &pebble.IterOptions{UseL6Filters: r.expectsAbsentKeys, OnlyReadGuaranteedDurable: true}
		iterator, err := r.state.database.NewIter(options)
		// The key may have been written and flushed since the first check.
		if err != nil || writes.isUnchangedAfter(encodedKey, r.flushedEpoch) {
			return iterator, err
		}
		if err := iterator.Close(); err != nil {
			return nil, err
		}
	}
	return r.reader.NewIter(&pebble.IterOptions{UseL6Filters: r.expectsAbsentKeys})
}
