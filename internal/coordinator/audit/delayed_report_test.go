package audit

import (
	"errors"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/controlerror"
	"github.com/nimbara/nimbara/proto/auditpb"
)

func TestDelayedScrubReportDoesNotMarkARewrittenPiece(t *testing.T) {
	h := newHarness(t, 20)
	_, held := h.listPieces(subject)
	for _, step := range []struct {
		isRewritten       bool
		expectedError     error
		expectedLostCount int
	}{{true, controlerror.ErrConflict, 0}, {false, nil, 2}} {
		slotDigest, err := h.service.GetSlotDigest(t.Context(), subject, held[:2])
		testcheck.RequireNoError(t, err)
		if step.isRewritten {
			h.replaceSlot(held[0])
		}
		request := &auditpb.ReportDamageRequest{Alias: uint32(subject), Pieces: convertPieces(subject, held[:2]), SlotDigest: slotDigest}
		_, err = h.service.ReportDamage(t.Context(), request)
		if lost, _ := h.listPieces(subject); len(lost) != step.expectedLostCount || !errors.Is(err, step.expectedError) {
			t.Errorf("%d pieces are lost after the error %v, expected %+v", len(lost), err, step)
		}
	}
}
