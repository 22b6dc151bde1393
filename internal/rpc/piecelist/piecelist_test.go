package piecelist

import (
	"bytes"
	"slices"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/ids"
)

func TestPageHasAllPiecesOfTheLowestSegments(t *testing.T) {
	expectedNumbers := []ids.PieceNumber{0, 9, ids.TotalPieces - 1}
	var pieces []ids.PieceID
	for _, number := range expectedNumbers {
		for index := PageLength + 5; index >= 0; index-- {
			pieces = append(
				pieces, ids.PieceID{Segment: ids.SegmentID{2: byte(index >> 8), 3: byte(index)}, Number: number},
			)
		}
	}
	entries, err := ParsePage(EncodePage(pieces), ids.SegmentID{})
	testcheck.RequireNoError(t, err)
	if len(entries) != PageLength {
		t.Fatalf("the page has %d entries, expected %d", len(entries), PageLength)
	}
	for index, entry := range entries {
		expectedID := ids.SegmentID{2: byte(index >> 8), 3: byte(index)}
		if entry.Segment != expectedID || !slices.Equal(entry.ListNumbers(), expectedNumbers) {
			t.Fatalf("entry %d is %s %v, expected %s %v",
				index, entry.Segment, entry.ListNumbers(), expectedID, expectedNumbers)
		}
	}
}

func FuzzParsePage(f *testing.F) {
	firstSegment := ids.SegmentID{3: 5}
	valid := EncodePage([]ids.PieceID{{Segment: firstSegment, Number: 3}, {Segment: ids.SegmentID{3: 6}}})
	f.Add(valid)
	f.Add(valid[1:])
	f.Add(bytes.Repeat(valid[:entrySize], 2))
	f.Add(EncodePage([]ids.PieceID{{}}))
	f.Fuzz(func(t *testing.T, page []byte) {
		entries, _ := ParsePage(page, firstSegment)
		for index, entry := range entries {
			isAscending := index == 0 || CompareSegments(entries[index-1].Segment, entry.Segment) < 0
			if !isAscending || CompareSegments(entry.Segment, firstSegment) < 0 {
				t.Fatalf("entries are %v, expected ascending IDs from %s", entries, firstSegment)
			}
		}
	})
}
