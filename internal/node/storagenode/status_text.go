package storagenode

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/nimbara/nimbara/internal/model/fleet"
)

// statusRow is one line of the text form, and one row of the status page.
type statusRow struct {
	label, value string
	// detail is the technical cause of value, or empty. The page shows it only as a tooltip.
	detail string
	// isProblem holds for a condition that costs the owner pieces or pay.
	isProblem bool
}

type statusRows []statusRow

func (rows *statusRows) addRow(label, format string, arguments ...any) {
	*rows = append(*rows, statusRow{label: label, value: fmt.Sprintf(format, arguments...)})
}

// markProblems sets isProblem in the rows from firstIndex on.
func (rows *statusRows) markProblems(firstIndex int) {
	for index := firstIndex; index < len(*rows); index++ {
		(*rows)[index].isProblem = true
	}
}

// String returns the status as a table for a terminal.
func (status Status) String() string {
	var text strings.Builder
	for _, row := range status.listRows() {
		fmt.Fprintf(&text, "%-14s %s\n", row.label, row.value)
		if row.detail != "" {
			fmt.Fprintf(&text, "%-14s %s\n", "Cause", row.detail)
		}
	}
	return text.String()
}

func formatBytes[Count int64 | uint64](count Count) string { return humanize.Bytes(uint64(count)) }

func (status Status) listRows() statusRows {
	var rows statusRows
	process := "stopped"
	if status.Running {
		process = "running"
	}
	rows.addRow("Node", "%s", status.NodeID)
	rows.addRow("Process", "%s", process)
	rows.addRow("Address", "%s", status.Address)
	firstProblemIndex := len(rows)
	if status.HeartbeatProblem != "" {
		rows.addRow("Problem", "%s", status.HeartbeatProblem)
	}
	if status.DiskProblem != "" {
		rows.addRow("Problem", "%s", status.DiskProblem)
	}
	rows.markProblems(firstProblemIndex)
	rows.addRow("Allocation", "%s", formatBytes(status.AllocationBytes))
	if space := status.Space; space != nil {
		rows.addRow(
			"Disk",
			"%s used, %s free (at %s)",
			formatBytes(space.DiskBytes),
			formatBytes(space.FreeBytes),
			status.SpaceUpdatedAt.Format(time.RFC3339),
		)
		rows.addRow("Stored",
			"%s in %d pieces", formatBytes(space.PieceBytes-space.TrashBytes), space.PieceCount-space.TrashCount)
		rows.addRow("Trash", "%s in %d pieces", formatBytes(space.TrashBytes), space.TrashCount)
	}
	switch {
	case status.NetworkStatus != nil:
		status.addNetworkRows(&rows)
	case status.isRefused:
		rows.addRow("State", "unknown: %s", status.NetworkError)
	default:
		rows = append(rows, statusRow{label: "State", detail: status.NetworkError, value: "unknown: no coordinator can answer now. " +
			"Keep the node running, and check its internet connection if this lasts."})
	}
	return rows
}

func (network *NetworkStatus) addNetworkRows(rows *statusRows) {
	stateIndex := len(*rows)
	rows.addRow("State", "%s", network.State)
	for _, notice := range network.Notices {
		notice.addRows(rows)
	}
	needsPayoutAddress := slices.Contains(network.Notices, payoutAddressNotice)
	if needsPayoutAddress || !slices.Contains([]fleet.State{fleet.StateOnline, fleet.StateExiting, fleet.StateExited}, fleet.State(network.State)) {
		rows.markProblems(stateIndex)
	}
	rows.addRow("Region", "%s", network.Region)
	rows.addRow("Paid", "%s in %d pieces", formatBytes(network.PaidBytes), network.PaidPieceCount)
	network.Earnings.addRows(rows)
	if network.Vetted {
		rows.addRow("Vetting", "complete")
	} else {
		rows.addRow(
			"Vetting",
			"%d of %d audits passed, at least %s remaining",
			min(network.AuditsPassed, network.VettingRequiredPasses),
			network.VettingRequiredPasses,
			time.Duration(network.VettingRemainingSeconds)*time.Second,
		)
	}
	rows.addRow("Audits",
		"%d passed, %d failed, %d pending", network.AuditsPassed, network.AuditsFailed, len(network.OwedAudits))
	for _, record := range network.OwedAudits {
		rows.addRow("Pending audit", "%s", record)
	}
	for _, record := range network.FailedAudits {
		rows.addRow("Failed audit", "%s", record)
	}
	if network.State == string(fleet.StateExited) && needsPayoutAddress {
		rows.addRow("Exit", "complete; keep the node until it has a payout address")
	} else if network.State == string(fleet.StateExited) {
		rows.addRow("Exit", "complete; the node can be stopped and its data deleted")
	} else if exit := network.Exit; exit != nil {
		remaining := fmt.Sprint(exit.RemainingPieceCount)
		if exit.InitialPieceCount > 0 {
			remaining += fmt.Sprintf(" of %d", exit.InitialPieceCount)
		}
		rows.addRow("Exit", "%s pieces remain (requested at %s)", remaining, exit.RequestedAt.Format(time.RFC3339))
		if exit.Blocker != "" {
			rows.addRow("Exit blocker", "%s", exit.Blocker)
		}
	}
}

func (earnings Earnings) addRows(rows *statusRows) {
	rows.addRow("Earnings", "%s this period (%.3f GB-hours, %s served), %s in closed periods",
		earnings.formatAmount(earnings.PeriodMicrounits), earnings.PeriodByteHours/1e9,
		formatBytes(earnings.PeriodServedBytes), earnings.formatAmount(earnings.ClosedMicrounits))
	if earnings.ForfeitedMicrounits > 0 {
		rows.addRow("Forfeited", "%s", earnings.formatAmount(earnings.ForfeitedMicrounits))
	}
	rows.addRow("Held pay", "%s, released by a finished exit and forfeited by disqualification",
		earnings.formatAmount(earnings.HeldMicrounits))
	if earnings.BalanceMicrounits != 0 {
		rows.addRow("Balance",
			"%s, carried forward to the next payout", earnings.formatAmount(earnings.BalanceMicrounits))
	}
	if earnings.PayoutAddress == "" {
		rows.addRow("Payout to", `no address; set one with "nimbara-node configure --payout-address"`)
	} else {
		rows.addRow("Payout to", "%s", earnings.PayoutAddress)
	}
}

func (earnings Earnings) formatAmount(microunits int64) string {
	return strings.TrimSpace(fmt.Sprintf("%.4f %s", float64(microunits)/1e6, earnings.Currency))
}

func (record AuditRecord) String() string {
	return fmt.Sprintf("%s piece %s/%d stripe %d: %s",
		record.Time.Format(time.RFC3339), record.SegmentID, record.PieceNumber, record.StripeIndex, record.Cause)
}
