package ranking

import (
	"github.com/nimbara/nimbara/internal/model/record"
)

// WaitReason is the cause for which a segment is still below Policy.Threshold. The values are
// part of the protocol.
type WaitReason uint8

const (
	// WaitForWorker means that the repair is possible and queued.
	WaitForWorker WaitReason = iota
	// WaitForGrace means that enough holders are offline within their grace period.
	WaitForGrace
	// WaitForReturningNodes is the effect of Policy.AreNodesReturning.
	WaitForReturningNodes
	// WaitForTargets means that too few nodes can take a piece.
	WaitForTargets
	// WaitForSources means that the segment is unrecoverable.
	WaitForSources
	// WaitForUploader means that the segment has record.InconsistentCoding.
	WaitForUploader
	// WaitReasonCount is the number of reasons.
	WaitReasonCount
)

// Workload sums the work that a set of segments needs. Unlike a repair queue it is not bounded,
// and it counts only the writes for which targets exist.
type Workload struct {
	// WaitReasonCounts counts each segment below Policy.Threshold once.
	WaitReasonCounts [WaitReasonCount]uint64
	// WithoutTargetsCount counts the rebuildable segments that cannot reach Policy.Threshold, or
	// cannot leave their exiting nodes, for lack of targets.
	WithoutTargetsCount uint64
	ReadBytes           uint64
	WrittenBytes        uint64
	// InjuredBytes is the part of ReadBytes + WrittenBytes for segments below Policy.Threshold.
	InjuredBytes uint64
}

// AddSegment adds a segment to which policy has given assessment.
func (workload *Workload) AddSegment(policy *Policy, assessment *Assessment, flags record.Flags, pieceSize uint32) {
	counts := &assessment.Counts
	isInjured := counts.Health < policy.Threshold
	if isInjured {
		workload.WaitReasonCounts[policy.getWaitReason(assessment, flags)]++
	}
	if assessment.Action == ActionNone {
		return
	}
	lacksTargets := assessment.TargetCount < counts.Movable ||
		(assessment.Priority >= PriorityNormal && counts.Health+assessment.healthGain < policy.Threshold)
	if IsRebuildable(*counts, flags) && lacksTargets {
		workload.WithoutTargetsCount++
	}
	if assessment.Action != ActionRepair && assessment.Action != ActionMove {
		return
	}
	feasible := *assessment
	feasible.WriteCount = min(assessment.WriteCount, assessment.TargetCount)
	transferredBytes := uint64(feasible.CountTransfers()) * uint64(pieceSize)
	writtenBytes := uint64(feasible.WriteCount) * uint64(pieceSize)
	workload.ReadBytes += transferredBytes - writtenBytes
	workload.WrittenBytes += writtenBytes
	if isInjured {
		workload.InjuredBytes += transferredBytes
	}
}

func (policy *Policy) getWaitReason(assessment *Assessment, flags record.Flags) WaitReason {
	counts := &assessment.Counts
	switch {
	case counts.IsUnrecoverable():
		return WaitForSources
	case flags&record.InconsistentCoding != 0:
		return WaitForUploader
	case assessment.Action.IsQueued():
		return WaitForWorker
	default:
		_, reason := policy.getPriority(counts)
		return reason
	}
}
