package faults

import (
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/record"
)

// repairProgress sums the repairs of one shard between consecutive scans.
type repairProgress struct {
	// movedBytes is the traffic that workers reported.
	movedBytes uint64
	// justifiedBytes is the traffic that the observed replacements can have needed.
	justifiedBytes uint64
}

// addScan adds the changes from before to after. A restore may lower the traffic counters.
func (progress *repairProgress) addScan(before, after *shardScan) {
	progress.movedBytes += after.repairBytes - min(before.repairBytes, after.repairBytes)
	for id, segment := range after.segments {
		if previous := before.segments[id]; previous != nil {
			transferCount := countJustifiedTransfers(previous, segment, after.nodesAfter)
			progress.justifiedBytes += uint64(transferCount) * uint64(segment.PieceSize)
		}
	}
}

// countJustifiedTransfers allows a copy for each piece of an exiting node, and one rebuild for
// all other replacements.
func countJustifiedTransfers(before, after *record.Segment, nodes *fleet.Table) int {
	var writeCount, copyCount int
	for number, slot := range after.Slots {
		previous := before.Slots[number]
		if slot.Generation <= previous.Generation {
			continue
		}
		writeCount++
		if nodes.GetFacts(previous.Alias).HasAny(fleet.Exiting) {
			copyCount++
		}
	}
	if writeCount == copyCount {
		return 2 * copyCount
	}
	return ids.RequiredPieces + writeCount
}

// checkRepairProgress requires that most repair bytes raised some segment's health.
func checkRepairProgress(report *report, shards []*shardObserver) {
	var movedBytes, usefulBytes uint64
	for _, shard := range shards {
		movedBytes += shard.progress.movedBytes
		usefulBytes += min(shard.progress.justifiedBytes, shard.progress.movedBytes)
	}
	if movedBytes > 0 {
		report.UsefulRepairFraction = float64(usefulBytes) / float64(movedBytes)
		report.expect(CheckRepairProgress, 2*usefulBytes > movedBytes,
			"%d of %d repair bytes raised the health of a segment, expected most", usefulBytes, movedBytes)
	}
}
