package segment

import (
	"fmt"

	"github.com/nimbara/nimbara/internal/auth/masterkey"
	"github.com/nimbara/nimbara/internal/model/ids"
)

// StoredKey is a WrappedKey, followed by the generation of its master key unless that is 0.
type StoredKey []byte

// NewStoredKey returns the stored form of wrapped, which is under the master key of generation.
func NewStoredKey(wrapped WrappedKey, generation ids.SecretsGeneration) StoredKey {
	stored := append(make(StoredKey, 0, WrappedKeySize+1), wrapped[:]...)
	if generation == 0 {
		return stored
	}
	return append(stored, byte(generation))
}

// GetGeneration returns 0 for a malformed key.
func (stored StoredKey) GetGeneration() ids.SecretsGeneration {
	if len(stored) != WrappedKeySize+1 {
		return 0
	}
	return ids.SecretsGeneration(stored[WrappedKeySize])
}

// KeyWrappers has a KeyWrapper for each master key. It is safe for concurrent use.
type KeyWrappers struct{ masterkey.Derived[*KeyWrapper] }

// NewKeyWrappers returns the wrappers of ring.
func NewKeyWrappers(ring *masterkey.Ring) KeyWrappers {
	return KeyWrappers{masterkey.Derive(ring, NewKeyWrapper)}
}

// Unwrap is KeyWrapper.Unwrap with the master key that stored names, whether or not that is still active.
func (wrappers KeyWrappers) Unwrap(id ids.SegmentID, stored StoredKey) (Key, error) {
	if len(stored) != WrappedKeySize && len(stored) != WrappedKeySize+1 {
		return Key{}, fmt.Errorf("segment %s has a wrapped key of %d bytes, expected %d or %d",
			id, len(stored), WrappedKeySize, WrappedKeySize+1)
	}
	return wrappers.GetValue(stored.GetGeneration()).Unwrap(id, WrappedKey(stored))
}

// Rewrap returns the key of stored under the master key of generation, or stored itself if that is no newer.
// generation must not exceed a value of Usage.Active.
func (wrappers KeyWrappers) Rewrap(
	id ids.SegmentID, stored StoredKey, generation ids.SecretsGeneration,
) (StoredKey, error) {
	if stored.GetGeneration() >= generation {
		return stored, nil
	}
	key, err := wrappers.Unwrap(id, stored)
	if err != nil {
		return nil, err
	}
	return NewStoredKey(wrappers.GetValue(generation).Wrap(id, key), generation), nil
}
