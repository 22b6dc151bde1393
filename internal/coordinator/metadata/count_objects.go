package metadata

import "github.com/nimbara/nimbara/internal/replication/kv"

// CountObjects visits the key of every object.
func CountObjects(store kv.Reader) (objectCount uint64, err error) {
	iterator, err := store.NewIterator([]byte{tableObject}, []byte{tableObject + 1})
	if err != nil {
		return 0, err
	}
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		objectCount++
	}
	return objectCount, iterator.Close()
}
