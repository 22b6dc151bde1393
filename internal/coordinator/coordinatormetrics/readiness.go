package coordinatormetrics

import (
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/placement"
	"github.com/nimbara/nimbara/internal/model/ranking"
)

var (
	uploadsRefused = describeMetric("nimbara_uploads_refused",
		"1 while the placement rules refuse every upload.")
	guaranteeUnavailable = describeMetric("nimbara_two_region_guarantee_unavailable",
		"1 while the regions are too few or too small for segments to survive any two.")
	usableAfterLoss = describeMetric("nimbara_region_loss_usable_bytes",
		"Free space that repair could use without the largest region.")
	missingAfterLoss = describeMetric("nimbara_region_loss_missing_bytes",
		"Bytes on the nodes of the largest region and on unhealthy nodes.")
)

func collectReadiness(output sink, view fleet.View) {
	readiness := ranking.AssessReadiness(view, placement.SharedRandom)
	output.addFlag(uploadsRefused, readiness.UploadError != nil)
	output.addFlag(guaranteeUnavailable, readiness.GuaranteeError != nil)
	output.addGauge(usableAfterLoss, readiness.AfterRegionLoss.UsableBytes)
	output.addGauge(missingAfterLoss, readiness.AfterRegionLoss.MissingBytes)
}
