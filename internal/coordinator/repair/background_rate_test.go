package repair_test

import (
	"slices"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/nodeload"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
	"github.com/nimbara/nimbara/proto/repairpb"
)

// urgentThreshold is the default of repair.urgent_threshold.
const urgentThreshold = 41

// startSlowRepair starts the repair of segments that are not urgent, beside a gateway whose transfers are all slow. It
// returns when the background rate is at its lowest, at which the rest takes over a minute.
func (cluster *virtualCluster) startSlowRepair() {
	const segmentCount, health = 2500, 50
	cluster.tasks.Go(func() {
		poll.RunAtEachTick(cluster.t.Context(), nodeload.ReportInterval, func() {
			// The error of a scheduler that is starting or stopping loses one report.
			_, _ = cluster.ReportCustomerLoad(cluster.t.Context(), &repairpb.CustomerLoadReport{
				NodeSeconds: 0.01, SampleCount: 10, DelayedCount: 10, SlowCount: 10,
			})
			// These peers take most of the initial rate.
			for workerID := range uint64(50) {
				_, _ = cluster.RepairLoadServiceServer.ReportRepairLoad(cluster.t.Context(), &repairpb.RepairLoadReport{
					WorkerId: workerID, IsActive: true, BackgroundLoad: 0.02, Rate: 0.02,
				})
			}
		})
	})
	cluster.publishView(nil, map[string]string{"repair.paused": "true"})
	cluster.addSegments(segmentCount, 7000, health)
	cluster.startWorker()
	time.Sleep(3 * time.Second)
	cluster.publishView(nil, map[string]string{"repair.paused": "false"})
	time.Sleep(10 * time.Second)
	sum, err := cluster.getTotals()
	testcheck.RequireNoError(cluster.t, err)
	if bottleneck := cluster.worker.GetBottleneck(); sum.repaired > segmentCount/2 ||
		bottleneck != repairpb.Bottleneck_BOTTLENECK_CUSTOMERS {
		cluster.t.Fatalf("%d segments are repaired and the bottleneck is %s, expected the background rate", sum.repaired, bottleneck)
	}
}

func TestSlowCustomersDelayNoUrgentRepairAndStopNoOther(t *testing.T) {
	if testing.Short() {
		t.Skip("the next test suffices for the race detector")
	}
	runInVirtualTime(t, func(t *testing.T, cluster *virtualCluster) {
		cluster.startSlowRepair()
		cluster.addSegments(200, smallSize, 36)
		cluster.addSegments(1, largeSize, 36)
		time.Sleep(2 * time.Second)
		cluster.checkLowestHealth(50)

		time.Sleep(2 * time.Minute)
		cluster.checkLowestHealth(60)
		cluster.checkSegmentsWereReadOnce()
	})
}

func TestCallsThatWaitForTheBackgroundRateStartWhenTheirSegmentsBecomeUrgent(t *testing.T) {
	runInVirtualTime(t, func(_ *testing.T, cluster *virtualCluster) {
		cluster.startSlowRepair()
		cluster.setFacts(12, offlineBeyondGrace)
		time.Sleep(4 * time.Second)
		cluster.checkLowestHealth(urgentThreshold)
	})
}

func TestSegmentThatBecomesUrgentExemptsNoOtherOfItsBatchFromTheBackgroundRate(t *testing.T) {
	// A batch that is exempt reads over exemptReadCount pieces in a second.
	const urgentAlias, health, exemptReadCount = 70, 50, 20_000
	runInVirtualTime(t, func(t *testing.T, cluster *virtualCluster) {
		// Only this segment has the holders that fail.
		cluster.commitSegmentFromAlias(cluster.encodeSegment(7000), urgentAlias, health-1)
		cluster.startSlowRepair()
		getCount, _, _ := cluster.countTransfers()
		currentRateIndex := len(cluster.listWorkerRates()) - 1
		cluster.setRangeFacts(urgentAlias, urgentAlias+10, offlineBeyondGrace)
		time.Sleep(time.Second)
		cluster.checkLowestHealth(urgentThreshold)
		// The worker may catch up on 50 ms of its rate, and exceed its credit by one call.
		rate := nodeload.Cores(slices.Max(cluster.listWorkerRates()[currentRateIndex:]))
		pieceCost := nodeload.GetCallCost(nodeload.Read, 1, 0) - nodeload.GetCallCost(nodeload.Read, 0, 0)
		maxReadCount := int64(rate.GetCost(time.Second+50*time.Millisecond)/pieceCost) + piecerpc.MaxItems + ids.TotalPieces
		if maxReadCount > exemptReadCount/2 {
			t.Fatalf("a rate of %g cores admits %d reads, which does not distinguish an exempt batch", rate, maxReadCount)
		}
		if laterGetCount, _, _ := cluster.countTransfers(); laterGetCount-getCount > maxReadCount {
			t.Errorf("%d pieces were read in a second, expected at most the %d of a rate of %g cores",
				laterGetCount-getCount, maxReadCount, rate)
		}
	})
}
