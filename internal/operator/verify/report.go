package verify

import (
	"cmp"
	"slices"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/ranking"
	"github.com/nimbara/nimbara/internal/model/record"
)

// maxListedSegments bounds Report.UnrecoverableSegments.
const maxListedSegments = 100

// Report is the result of a verification. Every count is of verified pieces: a piece
// that is marked lost counts if it verifies, and one on an unreachable node does not.
type Report struct {
	Segments int `json:"segments"`
	// BelowThreshold counts the segments whose verified healthy pieces are fewer than
	// repair.threshold. It is the sum of Causes.
	BelowThreshold int    `json:"below_threshold"`
	Causes         Causes `json:"below_threshold_causes"`
	// Unrecoverable counts the segments below ids.RequiredPieces.
	Unrecoverable int `json:"unrecoverable"`
	// MinVerifiedPieces is ids.TotalPieces if there is no segment.
	MinVerifiedPieces int `json:"min_verified_pieces"`

	VerifiedPieces int64 `json:"verified_pieces"`
	DefectCounts
	// Unexpected counts only the slots that the coordinators count as healthy.
	Unexpected DefectCounts `json:"unexpected"`
	// UnreachableNodes counts the nodes that left a call unanswered after all attempts.
	UnreachableNodes int `json:"unreachable_nodes"`
	// UnrecoverableSegments lists at most maxListedSegments.
	UnrecoverableSegments []ids.SegmentID `json:"unrecoverable_segments"`
	// Nodes lists every node with a piece that did not verify. Unexpected defects come
	// first, and missing or corrupt pieces before unread ones.
	Nodes []NodeReport `json:"defective_nodes"`
}

// Causes divides the segments below the threshold.
type Causes struct {
	// AwaitingRepair segments were below the threshold in the metadata too.
	AwaitingRepair int `json:"awaiting_repair"`
	// Unread segments reach the threshold if their unread healthy pieces exist.
	Unread int `json:"unread"`
	// Invalid segments do not, because healthy nodes lack pieces or hold corrupt ones.
	Invalid int `json:"missing_or_corrupt"`
}

// DefectCounts counts pieces that did not verify.
type DefectCounts struct {
	// MissingPieces were answered with "not found".
	MissingPieces int64 `json:"missing_pieces"`
	CorruptPieces int64 `json:"corrupt_pieces"`
	// UnreadPieces may exist: their node was unreachable, or refused to serve them.
	UnreadPieces int64 `json:"unread_pieces"`
}

// NodeReport describes one node with a piece that did not verify.
type NodeReport struct {
	ID      ids.NodeID `json:"node_id"`
	Address string     `json:"address"`
	// State and Offline are those at the node's last defect.
	State   fleet.State `json:"state"`
	Offline bool        `json:"offline"`
	DefectCounts
	// Unexpected is as in Report.
	Unexpected DefectCounts `json:"unexpected"`
	// LastError says why pieces are unread.
	LastError string `json:"last_error,omitempty"`
	// WasUnreachable is set if the node counts in Report.UnreachableNodes.
	WasUnreachable bool `json:"unreachable,omitempty"`
}

// CountInvalid returns the number of missing or corrupt pieces.
func (counts DefectCounts) CountInvalid() int64 { return counts.MissingPieces + counts.CorruptPieces }

func (counts *DefectCounts) addOutcome(outcome pieceOutcome) {
	switch outcome {
	case pieceMissing:
		counts.MissingPieces++
	case pieceCorrupt:
		counts.CorruptPieces++
	case pieceUnread:
		counts.UnreadPieces++
	case slotEmpty, pieceVerified:
	}
}

