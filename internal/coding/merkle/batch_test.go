package merkle

import (
	"math/rand/v2"
	"testing"

	"github.com/nimbara/nimbara/internal/model/ids"
)

// hashSharesOneByOne is the definition of the piece tree.
func hashSharesOneByOne(geometry Geometry, number ids.PieceNumber, data []byte, start, end int) ids.Hash {
	if end-start == 1 {
		offset, length := geometry.GetByteRange(StripeRange{First: start, Count: 1})
		return HashLeaf(number, start, data[offset:][:length])
	}
	middle := splitSubtree(start, end)
	return hashChildren(
		domainPieceNode,
		hashSharesOneByOne(geometry, number, data, start, middle),
		hashSharesOneByOne(geometry, number, data, middle, end),
	)
}

func TestBatchedHashesEqualTheDefinitionForEveryStripeCount(t *testing.T) {
	const shareSize, number = 128, 7
	data := make([]byte, MaxStripeCount*shareSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	for stripeCount := 1; stripeCount <= MaxStripeCount; stripeCount++ {
		for _, length := range []int{stripeCount * shareSize, stripeCount*shareSize - shareSize/2} {
			geometry := Geometry{PieceLength: length, ShareSize: shareSize}
			expected := bindPieceRoot(geometry, number, hashSharesOneByOne(geometry, number, data, 0, stripeCount))
			fromData := HashPiece(geometry, number, data[:length])
			fromLeaves := hashLeaves(geometry, number, AppendLeaves(nil, geometry, number, data[:length]))
			if fromData != expected || fromLeaves != expected {
				t.Fatalf("roots of %+v are %s and %s, expected %s", geometry, fromData, fromLeaves, expected)
			}
		}
	}
}
