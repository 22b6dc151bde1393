package controlapi_test

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/coordinator/control/controltest"
	"github.com/nimbara/nimbara/internal/coordinator/controlapi"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/proto/nodepb"
)

func TestUnreachableNodeStaysOfflineAtAnotherCoordinator(t *testing.T) {
	var isExempt atomic.Bool
	f := newFixture(t, controltest.Options{NodeHooks: controlapi.NodeHooks{
		AnswersNoAudit: func(ids.NodeAlias) bool { return !isExempt.Load() },
	}})
	f.allowLoopbackNodes("1s")
	node, listener := f.joinNode()
	testcheck.RequireNoError(t, listener.Close())
	const expectedFacts = fleet.Offline | fleet.Unreachable
	testcheck.RequireNoError(t, poll.WaitUntil(t.Context(), time.Millisecond, func() error {
		response, err := node.sendHeartbeat(t, listener, 1)
		if err == nil && fleet.Facts(response.Facts)&expectedFacts != expectedFacts {
			return errors.New("the node is not offline and unreachable")
		}
		return err
	}))

	node.NodeServiceClient = nodepb.NewNodeServiceClient(f.Connect(f.Leader, &node.certificate))
	for index := range 10 {
		isExempt.Store(index >= 5)
		response := controltest.Must(node.sendHeartbeat(t, listener, 1))
		if response.AddressError == "" || fleet.Facts(response.Facts)&expectedFacts != expectedFacts {
			t.Fatalf("heartbeat %d has the facts %b and the address error %q, expected %b and an error",
				index, response.Facts, response.AddressError, expectedFacts)
		}
	}
}
