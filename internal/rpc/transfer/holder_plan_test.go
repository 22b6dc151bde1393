package transfer

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/nimbara/nimbara/internal/coding/merkle"
	"github.com/nimbara/nimbara/internal/model/ids"
)

// planRanges returns the plan for holders with the given times for one range, which it sorts.
func planRanges(stripes merkle.StripeRange, rangeTimes []time.Duration) *holderPlan {
	slices.SortFunc(rangeTimes, cmp.Compare)
	var quotas []holderQuota
	for number, rangeTime := range rangeTimes {
		quotas = append(quotas, holderQuota{number: ids.PieceNumber(number), startDelay: 4 * rangeTime, rangeTime: rangeTime})
	}
	return assignRanges(stripes, balanceQuotas(quotas, ids.RequiredPieces, len(SplitStripes(stripes))), ids.RequiredPieces)
}

func TestEveryRangeHasTheRequiredHoldersWithinTheirReadAhead(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		stripes := merkle.StripeRange{First: rapid.IntRange(0, 300).Draw(t, "first"), Count: rapid.IntRange(1, 600).Draw(t, "count")}
		rangeTime := rapid.Map(rapid.Int64Range(0, 1e9), func(value int64) time.Duration { return time.Duration(value) })
		rangeTimes := rapid.SliceOfN(rangeTime, ids.RequiredPieces, ids.RequiredPieces+maxExtraHolderCount).Draw(t, "times")
		holders := planRanges(stripes, rangeTimes)
		for _, part := range SplitStripes(stripes) {
			planned := holders.getRangeHolders(part)
			holderCount := 0
			for number := range ids.PieceNumber(len(rangeTimes)) {
				if planned.contains(number) && holders.readEnds[number] >= part.GetEnd() {
					holderCount++
				}
			}
			if holderCount != ids.RequiredPieces {
				t.Fatalf("stripes %v have %d holders, expected %d", part, holderCount, ids.RequiredPieces)
			}
		}
	})
}

func TestExtraHoldersRelieveOnlySlowOnesAndReadPartsOfTheirPieces(t *testing.T) {
	stripes := merkle.StripeRange{Count: 9 * RangeStripeCount}
	// 9 slow holders share the ranges of two pieces, or of three, evenly. A tenth would shorten nothing.
	for _, test := range []struct{ fastCount, expectedHolderCount int }{{38, 29}, {29, 29}, {27, 36}, {26, 35}} {
		rangeTimes := slices.Repeat([]time.Duration{20 * time.Millisecond}, ids.RequiredPieces+maxExtraHolderCount)
		for index := range test.fastCount {
			rangeTimes[index] = 5 * time.Millisecond
		}
		var holderCount, stripeCount int
		for _, readEnd := range planRanges(stripes, rangeTimes).readEnds {
			holderCount += min(readEnd, 1)
			stripeCount += readEnd
		}
		if maxCount := ids.RequiredPieces * stripes.Count * 6 / 5; holderCount != test.expectedHolderCount || stripeCount > maxCount {
			t.Errorf("with %d fast holders, %d read %d shares, expected %d and at most %d",
				test.fastCount, holderCount, stripeCount, test.expectedHolderCount, maxCount)
		}
	}
}
