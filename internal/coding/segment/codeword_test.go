package segment

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/nimbara/nimbara/internal/coding/erasure"
	"github.com/nimbara/nimbara/internal/model/ids"
)

func TestBitFlipDuringEncodingFailsTheUpload(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for number := range ids.TotalPieces {
		plaintext := make([]byte, 1+random.IntN(1<<(4+number%14)))
		_, err := encodeWith(Key{}, ids.SegmentID{}, plaintext, func(shares [ids.TotalPieces][]byte) {
			erasure.Encode(&shares)
			shares[number][random.IntN(len(shares[number]))] ^= 1 << random.IntN(8)
		})
		if !errors.Is(err, ErrInconsistentUpload) {
			t.Errorf("encoding %d bytes with a bit flip in piece %d returned %v, expected %v",
				len(plaintext), number, err, ErrInconsistentUpload)
		}
	}
}
