package sha256batch

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

func newMessages(random *rand.ChaCha8, count, prefixSize, bodySize int) (prefixes []byte, bodies [][]byte) {
	prefixes = make([]byte, count*prefixSize)
	_, _ = random.Read(prefixes)
	for range count {
		body := make([]byte, bodySize)
		_, _ = random.Read(body)
		bodies = append(bodies, body)
	}
	return prefixes, bodies
}

func checkDigests(t *testing.T, prefixes []byte, bodies [][]byte) {
	t.Helper()
	prefixSize, expected := len(prefixes)/len(bodies), []byte("existing")
	for index, body := range bodies {
		digest := sha256.Sum256(slices.Concat(prefixes[index*prefixSize:][:prefixSize], body))
		expected = append(expected, digest[:]...)
	}
	if actual := AppendDigests([]byte("existing"), prefixes, bodies); !bytes.Equal(actual, expected) {
		t.Fatalf("digests of %d messages of %d+%d bytes are %x, expected %x",
			len(bodies), prefixSize, len(bodies[0]), actual, expected)
	}
}

func TestDigestsEqualThoseOfTheStandardLibrary(t *testing.T) {
	t.Logf("vector kernel: %t", hasKernel)
	checkMessageSizes(t)
}

func checkMessageSizes(t *testing.T) {
	t.Helper()
	random := rand.NewChaCha8([32]byte{})
	for _, count := range []int{1, MinLaneCount - 1, MinLaneCount, LaneCount - 1, LaneCount} {
		for _, prefixSize := range []int{0, 1, 6, blockSize - 1, blockSize} {
			for bodySize := range 4*blockSize + 2 {
				prefixes, bodies := newMessages(random, count, prefixSize, bodySize)
				checkDigests(t, prefixes, bodies)
			}
		}
	}
	prefixes, bodies := newMessages(random, LaneCount, 6, 4096)
	checkDigests(t, prefixes, bodies)
	bodies[LaneCount-1] = bodies[LaneCount-1][:100]
	checkDigests(t, prefixes, bodies)
}

func BenchmarkAppendDigests(b *testing.B) {
	for _, bodySize := range []int{64, 1088, 4096} {
		for _, count := range []int{MinLaneCount - 1, LaneCount} {
			b.Run(fmt.Sprintf("%dx%d", count, bodySize), func(b *testing.B) {
				prefixes, bodies := newMessages(rand.NewChaCha8([32]byte{}), count, 6, bodySize)
				digests := make([]byte, 0, count*sha256.Size)
				b.SetBytes(int64(count * bodySize))
				b.ReportAllocs()
				for b.Loop() {
					AppendDigests(digests, prefixes, bodies)
				}
			})
		}
	}
}
