package checker

import (
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/record"
)

// tableScan refills a healthTable from a snapshot, while entries change both. The table's mutex guards its fields.
// Its methods have no effect once another scan of the table has begun.
type tableScan struct {
	table    *healthTable
	baseline *fleetState
	// healthBound is the lowest health that the table has omitted since the scan began.
	healthBound  int
	segmentCount int
	// changedIDs has the segments whose records in the snapshot may be outdated.
	changedIDs map[ids.SegmentID]struct{}
}

// beginScan must precede the snapshot, which must have every entry that was passed to the table before.
// No health that the table receives from now on may be of an earlier fleetState than baseline.
func (table *healthTable) beginScan(baseline *fleetState) *tableScan {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	table.generation++
	table.scan = &tableScan{
		table: table, baseline: baseline, healthBound: noHealthBound, changedIDs: map[ids.SegmentID]struct{}{},
	}
	return table.scan
}

// addSegment takes a record of the snapshot, and reports whether it has become or remained a row.
func (scan *tableScan) addSegment(segment record.View, holders *record.Holders, health int) bool {
	table := scan.table
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if table.scan != scan {
		return false
	}
	scan.segmentCount++
	table.capacity = min(max(table.capacity, scan.segmentCount/segmentsPerRow), maxTableCapacity)
	// Most segments end here without a lookup. complete removes the row of one whose health has risen.
	if health > table.highestHealth && !table.admitHealth(health) {
		return false
	}
	if _, isChanged := scan.changedIDs[segment.GetID()]; isChanged {
		return false
	}
	if index, found := table.findRow(segment.GetID()); found {
		table.unlinkRow(table.getRow(index))
		table.linkRow(index, health)
		return true
	}
	if !table.admitHealth(health) {
		return false
	}
	table.addRow(segment, holders, health)
	return true
}

// complete follows the last record of the snapshot.
func (scan *tableScan) complete() {
	table := scan.table
	table.visitChunks(func(index rowIndex, row *tableRow) {
		if table.scan == scan && row.generation != table.generation {
			table.removeRow(index)
		}
	}, func() {})
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if table.scan == scan {
		table.baseline = scan.baseline
		table.healthBound = scan.healthBound
	}
}

// end must follow every scan, also a failed one.
func (scan *tableScan) end() {
	scan.table.mutex.Lock()
	defer scan.table.mutex.Unlock()
	if scan.table.scan == scan {
		scan.table.scan = nil
	}
}
