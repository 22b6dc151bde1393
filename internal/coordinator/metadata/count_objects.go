package metadata

import (
	"context"
	"errors"

	"github.com/nimbara/nimbara/internal/base/processlimit"
	"github.com/nimbara/nimbara/internal/replication/kv"
)

// CountObjects visits the key of every object, at the priority of yielder.
func CountObjects(ctx context.Context, store kv.Reader, yielder *processlimit.Yielder) (objectCount uint64, err error) {
	iterator, err := store.NewIterator([]byte{tableObject}, []byte{tableObject + 1})
	if err != nil {
		return 0, err
	}
	for isValid := iterator.First(); isValid && err == nil; isValid = iterator.Next() {
		objectCount++
		err = yielder.CountRow(ctx)
	}
	return objectCount, errors.Join(err, iterator.Close())
}
