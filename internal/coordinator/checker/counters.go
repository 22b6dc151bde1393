package checker

import (
	"maps"
	"slices"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/record"
)

// A row updates 80 random nodes and one random account, so its cost is cache misses.
// These layouts minimize the working set; journal/scan-versus-reverse-index.md has the
// gain over plain structures.

// NodeUsage counts the slots that name one node.
type NodeUsage struct {
	// PieceCount and PieceBytes exclude lost slots.
	PieceCount, PieceBytes uint64
	LostCount              uint64
	// BlockedCount counts the slots of an exiting node that cannot be replaced now.
	BlockedCount uint64
}

// A node's word holds, from the lowest bit, its piece count and its piece bytes since the
// last flush. A node holds at most one slot of a row, so the fields cannot overflow in
// rowsPerFlush rows with pieces below 4 GiB.
const (
	bytesShift   = 16
	rowsPerFlush = 1<<bytesShift - 1
)

// nodeCounter adds the slots of rows to the usage of their holders.
type nodeCounter struct {
	// words and usage are indexed by alias.
	words             []uint64
	usage             []NodeUsage
	unflushedRowCount int
}

func newNodeCounter(nodes *fleet.Table) *nodeCounter {
	aliasLimit := max(nodes.GetAliasLimit(), 1)
	return &nodeCounter{words: make([]uint64, aliasLimit), usage: make([]NodeUsage, aliasLimit)}
}

func (counter *nodeCounter) countSlots(pieceSize uint32, holders *record.Holders) {
	words := counter.words
	increment := uint64(pieceSize)<<bytesShift | 1
	for _, alias := range holders.GetAliases() {
		if int(alias) < len(words) {
			words[alias] += increment
		}
	}
	for _, alias := range holders.GetLostAliases() {
		if int(alias) < len(words) {
			counter.usage[alias].LostCount++
		}
	}
	counter.unflushedRowCount++
	if counter.unflushedRowCount == rowsPerFlush {
		counter.flushWords()
	}
}

func (counter *nodeCounter) flushWords() {
	for alias, word := range counter.words {
		counter.usage[alias].PieceCount += word & rowsPerFlush
		counter.usage[alias].PieceBytes += word >> bytesShift
	}
	clear(counter.words)
	counter.unflushedRowCount = 0
}

// AccountUsage counts the segments of one account, pending ones included.
type AccountUsage struct {
	Account                      ids.AccountID
	SegmentCount, PlaintextBytes uint64
}

const accountsPerPage = 1024

type accountPage [accountsPerPage]struct{ segmentCount, plaintextBytes uint64 }

type accountRow struct {
	account       ids.AccountID
	plaintextSize uint32
}

// accountCounter sums rows by account.
type accountCounter struct {
	// pages is a sparse array. Account IDs are consecutive, so the map stays small.
	pages map[ids.AccountID]*accountPage
	// recentPages is a direct-mapped cache of pages.
	recentPages [256]struct {
		index ids.AccountID
		page  *accountPage
	}
	// unflushed rows are added in one loop, in which their cache misses overlap.
	unflushed []accountRow
}

func newAccountCounter() *accountCounter {
	const rowsPerAccountFlush = 1024
	return &accountCounter{
		pages:     map[ids.AccountID]*accountPage{},
		unflushed: make([]accountRow, 0, rowsPerAccountFlush),
	}
}

func (counter *accountCounter) countSegment(account ids.AccountID, plaintextSize uint32) {
	counter.unflushed = append(counter.unflushed, accountRow{account, plaintextSize})
	if len(counter.unflushed) == cap(counter.unflushed) {
		counter.flushRows()
	}
}

func (counter *accountCounter) flushRows() {
	for _, row := range counter.unflushed {
		index := row.account / accountsPerPage
		recent := &counter.recentPages[uint8(index)]
		if recent.page == nil || recent.index != index {
			if counter.pages[index] == nil {
				counter.pages[index] = new(accountPage)
			}
			recent.index = index
			recent.page = counter.pages[index]
		}
		totals := &recent.page[row.account%accountsPerPage]
		totals.segmentCount++
		totals.plaintextBytes += uint64(row.plaintextSize)
	}
	counter.unflushed = counter.unflushed[:0]
}

func (counter *accountCounter) listUsage() (usage []AccountUsage) {
	counter.flushRows()
	for _, pageIndex := range slices.Sorted(maps.Keys(counter.pages)) {
		for offset, totals := range counter.pages[pageIndex] {
			if totals.segmentCount > 0 {
				usage = append(usage, AccountUsage{
					Account:        pageIndex*accountsPerPage + ids.AccountID(offset),
					SegmentCount:   totals.segmentCount,
					PlaintextBytes: totals.plaintextBytes,
				})
			}
		}
	}
	return usage
}
