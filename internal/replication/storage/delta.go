package storage

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/nimbara/nimbara/internal/replication/kv"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

// A delta is a dump of the rows that differ between two views of a store. The value of a deleted row is empty,
// and that of any other is deltaSetPrefix followed by the new value. Deltas may follow the dump of a snapshot.
const (
	deltaSetPrefix = 'S'
	// deltaBatchBytes bounds the memory in which a delta is applied.
	deltaBatchBytes = 1 << 20
)

// WriteDelta writes header and the changes that turn previous into current.
func WriteDelta(destination io.Writer, header *pb.SnapshotHeader, previous, current kv.Reader) error {
	return writeRows(destination, header, func(visit rowVisitor) error {
		previousRows, err := previous.NewIterator(nil, nil)
		if err != nil {
			return err
		}
		currentRows, err := current.NewIterator(nil, nil)
		if err != nil {
			return errors.Join(err, previousRows.Close())
		}
		err = scanChanges(previousRows, currentRows, visit)
		return errors.Join(err, previousRows.Close(), currentRows.Close())
	})
}

func scanChanges(previous, current kv.Iterator, visit rowVisitor) (err error) {
	hasPrevious := previous.First()
	hasCurrent := current.First()
	for err == nil && (hasPrevious || hasCurrent) {
		if !hasCurrent || hasPrevious && bytes.Compare(previous.Key(), current.Key()) < 0 {
			err = visit(previous.Key(), nil)
			hasPrevious = previous.Next()
			continue
		}
		isSameKey := hasPrevious && bytes.Equal(previous.Key(), current.Key())
		if !isSameKey || !bytes.Equal(previous.Value(), current.Value()) {
			err = visit(current.Key(), append([]byte{deltaSetPrefix}, current.Value()...))
		}
		if isSameKey {
			hasPrevious = previous.Next()
		}
		hasCurrent = current.Next()
	}
	return err
}

// ApplyDeltas applies the deltas that follow dump, from which the rows were staged. It returns the header
// that describes the resulting rows. After an error, the caller must discard them.
func (r *StagedRows) ApplyDeltas(dump *DumpReader) (*pb.SnapshotHeader, error) {
	for {
		_, err := dump.source.Peek(1)
		if errors.Is(err, io.EOF) {
			return dump.Header, nil
		}
		if err == nil {
			dump, err = newDumpReader(dump.source)
		}
		for err == nil && !dump.isFinished {
			err = r.Amend(dump.applyDeltaBatch)
		}
		if err != nil {
			return nil, fmt.Errorf("apply delta: %w", err)
		}
	}
}

func (r *DumpReader) applyDeltaBatch(transaction kv.Transaction) error {
	for byteCount := 0; byteCount < deltaBatchBytes && r.Next(); byteCount += len(r.record) {
		if len(r.value) == 0 {
			transaction.Delete(r.key)
		} else {
			transaction.Set(r.key, r.value[1:])
		}
	}
	return r.err
}
