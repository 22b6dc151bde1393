package faults

import (
	"context"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/operator/verify"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/repairpb"
)

const (
	observationInterval = 200 * time.Millisecond
	observationTimeout  = 3 * time.Second
	// maxTimeLead is far above the age of a scan and far below the smallest clock jump.
	maxTimeLead = 10 * time.Minute
)

// shardScan is a linearizable read of a shard's records, between two readings of the fleet.
type shardScan struct {
	// fleetEpoch had been applied by the shard before the read.
	fleetEpoch fleet.Epoch
	// shardTime is the replicated time of the checker's last scan.
	shardTime clustertime.Time
	// repairBytes is the shard's counter of bytes read plus written.
	repairBytes uint64
	// nodesAfter has every fact that the shard had applied at the read.
	nodesBefore, nodesAfter *fleet.Table
	segments                map[ids.SegmentID]*record.Segment
}

// shardObserver checks each change between consecutive scans of one shard.
type shardObserver struct {
	report *report
	// isDamaged has the nodes that may lack pieces.
	isDamaged map[ids.NodeAlias]bool
	previous  shardScan
	// sizes has the plaintext size of every segment that any scan listed.
	sizes    map[ids.SegmentID]int
	progress repairProgress
}

func (r *run) scanShard(ctx context.Context, shard ids.ShardID) (scan shardScan, err error) {
	ctx, cancel := context.WithTimeout(ctx, observationTimeout)
	defer cancel()
	shardReport, err := router.CallMethod(
		ctx,
		r.Router,
		shard.Group(),
		repairpb.NewReportServiceClient,
		repairpb.ReportServiceClient.GetShardReport,
		&repairpb.GetShardReportRequest{Shard: uint32(shard)},
	)
	if err != nil {
		return scan, err
	}
	view, _ := r.Fleet.GetView()
	scan = shardScan{
		fleetEpoch:  fleet.Epoch(shardReport.GetFleetEpoch()),
		nodesBefore: view.Nodes,
		segments:    map[ids.SegmentID]*record.Segment{},
	}
	err = verify.ScanShard(ctx, r.Router, shard, verify.Scope{}, func(page []record.View) error {
		for _, segment := range page {
			scan.segments[segment.GetID()] = segment.ToSegment()
		}
		return nil
	})
	if err != nil {
		return scan, err
	}
	err = r.Fleet.Refresh(ctx)
	scan.repairBytes = shardReport.GetRepair().GetBytesRead() + shardReport.GetRepair().GetBytesWritten()
	scan.shardTime = clustertime.Time(shardReport.GetScanTime())
	view, _ = r.Fleet.GetView()
	scan.nodesAfter = view.Nodes
	return scan, err
}

// observeShard skips the scans that a fault makes fail.
func (r *run) observeShard(ctx context.Context, shard ids.ShardID) {
	var firstShardTime clustertime.Time
	var firstScanAt time.Time
	for poll.SleepFor(ctx, observationInterval) == nil {
		scan, err := r.scanShard(ctx, shard)
		if err != nil {
			continue
		}
		r.shards[shard].checkScan(scan)
		if firstScanAt.IsZero() {
			firstShardTime = scan.shardTime
			firstScanAt = time.Now()
		}
		advance := scan.shardTime.Sub(firstShardTime)
		elapsed := time.Since(firstScanAt)
		r.report.expect(CheckClusterTime, advance > -maxTimeLead && advance < elapsed+maxTimeLead,
			"the time of shard %d advanced by %s in %s", shard, advance, elapsed)
	}
}

func (observer *shardObserver) checkScan(scan shardScan) {
	for id := range observer.previous.segments {
		if scan.segments[id] == nil {
			observer.report.countCases(CheckNoRevival, 1)
		}
	}
	for id, segment := range scan.segments {
		before := observer.previous.segments[id]
		if _, wasListed := observer.sizes[id]; wasListed && before == nil {
			observer.report.expect(
				CheckNoRevival,
				false,
				"segment %s (size %d) is listed again after a scan without it",
				id,
				segment.PlaintextSize,
			)
		}
		observer.sizes[id] = int(segment.PlaintextSize)
		if before == nil {
			before = &record.Segment{}
		}
		excessCounts := countExcessSlots(before, segment, scan.nodesAfter)
		for number, slot := range segment.Slots {
			if previous := before.Slots[number]; slot != previous {
				observer.checkSlotChange(
					scan, ids.PieceID{Segment: id, Number: ids.PieceNumber(number)}, previous, slot, excessCounts,
				)
			}
		}
	}
	observer.checkExits(scan)
	observer.progress.addScan(&observer.previous, &scan)
	observer.previous = scan
}

