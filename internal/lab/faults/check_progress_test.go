package faults

import (
	"testing"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/record"
)

func TestRepairProgressFailsIfMostBytesGainNothing(t *testing.T) {
	const pieceSize = 1000
	injured := &record.Segment{PieceSize: pieceSize}
	repaired := &record.Segment{PieceSize: pieceSize, Slots: record.Slots{{Alias: 1, Generation: 1}}}
	for wastedCount, expectedViolations := range map[uint64]int{28: 0, 56: 1} {
		shard := &shardObserver{}
		shard.progress.addScan(&shardScan{segments: map[ids.SegmentID]*record.Segment{{}: injured}}, &shardScan{
			segments:    map[ids.SegmentID]*record.Segment{{}: repaired},
			nodesAfter:  &fleet.Table{},
			repairBytes: (ids.RequiredPieces + 1 + wastedCount) * pieceSize,
		})
		report := newReport(t.Logf)
		checkRepairProgress(report, []*shardObserver{shard})
		if count := report.Violations[CheckRepairProgress].Count; count != expectedViolations {
			t.Errorf("%d wasted transfers gave %d violations, expected %d", wastedCount, count, expectedViolations)
		}
	}
}
