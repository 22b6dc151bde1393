package segment

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"

	"github.com/nimbara/nimbara/internal/auth/masterkey"
	"github.com/nimbara/nimbara/internal/model/ids"
)

const (
	// KeySize is the size of a Key in bytes.
	KeySize = 32
	// WrappedKeySize is the size of a WrappedKey in bytes.
	WrappedKeySize = KeySize + tagSize

	tagSize   = 16
	nonceSize = 12

	// wrapNonceOffset selects the last 12 bytes of the segment ID as the nonce:
	// 32 bits of its time and its 64 random bits.
	wrapNonceOffset = len(ids.SegmentID{}) - nonceSize
)

// ErrAuthentication is returned when a stripe or a wrapped key fails AES-GCM
// authentication.
var ErrAuthentication = errors.New("decryption failed authentication")

type (
	// Key is the AES-256 key of one segment. It must encrypt only one plaintext,
	// because the nonces are the stripe indexes.
	Key [KeySize]byte
	// WrappedKey is a Key encrypted under the cluster's master key.
	WrappedKey [WrappedKeySize]byte
)

// NewKey returns a random key.
func NewKey() (key Key) {
	_, _ = rand.Read(key[:]) // crypto/rand.Read never returns an error.
	return key
}

// String hides the key from formatted output.
func (Key) String() string { return "[redacted]" }

// LogValue hides the key from logs.
func (key Key) LogValue() slog.Value { return slog.StringValue(key.String()) }

// KeyWrapper encrypts segment keys for storage. It is safe for concurrent use.
type KeyWrapper struct {
	aead cipher.AEAD
}

// NewKeyWrapper derives the wrapping subkey from the cluster's master key.
func NewKeyWrapper(masterKey [32]byte) *KeyWrapper {
	subkey := masterkey.DeriveSubkey(masterKey, masterkey.SegmentKeyWrapping)
	return &KeyWrapper{aead: newAEAD(Key(subkey))}
}

// Wrap encrypts key and binds it to segment id. The nonce is taken from id, so
// the coordinator must choose key, and wrap only that key for id.
func (wrapper *KeyWrapper) Wrap(id ids.SegmentID, key Key) (wrapped WrappedKey) {
	wrapper.aead.Seal(wrapped[:0], id[wrapNonceOffset:], key[:], id[:])
	return wrapped
}

// Unwrap reverses Wrap. It returns ErrAuthentication if wrapped is damaged or
// belongs to another segment or master key.
func (wrapper *KeyWrapper) Unwrap(id ids.SegmentID, wrapped WrappedKey) (key Key, err error) {
	if _, err := wrapper.aead.Open(key[:0], id[wrapNonceOffset:], wrapped[:], id[:]); err != nil {
		return Key{}, fmt.Errorf("unwrap the key of segment %s: %w", id, ErrAuthentication)
	}
	return key, nil
}

func newAEAD(key Key) cipher.AEAD {
	block, err := aes.NewCipher(key[:])
	if err != nil {
		panic(fmt.Sprintf("segment: create AES with a key of %d bytes: %v", KeySize, err))
	}
	aead, err := cipher.NewGCM(block)
	if err != nil {
		panic(fmt.Sprintf("segment: create AES-GCM: %v", err))
	}
	return aead
}

func makeStripeNonce(stripeIndex int) []byte {
	nonce := make([]byte, nonceSize)
	binary.BigEndian.PutUint32(nonce[nonceSize-4:], uint32(stripeIndex))
	return nonce
}
