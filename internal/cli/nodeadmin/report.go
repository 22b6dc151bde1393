package nodeadmin

import (
	"fmt"
	"io"
	"strconv"
	"time"

	"github.com/nimbara/nimbara/internal/cli/admincmd"
	"github.com/nimbara/nimbara/internal/fleet"
	"github.com/nimbara/nimbara/internal/ids"
	"github.com/nimbara/nimbara/internal/reputation"
	"github.com/nimbara/nimbara/proto/auditpb"
)

// Report is the audit record of one node.
type Report struct {
	NodeID        ids.NodeID    `json:"node_id"`
	Alias         ids.NodeAlias `json:"alias"`
	State         fleet.State   `json:"state"`
	Region        string        `json:"region"`
	Address       string        `json:"address"`
	Vetted        bool          `json:"vetted"`
	Paid          bool          `json:"paid"`
	PieceCount    int64         `json:"piece_count"`
	AuditsPassed  uint64        `json:"audits_passed"`
	AuditsFailed  uint64        `json:"audits_failed"`
	AuditsPending int           `json:"audits_pending"`
	Score         float64       `json:"score"`
	ScoreLimit    float64       `json:"score_limit"`
	// Verdict is nil if the node was never suspended or disqualified.
	Verdict  *Verdict  `json:"verdict"`
	Owed     []Debt    `json:"owed"`
	Failures []Failure `json:"failures"`
}

// Verdict is the last suspension, reinstatement or disqualification.
type Verdict struct {
	Time   time.Time `json:"time"`
	Reason string    `json:"reason"`
}

// Share identifies what a challenge asked for, and when it became owed or failed.
type Share struct {
	Time        time.Time       `json:"time"`
	SegmentID   ids.SegmentID   `json:"segment_id"`
	PieceNumber ids.PieceNumber `json:"piece_number"`
	StripeIndex uint32          `json:"stripe_index"`
}

// Debt is an owed challenge.
type Debt struct {
	Share
	// OnlineSeconds is the time that has counted toward containment.deadline.
	OnlineSeconds float64 `json:"online_seconds"`
	Overdue       bool    `json:"overdue"`
}

// Failure is a failed challenge.
type Failure struct {
	Share
	Cause   string `json:"cause"`
	Cleared bool   `json:"cleared"`
}

func newShare(challenge reputation.Challenge, at time.Time) Share {
	return Share{Time: at, SegmentID: challenge.Piece.Segment, PieceNumber: challenge.Piece.Number, StripeIndex: challenge.StripeIndex}
}

func newReport(node *auditpb.NodeAudit) (Report, error) {
	id, err := ids.NodeIDFromBytes(node.NodeId)
	var standing reputation.Standing
	node.Counters.CopyTo(&standing)
	node.History.CopyTo(&standing)
	facts := fleet.Facts(node.Facts)
	report := Report{
		NodeID: id, Alias: ids.NodeAlias(node.Alias), State: facts.Summarize(), Region: node.Region, Address: node.Address,
		Vetted: standing.Vetted, Paid: facts.IsPaid(), PieceCount: node.PieceCount,
		AuditsPassed: standing.Passed, AuditsFailed: standing.Failed, AuditsPending: len(standing.Debts),
		Score: standing.Score.ToFloat(), ScoreLimit: reputation.ScoreLimit.ToFloat(), Owed: []Debt{}, Failures: []Failure{},
	}
	if standing.StatusChangedAt != 0 {
		report.Verdict = &Verdict{Time: standing.StatusChangedAt.ToUTC(), Reason: standing.StatusReason}
	}
	for _, debt := range standing.Debts {
		report.Owed = append(report.Owed, Debt{newShare(debt.Challenge, debt.OpenedAt.ToUTC()), debt.OnlineAge.Seconds(), debt.Overdue})
	}
	for _, failure := range standing.Failures {
		report.Failures = append(report.Failures, Failure{newShare(failure.Challenge, failure.Time.ToUTC()), failure.Cause.String(), failure.Cleared})
	}
	return report, err
}

func writeReport(output io.Writer, report Report) {
	admincmd.WriteRow(output, "Node", report.NodeID)
	admincmd.WriteRow(output, "Location", report.Address+" in "+report.Region)
	admincmd.WriteRow(output, "State", fmt.Sprintf("%s (vetted: %t, paid: %t)", report.State, report.Vetted, report.Paid))
	if verdict := report.Verdict; verdict != nil {
		// Quoting keeps control characters in an operator's text from reaching the terminal.
		admincmd.WriteRow(output, "Last verdict", verdict.Time.Format(time.RFC3339)+" "+strconv.Quote(verdict.Reason))
	}
	admincmd.WriteRow(output, "Pieces", report.PieceCount)
	admincmd.WriteRow(output, "Audits", fmt.Sprintf("%d passed, %d failed, %d owed", report.AuditsPassed, report.AuditsFailed, report.AuditsPending))
	admincmd.WriteRow(output, "Score", fmt.Sprintf("%.1f (suspension at %.0f)", report.Score, report.ScoreLimit))
	if len(report.Owed)+len(report.Failures) > 0 {
		admincmd.WriteRow(output, "\nTIME", "SEGMENT", "PIECE", "STRIPE", "RESULT")
	}
	writeShare := func(share Share, result string) {
		admincmd.WriteRow(output, share.Time.Format(time.RFC3339), share.SegmentID, share.PieceNumber, share.StripeIndex, result)
	}
	for _, failure := range report.Failures {
		if failure.Cleared {
			failure.Cause += " (cleared)"
		}
		writeShare(failure.Share, failure.Cause)
	}
	for _, debt := range report.Owed {
		writeShare(debt.Share, fmt.Sprintf("owed (%.0f s online)", debt.OnlineSeconds))
	}
}
