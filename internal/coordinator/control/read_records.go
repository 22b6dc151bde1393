package control

import (
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/replication/kv"
)

// ReadRecords decodes the first limit records whose key is prefix followed by at least start.
func ReadRecords[Record proto.Message](store kv.Reader, prefix, start []byte, limit int) ([]Record, error) {
	iterator, err := store.NewIterator(slices.Concat(prefix, start), kv.PrefixEnd(prefix))
	if err != nil {
		return nil, err
	}
	var records []Record
	for isValid := iterator.First(); isValid && len(records) < limit; isValid = iterator.Next() {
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
