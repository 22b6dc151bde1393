package nodeadmin

import (
	"cmp"
	"fmt"
	"io"
	"strconv"
	"time"

	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/operator/cli"
)

func writeReport(output io.Writer, report admin.NodeAudit) {
	cli.WriteRow(output, "Node", report.NodeID)
	cli.WriteRow(output, "Location", report.Address+" in "+report.Region)
	cli.WriteRow(output, "Version", report.DescribeVersion())
	cli.WriteRow(output, "Contact", cmp.Or(report.Contact, "none"))
	cli.WriteRow(output, "Payout address", cmp.Or(report.PayoutAddress, "none"))
	cli.WriteRow(output, "Join token", cmp.Or(report.TokenID, "unknown"))
	cli.WriteRow(output, "State", fmt.Sprintf("%s (vetted: %t, paid: %t)",
		admin.DescribeState(report.Facts, report.Unreported), report.Vetted, report.Paid))
	for _, notice := range report.Facts.ListNotices() {
		cli.WriteRow(output, "Notice", notice.Name+": "+notice.Meaning)
	}
	if verdict := report.Verdict; verdict != nil {
		// Quoting keeps control characters in an operator's text from reaching the terminal.
		cli.WriteRow(output, "Last verdict", verdict.Time.Format(time.RFC3339)+" "+strconv.Quote(verdict.Reason))
	}
	cli.WriteRow(output, "Pieces", report.PieceCount)
	cli.WriteRow(
		output,
		"Audits",
		fmt.Sprintf("%d passed, %d failed, %d pending", report.AuditsPassed, report.AuditsFailed, report.AuditsPending),
	)
	cli.WriteRow(output, "Score", fmt.Sprintf("%.1f (suspension at %.0f)", report.Score, report.ScoreLimit))
	if passedAt := report.LastAuditPassedAt; passedAt != nil {
		cli.WriteRow(output, "Last passed", passedAt.Format(time.RFC3339))
	}
	cli.WriteRow(
		output,
		"Service score",
		fmt.Sprintf("%.1f (unserving at %.0f; serving: %t)",
			report.ServiceScore, report.ServiceScoreLimit, report.Serving),
	)
	if len(report.Owed)+len(report.Failures) > 0 {
		cli.WriteRow(output, "\nTIME", "SEGMENT", "PIECE", "STRIPE", "RESULT")
	}
	writeShare := func(share admin.ChallengedShare, result string) {
		cli.WriteRow(
			output, share.Time.Format(time.RFC3339), share.SegmentID, share.PieceNumber, share.StripeIndex, result,
		)
	}
	for _, failure := range report.Failures {
		if failure.Cleared {
			failure.Cause += " (cleared)"
		}
		writeShare(failure.ChallengedShare, failure.Cause)
	}
	for _, pending := range report.Owed {
		writeShare(pending.ChallengedShare, fmt.Sprintf("pending (%.0f s online)", pending.OnlineSeconds))
	}
}
