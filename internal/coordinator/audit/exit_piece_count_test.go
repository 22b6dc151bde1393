package audit

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nimbara/nimbara/internal/auth/peerauth"
	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/reputation"
	"github.com/nimbara/nimbara/proto/auditpb"
)

// waitForBackgroundTick returns after a tick of refreshUsage and of runSlotChecks. It requires synctest.Test.
func waitForBackgroundTick() {
	synctest.Wait()
	time.Sleep(max(minUsageInterval, slotCheckInterval))
	synctest.Wait()
}

func TestFailuresOfAnExitingNodeAreComparedWithItsInitialPieceCount(t *testing.T) {
	for _, test := range []struct {
		initialCount, remainingCount, failedCount int
		expectsSuspension                         bool
	}{
		{31, 20, 3, false}, {30, 20, 3, true}, {31, 0, 3, false}, {30, 0, 3, true},
		{1201, 20, 6, false}, {1200, 20, 6, true},
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			testcheck.SerializeVirtualTimers(t)
			synctest.Test(t, func(t *testing.T) {
				h := newSerialHarness(t, test.initialCount)
				h.runFor(time.Minute)
				h.requestExit()
				waitForBackgroundTick()
				_, held := h.listPieces(subject)
				for _, piece := range held[test.remainingCount:] {
					h.replaceHolder(piece, 0)
				}
				h.failOver()
				h.behaviors[subject] = func(challenge reputation.Challenge) reputation.Outcome {
					if challenge.Directed {
						return reputation.OutcomeInvalidProof
					}
					return reputation.OutcomePassed
				}
				request := &auditpb.ReportSuspectsRequest{}
				for _, piece := range held[:test.failedCount] {
					lost := auditpb.NewStripe(subject, reputation.Challenge{Piece: piece, Directed: true})
					request.LostPieces = append(request.LostPieces, lost)
				}
				ctx := peerauth.WithPeer(t.Context(), peerauth.Peer{Role: pki.RoleCoordinator})
				_, err := h.service.ReportSuspects(ctx, request)
				testcheck.RequireNoError(t, err)
				h.runUntil("no pending challenge", 2*time.Minute, func() bool { return !h.hasPending() })
				actual := h.getReputation()
				if actual.Failed != uint64(test.failedCount) || actual.IsSuspended() != test.expectsSuspension {
					t.Fatalf("failure count is %d and the verdict is %q, expected %+v",
						actual.Failed, actual.StatusReason, test)
				}
			})
		})
	}
}
