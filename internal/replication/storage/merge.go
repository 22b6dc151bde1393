package storage

import (
	"bufio"
	"bytes"
	"cmp"
	"container/heap"
	"io"
	"slices"

	"github.com/nimbara/nimbara/internal/replication/kv"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

// mergeBufferSize is small, because a merge may read a thousand deltas at once.
const mergeBufferSize = 16 << 10

// WriteChangesAsDelta writes the delta that has the effect of rows, a sequence from kv.AppendChange.
func WriteChangesAsDelta(destination io.Writer, rows []byte) error {
	type orderedChange struct {
		kv.Change
		order int
	}
	var changes []orderedChange
	for len(rows) > 0 {
		change, remainder, err := kv.ParseChange(rows)
		if err != nil {
			return err
		}
		changes = append(changes, orderedChange{change, len(changes)})
		rows = remainder
	}
	slices.SortFunc(changes, func(left, right orderedChange) int {
		return cmp.Or(bytes.Compare(left.Key, right.Key), cmp.Compare(right.order, left.order))
	})
	changes = slices.CompactFunc(changes, func(left, right orderedChange) bool { return bytes.Equal(left.Key, right.Key) })
	return writeRows(destination, &pb.SnapshotHeader{State: &pb.AppliedState{}}, func(visit rowVisitor) error {
		var value []byte
		for _, change := range changes {
			value = value[:0]
			if !change.IsDeletion {
				value = append(append(value, deltaSetPrefix), change.Value...)
			}
			if err := visit(change.Key, value); err != nil {
				return err
			}
		}
		return nil
	})
}

// MergeDump writes a dump with header, and the rows of base after deltas, of which the oldest is first. Its
// end record follows only if all inputs have valid checksums.
func MergeDump(destination io.Writer, header *pb.SnapshotHeader, base *DumpReader, deltas []io.Reader) error {
	inputs := mergeHeap{{DumpReader: base}}
	for index, delta := range deltas {
		reader, err := newDumpReader(bufio.NewReaderSize(delta, mergeBufferSize))
		if err != nil {
			return err
		}
		inputs = append(inputs, mergeInput{DumpReader: reader, order: index + 1})
	}
	return writeRows(destination, header, inputs.scanRows)
}

// mergeInput has order 0 for the base.
type mergeInput struct {
	*DumpReader
	order int
}

// mergeHeap implements heap.Interface, with the newest version of the lowest key first.
type mergeHeap []mergeInput

func (inputs *mergeHeap) scanRows(visit rowVisitor) error {
	unpositioned := *inputs
	*inputs = nil
	for _, input := range unpositioned {
		if input.Next() {
			heap.Push(inputs, input)
		} else if input.err != nil {
			return input.err
		}
	}
	var key []byte
	for len(*inputs) > 0 {
		newest := (*inputs)[0]
		key = append(key[:0], newest.key...)
		var err error
		if newest.order == 0 {
			err = visit(key, newest.value)
		} else if len(newest.value) > 0 {
			err = visit(key, newest.value[1:])
		}
		for err == nil && len(*inputs) > 0 && bytes.Equal((*inputs)[0].key, key) {
			err = inputs.advanceFirst()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (inputs *mergeHeap) advanceFirst() error {
	first := (*inputs)[0]
	if first.Next() {
		heap.Fix(inputs, 0)
	} else {
		heap.Pop(inputs)
	}
	return first.err
}

func (inputs *mergeHeap) Len() int { return len(*inputs) }

func (inputs *mergeHeap) Less(leftIndex, rightIndex int) bool {
	left, right := (*inputs)[leftIndex], (*inputs)[rightIndex]
	return cmp.Or(bytes.Compare(left.key, right.key), cmp.Compare(right.order, left.order)) < 0
}

func (inputs *mergeHeap) Swap(left, right int) {
	(*inputs)[left], (*inputs)[right] = (*inputs)[right], (*inputs)[left]
}

func (inputs *mergeHeap) Push(input any) { *inputs = append(*inputs, input.(mergeInput)) }

func (inputs *mergeHeap) Pop() any {
	last := (*inputs)[len(*inputs)-1]
	*inputs = (*inputs)[:len(*inputs)-1]
	return last
}
