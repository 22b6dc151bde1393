package reputation

import (
	"testing"
	"time"
)

func TestVerdictDistinguishesCheckedFromHeldPieces(t *testing.T) {
	for passCount, expected := range []string{
		"6 of the last 6 checked pieces failed (a sample of the 588 held)",
		"6 of the checked pieces failed (a sample of the 588 held)",
	} {
		node := &testNode{pieceCount: 588}
		for node.Status == StatusGood {
			node.now = node.now.Add(time.Second)
			node.recordOutcomes(OutcomePassed, passCount)
			node.recordOutcomes(OutcomeNotFound, 1)
		}
		if node.StatusReason != expected {
			t.Errorf("the reason is %q, expected %q", node.StatusReason, expected)
		}
	}
}
