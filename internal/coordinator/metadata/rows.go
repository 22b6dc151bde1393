package metadata

import (
	"bytes"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/replication/kv"
)

// rowPointer constrains a type parameter to a pointer to the generated message Row.
type rowPointer[Row any] interface {
	*Row
	proto.Message
}

// readRow returns the row with key, or nil if there is none.
func readRow[Row any, Pointer rowPointer[Row]](store kv.Reader, key []byte) (*Row, error) {
	value, found, err := store.Get(key)
	if err != nil || !found {
		return nil, err
	}
	return decodeRow[Row, Pointer](key, value)
}

func decodeRow[Row any, Pointer rowPointer[Row]](key, value []byte) (*Row, error) {
	row := new(Row)
	if err := proto.Unmarshal(value, Pointer(row)); err != nil {
		return nil, fmt.Errorf("decode row %x: %w", key, err)
	}
	return row, nil
}

// writeRow stores row in an encoding that is equal on every replica.
func writeRow(store kv.Transaction, key []byte, row proto.Message) error {
	value, err := proto.MarshalOptions{Deterministic: true}.Marshal(row)
	if err != nil {
		return fmt.Errorf("encode row %x: %w", key, err)
	}
	store.Set(key, value)
	return nil
}

type rawRow struct{ key, value []byte }

// readRange copies the first limit rows with lower <= key < upper, so that the
// caller may modify the store while it processes them.
func readRange(store kv.Reader, lower, upper []byte, limit int) (rows []rawRow, hasMore bool, err error) {
	if bytes.Compare(lower, upper) >= 0 {
		return nil, false, nil
	}
	iterator, err := store.NewIterator(lower, upper)
	if err != nil {
		return nil, false, err
	}
	valid := iterator.First()
	for ; valid && len(rows) < limit; valid = iterator.Next() {
		rows = append(rows, rawRow{bytes.Clone(iterator.Key()), bytes.Clone(iterator.Value())})
	}
	return rows, valid, iterator.Close()
}

func readPrefix(store kv.Reader, prefix []byte, limit int) (rows []rawRow, hasMore bool, err error) {
	return readRange(store, prefix, kv.PrefixEnd(prefix), limit)
}
