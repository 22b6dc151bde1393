package merkle

import (
	"bytes"
	"testing"

	"github.com/nimbara/nimbara/internal/model/ids"
)

// FuzzVerifyPiece covers what a node does with the fields of a put.
func FuzzVerifyPiece(f *testing.F) {
	segment := newTestSegment(Geometry{PieceLength: 85, ShareSize: 8})
	wholePiece := StripeRange{0, segment.geometry.GetStripeCount()}
	data, path := segment.readRange(f, 7, wholePiece)
	f.Add(uint32(8), uint8(7), data, path)
	f.Add(uint32(0), uint8(200), data, path[1:])
	f.Fuzz(func(t *testing.T, shareSize uint32, number uint8, data, path []byte) {
		geometry := Geometry{PieceLength: len(data), ShareSize: int(shareSize)}
		if _, err := VerifyPiece(nil, segment.root, geometry, ids.PieceNumber(number), data, path); err != nil {
			return
		}
		expectedData, expectedPath := segment.readRange(t, ids.PieceNumber(number), wholePiece)
		if geometry != segment.geometry || !bytes.Equal(data, expectedData) || !bytes.Equal(path, expectedPath) {
			t.Fatalf("VerifyPiece accepted different content for piece %d with geometry %+v", number, geometry)
		}
	})
}
