package metadata

import (
	"encoding/binary"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication/kv"
)

// resultFilterSize is the number of mutations that a shard applies in two minutes at the peak rate.
const resultFilterSize = 4096

// resultFilter spares most new mutations the lookup of a stored result. Each element has the
// latest creation time, plus one, of the mutations with a stored result whose IDs map to it.
// It has no false negatives, so replicas with different filters apply an entry identically.
type resultFilter [resultFilterSize]int64

// getResultFilterIndex uses the random part of id.
func getResultFilterIndex(id ids.SegmentID) uint16 {
	return binary.BigEndian.Uint16(id[idSize-2:]) % resultFilterSize
}

func (filter *resultFilter) addMutation(id ids.SegmentID) {
	index := getResultFilterIndex(id)
	filter[index] = max(filter[index], id.GetCreationMilliseconds()+1)
}

func (filter *resultFilter) mayContainMutation(id ids.SegmentID) bool {
	return id.GetCreationMilliseconds() < filter[getResultFilterIndex(id)]
}

// loadResults replaces the content of filter with the results in store.
func (filter *resultFilter) loadResults(store kv.Reader) error {
	clear(filter[:])
	cursor, err := readTimerCursor(store)
	if err != nil {
		return err
	}
	iterator, err := store.NewIterator(cursor, []byte{tableTimer + 1})
	if err != nil {
		return err
	}
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		if kind, id := parseTimerKey(iterator.Key()); kind == timerResult {
			filter.addMutation(ids.SegmentID(id))
		}
	}
	return iterator.Close()
}
