// Package customerload measures, in a gateway, how much its customers load the nodes and how often they are served
// slowly. The control leader derives the fleet's background rate from the reports (journal/background-rate.md).
//
// The baseline is kept here, because it differs between gateways and must outlast a change of the control leader.
package customerload

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/nodeload"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/repairpb"
)

const (
	// maxSampledSize excludes the transfers whose latency depends on their size, which customers choose.
	maxSampledSize = 512 << 10
	// reportTimeout ends a report whose content is too old for the control.
	reportTimeout = time.Second
	// Late transfers beyond toleratedLateFraction count as lateWeight slow ones each. So saturated nodes lower the rate even
	// if their queues are shorter than minSlowLatency.
	toleratedLateFraction = 0.25
	lateWeight            = 0.2
)

// callCounts has the calls of one transfer.
var callCounts = [nodeload.DirectionCount]int{nodeload.Read: ids.RequiredPieces, nodeload.Write: ids.TotalPieces}

// Meter sums the transfers of one gateway. It is safe for concurrent use, and the zero value is ready for use.
type Meter struct {
	mutex     sync.Mutex
	baselines [nodeload.DirectionCount]baseline
	// isUnderRepairLoad is from the last response.
	isUnderRepairLoad bool
	// These have not been reported.
	cost                                            time.Duration
	sampleCount, delayedCount, slowCount, lateCount uint32
	// lateRemainder is the part of a slow transfer that earlier reports have left. It is less than 1.
	lateRemainder float64
}

// RecordLoad is RecordTransfer for a transfer whose latency says nothing about the cluster.
func (meter *Meter) RecordLoad(direction nodeload.Direction, size int64) {
	// A download may end early, so its first segment stands for it.
	pieceLength := min(size, ids.MaxSegmentSize) / ids.RequiredPieces
	meter.mutex.Lock()
	defer meter.mutex.Unlock()
	meter.cost += time.Duration(callCounts[direction]) * nodeload.GetCallCost(direction, 1, pieceLength)
}

// RecordTransfer adds a customer's successful download, or one segment of an upload, of size plaintext bytes. latency
// includes the calls to the coordinators, and no time of the customer's own link. A download's ends with its first bytes.
func (meter *Meter) RecordTransfer(direction nodeload.Direction, size int64, latency time.Duration) {
	meter.RecordLoad(direction, size)
	if size == 0 || size > maxSampledSize {
		return
	}
	meter.mutex.Lock()
	defer meter.mutex.Unlock()
	baseline := &meter.baselines[direction]
	if baseline.slowLatency != 0 {
		meter.sampleCount++
		if latency > baseline.delayedLatency {
			meter.delayedCount++
		}
		if latency > baseline.slowLatency {
			meter.slowCount++
		}
		if latency > baseline.lateLatency {
			meter.lateCount++
		}
	}
	baseline.addSample(latency, !meter.isUnderRepairLoad, time.Now())
}

// TakeReport returns the transfers since the previous call, or nil if there were none.
func (meter *Meter) TakeReport() *repairpb.CustomerLoadReport {
	meter.mutex.Lock()
	defer meter.mutex.Unlock()
	if meter.cost == 0 {
		return nil
	}
	excessLateCount := max(float64(meter.lateCount)-toleratedLateFraction*float64(meter.sampleCount), 0)
	equivalentCount, remainder := math.Modf(meter.lateRemainder + lateWeight*excessLateCount)
	meter.lateRemainder = remainder
	report := &repairpb.CustomerLoadReport{
		NodeSeconds: meter.cost.Seconds(), SampleCount: meter.sampleCount, DelayedCount: meter.delayedCount,
		SlowCount: max(meter.slowCount, uint32(equivalentCount)),
	}
	for _, baseline := range meter.baselines {
		if baseline.headroom != 0 && (report.LatencyHeadroom == 0 || baseline.headroom < report.LatencyHeadroom) {
			report.LatencyHeadroom = baseline.headroom
		}
	}
	meter.cost = 0
	meter.sampleCount = 0
	meter.delayedCount = 0
	meter.slowCount = 0
	meter.lateCount = 0
	return report
}

// ApplyResponse takes the answer to a report.
func (meter *Meter) ApplyResponse(response *repairpb.CustomerLoadResponse) {
	meter.mutex.Lock()
	defer meter.mutex.Unlock()
	meter.isUnderRepairLoad = !response.IsBaseline
}

// Run reports to the control leader until ctx is canceled. It needs a gateway's certificate.
func (meter *Meter) Run(ctx context.Context, coordinators *router.Router) {
	poll.RunAtEachTick(ctx, nodeload.ReportInterval, func() {
		report := meter.TakeReport()
		if report == nil {
			return
		}
		ctx, cancel := context.WithTimeout(ctx, reportTimeout)
		defer cancel()
		response, err := router.CallMethod(ctx, coordinators, ids.ControlGroup,
			repairpb.NewCustomerLoadServiceClient, repairpb.CustomerLoadServiceClient.ReportCustomerLoad, report)
		// Lost reports only let repair run faster, and the service reporter logs an unreachable leader.
		if err == nil {
			meter.ApplyResponse(response)
		}
	})
}
