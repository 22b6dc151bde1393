package admin

import (
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/placement"
	"github.com/nimbara/nimbara/internal/model/ranking"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/proto/adminpb"
)

// addReadinessAlerts reports what the nodes of response cannot provide under values.
func (status *Status) addReadinessAlerts(response *adminpb.ListNodesResponse, values settings.Values) {
	readiness := ranking.AssessReadiness(convertView(response, values), placement.SharedRandom)
	selectableCount := adminpb.CountUploadTargets(response.Nodes, false)
	subnetCount := adminpb.CountUploadTargets(response.Nodes, settings.PlacementDistinctSubnets.Get(values))
	if selectableCount >= ids.MinimumCommitPieces && subnetCount < ids.MinimumCommitPieces {
		status.addCriticalAlert("uploads_refused",
			"the %d nodes that accept new pieces connect from %d subnets, and an upload needs %d while %s is true",
			selectableCount, subnetCount, ids.MinimumCommitPieces, settings.PlacementDistinctSubnets.GetName())
	} else if readiness.UploadError != nil {
		status.addCriticalAlert("uploads_refused", "%v", readiness.UploadError)
	}
	if readiness.GuaranteeError != nil {
		status.addAlert("two_region_guarantee_unavailable",
			"segments may not survive the loss of two regions: %v", readiness.GuaranteeError)
	}
	if readiness.SpaceError != nil {
		status.addAlert("repair_space_low", "%v", readiness.SpaceError)
	}
}
