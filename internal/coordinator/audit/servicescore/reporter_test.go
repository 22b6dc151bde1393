package servicescore

import (
	"math/rand/v2"
	"testing"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
)

// A busy worker reads every node in each interval, and an idle one reads one node of each region.
func TestOnlyAFaultOfItsRouteIsAttributedToAReporter(t *testing.T) {
	const regionCount, regionSize, faultStart = 3, 10, 5
	nodes := make([]fleet.Node, regionCount*regionSize)
	for index := range nodes {
		nodes[index] = fleet.Node{Alias: ids.NodeAlias(index + 1), Region: fleet.RegionID(index / regionSize)}
	}
	members := Fleet{Nodes: (&fleet.Table{}).WithChanges(1, nodes), GetPieceCount: func(ids.NodeAlias) int64 { return 1 }}
	policy := NewPolicy(settings.Values{})
	busy, idle := Reporter{RoleWorker, "busy"}, Reporter{RoleWorker, "idle"}
	for name, test := range map[string]struct {
		faultEnd     int
		isRouteFault bool
	}{"a restart of region 0": {faultStart + 2, false}, "a broken route to region 0": {30, true}} {
		tracker := NewTracker(rand.New(rand.NewPCG(1, 2)), 0)
		var now clustertime.Time
		hasAlert := false
		for interval := range 30 {
			now = now.Add(policy.Interval)
			tracker.RecordReport(busy, now)
			tracker.RecordReport(idle, now)
			for node := range members.Nodes.AllNodes() {
				isAffected := node.Region == 0 && interval >= faultStart && interval < test.faultEnd
				tracker.RecordReads(policy, busy, node, NewSingleRead(1, !isAffected), now)
				if int(node.Alias)%regionSize == interval%regionSize {
					tracker.RecordReads(policy, idle, node, NewSingleRead(1, !isAffected || test.isRouteFault), now)
				}
			}
			tracker.CloseInterval(policy, members, now)
			hasAlert = hasAlert || len(tracker.ListReporterFaults(policy)) > 0
		}
		if hasAlert != test.isRouteFault {
			t.Errorf("after %s, a reporter has a fault: %t, expected %t", name, hasAlert, test.isRouteFault)
		}
	}
}
