package sample

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/nimbara/nimbara/internal/coordinator/audit/schedule"
	"github.com/nimbara/nimbara/internal/model/ids"
)

func makeSegmentID(index int) (id ids.SegmentID) {
	binary.BigEndian.PutUint64(id[:], uint64(index))
	return id
}

// TestDrawsFollowTheWeighting compares one draw from each of many scans with the exact
// distribution, over ten equal ranges of rows from the oldest to the newest.
func TestDrawsFollowTheWeighting(t *testing.T) {
	const scanCount, rowCount, rangeCount = 10_000, 500, 10
	// The 99.99% quantile of the chi-squared distribution with 9 degrees of freedom.
	const chiSquaredLimit = 33.7
	for name, getSize := range map[string]func(row int) uint32{
		"equal sizes":   func(int) uint32 { return 1024 },
		"growing sizes": func(row int) uint32 { return uint32(64 + 64*row) },
		"five large pieces": func(row int) uint32 {
			if row >= rowCount-5 {
				return 200_000
			}
			return 1024
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(1, 2))
			holders := [ids.TotalPieces]ids.NodeAlias{ids.TotalPieces - 1: 1}
			var observed, weights [schedule.WeightingCount][rangeCount]float64
			var totals [schedule.WeightingCount]float64
			for row := range rowCount {
				for weighting, weight := range []float64{schedule.ByCount: 1, schedule.ByBytes: float64(getSize(row))} {
					weights[weighting][row*rangeCount/rowCount] += weight
					totals[weighting] += weight
				}
			}
			set := NewSet(random, 2, minCapacity, nil)
			for range scanCount {
				previous := set
				set = NewSet(random, 2, minCapacity, nil)
				set.InheritThresholds(previous)
				for row := range rowCount {
					set.AddSegment(makeSegmentID(row), getSize(row), holders[:])
				}
				for weighting := range schedule.WeightingCount {
					if id, found := set.DrawSegment(1, weighting); found {
						observed[weighting][binary.BigEndian.Uint64(id[:])*rangeCount/rowCount]++
					}
				}
			}
			for weighting := range schedule.WeightingCount {
				var chiSquared float64
				for index, count := range observed[weighting] {
					expected := scanCount * weights[weighting][index] / totals[weighting]
					chiSquared += (count - expected) * (count - expected) / expected
				}
				if chiSquared > chiSquaredLimit {
					t.Errorf("weighting %d: counts are %v, chi-squared %.1f, expected at most %.1f",
						weighting, observed[weighting], chiSquared, chiSquaredLimit)
				}
			}
		})
	}
}

func TestSamplesAreBoundedAndCompleteForSmallNodes(t *testing.T) {
	const large, escalated, small, unknown = 1, 2, 3, 99
	set := NewSet(rand.New(rand.NewPCG(1, 2)), 4, maxCapacity, []ids.NodeAlias{escalated, unknown})
	for row := range 100_000 {
		holders := [ids.TotalPieces]ids.NodeAlias{large, escalated, unknown}
		if row%10_000 == 0 {
			holders[3] = small
		}
		set.AddSegment(makeSegmentID(row), 1024, holders[:])
	}
	set.RemoveSegment(small, makeSegmentID(0))
	for alias, bounds := range map[ids.NodeAlias][2]int{large: {maxCapacity / 4, maxCapacity}, escalated: {LargeCapacity / 4, LargeCapacity}, small: {9, 9}} {
		for _, sample := range set.windows[alias] {
			if count := int(sample.count); count < bounds[0] || count > bounds[1] {
				t.Errorf("node %d has %d entries, expected %d to %d", alias, count, bounds[0], bounds[1])
			}
		}
	}
	if _, found := set.DrawSegment(unknown, schedule.ByCount); found {
		t.Error("drew a segment for an alias beyond the limit")
	}
}

// BenchmarkScan samples one shard of 90 million segments on 20,000 nodes.
func BenchmarkScan(b *testing.B) {
	const nodeCount, shardCount = 20_000, 128
	const rowCount = 90_000_000 / shardCount
	random := NewSecureRandom()
	aliases := make([]ids.NodeAlias, 1<<18+ids.TotalPieces)
	for index := range aliases {
		aliases[index] = ids.NodeAlias(1 + random.IntN(nodeCount))
	}
	scanRows := func(previous *Set) *Set {
		set := NewSet(random, nodeCount+1, GetCapacity(shardCount), nil)
		set.InheritThresholds(previous)
		for row := range rowCount {
			set.AddSegment(makeSegmentID(row), 64<<(row%16), aliases[row*83%(1<<18):][:ids.TotalPieces])
		}
		return set
	}
	set := scanRows(&Set{})
	for b.Loop() {
		set = scanRows(set)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*rowCount), "ns/row")
}
