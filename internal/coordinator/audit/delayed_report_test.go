package audit

import (
	"errors"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
)

func TestDelayedScrubReportDoesNotMarkARewrittenPiece(t *testing.T) {
	h := newHarness(t, 20)
	bug := testcheck.KnownBug{Name: "backlog-5", ExpectedError: errors.New("the rewritten piece is marked lost")}
	testcheck.ExpectFailure(t, bug, func() error {
		_, held := h.listPieces(subject)
		h.replaceSlot(held[0])
		if err := h.reportDamage(held[:1]); err != nil {
			return err
		}
		if lost, _ := h.listPieces(subject); len(lost) > 0 {
			return bug.ExpectedError
		}
		return nil
	})
}
