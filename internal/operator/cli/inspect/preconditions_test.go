package inspect

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/nimbara/nimbara/internal/base/testcheck"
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
		if err := checkRoutesOfFleet(t, test.unconnectedCount, test.heartbeatAgeSeconds); (err == nil) != test.isAccepted {
			t.Errorf("%s: checkRoutes returned %v, expected acceptance to be %t", name, err, test.isAccepted)
		}
	}
}

// The host cannot tell a missing route from a node that refuses it, which must not keep audits paused.
func TestHostWithoutARouteToOneRunningNodeMarksNothing(t *testing.T) {
	bug := testcheck.KnownBug{Name: "K48", ExpectedError: errors.New("the pieces of a running node would be marked lost")}
	testcheck.ExpectFailure(t, bug, func() error {
		if checkRoutesOfFleet(t, 1, 1) == nil {
			return bug.ExpectedError
		}
		return nil
	})
}

// checkRoutesOfFleet returns the result of checkRoutes for 100 nodes, of which the host cannot dial unconnectedCount.
func checkRoutesOfFleet(t *testing.T, unconnectedCount ids.NodeAlias, heartbeatAgeSeconds float64) (err error) {
	var nodes []*fleet.Node
	var members []admin.Member
	for alias := range ids.NodeAlias(100) {
		nodes = append(nodes, &fleet.Node{Alias: alias})
		members = append(members, admin.Member{Alias: alias, Heartbeat: &admin.Heartbeat{AgeSeconds: heartbeatAgeSeconds}})
	}
	synctest.Test(t, func(t *testing.T) {
		err = checkRoutes(t.Context(), nodes, routeProbes{
			listUnconnected: func(nodes []*fleet.Node) []*fleet.Node {
				return slices.DeleteFunc(slices.Clone(nodes), func(node *fleet.Node) bool { return node.Alias >= unconnectedCount })
			},
			fetchMembers: func() ([]admin.Member, error) { return members, nil },
		})
	})
	return err
}
