// Package masterkey derives the subkeys of the master key that a cluster's
// coordinators share.
package masterkey

import (
	"crypto/hkdf"
	"crypto/sha256"
	"fmt"
)

// Purpose is the HKDF label of a subkey. Changing a value invalidates everything that
// was signed or encrypted with that subkey.
type Purpose string

// The purposes of all subkeys. No two may be equal.
const (
	AccessKeySecrets   Purpose = "nimbara access key secrets v1"
	AddressNotices     Purpose = "nimbara address notices v1"
	OrderRootKey       Purpose = "nimbara order root key v1"
	RejoinTickets      Purpose = "nimbara rejoin tickets v1"
	SegmentKeyWrapping Purpose = "nimbara segment key wrapping v1"
	Tickets            Purpose = "nimbara tickets v1"
	WebhookSecrets     Purpose = "nimbara webhook secrets v1"
	fingerprint        Purpose = "nimbara master key fingerprint v1"
)

// DeriveSubkey returns the HKDF-SHA256 subkey of masterKey for purpose.
func DeriveSubkey(masterKey [32]byte, purpose Purpose) [32]byte {
	subkey, err := hkdf.Key(sha256.New, masterKey[:], nil, string(purpose), sha256.Size)
	if err != nil {
		panic(fmt.Sprintf("derive the subkey for %q: %v", purpose, err))
	}
	return [32]byte(subkey)
}
