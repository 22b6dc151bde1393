package fleet

import (
	"crypto/sha256"
	"encoding/binary"
)

// OwnerID is equal for the nodes of one person or organization.
type OwnerID uint64

// NoOwner is the OwnerID of a node without a recorded owner. Placement treats such nodes
// as independent of each other.
const NoOwner OwnerID = 0

// GetOwnerID returns the ID of the owner name, or NoOwner if name is empty. The result is
// part of the stored format.
func GetOwnerID(name string) OwnerID {
	if name == "" {
		return NoOwner
	}
	digest := sha256.Sum256([]byte(name))
	return OwnerID(binary.BigEndian.Uint64(digest[:]) | 1)
}
