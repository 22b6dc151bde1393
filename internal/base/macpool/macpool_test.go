package macpool

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"testing"
)

func TestReusedStateGivesTheStandardMAC(t *testing.T) {
	key := [sha256.Size]byte{1, 2, 3}
	pool := New(key)
	for _, size := range []int{200, 0, 64, 1} {
		message := bytes.Repeat([]byte{byte(size)}, size)
		reference := hmac.New(sha256.New, key[:])
		reference.Write(message)
		actual := pool.ComputeMAC(func(buffer []byte) []byte { return append(buffer, message...) })
		if expected := reference.Sum(nil); !bytes.Equal(actual[:], expected) {
			t.Errorf("MAC of %d bytes is %x, expected %x", size, actual, expected)
		}
	}
}
