package storagenode

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestScrubPacerSpreadsAStepInShortBursts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stepBytes, pieceBytes, duration = 256 << 20, 1 << 10, 30 * time.Second
		pace, start := newScrubPacer(t.Context(), stepBytes, duration), time.Now()
		bytesByTime := map[time.Duration]int{}
		for range stepBytes / pieceBytes {
			pace(pieceBytes)
			// A pause can be 0 ns, which joins two bursts.
			if bytesByTime[time.Since(start)] += pieceBytes; bytesByTime[time.Since(start)] > 2*scrubBurstBytes {
				t.Fatalf("over %d bytes were read without a pause, expected %d", 2*scrubBurstBytes, scrubBurstBytes)
			}
		}
		// A tenth is 8 standard deviations.
		if elapsed := time.Since(start); (elapsed - duration).Abs() > duration/10 {
			t.Errorf("the step took %s, expected about %s", elapsed, duration)
		}
	})
}