// getConstantFacts returns the node's facts if the shard saw no others between the scans.
func (observer *shardObserver) getConstantFacts(
	scan shardScan, alias ids.NodeAlias,
) (facts fleet.Facts, isConstant bool) {
	node := scan.nodesAfter.GetNode(alias)
	if node == nil {
		return 0, false
	}
	return node.Facts, node.ChangedAt <= observer.previous.fleetEpoch
}

// countExcessSlots returns, for each region in which before exceeds the lowest region cap, that excess plus the
// slots that the region gained in after. The cap relaxes during an outage, and repair may replace the excess afterwards.
func countExcessSlots(before, after *record.Segment, nodes *fleet.Table) map[fleet.RegionID]int {
	slotCounts := map[fleet.RegionID]int{}
	gainedCounts := map[fleet.RegionID]int{}
	for number, slot := range before.Slots {
		if holder := nodes.GetNode(slot.Alias); holder != nil && !slot.Lost {
			slotCounts[holder.Region]++
		}
		laterSlot := after.Slots[number]
		if holder := nodes.GetNode(laterSlot.Alias); holder != nil && laterSlot.Generation > slot.Generation {
			gainedCounts[holder.Region]++
		}
	}
	regionCap := settings.PlacementRegionCap.Get(settings.Values{})
	excessCounts := map[fleet.RegionID]int{}
	for region, slotCount := range slotCounts {
		if slotCount > regionCap {
			excessCounts[region] = slotCount - regionCap + gainedCounts[region]
		}
	}
	return excessCounts
}

// checkSlotChange takes each replacement of a healthy holder from excessCounts.
func (observer *shardObserver) checkSlotChange(
	scan shardScan, piece ids.PieceID, before, after record.Slot, excessCounts map[fleet.RegionID]int,
) {
	report := observer.report
	if after.Lost && !observer.isDamaged[after.Alias] {
		report.expect(
			CheckGoodPieceKept, false, "piece %s on the honest node with alias %d is marked lost", piece, after.Alias,
		)
	}
	if before.Alias == after.Alias && before.Generation == after.Generation {
		return
	}
	if facts, isConstant := observer.getConstantFacts(scan, after.Alias); isConstant {
		report.expect(
			CheckFence,
			facts.IsEligible(),
			"piece %s was placed on alias %d, which the shard knew to be %s",
			piece,
			after.Alias,
			facts.Summarize(),
		)
	}
	if before.IsEmpty() {
		return
	}
	facts, isConstant := observer.getConstantFacts(scan, before.Alias)
	wasGood := isConstant && facts.IsHealthy() && !before.Lost && !observer.isDamaged[before.Alias]
	if holder := scan.nodesAfter.GetNode(before.Alias); wasGood && excessCounts[holder.Region] > 0 {
		excessCounts[holder.Region]--
		wasGood = false
	}
	report.expect(
		CheckGoodPieceKept,
		!wasGood && !after.IsEmpty() && after.Generation > before.Generation,
		"the slot of piece %s changed from %+v to %+v; its holder was healthy throughout: %t",
		piece,
		before,
		after,
		wasGood,
	)
}

// checkExits needs no check of the replacements, because a slot is never emptied.
func (observer *shardObserver) checkExits(scan shardScan) {
	for node := range scan.nodesBefore.AllNodes() {
		if !node.Facts.HasAny(fleet.Exited) {
			continue
		}
		slotCount := 0
		for _, segment := range scan.segments {
			if _, found := segment.FindSlot(node.Alias); found {
				slotCount++
			}
		}
		observer.report.expect(
			CheckExit, slotCount == 0, "the exited node with alias %d holds %d slots", node.Alias, slotCount,
		)
	}
}
