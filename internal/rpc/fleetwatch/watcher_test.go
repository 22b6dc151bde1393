package fleetwatch

import (
	"testing"

	"github.com/nimbara/nimbara/internal/auth/order"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/proto/controlpb"
)

func TestViewFollowsTheFeatureVersion(t *testing.T) {
	watcher := &Watcher{view: fleet.View{Nodes: &fleet.Table{}}, changed: make(chan struct{})}
	for _, step := range []struct {
		name                                  string
		incarnation                           ids.Incarnation
		epoch                                 uint64
		featureVersion                        uint32
		expectsVersion2Rules, expectsNewTable bool
	}{
		{"coordinator of the previous release", 0, 5, 0, true, true},
		{"upgraded coordinator", 0, 5, feature.Version2, true, false},
		{"upgrade within the epoch", 0, 5, feature.Version3, false, true},
		{"lagging coordinator", 0, 5, feature.Version2, false, false},
		{"new incarnation", 1, 4, feature.Version2, true, true},
	} {
		before, _ := watcher.GetView()
		testcheck.RequireNoError(t, watcher.applyChanges(&controlpb.WatchFleetResponse{
			Epoch: step.epoch, FeatureVersion: step.featureVersion, OrderRootKey: make([]byte, len(order.RootKey{})),
		}, step.incarnation))
		after, _ := watcher.GetView()
		hasNewTable := after.Nodes != before.Nodes
		if after.HasVersion2Rules != step.expectsVersion2Rules || hasNewTable != step.expectsNewTable {
			t.Errorf("%s: HasVersion2Rules=%t and hasNewTable=%t, expected %t and %t",
				step.name, after.HasVersion2Rules, hasNewTable, step.expectsVersion2Rules, step.expectsNewTable)
		}
	}
}
