package storage

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"math"
	"runtime"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication/kv"
)

// deletionsPerSample deleted rows take an iterator a few milliseconds. Both factors are prime.
const deletionsPerSample = 31 * deletionsPerProbe

// deletionSamples has some of a group's deleted keys, by slot. They locate the long runs among its last few million
// deletions, also after a restart. They are only hints: a sampled key may have a row again, or an earlier generation.
type deletionSamples [math.MaxUint8 + 1][]byte

func encodeSampleKey(group ids.GroupID, slot uint8) []byte {
	return append(encodeRecordKey(group), slot)
}

// hasKeyIn accepts nil samples. An empty slot is below every range.
func (samples *deletionSamples) hasKeyIn(empty emptyRange) bool {
	return samples != nil && slices.ContainsFunc(samples[:], empty.containsKey)
}

// sampleDeletion retains encodedKey, and stores it with the rows. Its slot is random in effect, so recent samples prevail.
func (t *Transaction) sampleDeletion(encodedKey []byte) error {
	slot := uint8(crc32.ChecksumIEEE(encodedKey))
	if t.deletedRanges.samples == nil {
		t.deletedRanges.samples = &deletionSamples{}
	}
	t.deletedRanges.samples[slot] = encodedKey
	return t.batch.Set(encodeSampleKey(t.store.group, slot), encodedKey, nil)
}

// loadDeletedRanges crosses the deleted rows around each stored sample. The first entry to reach them would otherwise
// do that, while its group waits.
func (s *State) loadDeletedRanges() error {
	var loads errgroup.Group
	loads.SetLimit(max(minReadPermits, runtime.GOMAXPROCS(0)))
	for _, store := range s.groups {
		loads.Go(store.loadDeletedRanges)
	}
	return loads.Wait()
}

func (s *GroupStore) loadDeletedRanges() error {
	samples, err := s.readDeletionSamples()
	if err != nil {
		return fmt.Errorf("read the deletion samples of group %s: %w", s.group, err)
	}
	transaction := s.Begin()
	defer transaction.Close()
	transaction.deletedRanges.samples = samples
	// In ascending order, one probe covers all samples of a range.
	for _, key := range slices.SortedFunc(slices.Values(samples[:]), bytes.Compare) {
		if !bytes.HasPrefix(key, encodePrefix(transaction.generation)) {
			continue
		}
		// The remaining deletions may be too few to finish a probe.
		err := transaction.probeDeletedRange(key)
		for err == nil && transaction.deletedRanges.resumeKey != nil {
			err = transaction.probeDeletion(key)
		}
		if err != nil {
			return fmt.Errorf("find the deleted rows of group %s: %w", s.group, err)
		}
	}
	s.keepDeletedRanges(transaction.deletedRanges)
	return nil
}

func (s *GroupStore) readDeletionSamples() (*deletionSamples, error) {
	iterator, err := s.database.NewIter(&pebble.IterOptions{
		LowerBound: encodeSampleKey(s.group, 0), UpperBound: kv.PrefixEnd(encodeRecordKey(s.group)),
	})
	if err != nil {
		return nil, err
	}
	samples := &deletionSamples{}
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		key := iterator.Key()
		samples[key[len(key)-1]] = bytes.Clone(iterator.Value())
	}
	return samples, iterator.Close()
}
