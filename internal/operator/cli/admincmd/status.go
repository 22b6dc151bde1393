package admincmd

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/placement"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/operator/cli"
	"github.com/nimbara/nimbara/internal/operator/cli/adminaction"
)

// histogramBarWidth is the number of characters in the longest bar.
const histogramBarWidth = 40

func newStatusCommand() *cobra.Command {
	var isIncomplete bool
	command := adminaction.Bind(&cobra.Command{
		Use: "status", Short: "Show segment health, nodes, repair, coordinators and alerts", Args: cobra.NoArgs,
		Long: "Show segment health, nodes, repair, coordinators and alerts.\n\n" +
			"If a group has no leader, its part is printed as unknown (null in JSON) and the exit status is 1.",
	}, func(ctx context.Context, run adminaction.Invocation) (admin.Status, error) {
		status, err := run.Client.GetStatus(ctx)
		isIncomplete = !status.IsComplete()
		return status, err
	}, writeStatus)
	command.PostRunE = func(*cobra.Command, []string) error {
		if isIncomplete {
			return errors.New("the status is incomplete; its alerts give the cause")
		}
		return nil
	}
	return command
}

func writeStatus(output io.Writer, status admin.Status) {
	segments := "unknown"
	nodes := "unknown"
	repair := "unknown"
	if summary := status.Segments; summary != nil {
		segments = fmt.Sprintf("%d total, %d below the threshold, %d unrecoverable, lowest health %d",
			summary.Total, summary.BelowThreshold, summary.Unrecoverable, summary.MinHealth)
		if status.UnreportedNodes > 0 {
			segments += fmt.Sprintf("; unconfirmed, because %d nodes have yet to report", status.UnreportedNodes)
		}
	}
	if status.Nodes != nil {
		var counts []string
		for _, state := range fleet.States {
			if count := status.Nodes[state]; count > 0 || state == fleet.StateOnline {
				counts = append(counts, fmt.Sprintf("%d %s", count, state))
			}
		}
		nodes = strings.Join(counts, ", ")
		if otherCount := *status.OfflineNodes - status.Nodes[fleet.StateOffline]; otherCount > 0 {
			nodes += fmt.Sprintf("; %d of the exiting and suspended nodes are also offline", otherCount)
		}
		if status.UnreportedNodes > 0 {
			nodes += fmt.Sprintf("; %d of them have yet to report, and may be offline", status.UnreportedNodes)
		}
	}
	if summary := status.Repair; summary != nil {
		repair = fmt.Sprintf(
			"%d queued, %d deferred, %d repaired, %s read, %s written",
			summary.Queued,
			summary.Deferred,
			summary.SegmentsRepaired,
			humanize.Bytes(summary.BytesRead),
			humanize.Bytes(summary.BytesWritten),
		)
	}
	cli.WriteRow(output, "Segments:", segments)
	if summary := status.Segments; summary != nil {
		cli.WriteRow(output, "Two regions:", fmt.Sprintf("%d segments would keep fewer than %d pieces without some two",
			summary.BelowTwoRegionGuarantee, placement.GuaranteedPieceCount))
	}
	cli.WriteRow(output, "Zones:", status.Zones.DescribeSurvival())
	cli.WriteRow(output, "Backup:", status.Backup.DescribeAge())
	writeStorage(output, status)
	cli.WriteRow(output, "Nodes:", nodes)
	cli.WriteRow(output, "Repair:", repair)
	if status.Repair != nil {
		writeWaitingSegments(output, status.Repair)
		if status.Nodes != nil {
			cli.WriteRow(output, "Workers:",
				fmt.Sprintf("%d reporting; bottleneck: %s", len(status.Workers), status.Repair.Bottleneck))
		}
	}
	if status.Segments != nil && status.Segments.Total > 0 {
		writeHistogram(output, status.Segments.HealthHistogram)
	}
	cli.WriteRow(output, "\nCOORDINATOR", "ADDRESS", "STATE", "LEADS CONTROL", "SHARDS LED", "ZONE")
	for _, coordinator := range status.Coordinators {
		cli.WriteRow(
			output,
			coordinator.Name,
			coordinator.Address,
			coordinator.State,
			formatBool(coordinator.LeadsControl),
			coordinator.ShardsLed,
			status.Zones.GetZone(coordinator.Name),
		)
	}
	if len(status.Alerts) > 0 {
		cli.WriteRow(output, "\nALERT", "SEVERITY", "DETAILS")
	}
	for _, alert := range status.Alerts {
		cli.WriteRow(output, alert.Name, alert.Severity, alert.Message)
	}
}

func writeStorage(output io.Writer, status admin.Status) {
	stored := "unknown"
	if status.Segments != nil {
		stored = humanize.Bytes(status.Segments.StoredBytes)
		if status.Objects != nil {
			stored += fmt.Sprintf(" in %d objects", *status.Objects)
		}
	}
	cli.WriteRow(output, "Stored:", stored)
	capacity := "unknown"
	if summary := status.Capacity; summary != nil {
		capacity = fmt.Sprintf("%s used, of which %s is trash; %s free",
			humanize.Bytes(summary.UsedBytes), humanize.Bytes(summary.TrashBytes), humanize.Bytes(summary.FreeBytes))
	}
	cli.WriteRow(output, "Capacity:", capacity)
}

func writeWaitingSegments(output io.Writer, repair *admin.RepairStatus) {
	for _, waiting := range repair.Waiting {
		cli.WriteRow(output, "Injured:", fmt.Sprintf("%d segments %s", waiting.SegmentCount, waiting.Description))
	}
	if repair.InjuredBytes == 0 {
		return
	}
	remaining := humanize.Bytes(repair.InjuredBytes) + " of repair traffic"
	if repair.MinSecondsToSafe != nil {
		remaining += ", or " + admin.FormatSeconds(*repair.MinSecondsToSafe) + " at " + repair.GetLimitName()
	}
	cli.WriteRow(output, "Until safe:", remaining)
}

func writeHistogram(output io.Writer, histogram []uint64) {
	cli.WriteRow(output, "\nHEALTH", "SEGMENTS", "")
	largestCount := slices.Max(histogram)
	for health, count := range histogram {
		if count > 0 {
			cli.WriteRow(output, health, count, strings.Repeat("#", int(max(count*histogramBarWidth/largestCount, 1))))
		}
	}
}