// addSegment is called with mutex held.
func (run *verifier) addSegment(
	segment record.View, outcomes *[ids.TotalPieces]pieceOutcome, assessor *ranking.Assessor,
) {
	report := &run.report
	nodes := assessor.GetView().Nodes
	var verifiedSlots, verifiedOrUnreadSlots record.Slots
	verifiedCount := 0
	for number, outcome := range outcomes {
		slot := segment.GetSlot(ids.PieceNumber(number))
		if outcome == pieceVerified || outcome == pieceUnread {
			verifiedOrUnreadSlots[number] = slot
		}
		if outcome == pieceVerified {
			verifiedSlots[number] = slot
			verifiedCount++
		} else if outcome != slotEmpty {
			run.addDefect(nodes.GetNode(slot.Alias), outcome, slot.IsOnHealthyNode(nodes))
		}
	}
	report.Segments++
	report.VerifiedPieces += int64(verifiedCount)
	report.MinVerifiedPieces = min(report.MinVerifiedPieces, verifiedCount)
	if assessor.AssessSlots(&verifiedSlots, 0).Counts.Health < assessor.Threshold {
		report.BelowThreshold++
		switch {
		case assessor.AssessRecord(segment).Counts.Health < assessor.Threshold:
			report.Causes.AwaitingRepair++
		case assessor.AssessSlots(&verifiedOrUnreadSlots, 0).Counts.Health >= assessor.Threshold:
			report.Causes.Unread++
		default:
			report.Causes.Invalid++
		}
	}
	if verifiedCount < ids.RequiredPieces {
		report.Unrecoverable++
		if len(report.UnrecoverableSegments) < maxListedSegments {
			report.UnrecoverableSegments = append(report.UnrecoverableSegments, segment.GetID())
		}
	}
}

// addDefect is called with mutex held. node is nil if it joined after the last view.
func (run *verifier) addDefect(node *fleet.Node, outcome pieceOutcome, isUnexpected bool) {
	run.report.addOutcome(outcome)
	if node == nil {
		return
	}
	nodeReport := run.nodeReports[node.ID]
	if nodeReport == nil {
		nodeReport = &NodeReport{ID: node.ID}
		run.nodeReports[node.ID] = nodeReport
	}
	nodeReport.Address = node.Address
	nodeReport.State = node.Facts.Summarize()
	nodeReport.Offline = node.Facts.MatchesState(fleet.StateOffline)
	if state := run.nodes[node.Alias]; state != nil && state.lastError != "" {
		nodeReport.LastError = state.lastError
		nodeReport.WasUnreachable = nodeReport.WasUnreachable || state.wasUnreachable
	}
	nodeReport.addOutcome(outcome)
	if isUnexpected {
		run.report.Unexpected.addOutcome(outcome)
		nodeReport.Unexpected.addOutcome(outcome)
	}
}

// resumeReport continues earlier, a result of completeReport. It precedes the first page.
func (run *verifier) resumeReport(earlier Report) {
	for _, nodeReport := range earlier.Nodes {
		run.nodeReports[nodeReport.ID] = &nodeReport
	}
	run.report = earlier
	run.report.Nodes = []NodeReport{}
	run.report.UnreachableNodes = 0
}

// completeReport returns the report of the pages so far.
func (run *verifier) completeReport() Report {
	run.mutex.Lock()
	defer run.mutex.Unlock()
	report := run.report
	for _, nodeReport := range run.nodeReports {
		if nodeReport.WasUnreachable {
			report.UnreachableNodes++
		}
		report.Nodes = append(report.Nodes, *nodeReport)
	}
	slices.SortFunc(report.Nodes, func(left, right NodeReport) int {
		return cmp.Or(
			cmp.Compare(right.Unexpected.CountInvalid(), left.Unexpected.CountInvalid()),
			cmp.Compare(right.Unexpected.UnreadPieces, left.Unexpected.UnreadPieces),
			cmp.Compare(right.CountInvalid(), left.CountInvalid()),
			cmp.Compare(right.UnreadPieces, left.UnreadPieces),
			cmp.Compare(left.Address, right.Address),
		)
	})
	return report
}
