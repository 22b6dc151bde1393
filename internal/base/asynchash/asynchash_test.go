package asynchash

import (
	"bytes"
	"crypto/sha256"
	"math/rand/v2"
	"sync"
	"testing"
)

func TestDigestIsIndependentOfWriteSizesAndContention(t *testing.T) {
	var writers sync.WaitGroup
	for seed := range 2 * maxChunkCount / maxQueueLength {
		writers.Go(func() {
			source := rand.NewChaCha8([32]byte{byte(seed)})
			writer := NewWriter(sha256.New())
			expected := sha256.New()
			buffer := make([]byte, maxChunkSize+maxChunkSize/16)
			for range 100 {
				data := buffer[:rand.New(source).IntN(len(buffer)+1)]
				_, _ = source.Read(data)
				expected.Write(data)
				if count, err := writer.Write(data); count != len(data) || err != nil {
					t.Errorf("Write of %d bytes returned %d and %v", len(data), count, err)
				}
			}
			if actual := writer.GetDigest(); !bytes.Equal(actual, expected.Sum(nil)) {
				t.Errorf("digest with seed %d is %x, expected %x", seed, actual, expected.Sum(nil))
			}
		})
	}
	writers.Wait()
	if len(chunkSlots) != 0 {
		t.Errorf("%d chunk slots are held, expected 0", len(chunkSlots))
	}
}
