package gc

import (
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/nimbara/nimbara/internal/coding/bloom"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/replication/kv"
)

var (
	benchmarkSegmentCount = flag.Int("segments", 100_000, "segments in BenchmarkBuildFilters")
	benchmarkNodeCount    = flag.Int("nodes", 20_000, "nodes in BenchmarkBuildFilters")
)

// newRandomSegment places pieces on distinct aliases from 1 to nodeCount, which is at
// least ids.TotalPieces. Slot 0 is lost and slot 1 is empty.
func newRandomSegment(random *rand.Rand, nodeCount int) *record.Segment {
	segment := &record.Segment{ShareSize: 4096, PlaintextSize: 1, PieceSize: 64}
	binary.BigEndian.PutUint64(segment.ID[8:], random.Uint64())
	first, stride := random.IntN(nodeCount), nodeCount/ids.TotalPieces
	for number := range segment.Slots {
		segment.Slots[number].Alias = ids.NodeAlias(1 + (first+number*stride+random.IntN(stride))%nodeCount)
	}
	segment.Slots[0].Lost, segment.Slots[1] = true, record.Slot{}
	return segment
}

// encodeSegmentRow returns the key and the value of the segment's row in a shard.
func encodeSegmentRow(t testing.TB, segment *record.Segment) (key, value []byte) {
	value, err := segment.Encode()
	if err != nil {
		t.Fatal(err)
	}
	return append([]byte{'s'}, segment.ID[:]...), value
}

func TestLostSlotOfANodeWhoseJoinIsLostStopsNoFilter(t *testing.T) {
	store := kv.NewMemory()
	segment := newRandomSegment(rand.New(rand.NewPCG(1, 1)), 99)
	segment.Slots[0] = record.Slot{Alias: 100, Lost: true}
	store.Set(encodeSegmentRow(t, segment))
	filterCount := 0
	_, err := buildFilters(t.Context(), store, buildPlan{aliasLimit: 100, falsePositiveRate: 0.03}, func(*bloom.Filter) error {
		filterCount++
		return nil
	})
	if err != nil || filterCount != 100 {
		t.Errorf("buildFilters emitted %d filters and returned %v, expected 100 and nil", filterCount, err)
	}
}

func TestFiltersHaveEverySlotWithinTheMemoryBudget(t *testing.T) {
	const nodeCount, segmentCount, rate = 200, 2000, 0.03
	random, store := rand.New(rand.NewPCG(1, 1)), kv.NewMemory()
	var segments []*record.Segment
	for range segmentCount {
		segments = append(segments, newRandomSegment(random, nodeCount))
		store.Set(encodeSegmentRow(t, segments[len(segments)-1]))
	}
	for _, budget := range []int64{1, 10_000, 1 << 30} {
		var filters []*bloom.Filter
		plan := buildPlan{
			aliasLimit:        nodeCount + 2,
			seed:              uint64(budget),
			falsePositiveRate: rate,
			memoryBudget:      budget,
		}
		pass, err := buildFilters(t.Context(), store, plan, func(filter *bloom.Filter) error {
			filters = append(filters, filter)
			return nil
		})
		minRangeCount := min(uint64(plan.aliasLimit), pass.GetFilterBytes()/uint64(budget))
		if err != nil || len(filters) != plan.aliasLimit || uint64(pass.RangeCount) < minRangeCount ||
			pass.PieceCount != segmentCount*(ids.TotalPieces-1) {
			t.Fatalf("budget %d: received %d filters, %v and %v; expected %d filters in at least %d ranges",
				budget, len(filters), pass, err, plan.aliasLimit, minRangeCount)
		}
		falsePositiveCount := 0
		for _, segment := range segments {
			for number, slot := range segment.Slots {
				piece := ids.PieceID{Segment: segment.ID, Number: ids.PieceNumber(number)}
				if !slot.IsEmpty() && !filters[slot.Alias].Contains(piece) || filters[nodeCount+1].Contains(piece) {
					t.Fatalf(
						"budget %d: piece %s is absent from the filter of node %d, or present in that of a node without slots",
						budget, piece, slot.Alias,
					)
				}
				if piece.Segment[2]++; filters[slot.Alias].Contains(piece) {
					falsePositiveCount++
				}
			}
		}
		if actual := float64(falsePositiveCount) / float64(pass.PieceCount); actual > 1.2*rate {
			t.Errorf("budget %d: false positive rate is %.4f, expected about %v", budget, actual, rate)
		}
	}
}

func BenchmarkBuildFilters(b *testing.B) {
	random, store := rand.New(rand.NewPCG(1, 1)), kv.NewMemory()
	for index := range *benchmarkSegmentCount {
		segment := newRandomSegment(random, *benchmarkNodeCount)
		binary.BigEndian.PutUint32(segment.ID[4:], uint32(index))
		store.Set(encodeSegmentRow(b, segment))
	}
	for _, plan := range []buildPlan{
		{falsePositiveRate: 0.1, memoryBudget: 256 << 20}, {falsePositiveRate: 0.03, memoryBudget: 256 << 20},
		{falsePositiveRate: 0.01, memoryBudget: 256 << 20}, {falsePositiveRate: 0.03, memoryBudget: 32 << 20},
	} {
		plan.aliasLimit = *benchmarkNodeCount + 1
		b.Run(fmt.Sprintf("rate=%v/budget=%dMiB", plan.falsePositiveRate, plan.memoryBudget>>20), func(b *testing.B) {
			for b.Loop() {
				pass, err := buildFilters(b.Context(), store, plan, func(*bloom.Filter) error { return nil })
				if err != nil {
					b.Fatal(err)
				}
				b.ReportMetric(float64(pass.FilterBytes)/1e6, "filter-MB")
				b.ReportMetric(float64(pass.RangeCount), "ranges")
			}
		})
	}
}
