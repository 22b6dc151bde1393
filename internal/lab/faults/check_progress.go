package faults

import (
	"slices"

	"github.com/nimbara/nimbara/internal/lab/faults/trace"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/model/settings"
)

// segmentGain sums the improvements of one segment between consecutive scans.
type segmentGain struct {
	// pieceCount slots got a new holder, in scanCount scans.
	pieceCount, scanCount int
}

// recordGain adds the slots of after that got a new holder since before.
func (observer *shardObserver) recordGain(before, after *record.Segment) {
	gain := observer.gains[after.ID]
	previousPieceCount := gain.pieceCount
	for number, slot := range after.Slots {
		if slot.Generation > before.Slots[number].Generation {
			gain.pieceCount++
		}
	}
	if gain.pieceCount == previousPieceCount {
		return
	}
	if observer.gains == nil {
		observer.gains = map[ids.SegmentID]segmentGain{}
	}
	gain.scanCount++
	observer.gains[after.ID] = gain
}

// checkRepairProgress requires that most repair bytes raised some segment's health. A new holder
// justifies one write, and each scan that shows any justifies the reads of one rebuild. Only the
// segments of the last scans count, because the deletion of the others may have voided a repair.
func checkRepairProgress(report *report, transfers []trace.Event, shards []*shardObserver) {
	movedBytes := map[ids.SegmentID]int{}
	for _, transfer := range transfers {
		movedBytes[transfer.Piece.Segment] += int(transfer.ByteCount)
	}
	var totalBytes, usefulBytes int
	for _, shard := range shards {
		for id, segment := range shard.previous.segments {
			gain := shard.gains[id]
			justifiedBytes := (gain.pieceCount + gain.scanCount*ids.RequiredPieces) * int(segment.PieceSize)
			totalBytes += movedBytes[id]
			usefulBytes += min(movedBytes[id], justifiedBytes)
		}
	}
	if totalBytes > 0 {
		report.UsefulRepairFraction = float64(usefulBytes) / float64(totalBytes)
		report.expect(CheckRepairProgress, 2*usefulBytes > totalBytes,
			"%d of %d repair bytes raised the health of a segment, expected most", usefulBytes, totalBytes)
	}
}

// mayHoldExcess reports whether the region of alias has more slots of segment than the lowest
// region cap. The cap relaxes during an outage, and repair may replace the excess afterwards.
func mayHoldExcess(segment *record.Segment, alias ids.NodeAlias, nodes *fleet.Table) bool {
	regionSlots := slices.DeleteFunc(slices.Clone(segment.Slots[:]), func(slot record.Slot) bool {
		holder := nodes.GetNode(slot.Alias)
		return holder == nil || slot.Lost || holder.Region != nodes.GetNode(alias).Region
	})
	return len(regionSlots) > settings.PlacementRegionCap.Get(settings.Values{})
}
