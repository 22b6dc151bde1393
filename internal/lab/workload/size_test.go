package workload

import (
	"testing"

	"github.com/nimbara/nimbara/internal/model/ids"
)

func TestMixedSizesHaveTheStatedMean(t *testing.T) {
	const objectCount = 300
	sizes := MixedSizes
	totalBytes := 0
	for keyIndex := range objectCount {
		size := sizes.GetBytes(keyIndex)
		if size < minSmallObjectBytes || size > ids.MaxSegmentSize {
			t.Fatalf("object %d has %d bytes, expected one segment", keyIndex, size)
		}
		totalBytes += size
	}
	if ratio := float64(totalBytes) / objectCount / float64(sizes.GetMeanBytes()); ratio < 0.98 || ratio > 1.02 {
		t.Errorf("the mean is %.3f times GetMeanBytes, expected 0.98 to 1.02", ratio)
	}
}
