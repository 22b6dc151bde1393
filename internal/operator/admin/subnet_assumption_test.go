package admin

import (
	"fmt"
	"testing"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/rpc/assumedview"
	"github.com/nimbara/nimbara/proto/adminpb"
	"github.com/nimbara/nimbara/proto/controlpb"
)

func TestAssignmentAndReinstatementAssumeRecomputedSubnets(t *testing.T) {
	response := &adminpb.ListNodesResponse{Regions: []*controlpb.Region{{Name: "north"}}}
	for index, facts := range []fleet.Facts{0, 0, fleet.Disqualified} {
		response.Nodes = append(response.Nodes, &adminpb.NodeStatus{Record: &controlpb.NodeRecord{
			Id: make([]byte, len(ids.NodeID{})), Alias: uint32(index + 1), Facts: uint32(facts), Subnet: uint64(index),
			Address: "192.0.2.1:1", ObservedIp: fmt.Sprintf("10.0.%d.1", index),
		}})
	}
	members := convertMembers(response)
	snapshot := &Fleet{
		Members: members, view: convertView(response, settings.Values{}), nodes: response.Nodes,
	}
	for alias, change := range map[ids.NodeAlias]*Change{
		2: snapshot.PlanAssignment(members[:1], Assignment{Region: new("north")}, nil),
		3: snapshot.PlanReinstatement(members[2:]),
	} {
		view, err := assumedview.ApplyAssumption(snapshot.view, change.assumption)
		if err != nil || view.Nodes.GetNode(alias).Subnet != view.Nodes.GetNode(1).Subnet {
			t.Errorf("%s: the assumption is %v with error %v, expected one subnet for aliases 1 and %d",
				change.Action, change.assumption, err, alias)
		}
	}
}
