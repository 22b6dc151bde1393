package storage

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// writtenKeys is one element of a list that has the keys of each commit of a group. An
// element is garbage once a flush has passed it and the older views are closed.
type writtenKeys struct {
	// encoded has each key after its length as a varint.
	encoded []byte
	// next is guarded by GroupStore.mutex, and set once.
	next *writtenKeys
}

// flushPoint states that the tables hold the rows of generation as of keys, or later.
type flushPoint struct {
	keys       *writtenKeys
	generation uint32
}

func appendWrittenKey(encoded, key []byte) []byte {
	return append(binary.AppendUvarint(encoded, uint64(len(key))), key...)
}

// recordKeys requires mutex, which must also be held across the commit of the keys.
func (s *GroupStore) recordKeys(encoded []byte) {
	if len(encoded) > 0 {
		s.lastKeys.next = &writtenKeys{encoded: encoded}
		s.lastKeys = s.lastKeys.next
	}
}

// getFlushPoint returns the point that the next flush to start will reach.
func (s *GroupStore) getFlushPoint() flushPoint {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return flushPoint{s.lastKeys, s.record.Generation}
}

func (s *GroupStore) recordFlush(point flushPoint) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.flushed = point
}

// listKeysAfter returns the distinct keys with prefix that the commits after since have
// written, in ascending order.
func (s *GroupStore) listKeysAfter(since *writtenKeys, prefix []byte) (keys [][]byte) {
	last := s.getFlushPoint().keys
	for commit := since; commit != last; {
		commit = commit.next
		for rest := commit.encoded; len(rest) > 0; {
			length, size := binary.Uvarint(rest)
			key := rest[size:][:length]
			if rest = rest[size+len(key):]; bytes.HasPrefix(key, prefix) {
				keys = append(keys, key)
			}
		}
	}
	slices.SortFunc(keys, bytes.Compare)
	return slices.CompactFunc(keys, bytes.Equal)
}
