package controlapi_test

import (
	"testing"

	"github.com/nimbara/nimbara/internal/coordinator/control/controltest"
)

func TestHeartbeatReplyStatesTheFreeSpaceAtWhichUploadsStop(t *testing.T) {
	f := newFixture(t, controltest.Options{})
	f.allowLoopbackNodes("30s")
	node, listener := f.joinNode()
	const capacity, minimumFreeBytes = 1 << 40, 256 << 20
	const expected = minimumFreeBytes + (capacity-minimumFreeBytes)/10
	if actual := controltest.Must(node.sendHeartbeat(t, listener, 1)).ReservedBytes; actual != expected {
		t.Fatalf("reserved_bytes is %d, expected %d", actual, expected)
	}
}
