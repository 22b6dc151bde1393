package checker

import (
	"sync"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/record"
)

const (
	// A healthTable has one in segmentsPerRow of a shard's segments, within these bounds. A row takes about 310 bytes.
	segmentsPerRow   = 10
	minTableCapacity = 1 << 10
	maxTableCapacity = 1 << 20
	// rowsPerChunk is the unit of allocation. A reader holds the mutex for one chunk, so apply waits for microseconds.
	rowsPerChunk = 64
	// noHealthBound is the bound of a table that omits no segment.
	noHealthBound = ids.TotalPieces + 1
)

// healthTable has the holders of the segments with the lowest health in one replica of a shard. It is safe for
// concurrent use.
//
// Each row equals the segment's record in the store, or in the entry that is being applied. If baseline is not nil,
// each other segment had a health of at least healthBound in baseline or a later fleetState.
type healthTable struct {
	mutex       sync.Mutex
	baseline    *fleetState
	healthBound int
	capacity    int

	// A row keeps its rowIndex until it is removed.
	chunks      []*[rowsPerChunk]tableRow
	freeIndexes []rowIndex
	indexes     rowMap
	// rowsByHealth is indexed by tableRow.health. Its lists above highestHealth are empty.
	rowsByHealth  [ids.TotalPieces + 1][]rowIndex
	highestHealth int

	// scan is the scan in progress, or nil. generation counts the scans that have begun.
	scan       *tableScan
	generation uint32
}

type rowIndex uint32

// tableRow has no pointer, so the garbage collector does not read it.
type tableRow struct {
	id        ids.SegmentID
	pieceSize uint32
	// position is the index into healthTable.rowsByHealth[health].
	position uint32
	// generation and health are those of the last write.
	generation uint32
	health     uint8
	isUsed     bool
	flags      record.Flags
	holders    record.PackedHolders
}

func newHealthTable() *healthTable {
	return &healthTable{capacity: minTableCapacity, indexes: newRowMap()}
}

func (table *healthTable) getRow(index rowIndex) *tableRow {
	return &table.chunks[index/rowsPerChunk][index%rowsPerChunk]
}

func (table *healthTable) findRow(id ids.SegmentID) (index rowIndex, found bool) {
	return table.indexes.findRow(table.indexes.hashID(id), func(index rowIndex) bool { return table.getRow(index).id == id })
}

// getBound returns the fields of the invariant.
func (table *healthTable) getBound() (baseline *fleetState, healthBound int) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	return table.baseline, table.healthBound
}

// writeSegment follows a change of the store. It calls getHealth under the mutex, so a reader that starts after a
// change of the fleet either finds the row, or getHealth has seen that change.
func (table *healthTable) writeSegment(segment record.View, holders *record.Holders, getHealth func() int) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	table.invalidateSegment(segment.GetID())
	if health := getHealth(); table.admitHealth(health) {
		table.addRow(segment, holders, health)
	}
}

// deleteSegment follows a change of the store.
func (table *healthTable) deleteSegment(id ids.SegmentID) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	table.invalidateSegment(id)
}

func (table *healthTable) invalidateSegment(id ids.SegmentID) {
	if table.scan != nil {
		table.scan.changedIDs[id] = struct{}{}
	}
	if index, found := table.findRow(id); found {
		table.removeRow(index)
	}
}

// admitHealth reports whether a segment of health belongs in the table, and otherwise records its omission.
func (table *healthTable) admitHealth(health int) bool {
	if table.indexes.rowCount < table.capacity || health < table.findHighestHealth() {
		return true
	}
	table.lowerBound(health)
	return false
}

// findHighestHealth returns 0 for an empty table.
func (table *healthTable) findHighestHealth() int {
	for table.highestHealth > 0 && len(table.rowsByHealth[table.highestHealth]) == 0 {
		table.highestHealth--
	}
	return table.highestHealth
}

func (table *healthTable) lowerBound(omittedHealth int) {
	table.healthBound = min(table.healthBound, omittedHealth)
	if table.scan != nil {
		table.scan.healthBound = min(table.scan.healthBound, omittedHealth)
	}
}

// addRow requires a segment without a row. In a full table it replaces a row of the highest health.
func (table *healthTable) addRow(segment record.View, holders *record.Holders, health int) {
	if table.indexes.rowCount >= table.capacity {
		highest := table.rowsByHealth[table.findHighestHealth()]
		table.lowerBound(table.highestHealth)
		table.removeRow(highest[len(highest)-1])
	}
	if len(table.freeIndexes) == 0 {
		for offset := rowsPerChunk - 1; offset >= 0; offset-- {
			table.freeIndexes = append(table.freeIndexes, rowIndex(len(table.chunks)*rowsPerChunk+offset))
		}
		table.chunks = append(table.chunks, new([rowsPerChunk]tableRow))
	}
	index := table.freeIndexes[len(table.freeIndexes)-1]
	table.freeIndexes = table.freeIndexes[:len(table.freeIndexes)-1]
	row := table.getRow(index)
	row.id = segment.GetID()
	row.pieceSize = segment.GetPieceSize()
	row.flags = segment.GetFlags()
	row.isUsed = true
	row.holders.Pack(holders)
	table.indexes.insertRow(table.indexes.hashID(row.id), index)
	table.linkRow(index, health)
}

func (table *healthTable) removeRow(index rowIndex) {
	row := table.getRow(index)
	table.unlinkRow(row)
	row.isUsed = false
	table.indexes.deleteRow(table.indexes.hashID(row.id), index)
	table.freeIndexes = append(table.freeIndexes, index)
}

func (table *healthTable) linkRow(index rowIndex, health int) {
	row := table.getRow(index)
	row.generation = table.generation
	row.health = uint8(health)
	row.position = uint32(len(table.rowsByHealth[health]))
	table.rowsByHealth[health] = append(table.rowsByHealth[health], index)
	table.highestHealth = max(table.highestHealth, health)
}

func (table *healthTable) unlinkRow(row *tableRow) {
	list := table.rowsByHealth[row.health]
	last := list[len(list)-1]
	list[row.position] = last
	table.getRow(last).position = row.position
	table.rowsByHealth[row.health] = list[:len(list)-1]
}

// visitChunks calls visit under the mutex for each row, until it has visited every row that exists throughout.
// After each chunk it calls afterChunk without the mutex.
func (table *healthTable) visitChunks(visit func(rowIndex, *tableRow), afterChunk func()) {
	visitChunk := func(chunkIndex int) (exists bool) {
		table.mutex.Lock()
		defer table.mutex.Unlock()
		if chunkIndex >= len(table.chunks) {
			return false
		}
		for offset := range rowsPerChunk {
			if row := &table.chunks[chunkIndex][offset]; row.isUsed {
				visit(rowIndex(chunkIndex*rowsPerChunk+offset), row)
			}
		}
		return true
	}
	for chunkIndex := 0; visitChunk(chunkIndex); chunkIndex++ {
		afterChunk()
	}
}

// copyRows appends the rows of indexes that are in use to rows.
func (table *healthTable) copyRows(rows []tableRow, indexes []rowIndex) []tableRow {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	for _, index := range indexes {
		if row := table.getRow(index); row.isUsed {
			rows = append(rows, *row)
		}
	}
	return rows
}
