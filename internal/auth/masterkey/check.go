package masterkey

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"strings"
)

// ErrWrongKey reports a well-formed master key that is not the cluster's.
var ErrWrongKey = errors.New("the master key is not that of this cluster")

// ParseKey decodes a master key from hexadecimal text. Its error does not contain text.
func ParseKey(text string) (masterKey [32]byte, err error) {
	decoded, err := hex.DecodeString(strings.TrimSpace(text))
	if err != nil || len(decoded) != len(masterKey) {
		return masterKey, errors.New("the master key is damaged, expected 64 hexadecimal digits")
	}
	return [32]byte(decoded), nil
}

// GetFingerprint returns a value that identifies masterKey, and may be published.
func GetFingerprint(masterKey [32]byte) []byte {
	subkey := DeriveSubkey(masterKey, fingerprint)
	return subkey[:]
}

// CheckMajority returns ErrWrongKey if over half of fingerprints are those of one other key.
// An empty element stands for a coordinator whose key is unknown.
func CheckMajority(masterKey [32]byte, fingerprints [][]byte) error {
	local := GetFingerprint(masterKey)
	counts := map[string]int{}
	for _, remote := range fingerprints {
		if len(remote) == 0 || bytes.Equal(remote, local) {
			continue
		}
		counts[string(remote)]++
		if 2*counts[string(remote)] > len(fingerprints) {
			return fmt.Errorf("%w: most of the %d coordinators have another", ErrWrongKey, len(fingerprints))
		}
	}
	return nil
}
