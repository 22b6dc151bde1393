package liveness

import (
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/fleet/fleettest"
	"github.com/nimbara/nimbara/proto/controlpb"
)

func TestOnlyMaterialChangesOfSpaceAreReplicated(t *testing.T) {
	const capacity = 1000e9
	view := fleettest.NewView(1)
	var tracker Tracker
	var monitor SpaceMonitor
	for _, step := range []struct {
		description  string
		now          time.Duration
		freeBytes    int64
		isReplicated bool
	}{
		{"the first report", 0, 500e9, true},
		{"less than a step", time.Minute, 495e9, false},
		{"a step", 2 * time.Minute, 480e9, true},
		{"another step at once", 2 * time.Minute, 460e9, false},
		{"a large loss at once", 2 * time.Minute, 102e9, true},
		{"reaching the reserve at once", 2 * time.Minute, 99e9, true},
		{"leaving the reserve at once", 2 * time.Minute, 102e9, false},
		{"leaving the reserve later", 3 * time.Minute, 102e9, true},
	} {
		heartbeat := Heartbeat{Alias: 1, FreeBytes: step.freeBytes, UsedBytes: capacity - step.freeBytes}
		tracker.RecordHeartbeat(heartbeat, view.Settings, step.now)
		update := &controlpb.UpdateLiveness{}
		monitor.AddUpdates(update, view, &tracker, step.now)
		if isReplicated := len(update.Spaces) > 0; isReplicated != step.isReplicated {
			t.Fatalf("%s gave the update %v, expected replication: %t", step.description, update, step.isReplicated)
		}
		for _, space := range update.Spaces {
			view = fleettest.ModifyNodes(view, func(node *fleet.Node) {
				node.Space = fleet.Space{FreeBytes: space.FreeBytes, UsedBytes: space.UsedBytes}
			})
		}
	}
}
