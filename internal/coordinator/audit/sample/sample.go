// Package sample keeps, for every node, a random sample of the segments in which it
// holds a piece, built in one pass over a shard.
//
// Each segment gets one random level per weighting, such that
//
//	P(level >= L) = min(1, weight / 2^L)
//
// where weight is 1 or the piece size. A node's sample is the set of its segments at
// or above the node's threshold, which rises whenever the sample is full. So the
// scan compares two bytes per slot, needs no piece counts in advance, and treats the
// first and the last row alike. Drawing in proportion to max(weight, 2^threshold)
// undoes the cap at probability 1.
package sample

import (
	"encoding/binary"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"

	"github.com/nimbara/nimbara/internal/coordinator/audit/schedule"
	"github.com/nimbara/nimbara/internal/model/ids"
)

const (
	// AnyNode selects the sample of all segments, for stripe audits.
	AnyNode ids.NodeAlias = 0
	// clusterCapacity is the target for a node's samples of one weighting in all shards. That is
	// about 750 pieces, for about three challenges a minute.
	clusterCapacity = 1024
	// Below minCapacity, draws by bytes are measurably biased toward large pieces.
	minCapacity = 16
	maxCapacity = 32
	// LargeCapacity applies to AnyNode and to escalated nodes, which would otherwise
	// be asked for the same pieces repeatedly between scans.
	LargeCapacity = 512
)

// GetCapacity returns the bound of a node's sample per shard and weighting.
func GetCapacity(shardCount int) uint16 {
	return uint16(min(max(clusterCapacity/shardCount, minCapacity), maxCapacity))
}

type levels [schedule.WeightingCount]uint8

// entry is shared by the samples of all holders of the segment.
type entry struct {
	id        ids.SegmentID
	pieceSize uint32
}

// window is the location of one sample in Set.levels and Set.entryIndexes.
type window struct {
	start           uint32
	count, capacity uint16
}

// Set is the samples of one shard. It is not safe for concurrent use. It holds up to
// a million members, in arrays without pointers: an insertion then reads no entry, and
// the garbage collector reads nothing.
type Set struct {
	random *rand.Rand
	// thresholds and windows are indexed by alias. thresholds is separate so that it
	// stays in the CPU cache during a scan.
	thresholds []levels
	windows    [][schedule.WeightingCount]window
	// levels and entryIndexes are parallel, and describe the members of the samples.
	levels       []uint8
	entryIndexes []uint32
	// entries has every segment that a sample has admitted.
	entries []entry
}

// NewSet returns empty samples of normalCapacity for the aliases below aliasLimit. Those in
// escalated have LargeCapacity. random must be unpredictable to nodes.
func NewSet(random *rand.Rand, aliasLimit int, normalCapacity uint16, escalated []ids.NodeAlias) *Set {
	aliasLimit = max(aliasLimit, 1)
	set := &Set{
		random:     random,
		thresholds: make([]levels, aliasLimit),
		windows:    make([][schedule.WeightingCount]window, aliasLimit),
	}
	isLarge := map[ids.NodeAlias]bool{AnyNode: true}
	for _, alias := range escalated {
		isLarge[alias] = true
	}
	var size uint32
	for alias := range set.windows {
		capacity := normalCapacity
		if isLarge[ids.NodeAlias(alias)] {
			capacity = LargeCapacity
		}
		for weighting := range schedule.WeightingCount {
			set.windows[alias][weighting] = window{start: size, capacity: capacity}
			size += uint32(capacity)
		}
	}
	set.levels = make([]uint8, size)
	set.entryIndexes = make([]uint32, size)
	return set
}

// InheritThresholds starts the empty set at the final thresholds of the previous scan, or
// one level lower where that left a sample half empty, which avoids most insertions. A
// node that has shrunk gets a smaller sample, still unbiased, and then starts from level 0.
func (set *Set) InheritThresholds(previous *Set) {
	for alias := range min(len(set.thresholds), len(previous.thresholds)) {
		for weighting, threshold := range previous.thresholds[alias] {
			count := previous.windows[alias][weighting].count
			capacity := set.windows[alias][weighting].capacity
			if threshold == 0 || count < capacity/4 || capacity == LargeCapacity {
				continue
			}
			if count < capacity/2 {
				threshold--
			}
			set.thresholds[alias][weighting] = threshold
		}
	}
}

// drawLevel returns floor(log2(weight/u)) for a uniform u in (0, 1].
func drawLevel(random *rand.Rand, weight uint32) uint8 {
	mantissa := random.Uint64()>>1 + 1 // u * 2^63
	quotient := float64(weight) * (1 << 63) / float64(mantissa)
	const exponentShift, exponentBias = 52, 1023
	return uint8(math.Float64bits(quotient)>>exponentShift - exponentBias)
}

