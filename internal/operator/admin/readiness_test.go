package admin

import (
	"slices"
	"testing"

	"github.com/nimbara/nimbara/internal/model/fleet/fleettest"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/proto/adminpb"
	"github.com/nimbara/nimbara/proto/controlpb"
)

func TestUploadAlertFollowsTheRulesOfTheFeatureVersion(t *testing.T) {
	for isVersion2, revision := range map[bool]*uint64{true: nil, false: new(uint64)} {
		response := &adminpb.ListNodesResponse{FleetRevision: revision}
		for node := range fleettest.NewExpandedView().Nodes.AllNodes() {
			response.Nodes = append(response.Nodes, &adminpb.NodeStatus{Record: controlpb.NewNodeRecord(node)})
		}
		var status Status
		status.addReadinessAlerts(response, settings.Values{})
		hasAlert := slices.ContainsFunc(status.Alerts, func(alert Alert) bool { return alert.Name == "uploads_refused" })
		if hasAlert != isVersion2 {
			t.Errorf("isVersion2=%t has alerts %v, expected uploads_refused only at version 2", isVersion2, status.Alerts)
		}
	}
}
