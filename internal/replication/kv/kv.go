// Package kv defines the ordered key-value store that holds the state of one
// replicated state machine.
package kv

// Reader is a consistent view of a store.
type Reader interface {
	// Get returns a copy of the value of key, which the caller owns.
	Get(key []byte) (value []byte, found bool, err error)
	// NewIterator returns an unpositioned iterator over lower <= key < upper.
	// A nil bound is unbounded.
	NewIterator(lower, upper []byte) (Iterator, error)
}

// Iterator visits keys in ascending order. The slices from Key and Value are
// valid until the next positioning call.
type Iterator interface {
	First() bool
	SeekGE(key []byte) bool
	Next() bool
	Key() []byte
	Value() []byte
	// Close releases the iterator and returns the error, if any, that ended the
	// iteration early. An iteration is complete only if Close returns nil.
	Close() error
}

// Transaction is a store under modification. Reads observe its own writes, but
// an iterator may or may not observe writes made after its creation. Set
// and Delete copy their arguments.
type Transaction interface {
	Reader
	Set(key, value []byte)
	Delete(key []byte)
}

// SetWithoutBackup is Set for a value that a restore does not need. A continuous backup may keep any earlier value of key
// since its last Set, or after a Delete none.
func SetWithoutBackup(transaction Transaction, key, value []byte) {
	if recording, isRecorded := transaction.(interface{ GetUnrecorded() Transaction }); isRecorded {
		transaction = recording.GetUnrecorded()
	}
	transaction.Set(key, value)
}

// PrefixEnd returns the smallest key above every key that starts with prefix, or
// nil if there is none.
func PrefixEnd(prefix []byte) []byte {
	for index := len(prefix) - 1; index >= 0; index-- {
		if prefix[index] != 0xff {
			end := append([]byte(nil), prefix[:index+1]...)
			end[index]++
			return end
		}
	}
	return nil
}

// ScanPrefix calls visit for each key that starts with prefix, in ascending
// order, and stops at the first error. key and value are valid during the call.
func ScanPrefix(reader Reader, prefix []byte, visit func(key, value []byte) error) error {
	return ScanRange(reader, prefix, PrefixEnd(prefix), visit)
}

// ScanRange is ScanPrefix for lower <= key < upper.
func ScanRange(reader Reader, lower, upper []byte, visit func(key, value []byte) error) error {
	iterator, err := reader.NewIterator(lower, upper)
	if err != nil {
		return err
	}
	for valid := iterator.First(); valid; valid = iterator.Next() {
		if err := visit(iterator.Key(), iterator.Value()); err != nil {
			_ = iterator.Close() // The error from visit takes precedence.
			return err
		}
	}
	return iterator.Close()
}
