package controlapi_test

import (
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/coordinator/control/controltest"
)

func TestFollowerReportsThatItCannotConfirmItsState(t *testing.T) {
	f := newFixture(t, controltest.Options{})
	testcheck.RequireNoError(t, f.Follower.Server.CheckLeaderCalls())
	f.SetFollowerPaused(true)
	f.allowLoopbackNodes("30s")
	testcheck.WaitUntil(t, "the follower reports a failure", func() bool {
		return f.Follower.Server.CheckLeaderCalls() != nil
	})
	testcheck.RequireNoError(t, f.Leader.Server.CheckLeaderCalls())
	f.SetFollowerPaused(false)
	testcheck.WaitUntil(t, "the failure has ended", func() bool { return f.Follower.Server.CheckLeaderCalls() == nil })
}
