package piecerpc

import (
	"encoding/binary"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestTrackerStopsAtEachRecordBoundary(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var stream []byte
		var expectedEnds, actualEnds []int
		for _, bodySize := range rapid.SliceOf(rapid.IntRange(0, 300)).Draw(t, "bodySizes") {
			stream = binary.BigEndian.AppendUint16(append(stream, 23, 3, 3), uint16(bodySize))
			stream = append(stream, slices.Repeat([]byte{0xff}, bodySize)...)
			expectedEnds = append(expectedEnds, len(stream))
		}
		var tracker tlsRecordTracker
		for offset := 0; offset < len(stream); {
			readSize := rapid.IntRange(1, len(stream)-offset).Draw(t, "readSize")
			offset += tracker.addRecordBytes(stream[offset:][:readSize])
			if !tracker.hasIncompleteRecord() {
				actualEnds = append(actualEnds, offset)
			}
		}
		if !slices.Equal(actualEnds, expectedEnds) {
			t.Fatalf("records end at %v, expected %v", actualEnds, expectedEnds)
		}
	})
}
