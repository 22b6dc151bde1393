package sha256batch

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"math/rand/v2"
	"testing"
)

func TestHMACMatchesStandardLibrary(t *testing.T) {
	if !IsVectorized() {
		t.Skip("this processor has no vector kernel")
	}
	random := rand.NewChaCha8([32]byte{1})
	for messageSize := range MaxHMACMessageSize + 1 {
		var key [sha256.Size]byte
		var messages HMACMessages
		_, _ = random.Read(key[:])
		for lane := range messages {
			_, _ = random.Read(messages[lane][:])
		}
		macs := messages
		var mac HMAC
		mac.SetKey(&key)
		mac.ComputeMACs(&macs, messageSize)
		for lane := range messages {
			reference := hmac.New(sha256.New, key[:])
			reference.Write(messages[lane][:messageSize])
			if actual, expected := macs[lane][:sha256.Size], reference.Sum(nil); !bytes.Equal(actual, expected) {
				t.Fatalf("MAC of %d bytes in lane %d is %x, expected %x", messageSize, lane, actual, expected)
			}
		}
	}
}
