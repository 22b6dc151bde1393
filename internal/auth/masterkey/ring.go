package masterkey

import (
	"crypto/rand"
	"fmt"
	"strings"

	"github.com/nimbara/nimbara/internal/model/ids"
)

// Keys has the master keys of a cluster, indexed by generation. It is not empty.
type Keys [][32]byte

// ParseKeys decodes one key from each line of text. Its error does not contain text.
func ParseKeys(text string) (Keys, error) {
	lines := strings.Split(strings.TrimSpace(text), "\n")
	if len(lines) > int(ids.MaxSecretsGeneration)+1 {
		return nil, fmt.Errorf("there are %d master keys, expected at most %d", len(lines), ids.MaxSecretsGeneration+1)
	}
	keys := make(Keys, len(lines))
	for generation, line := range lines {
		var err error
		if keys[generation], err = ParseKey(line); err != nil {
			return nil, fmt.Errorf("generation %d: %w", generation, err)
		}
	}
	return keys, nil
}

// GetNewestGeneration returns the generation of the last key.
func (keys Keys) GetNewestGeneration() ids.SecretsGeneration {
	return ids.SecretsGeneration(len(keys) - 1)
}

// ListFingerprints returns GetFingerprint of each key.
func (keys Keys) ListFingerprints() [][]byte {
	fingerprints := make([][]byte, len(keys))
	for generation, key := range keys {
		fingerprints[generation] = GetFingerprint(key)
	}
	return fingerprints
}

// Usage selects among the keys of a Ring. Invariant: Oldest <= Active, and the ring has the key of Active.
type Usage struct {
	// Active is the generation of everything that is wrapped or signed now.
	Active ids.SecretsGeneration
	// Oldest is the lowest generation whose tickets are accepted.
	Oldest ids.SecretsGeneration
}

// Ring is the master keys of a coordinator. It is safe for concurrent use.
type Ring struct {
	keys     Keys
	getUsage func() Usage
	// unknownKey is random. It replaces a generation that keys lacks, so no MAC matches.
	unknownKey [32]byte
}

// NewRing returns a ring that calls getUsage, concurrently, for each GetUsage.
func NewRing(keys Keys, getUsage func() Usage) *Ring {
	ring := &Ring{keys: keys, getUsage: getUsage}
	_, _ = rand.Read(ring.unknownKey[:]) // crypto/rand.Read never returns an error.
	return ring
}

// NewFixedRing returns a ring whose last key is active, and whose tickets of all generations are accepted.
func NewFixedRing(keys ...[32]byte) *Ring {
	return NewRing(keys, func() Usage { return Usage{Active: Keys(keys).GetNewestGeneration()} })
}

// GetUsage returns the generations that are in use now.
func (ring *Ring) GetUsage() Usage { return ring.getUsage() }

// GetNewestGeneration may exceed Usage.Active, before an activation has reached this coordinator.
func (ring *Ring) GetNewestGeneration() ids.SecretsGeneration { return ring.keys.GetNewestGeneration() }

// GetKey returns the key of generation, or a random one if the ring lacks it.
func (ring *Ring) GetKey(generation ids.SecretsGeneration) [32]byte {
	if generation > ring.GetNewestGeneration() {
		return ring.unknownKey
	}
	return ring.keys[generation]
}

// Derived caches a value for each key of a Ring.
type Derived[Value any] struct {
	*Ring
	// values ends with that of unknownKey.
	values []Value
}

// Derive calls deriveValue for each key of ring.
func Derive[Value any](ring *Ring, deriveValue func(masterKey [32]byte) Value) Derived[Value] {
	derived := Derived[Value]{Ring: ring}
	for generation := range ring.GetNewestGeneration() + 2 {
		derived.values = append(derived.values, deriveValue(ring.GetKey(generation)))
	}
	return derived
}

// GetValue returns the value for GetKey(generation).
func (derived Derived[Value]) GetValue(generation ids.SecretsGeneration) Value {
	return derived.values[min(int(generation), len(derived.values)-1)]
}

// GetActiveValue returns the value for Usage.Active.
func (derived Derived[Value]) GetActiveValue() Value {
	return derived.GetValue(derived.GetUsage().Active)
}

// DeriveSubkeys returns DeriveSubkey of each key of ring.
func DeriveSubkeys(ring *Ring, purpose Purpose) Derived[[32]byte] {
	return Derive(ring, func(masterKey [32]byte) [32]byte { return DeriveSubkey(masterKey, purpose) })
}
