package controlapi_test

import (
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/coordinator/control/controltest"
	"github.com/nimbara/nimbara/internal/coordinator/controlapi"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
)

func TestOfflineNodeWithAnUnexpiredAbsenceIsNotDisqualified(t *testing.T) {
	const exemptAlias, expiredAlias = 1, 2
	f := newFixture(t, controltest.Options{NodeHooks: controlapi.NodeHooks{
		HasUnexpiredAbsence: func(alias ids.NodeAlias) bool { return alias == exemptAlias },
	}})
	f.allowLoopbackNodes("1s")
	for range 2 {
		_, listener := f.joinNode()
		testcheck.RequireNoError(t, listener.Close())
	}
	onlineNodes := map[*testNode]*testListener{}
	for range 2 {
		node, listener := f.joinNode()
		onlineNodes[node] = listener
	}
	waitForFact := func(alias ids.NodeAlias, fact fleet.Facts, timeStep time.Duration) {
		testcheck.WaitUntil(t, "a liveness fact", func() bool {
			for node, listener := range onlineNodes {
				controltest.Must(node.sendHeartbeat(t, listener, 1))
			}
			f.Group.AdvanceTime(timeStep)
			return fleet.Facts(f.Leader.State.GetNode(alias).Facts).HasAny(fact)
		})
	}
	waitForFact(exemptAlias, fleet.Offline, 0)
	waitForFact(expiredAlias, fleet.Disqualified, 31*24*time.Hour)
	if facts := fleet.Facts(f.Leader.State.GetNode(exemptAlias).Facts); facts.IsFinal() {
		t.Fatalf("facts are %b, expected no disqualification", facts)
	}
}
