package kv

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
)

// ErrMalformedChange reports bytes that AppendChange did not produce.
var ErrMalformedChange = errors.New("a changed row is malformed")

// Change is one write to a store.
type Change struct {
	Key, Value []byte
	// IsDeletion implies an empty Value.
	IsDeletion bool
}

// AppendChange appends the key's length, the value's length plus 1 or else 0 for a deletion, the key and the
// value. The lengths are unsigned varints.
func AppendChange(buffer []byte, change Change) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(change.Key)))
	if change.IsDeletion {
		return append(append(buffer, 0), change.Key...)
	}
	buffer = binary.AppendUvarint(buffer, uint64(len(change.Value))+1)
	return append(append(buffer, change.Key...), change.Value...)
}

// ParseChange decodes the first change in encoded. The results share its memory.
func ParseChange(encoded []byte) (change Change, remainder []byte, err error) {
	keySize, keyFieldSize := binary.Uvarint(encoded)
	if keyFieldSize <= 0 {
		return Change{}, nil, ErrMalformedChange
	}
	valueField, valueFieldSize := binary.Uvarint(encoded[keyFieldSize:])
	if valueFieldSize <= 0 {
		return Change{}, nil, ErrMalformedChange
	}
	encoded = encoded[keyFieldSize+valueFieldSize:]
	valueSize := max(valueField, 1) - 1
	if keySize > uint64(len(encoded)) || valueSize > uint64(len(encoded))-keySize {
		return Change{}, nil, ErrMalformedChange
	}
	end := keySize + valueSize
	return Change{Key: encoded[:keySize], Value: encoded[keySize:end], IsDeletion: valueField == 0}, encoded[end:], nil
}

// CompactChanges returns the last change of each key in encoded, a valid sequence from AppendChange, in the order of the keys.
func CompactChanges(encoded []byte) []byte {
	type encodedChange struct{ key, encoded []byte }
	var changes []encodedChange
	for len(encoded) > 0 {
		change, remainder, err := ParseChange(encoded)
		if err != nil {
			panic(fmt.Sprintf("the last %d bytes of a sequence of changes: %v", len(encoded), err))
		}
		changes = append(changes, encodedChange{change.Key, encoded[:len(encoded)-len(remainder)]})
		encoded = remainder
	}
	slices.SortStableFunc(changes, func(left, right encodedChange) int { return bytes.Compare(left.key, right.key) })
	var kept [][]byte
	for index, change := range changes {
		if index == len(changes)-1 || !bytes.Equal(change.key, changes[index+1].key) {
			kept = append(kept, change.encoded)
		}
	}
	return slices.Concat(kept...)
}
