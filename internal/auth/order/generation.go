package order

import (
	"fmt"

	"github.com/nimbara/nimbara/internal/auth/masterkey"
	"github.com/nimbara/nimbara/internal/model/clustertime"
)

// Generation selects a RootKey. It is the high byte of a key version, whose low byte
// counts the rotations of one node's key.
type Generation uint8

// GetGeneration returns the generation of keyVersion.
func GetGeneration(keyVersion uint16) Generation { return Generation(keyVersion >> 8) }

// WithGeneration returns the version in generation that corresponds to keyVersion.
func WithGeneration(keyVersion uint16, generation Generation) uint16 {
	return uint16(generation)<<8 | keyVersion&0xff
}

// DeriveRotatedRootKey returns the root key that a rotation created at createdAt, or the
// cluster's first one for 0. Unlike a generation, a time does not recur after a restore.
func DeriveRotatedRootKey(masterKey [32]byte, createdAt clustertime.Time) RootKey {
	if createdAt == 0 {
		return DeriveRootKey(masterKey)
	}
	purpose := masterkey.Purpose(fmt.Sprintf("%s at %d", masterkey.OrderRootKey, int64(createdAt)))
	return masterkey.DeriveSubkey(masterKey, purpose)
}
