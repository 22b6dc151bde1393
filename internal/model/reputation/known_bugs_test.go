package reputation

import (
	"errors"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
)

// The node's 540 damaged pieces are 0.15% of those at the start of its exit, and are the last to move.
func TestExitWithDamagedLastPiecesIsNotSuspended(t *testing.T) {
	node := &testNode{pieceCount: 360_000}
	node.sealSample(true)
	node.pieceCount = 540
	node.recordOutcomes(OutcomeInvalidProof, 11)
	bug := testcheck.KnownBug{Name: "K40", ExpectedError: errors.New("the node is suspended")}
	testcheck.ExpectFailure(t, bug, func() error {
		if node.IsSuspended() {
			return bug.ExpectedError
		}
		return nil
	})
}
