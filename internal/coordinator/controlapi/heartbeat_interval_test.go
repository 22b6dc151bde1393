package controlapi_test

import (
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/coordinator/control/controltest"
	"github.com/nimbara/nimbara/proto/nodepb"
)

func TestLongOfflineTimeoutDoesNotDelayHeartbeats(t *testing.T) {
	f := newFixture(t, controltest.Options{})
	f.allowLoopbackNodes("1h")
	node := f.newNode()
	join := f.newJoinRequest(f.startListener(node))
	controltest.Must(node.Join(t.Context(), join))
	reply := controltest.Must(node.sendRequest(t, &nodepb.HeartbeatRequest{Address: join.Address}))
	if actual := time.Duration(reply.HeartbeatIntervalNanos); actual != 6*time.Second {
		t.Errorf("the heartbeat interval is %s, expected 6s", actual)
	}
}
