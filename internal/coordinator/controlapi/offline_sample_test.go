package controlapi_test

import (
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/coordinator/control/controltest"
	"github.com/nimbara/nimbara/proto/controlpb"
)

func TestOfflineNodesThatAnswerProbesAreMassSilence(t *testing.T) {
	f := newFixture(t, controltest.Options{})
	f.allowLoopbackNodes("1h")
	var listeners []*testListener
	for range 3 {
		node := f.newNode()
		listener := f.startListener(node)
		listeners = append(listeners, listener)
		controltest.Must(node.Join(t.Context(), f.newJoinRequest(listener)))
	}
	update := &controlpb.Command_UpdateLiveness{UpdateLiveness: &controlpb.UpdateLiveness{Offline: []uint32{1, 2}}}
	controltest.Must(control.ProposeCore(t.Context(), f.Group, &controlpb.Command{Operation: update}))
	isReported := func() bool { return controltest.Must(f.Leader.Server.ListNodes(t.Context())).MassSilence }

	testcheck.WaitUntil(t, "mass silence is reported", isReported)
	testcheck.RequireNoError(t, listeners[0].Close())
	testcheck.WaitUntil(t, "a third of the nodes is no mass silence", func() bool { return !isReported() })
}
