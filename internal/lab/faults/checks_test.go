package faults

import (
	"maps"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/lab/faults/trace"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/record"
)

func expectViolations(t *testing.T, name string, collected *report, expected ...Check) {
	t.Helper()
	if actual := slices.Sorted(maps.Keys(collected.Violations)); !slices.Equal(actual, expected) {
		t.Errorf("%s violates %v, expected %v", name, actual, expected)
	}
}

func TestShardObserverEvaluatesEachSlotChange(t *testing.T) {
	const healthy, spare, offline, returned, exiting, exited, damaged = 1, 2, 3, 4, 5, 6, 7
	nodes := (&fleet.Table{}).WithChanges(2, []fleet.Node{
		{
			Alias: healthy,
		},
		{Alias: spare},
		{Alias: offline, Facts: fleet.Offline, ChangedAt: 1},
		{Alias: returned, ChangedAt: 2},
		{Alias: exiting, Facts: fleet.Exiting},
		{Alias: exited, Facts: fleet.Exited, ChangedAt: 2},
		{Alias: damaged},
	})
	replacement := &record.Slot{Alias: spare, Generation: 1}
	for name, test := range map[string]struct {
		// slots has slot 0 in each scan, or nil for a scan without the segment.
		slots    []*record.Slot
		expected []Check
	}{
		"repair of an offline holder":  {[]*record.Slot{{Alias: offline}, replacement}, nil},
		"repair of a returned holder":  {[]*record.Slot{{Alias: returned}, replacement}, nil},
		"repair of a damaged holder":   {[]*record.Slot{{Alias: damaged}, {Alias: damaged, Lost: true}, replacement, nil}, nil},
		"repair of a healthy holder":   {[]*record.Slot{{Alias: healthy}, replacement}, []Check{CheckGoodPieceKept}},
		"emptied slot":                 {[]*record.Slot{{Alias: offline}, {Generation: 1}}, []Check{CheckGoodPieceKept}},
		"older generation":             {[]*record.Slot{{Alias: offline, Generation: 2}, replacement}, []Check{CheckGoodPieceKept}},
		"lost piece of an honest node": {[]*record.Slot{{Alias: healthy, Lost: true}}, []Check{CheckGoodPieceKept}},
		"piece behind the fence":       {[]*record.Slot{nil, {Alias: exiting}}, []Check{CheckFence}},
		"piece on an exited node":      {[]*record.Slot{{Alias: exited}}, []Check{CheckExit}},
		"revived segment":              {[]*record.Slot{{Alias: healthy}, nil, {Alias: healthy}}, []Check{CheckNoRevival}},
	} {
		observer := shardObserver{
			report:    newReport(func(string, ...any) {}),
			isDamaged: map[ids.NodeAlias]bool{damaged: true},
			sizes:     map[ids.SegmentID]int{},
		}
		for _, slot := range test.slots {
			scan := shardScan{
				fleetEpoch:  1,
				nodesBefore: nodes,
				nodesAfter:  nodes,
				segments:    map[ids.SegmentID]*record.Segment{},
			}
			if slot != nil {
				scan.segments[ids.SegmentID{}] = &record.Segment{Slots: [ids.TotalPieces]record.Slot{*slot}}
			}
			observer.checkScan(scan)
		}
		expectViolations(t, name, observer.report, test.expected...)
	}
}

func TestRepairMayReplaceOnlyTheExcessOfARegion(t *testing.T) {
	const slotCount, excessCount = 16, 2
	var rows []fleet.Node
	var original record.Segment
	for number := range ids.NodeAlias(slotCount) {
		rows = append(rows, fleet.Node{Alias: 1 + number}, fleet.Node{Alias: 1 + slotCount + number, Region: 1})
		original.Slots[number] = record.Slot{Alias: 1 + number}
	}
	nodes := (&fleet.Table{}).WithChanges(1, rows)
	for replacedCount, expected := range map[int][]Check{excessCount: nil, excessCount + 1: {CheckGoodPieceKept}} {
		repaired := original
		for number := range replacedCount {
			repaired.Slots[number] = record.Slot{Alias: original.Slots[number].Alias + slotCount, Generation: 1}
		}
		observer := shardObserver{report: newReport(t.Logf), sizes: map[ids.SegmentID]int{}}
		for _, segment := range []*record.Segment{&original, &repaired} {
			segments := map[ids.SegmentID]*record.Segment{{}: segment}
			observer.checkScan(shardScan{fleetEpoch: 1, nodesBefore: nodes, nodesAfter: nodes, segments: segments})
		}
		expectViolations(t, strconv.Itoa(replacedCount)+" replacements", observer.report, expected...)
	}
}

func TestDurabilityCountsOnlyPiecesSyncedBeforeTheAcknowledgement(t *testing.T) {
	const size, acknowledgedAt = 1000, time.Second
	for name, test := range map[string]struct {
		last     trace.Event
		expected []Check
	}{
		"synced in time":  {trace.Event{Kind: trace.KindSyncedPut}, nil},
		"synced too late": {trace.Event{Kind: trace.KindSyncedPut, AnsweredAt: acknowledgedAt + 1}, []Check{CheckDurableAtAck}},
		"repeated number": {trace.Event{Kind: trace.KindSyncedPut, Piece: ids.PieceID{Number: 1}}, []Check{CheckDurableAtAck}},
		"not synced":      {trace.Event{Kind: trace.KindUnsyncedPut}, []Check{CheckDurableAtAck, CheckSyncedReceipt}},
	} {
		traces := nodeTraces{"last": {test.last}}
		for number := 1; number < ids.MinimumCommitPieces; number++ {
			traces[strconv.Itoa(number)] = []trace.Event{
				{Kind: trace.KindSyncedPut, Piece: ids.PieceID{Number: ids.PieceNumber(number)}},
			}
		}
		collected := newReport(func(string, ...any) {})
		checkDurability(
			collected,
			traces,
			map[ids.SegmentID]int{{}: size},
			[]acknowledgement{{segmentSize: size, at: acknowledgedAt}},
		)
		expectViolations(t, name+" as piece 35", collected, test.expected...)
	}
}
