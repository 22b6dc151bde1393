package piecestore

import (
	"math/rand/v2"
	"slices"
	"testing"
	"unsafe"

	"pgregory.net/rapid"

	"github.com/nimbara/nimbara/internal/model/ids"
)

func TestIndexMatchesMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var index pieceIndex
	expected := map[ids.PieceID]entry{}
	for step := range 200_000 {
		id := newPieceID(0, random.IntN(2000))
		actual := index.findEntry(id)
		value, isPresent := expected[id]
		if (actual != nil) != isPresent || (isPresent && *actual != value) || index.count != len(expected) {
			t.Fatalf("step %d: index has %v and %d entries, expected %v and %d",
				step, actual, index.count, value, len(expected))
		}
		// Phases of growth and of removal exercise both directions of resizing.
		if isGrowing := step/20_000%2 == 0; isGrowing && random.IntN(4) > 0 {
			expected[id] = newEntry(id, location{offset: uint32(step)}, random.IntN(maxRecordSize), testDeadline)
			previous, replaced := index.setEntry(expected[id])
			if replaced != isPresent || (replaced && previous != value) {
				t.Fatalf("step %d: setEntry returned %v, %t, expected %v, %t",
					step, previous, replaced, value, isPresent)
			}
		} else if isPresent {
			delete(expected, id)
			index.removeEntry(id)
		}
	}
}

func TestIndexUsesAtMost64BytesPerPiece(t *testing.T) {
	const pieceCount, smallIndexLength = 100_000, 1000
	var index pieceIndex
	checkSize := func() {
		size := len(index.chunks)*int(unsafe.Sizeof(*index.chunks[0])) + 8*cap(index.chunks) + 4*cap(index.slots)
		if index.count > smallIndexLength && size > 64*index.count {
			t.Fatalf("index of %d pieces has %d bytes, expected at most 64 a piece", index.count, size)
		}
	}
	for serial := range pieceCount {
		index.setEntry(newEntry(newPieceID(0, serial), location{}, headerSize, 0))
		checkSize()
	}
	for serial := range pieceCount * 9 / 10 {
		index.removeEntry(newPieceID(0, serial))
		checkSize()
	}
}

func TestStagedEntriesGiveTheIndexOfSingleInsertions(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var staged, expected pieceIndex
		var replacements, expectedReplacements []entry
		for _, batch := range rapid.SliceOfN(rapid.SliceOfN(rapid.IntRange(0, 400), 0, 300), 1, 4).Draw(t, "batches") {
			for offset, serial := range batch {
				value := newEntry(newPieceID(0, serial), location{offset: uint32(offset)}, headerSize, 0)
				staged.stageEntry(value)
				if previous, isReplaced := expected.setEntry(value); isReplaced {
					expectedReplacements = append(expectedReplacements, previous, value)
				}
			}
			staged.insertStagedEntries(func(previous, value entry) { replacements = append(replacements, previous, value) })
		}
		if staged.count != expected.count || len(staged.chunks) != len(expected.chunks) || !slices.Equal(replacements, expectedReplacements) {
			t.Fatalf("the index has %d entries in %d chunks after %v, expected %d in %d after %v",
				staged.count, len(staged.chunks), replacements, expected.count, len(expected.chunks), expectedReplacements)
		}
		for position := range expected.count {
			value := expected.getEntry(position)
			if found := staged.findEntry(value.getID()); found == nil || *found != *value {
				t.Fatalf("piece %s has entry %v, expected %v", value.getID(), found, *value)
			}
		}
	})
}
