package faults

import (
	"slices"
	"testing"

	"github.com/nimbara/nimbara/internal/lab/faults/trace"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/record"
)

func TestRepairProgressFailsIfMostBytesGainNothing(t *testing.T) {
	const pieceSize = 1000
	repaired := &record.Segment{ID: ids.SegmentID{1}, PieceSize: pieceSize}
	repaired.Slots[0] = record.Slot{Alias: 1, Generation: 1}
	unchanged := &record.Segment{ID: ids.SegmentID{2}, PieceSize: pieceSize}
	shard := &shardObserver{}
	shard.previous.segments = map[ids.SegmentID]*record.Segment{repaired.ID: repaired, unchanged.ID: unchanged}
	shard.recordGain(&record.Segment{}, repaired)
	shard.recordGain(unchanged, unchanged)
	listTransfers := func(segment *record.Segment, count int) []trace.Event {
		return slices.Repeat([]trace.Event{{Piece: ids.PieceID{Segment: segment.ID}, ByteCount: pieceSize}}, count)
	}
	for wastedCount, expectedViolations := range map[int]int{28: 0, 56: 1} {
		report := newReport(t.Logf)
		transfers := append(listTransfers(repaired, 30), listTransfers(unchanged, wastedCount)...)
		checkRepairProgress(report, transfers, []*shardObserver{shard})
		if count := report.Violations[CheckRepairProgress].Count; count != expectedViolations {
			t.Errorf("%d wasted transfers gave %d violations, expected %d", wastedCount, count, expectedViolations)
		}
	}
}
