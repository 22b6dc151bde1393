package faults

import (
	"testing"

	"github.com/nimbara/nimbara/internal/lab/faults/schedule"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
)

func TestOnlyRepeatedOutagesExplainAnUnservingHonestNode(t *testing.T) {
	for name, test := range map[string]struct {
		kinds    []schedule.Kind
		expected []Check
	}{
		"no fault":           {nil, []Check{CheckHonestService}},
		"kill and full disk": {[]schedule.Kind{schedule.KindKill, schedule.KindFullDisk}, []Check{CheckHonestService}},
		"kill and pause":     {[]schedule.Kind{schedule.KindKill, schedule.KindPause}, nil},
	} {
		var lane []schedule.Fault
		for _, kind := range test.kinds {
			lane = append(lane, schedule.Fault{Kind: kind, Role: devcluster.RoleNode, Targets: []string{"node-0"}})
		}
		r := &run{
			report:   newReport(t.Logf),
			schedule: schedule.Schedule{Lanes: [][]schedule.Fault{lane}},
			nodes:    map[ids.NodeAlias]devcluster.Process{1: {Name: "node-0"}},
		}
		r.checkHonestService(map[ids.NodeAlias]fleet.Facts{1: fleet.Unserving})
		expectViolations(t, name, r.report, test.expected...)
	}
}
