package checker

import (
	"maps"
	"slices"

	"github.com/nimbara/nimbara/internal/fleet"
	"github.com/nimbara/nimbara/internal/ids"
	"github.com/nimbara/nimbara/internal/record"
	"github.com/nimbara/nimbara/internal/repair/ranking"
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

// A node's word holds, from the lowest bit: the index of its Tally, its piece count and
// its piece bytes since the last flush. A node holds at most one slot of a row, so the
// fields cannot overflow in rowsPerFlush rows with pieces below 64 MiB.
const (
	countShift   = 8
	bytesShift   = countShift + 15
	rowsPerFlush = 1<<(bytesShift-countShift) - 1
)

// nodeCounter tallies the slots of rows and adds them to the usage of their holders.
type nodeCounter struct {
	// words and usage are indexed by alias. words[0] collects the empty and lost slots.
	words []uint64
	usage []NodeUsage
	// tallies holds the distinct values of ranking.TallySlot, of which there are at most 64.
	tallies           [1 << countShift]ranking.Tally
	unflushedRowCount int
}

func newNodeCounter(nodes *fleet.Table) *nodeCounter {
	aliasLimit := max(nodes.GetAliasLimit(), 1)
	counter := &nodeCounter{words: make([]uint64, aliasLimit), usage: make([]NodeUsage, aliasLimit)}
	tallies := counter.tallies[:1]
	for node := range nodes.AllNodes() {
		tally := ranking.TallySlot(node.Facts, false)
		if !slices.Contains(tallies, tally) {
			tallies = append(tallies, tally)
		}
		counter.words[node.Alias] = uint64(slices.Index(tallies, tally))
	}
	return counter
}

func (counter *nodeCounter) countSlots(segment record.View) ranking.Counts {
	var holders [ids.TotalPieces]ids.NodeAlias
	segment.ReadHolders(&holders)
	var sum ranking.Tally
	// vacant lists the slots that are empty or lost. It is filled without a branch, and
	// its length is a power of two so that the index needs no bounds check.
	var vacant [128]ids.PieceNumber
	vacantCount := uint32(0)
	words, tallies := counter.words, &counter.tallies
	increment := uint64(segment.GetPieceSize())<<bytesShift | 1<<countShift
	for number, alias := range &holders {
		vacant[vacantCount%uint32(len(vacant))] = ids.PieceNumber(number)
		vacantCount += uint32(alias-1) >> 31
		if int(alias) < len(words) {
			word := words[alias]
			words[alias] = word + increment
			sum += tallies[uint8(word)]
		}
	}
	for _, number := range vacant[:vacantCount] {
		if slot := segment.GetSlot(number); slot.Lost && int(slot.Alias) < len(words) {
			counter.usage[slot.Alias].LostCount++
			sum += tallies[uint8(words[slot.Alias])].AsLost()
		}
	}
	if counter.unflushedRowCount++; counter.unflushedRowCount == rowsPerFlush {
		counter.flushWords()
	}
	return sum.Unpack()
}

func (counter *nodeCounter) flushWords() {
	for alias := 1; alias < len(counter.words); alias++ {
		word := counter.words[alias]
		counter.usage[alias].PieceCount += word >> countShift & rowsPerFlush
		counter.usage[alias].PieceBytes += word >> bytesShift
		counter.words[alias] = uint64(uint8(word))
	}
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
	// unflushed rows are added in one loop, in which their cache misses overlap.
	unflushed []accountRow
}

func newAccountCounter() *accountCounter {
	const rowsPerAccountFlush = 1024
	return &accountCounter{pages: map[ids.AccountID]*accountPage{}, unflushed: make([]accountRow, 0, rowsPerAccountFlush)}
}

func (counter *accountCounter) countSegment(account ids.AccountID, plaintextSize uint32) {
	counter.unflushed = append(counter.unflushed, accountRow{account, plaintextSize})
	if len(counter.unflushed) == cap(counter.unflushed) {
		counter.flushRows()
	}
}

func (counter *accountCounter) flushRows() {
	for _, row := range counter.unflushed {
		page := counter.pages[row.account/accountsPerPage]
		if page == nil {
			page = new(accountPage)
			counter.pages[row.account/accountsPerPage] = page
		}
		totals := &page[row.account%accountsPerPage]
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
					Account: pageIndex*accountsPerPage + ids.AccountID(offset), SegmentCount: totals.segmentCount, PlaintextBytes: totals.plaintextBytes,
				})
			}
		}
	}
	return usage
}
