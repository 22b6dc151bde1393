package ranking

import (
	"fmt"
	"math/rand/v2"

	"github.com/dustin/go-humanize"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/placement"
)

// Readiness says what the nodes of a view cannot provide. Each error is nil, or gives the cause.
type Readiness struct {
	UploadError error
	// GuaranteeError concerns the survival of any two regions.
	GuaranteeError error
	// SpaceError concerns the room for repair after the loss of the largest region.
	SpaceError error
	// AfterRegionLoss is the budget after that loss, or the current one if there is one region.
	AfterRegionLoss SpaceBudget
}

// AssessReadiness visits every node of view.
func AssessReadiness(view fleet.View, random *rand.Rand) Readiness {
	readiness := Readiness{GuaranteeError: placement.CheckTwoRegionGuarantee(view)}
	_, readiness.UploadError = placement.NewSelector(view).SelectForUpload(random)

	largestRegion, regionCount := findLargestRegion(view.Nodes)
	budget := MeasureSpaceWithout(view, func(node *fleet.Node) bool {
		return regionCount > 1 && node.Region == largestRegion
	})
	readiness.AfterRegionLoss = budget
	if !budget.CanReplaceMissing() {
		readiness.SpaceError = fmt.Errorf("without the largest region, repair could use %s and would need %s",
			humanize.Bytes(uint64(budget.UsableBytes)), humanize.Bytes(uint64(budget.MissingBytes)))
	}
	return readiness
}

// findLargestRegion compares the bytes on the healthy nodes of each region that has any such node.
// It limits each report as SpaceBudget does, so that one node cannot select its own region.
func findLargestRegion(nodes *fleet.Table) (largest fleet.RegionID, regionCount int) {
	var reports []float64
	for node := range nodes.AllNodes() {
		if !node.Facts.IsFinal() {
			reports = append(reports, float64(node.Space.UsedBytes))
		}
	}
	nodeLimit := getNodeLimit(reports)
	usedBytes := map[fleet.RegionID]float64{}
	for node := range nodes.AllNodes() {
		if !node.Facts.IsHealthy() {
			continue
		}
		usedBytes[node.Region] += min(float64(node.Space.UsedBytes), nodeLimit)
		if usedBytes[node.Region] > usedBytes[largest] {
			largest = node.Region
		}
	}
	return largest, len(usedBytes)
}
