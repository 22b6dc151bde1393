package inspect

import (
	"slices"
	"testing"
	"testing/synctest"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/operator/admin"
)

func TestHostWithoutARouteToManyRunningNodesMarksNothing(t *testing.T) {
	for name, test := range map[string]struct {
		unconnectedCount    ids.NodeAlias
		heartbeatAgeSeconds float64
		isAccepted          bool
	}{
		"a tenth refuses":          {10, 1, true},
		"a third has just stopped": {33, heartbeatWait.Seconds() + 1, true},
		"a third has no route":     {33, 1, false},
	} {
		var nodes []*fleet.Node
		var members []admin.Member
		for alias := range ids.NodeAlias(100) {
			nodes = append(nodes, &fleet.Node{Alias: alias})
			members = append(members, admin.Member{Alias: alias, Heartbeat: &admin.Heartbeat{AgeSeconds: test.heartbeatAgeSeconds}})
		}
		synctest.Test(t, func(t *testing.T) {
			err := checkRoutes(t.Context(), nodes, routeProbes{
				listUnconnected: func(nodes []*fleet.Node) []*fleet.Node {
					return slices.DeleteFunc(slices.Clone(nodes), func(node *fleet.Node) bool { return node.Alias >= test.unconnectedCount })
				},
				fetchMembers: func() ([]admin.Member, error) { return members, nil },
			})
			if (err == nil) != test.isAccepted {
				t.Errorf("%s: checkRoutes returned %v, expected acceptance to be %t", name, err, test.isAccepted)
			}
		})
	}
}
