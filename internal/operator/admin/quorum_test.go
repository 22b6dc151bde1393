package admin

import (
	"testing"

	"github.com/nimbara/nimbara/internal/rpc/router"
)

func TestMinorityThatLeadsEveryGroupHasAQuorum(t *testing.T) {
	coordinators := []router.Coordinator{
		{Name: "a", State: router.StateOnline},
		{Name: "b", State: router.StateUnreachable},
		{Name: "c", State: router.StateUnreachable},
	}
	for shardLeader, expectedName := range map[string]string{"a": "coordinator_down", "": "quorum_lost"} {
		status := Status{Coordinators: coordinators}
		status.addQuorumAlerts(router.Topology{Coordinators: coordinators, Leaders: []string{"a", shardLeader}})
		if name := status.Alerts[0].Name; name != expectedName {
			t.Errorf("the first alert with the shard leader %q is %s, expected %s", shardLeader, name, expectedName)
		}
	}
}
