package control

import (
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/replication/kv"
)

// maxPageSize is the number of bytes after which ReadRecords adds no record.
const maxPageSize = 2 << 20

// ReadRecords decodes the first records whose key is prefix followed by at least start, up to
// limit and maxPageSize.
func ReadRecords[Record proto.Message](store kv.Reader, prefix, start []byte, limit int) ([]Record, error) {
	iterator, err := store.NewIterator(slices.Concat(prefix, start), kv.PrefixEnd(prefix))
	if err != nil {
		return nil, err
	}
	var records []Record
	size := 0
	for isValid := iterator.First(); isValid && len(records) < limit && size < maxPageSize; isValid = iterator.Next() {
		size += len(iterator.Value())
		var record Record
		record = record.ProtoReflect().New().Interface().(Record)
		if err := proto.Unmarshal(iterator.Value(), record); err != nil {
			err = fmt.Errorf("decode %T at key %q: %w", record, iterator.Key(), err)
			return nil, errors.Join(err, iterator.Close())
		}
		records = append(records, record)
	}
	return records, iterator.Close()
}
