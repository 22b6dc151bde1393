package segment

import (
	"bytes"
	"crypto/subtle"

	"github.com/nimbara/nimbara/internal/base/bufferpool"
	"github.com/nimbara/nimbara/internal/coding/erasure"
	"github.com/nimbara/nimbara/internal/model/ids"
)

// checksumSize is the shortest length at which erasure.Encode has its full speed.
const checksumSize = 64

// isCodeword detects shares that were damaged during or after their encoding, as by faulty memory. Their hashes
// would verify, but repair could not rebuild the segment. The code is linear, so the XOR of a codeword's byte columns
// is a codeword too. Only equal errors in several columns of one share can cancel.
func isCodeword(shares *[ids.TotalPieces][]byte) bool {
	const checksumsSize = ids.TotalPieces * checksumSize
	buffer := bufferpool.Get(2*checksumsSize + len(shares[0]))
	defer buffer.Release()
	scratch := buffer.Bytes
	actual := takePrefix(&scratch, checksumsSize)
	expected := takePrefix(&scratch, checksumsSize)
	clear(actual)
	var expectedChecksums [ids.TotalPieces][]byte
	for number, share := range shares {
		copy(actual[number*checksumSize:], foldShare(share, scratch))
		expectedChecksums[number] = expected[number*checksumSize:][:checksumSize]
	}
	copy(expected, actual[:ids.RequiredPieces*checksumSize])
	erasure.Encode(&expectedChecksums)
	return bytes.Equal(actual, expected)
}

// foldShare XORs the halves of share, in scratch, until at most checksumSize bytes remain.
func foldShare(share, scratch []byte) []byte {
	for len(share) > checksumSize {
		foldedLength := (len(share) + 1) / 2
		scratch[foldedLength-1] = share[foldedLength-1] // With an odd length, this byte has no counterpart.
		subtle.XORBytes(scratch, share[:foldedLength], share[foldedLength:])
		share = scratch[:foldedLength]
	}
	return share
}
