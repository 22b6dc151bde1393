package kv

import (
	"bytes"
	"container/heap"
	"errors"

	"github.com/nimbara/nimbara/internal/model/ids"
)

// MergedShards implements ShardsReader without an Index, by one iterator per shard.
type MergedShards map[ids.ShardID]Reader

// GetShard implements ShardsReader.
func (shards MergedShards) GetShard(shard ids.ShardID) Reader { return shards[shard] }

// NewIterator implements ShardsReader.
func (shards MergedShards) NewIterator(lower, upper []byte) (Iterator, error) {
	merged := &mergedIterator{}
	for _, store := range shards {
		iterator, err := store.NewIterator(lower, upper)
		if err != nil {
			return nil, errors.Join(err, merged.Close())
		}
		merged.sources = append(merged.sources, iterator)
	}
	return merged, nil
}

type mergedIterator struct {
	sources []Iterator
	// positioned has the sources that are at a row.
	positioned iteratorHeap
}

func (merged *mergedIterator) First() bool { return merged.positionSources(Iterator.First) }

func (merged *mergedIterator) SeekGE(key []byte) bool {
	return merged.positionSources(func(source Iterator) bool { return source.SeekGE(key) })
}

func (merged *mergedIterator) positionSources(position func(Iterator) bool) bool {
	merged.positioned = merged.positioned[:0]
	for _, source := range merged.sources {
		if position(source) {
			merged.positioned = append(merged.positioned, source)
		}
	}
	heap.Init(&merged.positioned)
	return len(merged.positioned) > 0
}

func (merged *mergedIterator) Next() bool {
	switch {
	case len(merged.positioned) == 0:
	case merged.positioned[0].Next():
		heap.Fix(&merged.positioned, 0)
	default:
		heap.Pop(&merged.positioned)
	}
	return len(merged.positioned) > 0
}

func (merged *mergedIterator) Key() []byte   { return merged.positioned[0].Key() }
func (merged *mergedIterator) Value() []byte { return merged.positioned[0].Value() }

func (merged *mergedIterator) Close() (err error) {
	for _, source := range merged.sources {
		err = errors.Join(err, source.Close())
	}
	return err
}

// iteratorHeap implements heap.Interface, with the lowest key first.
type iteratorHeap []Iterator

func (sources *iteratorHeap) Len() int { return len(*sources) }

func (sources *iteratorHeap) Less(left, right int) bool {
	return bytes.Compare((*sources)[left].Key(), (*sources)[right].Key()) < 0
}

func (sources *iteratorHeap) Swap(left, right int) {
	(*sources)[left], (*sources)[right] = (*sources)[right], (*sources)[left]
}

func (sources *iteratorHeap) Push(source any) { *sources = append(*sources, source.(Iterator)) }

func (sources *iteratorHeap) Pop() any {
	last := (*sources)[len(*sources)-1]
	*sources = (*sources)[:len(*sources)-1]
	return last
}
