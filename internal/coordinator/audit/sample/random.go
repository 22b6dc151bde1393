package sample

import (
	cryptorand "crypto/rand"
	"math/rand/v2"
)

// NewSecureRandom returns a generator whose output a node cannot predict. It is not
// safe for concurrent use.
func NewSecureRandom() *rand.Rand {
	var seed [32]byte
	_, _ = cryptorand.Read(seed[:]) // crypto/rand.Read never returns an error.
	return rand.New(rand.NewChaCha8(seed))
}