// AddSegment offers a segment to the samples of its holders, of which there are at most
// ids.TotalPieces. 0 in holders is ignored. pieceSize must be at least 1.
func (set *Set) AddSegment(id ids.SegmentID, pieceSize uint32, holders []ids.NodeAlias) {
	drawn := levels{
		schedule.ByCount: uint8(bits.LeadingZeros64(set.random.Uint64())),
		schedule.ByBytes: drawLevel(set.random, pieceSize),
	}
	if !set.reachesAnyThreshold(drawn, holders) {
		return
	}
	entryIndex := uint32(len(set.entries))
	set.entries = append(set.entries, entry{id: id, pieceSize: pieceSize})
	for weighting, level := range drawn {
		// Whether a level reaches a threshold is unpredictable here, so the samples are
		// selected without a branch.
		var selected [128]ids.NodeAlias
		count := uint32(0)
		for _, alias := range holders {
			if alias != AnyNode && int(alias) < len(set.thresholds) {
				selected[count%uint32(len(selected))] = alias
				count += (uint32(set.thresholds[alias][weighting]) - uint32(level) - 1) >> 31
			}
		}
		set.insertEntry(AnyNode, weighting, entryIndex, level)
		for _, alias := range selected[:count] {
			set.insertEntry(alias, weighting, entryIndex, level)
		}
	}
}

// reachesAnyThreshold is false for nearly every row. Levels are below 128, so a byte of
// the difference keeps its top bit exactly if the level is at least the threshold.
func (set *Set) reachesAnyThreshold(drawn levels, holders []ids.NodeAlias) bool {
	const topBits = 0x8080
	thresholds := set.thresholds
	minuend := binary.LittleEndian.Uint16(drawn[:]) | topBits
	union := minuend - binary.LittleEndian.Uint16(thresholds[AnyNode][:])
	for _, alias := range holders {
		if int(alias) < len(thresholds) {
			union |= minuend - binary.LittleEndian.Uint16(thresholds[alias][:])
		}
	}
	return union&topBits != 0
}

func (set *Set) insertEntry(alias ids.NodeAlias, weighting int, entryIndex uint32, level uint8) {
	threshold := &set.thresholds[alias][weighting]
	sample := &set.windows[alias][weighting]
	for level >= *threshold && sample.count == sample.capacity {
		// The lowest level skips the thresholds that would remove nothing.
		lowest := min(level, slices.Min(set.levels[sample.start:][:sample.count]))
		*threshold = lowest + 1
		set.removeMembers(sample, func(member uint32) bool { return set.levels[member] == lowest })
	}
	if level >= *threshold {
		member := sample.start + uint32(sample.count)
		set.levels[member] = level
		set.entryIndexes[member] = entryIndex
		sample.count++
	}
}

func (set *Set) removeMembers(sample *window, isRemoved func(member uint32) bool) {
	end := sample.start
	for member := sample.start; member < sample.start+uint32(sample.count); member++ {
		isKept := !isRemoved(member)
		set.levels[end] = set.levels[member]
		set.entryIndexes[end] = set.entryIndexes[member]
		if isKept {
			end++
		}
	}
	sample.count = uint16(end - sample.start)
}

// DrawSegment returns a segment in which alias held a piece, or false if the sample
// is empty.
func (set *Set) DrawSegment(alias ids.NodeAlias, weighting schedule.Weighting) (ids.SegmentID, bool) {
	if int(alias) >= len(set.windows) || set.windows[alias][weighting].count == 0 {
		return ids.SegmentID{}, false
	}
	sample := set.windows[alias][weighting]
	members := set.entryIndexes[sample.start:][:sample.count]
	if weighting == schedule.ByCount {
		return set.entries[members[set.random.IntN(len(members))]].id, true
	}
	minimumWeight := math.Ldexp(1, int(set.thresholds[alias][weighting]))
	index := DrawIndex(set.random, len(members),
		func(index int) float64 { return max(float64(set.entries[members[index]].pieceSize), minimumWeight) })
	return set.entries[members[index]].id, true
}

// RemoveSegment removes a segment in which alias no longer holds a piece.
func (set *Set) RemoveSegment(alias ids.NodeAlias, id ids.SegmentID) {
	if int(alias) >= len(set.windows) {
		return
	}
	for weighting := range schedule.WeightingCount {
		set.removeMembers(&set.windows[alias][weighting],
			func(member uint32) bool { return set.entries[set.entryIndexes[member]].id == id })
	}
}

// DrawIndex returns an index below count with a probability proportional to
// getWeight, or -1 if every weight is 0.
func DrawIndex(random *rand.Rand, count int, getWeight func(index int) float64) int {
	var total float64
	for index := range count {
		total += getWeight(index)
	}
	remaining, chosen := random.Float64()*total, -1
	for index := 0; index < count && remaining >= 0; index++ {
		if weight := getWeight(index); weight > 0 {
			remaining -= weight
			chosen = index
		}
	}
	return chosen
}
