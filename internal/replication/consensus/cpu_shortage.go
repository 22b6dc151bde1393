package consensus

import (
	"fmt"
	"time"

	"github.com/nimbara/nimbara/internal/base/latency"
)

const (
	// waitsPerOperation is the number of waits for a processor that one probe, sync or application is allowed.
	waitsPerOperation = 10
	// maxIdleSchedulingDelay is the highest scheduling delay of a member that has processor time to spare.
	maxIdleSchedulingDelay = 3 * time.Millisecond
	// maxEqualLoadFactor is the highest ratio between the scheduling delays of busy members with equal loads.
	maxEqualLoadFactor = 10
)

// RecordSchedulingDelay takes the latest measurement of the time for which the process's work waits for a processor.
func (n *Node) RecordSchedulingDelay(delay time.Duration) { n.schedulingDelay.RecordOperation(delay) }

// getCPUAllowance returns the part of a local latency that the wait for a processor explains.
func (n *Node) getCPUAllowance() time.Duration {
	return waitsPerOperation * n.schedulingDelay.GetBaselineLatency()
}

// describeCPUShortage is for a node that is slower than its peers only within getCPUAllowance. It is empty if most
// peers are about as busy: near saturation, equal loads give very unequal delays, and a demotion would overload
// the next member.
func (n *Node) describeCPUShortage() string {
	var peerDelays []time.Duration
	for _, report := range n.listFitnessReports() {
		peerDelays = append(peerDelays, time.Duration(report.SchedulingDelayNanos))
	}
	typical := latency.FindUpperMedian(peerDelays)
	localDelay := n.schedulingDelay.GetBaselineLatency()
	if typical > maxIdleSchedulingDelay && localDelay <= maxEqualLoadFactor*typical {
		return ""
	}
	return fmt.Sprintf("its work waits %d ms for a processor at each step, and that of its peers %d ms",
		localDelay.Milliseconds(), typical.Milliseconds())
}
