package gc

import (
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/coding/bloom"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/proto/restorepb"
)

func TestFirstFilterOfAnIncarnationRestoresTheTrash(t *testing.T) {
	const incarnation = 1000
	f := newFixture(t)
	appliedTimes := map[byte]map[uint32]int64{1: {}, 2: {}}
	// Shard 1 has no segment, so only a restoring filter contains this piece.
	trashedPiece := ids.PieceID{Segment: ids.SegmentID{1}}
	requireRestoration := func(alias byte, isExpected bool) {
		t.Helper()
		filters, err := f.fetchFilters(alias, appliedTimes[alias])
		testcheck.RequireNoError(t, err)
		isRestored := false
		for _, filter := range filters {
			decoded, err := bloom.Decode(filter.Seed, filter.HashCount, filter.Bits)
			testcheck.RequireNoError(t, err)
			if appliedTime := appliedTimes[alias][filter.Shard]; filter.ShardTime <= appliedTime {
				t.Fatalf("filter has time %d, expected more than %d", filter.ShardTime, appliedTime)
			}
			appliedTimes[alias][filter.Shard] = filter.ShardTime
			isRestored = isRestored || filter.Shard == 1 && decoded.Contains(trashedPiece)
		}
		if isRestored != isExpected {
			t.Fatalf("node %d restored its trash: %t, expected %t", alias, isRestored, isExpected)
		}
	}
	runCycle := func() {
		f.groups.AdvanceTime(30 * 24 * time.Hour)
		f.requireNoError(f.RunCycle(t.Context(), nil))
	}
	runCycle()
	requireRestoration(1, false)
	requireRestoration(2, false)

	f.proposeIncarnationCommand(&restorepb.Command{Operation: &restorepb.Command_StartIncarnation{
		StartIncarnation: &restorepb.Incarnation{Number: incarnation},
	}})
	f.proposeIncarnationCommand(&restorepb.Command{Operation: &restorepb.Command_RecordListedNodes{
		RecordListedNodes: &restorepb.RecordListedNodes{Incarnation: incarnation, Aliases: []uint32{1, 2}},
	}})
	f.setSetting("gc.paused", "false")
	runCycle()
	requireRestoration(1, true)

	// Node 2 has missed the first cycle, and an earlier override had advanced its last filter beyond that.
	appliedTimes[2][1] = appliedTimes[1][1] + int64(time.Hour)
	runCycle()
	requireRestoration(1, false)
	requireRestoration(2, true)
}
