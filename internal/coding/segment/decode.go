package segment

import (
	"errors"
	"fmt"
	"slices"

	"github.com/nimbara/nimbara/internal/base/bufferpool"
	"github.com/nimbara/nimbara/internal/coding/erasure"
	"github.com/nimbara/nimbara/internal/coding/merkle"
	"github.com/nimbara/nimbara/internal/model/ids"
)

// ErrTooFewPieces is returned when fewer than ids.RequiredPieces pieces are given.
var ErrTooFewPieces = errors.New("too few pieces")

// Ranges holds the same stripe range of several pieces, indexed by piece number.
// An absent piece is nil.
type Ranges [ids.TotalPieces][]byte

// Decode appends the plaintext of stripes to plaintext. ranges must hold at
// least 29 pieces that passed merkle.VerifyRange. ErrAuthentication then means
// that the key is wrong or that the uploader's encoding was inconsistent. On
// error, plaintext is returned with its original length.
func Decode(
	plaintext []byte, key Key, id ids.SegmentID, layout Layout, stripes merkle.StripeRange, ranges *Ranges,
) ([]byte, error) {
	if err := layout.ValidateRange(stripes); err != nil {
		return plaintext, err
	}
	rangeOffset, rangeLength := layout.GetByteRange(stripes)
	sources, err := selectSources(ranges, rangeLength)
	if err != nil {
		return plaintext, fmt.Errorf("decode segment %s: %w", id, err)
	}
	missing := make([]ids.PieceNumber, 0, ids.RequiredPieces)
	for number := range ids.PieceNumber(ids.RequiredPieces) {
		if ranges[number] == nil {
			missing = append(missing, number)
		}
	}
	var interpolator erasure.Interpolator
	interpolator.Reset(&sources, missing)

	ciphertext := bufferpool.Get(ids.RequiredPieces * min(rangeLength, ShareSize))
	defer ciphertext.Release()
	aead := newAEAD(key)
	_, totalLength := layout.GetPlaintextRange(stripes)
	extended := slices.Grow(plaintext, totalLength)
	for stripeIndex := stripes.First; stripeIndex < stripes.GetEnd(); stripeIndex++ {
		stripe := merkle.StripeRange{First: stripeIndex, Count: 1}
		shareOffset, shareLength := layout.GetByteRange(stripe)
		var inputs erasure.Inputs
		for index, number := range sources {
			inputs[index] = ranges[number][shareOffset-rangeOffset:][:shareLength]
			if number < ids.RequiredPieces {
				copy(ciphertext.Bytes[int(number)*shareLength:], inputs[index])
			}
		}
		var outputs [ids.RequiredPieces][]byte
		for index, number := range missing {
			outputs[index] = ciphertext.Bytes[int(number)*shareLength:][:shareLength]
		}
		interpolator.Interpolate(&inputs, outputs[:len(missing)])

		_, plaintextLength := layout.GetPlaintextRange(stripe)
		extended, err = aead.Open(
			extended, makeStripeNonce(stripeIndex), ciphertext.Bytes[:plaintextLength+tagSize], id[:],
		)
		if err != nil {
			return plaintext, fmt.Errorf("decode stripe %d of segment %s: %w", stripeIndex, id, ErrAuthentication)
		}
	}
	return extended, nil
}

// selectSources returns the 29 lowest piece numbers in ranges, which include
// every data piece that is present.
func selectSources(ranges *Ranges, expectedLength int) (sources erasure.Sources, err error) {
	sourceCount := 0
	for number, data := range ranges {
		if data == nil {
			continue
		}
		if len(data) != expectedLength {
			return sources, fmt.Errorf("range of piece %d has %d bytes, expected %d: %w",
				number, len(data), expectedLength, merkle.ErrInvalidGeometry)
		}
		sources[sourceCount] = ids.PieceNumber(number)
		sourceCount++
		if sourceCount == ids.RequiredPieces {
			return sources, nil
		}
	}
	return sources, fmt.Errorf("%d pieces are present, expected %d: %w",
		sourceCount, ids.RequiredPieces, ErrTooFewPieces)
}
