package checker

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/record"
)

func readHolders(segment record.View) *record.Holders {
	holders := &record.Holders{}
	segment.ReadHolders(holders)
	return holders
}

func countHolders(segment record.View) int { return len(readHolders(segment).GetAliases()) }

// checkInvariant compares table with store, in which a segment's health is its number of holders.
func checkInvariant(t *rapid.T, table *healthTable, store map[ids.SegmentID]record.View) {
	rowCount := 0
	table.visitChunks(func(index rowIndex, row *tableRow) {
		rowCount++
		stored, found := store[row.id]
		mappedIndex, isMapped := table.findRow(row.id)
		if !found || !isMapped || mappedIndex != index || table.rowsByHealth[row.health][row.position] != index {
			t.Fatalf("row %d of segment %s is deleted or not indexed", index, row.id)
		}
		var actual record.Holders
		row.holders.Unpack(&actual)
		expected := readHolders(stored)
		if !slices.Equal(actual.GetAliases(), expected.GetAliases()) ||
			!slices.Equal(actual.GetLostAliases(), expected.GetLostAliases()) {
			t.Fatalf("segment %s has the holders %v, expected %v", row.id, actual, *expected)
		}
	}, func() {})
	if rowCount != table.indexes.rowCount || rowCount > table.capacity {
		t.Fatalf("the table has %d rows and %d indexes, expected equal counts up to %d",
			rowCount, table.indexes.rowCount, table.capacity)
	}
	for id, stored := range store {
		if _, hasRow := table.findRow(id); !hasRow && table.baseline != nil && countHolders(stored) < table.healthBound {
			t.Fatalf("segment %s of health %d has no row, although the bound is %d",
				id, countHolders(stored), table.healthBound)
		}
	}
}

func TestTableKeepsItsInvariantWhileWritesInterleaveWithScans(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var variants []*record.Segment
	for range 64 {
		segment := newRandomSegment(random, int(record.MaxAlias), 74+random.IntN(7), 1)
		segment.Slots[0] = record.Slot{Alias: record.MaxAlias, Lost: random.IntN(2) == 0}
		variants = append(variants, segment)
	}
	newSegment := func(key byte, variant int) record.View {
		segment := *variants[variant]
		segment.ID = ids.SegmentID{15: key}
		return encodeView(t, &segment)
	}
	rapid.Check(t, func(t *rapid.T) {
		table := newHealthTable()
		table.capacity = rapid.IntRange(1, 12).Draw(t, "capacity")
		store := map[ids.SegmentID]record.View{}
		var scan *tableScan
		var snapshot []record.View
		keys := rapid.ByteRange(0, 15)
		beginScan := func(*rapid.T) {
			scan = table.beginScan(&fleetState{})
			snapshot = nil
			for _, id := range slices.SortedFunc(maps.Keys(store), func(left, right ids.SegmentID) int {
				return int(left[15]) - int(right[15])
			}) {
				snapshot = append(snapshot, store[id])
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"write": func(t *rapid.T) {
				for _, key := range rapid.SliceOfN(keys, 1, 6).Draw(t, "keys") {
					segment := newSegment(key, rapid.IntRange(0, len(variants)-1).Draw(t, "variant"))
					store[segment.GetID()] = segment
					table.writeSegment(segment, readHolders(segment), func() int { return countHolders(segment) })
				}
			},
			"delete": func(t *rapid.T) {
				id := ids.SegmentID{15: keys.Draw(t, "key")}
				delete(store, id)
				table.deleteSegment(id)
			},
			"begin scan": beginScan,
			"continue scan": func(t *rapid.T) {
				if scan == nil {
					beginScan(t)
				}
				count := min(rapid.IntRange(1, 16).Draw(t, "count"), len(snapshot))
				for _, segment := range snapshot[:count] {
					scan.addSegment(segment, readHolders(segment), countHolders(segment))
				}
				snapshot = snapshot[count:]
				if len(snapshot) == 0 {
					scan.complete()
					scan.end()
					scan = nil
				}
			},
			"": func(t *rapid.T) { checkInvariant(t, table, store) },
		})
	})
}

func TestScansConvergeOnTheLowestTenth(t *testing.T) {
	const segmentsPerHealth = 1000
	var segments []record.View
	for index := range 20 * segmentsPerHealth {
		segment := &record.Segment{
			ID: ids.SegmentID{byte(index >> 8), byte(index)}, ShareSize: 4096, PlaintextSize: 1, PieceSize: 64,
		}
		for number := range 50 + index/segmentsPerHealth {
			segment.Slots[number].Alias = ids.NodeAlias(number + 1)
		}
		segments = append(segments, encodeView(t, segment))
	}
	table := newHealthTable()
	for range 2 {
		scan := table.beginScan(&fleetState{})
		for _, segment := range segments {
			scan.addSegment(segment, readHolders(segment), countHolders(segment))
		}
		scan.complete()
		scan.end()
	}
	if table.indexes.rowCount != 2*segmentsPerHealth || table.findHighestHealth() != 51 || table.healthBound != 52 {
		t.Fatalf("the table has %d rows up to health %d and the bound %d, expected %d, 51 and 52",
			table.indexes.rowCount, table.findHighestHealth(), table.healthBound, 2*segmentsPerHealth)
	}
}
