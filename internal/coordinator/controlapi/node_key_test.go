package controlapi_test

import (
	"slices"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/coordinator/control/controltest"
)

func TestNodeReceivesARotatedKeyBeforeOrdersUseIt(t *testing.T) {
	f := newFixture(t, controltest.Options{})
	f.allowLoopbackNodes("1h")
	watcher := f.startWatcher()
	node, listener := f.joinNode()
	expectError(t, "RotateNodeKey", f.operator.RotateNodeKey(t.Context(), node.id), nil)
	expectError(t, "Refresh", watcher.Refresh(t.Context()), nil)
	if view, _ := watcher.GetView(); view.Nodes.GetNode(1).KeyVersion != 1 {
		t.Fatalf("orders use key version %d before a heartbeat, expected 1", view.Nodes.GetNode(1).KeyVersion)
	}
	testcheck.WaitUntil(t, "a heartbeat reply has the key versions 1 and 2", func() bool {
		response, _ := node.sendHeartbeat(t, listener, 1)
		var versions []uint32
		for _, key := range response.GetOrderKeys() {
			versions = append(versions, key.Version)
		}
		return slices.Equal(versions, []uint32{1, 2})
	})
}
