package admincmd

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/placement"
	"github.com/nimbara/nimbara/internal/model/settings"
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
	segments, nodes, repair := "unknown", "unknown", "unknown"
	if summary := status.Segments; summary != nil {
		segments = fmt.Sprintf("%d total, %d below the threshold, %d unrecoverable, lowest health %d",
			summary.Total, summary.BelowThreshold, summary.Unrecoverable, summary.MinHealth)
	}
	if status.Nodes != nil {
		var counts []string
		for _, state := range fleet.States {
			if count := status.Nodes[state]; count > 0 || state == fleet.StateOnline {
				counts = append(counts, fmt.Sprintf("%d %s", count, state))
			}
		}
		nodes = strings.Join(counts, ", ")
	}
	if summary := status.Repair; summary != nil {
		repair = fmt.Sprintf("%d queued, %d deferred, %d repaired, %s read, %s written", summary.Queued, summary.Deferred,
			summary.SegmentsRepaired, humanize.Bytes(summary.BytesRead), humanize.Bytes(summary.BytesWritten))
	}
	cli.WriteRow(output, "Segments:", segments)
	if summary := status.Segments; summary != nil {
		cli.WriteRow(output, "Two regions:", fmt.Sprintf("%d segments would keep fewer than %d pieces without some two",
			summary.BelowTwoRegionGuarantee, placement.GuaranteedPieceCount))
	}
	cli.WriteRow(output, "Nodes:", nodes)
	cli.WriteRow(output, "Repair:", repair)
	if status.Segments != nil && status.Segments.Total > 0 {
		writeHistogram(output, status.Segments.HealthHistogram)
	}
	cli.WriteRow(output, "\nCOORDINATOR", "ADDRESS", "STATE", "LEADS CONTROL", "SHARDS LED")
	for _, coordinator := range status.Coordinators {
		cli.WriteRow(output, coordinator.Name, coordinator.Address, coordinator.State, formatBool(coordinator.LeadsControl), coordinator.ShardsLed)
	}
	if len(status.Alerts) > 0 {
		cli.WriteRow(output, "\nALERT", "DETAILS")
	}
	for _, alert := range status.Alerts {
		cli.WriteRow(output, alert.Name, alert.Message)
	}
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

func newNodesCommand() *cobra.Command {
	command := &cobra.Command{Use: "nodes", Short: "List the storage nodes", Args: cobra.NoArgs}
	state := command.Flags().String("state", "", fmt.Sprintf("list only nodes in this state, one of %v", fleet.States))
	region := command.Flags().String("region", "", "list only nodes of this region")
	return adminaction.Bind(command, func(ctx context.Context, run adminaction.Invocation) ([]admin.Node, error) {
		if *state != "" && !slices.Contains(fleet.States, fleet.State(*state)) {
			return nil, fmt.Errorf("--state is %q, expected one of %v", *state, fleet.States)
		}
		nodes, err := run.Client.ListNodes(ctx)
		if err == nil && *region != "" && !slices.ContainsFunc(nodes, func(node admin.Node) bool { return node.Region == *region }) {
			return nil, fmt.Errorf("--region %q matches no node", *region)
		}
		return slices.DeleteFunc(nodes, func(node admin.Node) bool {
			return (*state != "" && string(node.State) != *state) || (*region != "" && node.Region != *region)
		}), err
	}, writeNodes)
}

func writeNodes(output io.Writer, nodes []admin.Node) {
	const idPrefixLength = 16
	cli.WriteRow(output, "NODE", "STATE", "REGION", "ADDRESS", "VETTED", "FREE", "PIECES", "PASSED", "FAILED", "OWED")
	for _, node := range nodes {
		freeSpace := "unknown"
		if node.Heartbeat != nil {
			freeSpace = humanize.Bytes(uint64(node.Heartbeat.FreeBytes))
		}
		cli.WriteRow(output, node.NodeID.String()[:idPrefixLength], node.State, node.Region, node.Address, formatBool(node.Vetted),
			freeSpace, node.PieceCount, node.AuditsPassed, node.AuditsFailed, node.AuditsPending)
	}
}

func newSetCommand() *cobra.Command {
	return adminaction.Bind(&cobra.Command{
		Use: "set KEY=VALUE...", Short: "Change live settings, all or none", Args: cobra.MinimumNArgs(1),
		Example: "  nimbara admin set repair.bandwidth_limit=50MB repair.paused=false",
		ValidArgsFunction: func(*cobra.Command, []string, string) (names []cobra.Completion, _ cobra.ShellCompDirective) {
			for _, definition := range settings.ListDefinitions() {
				names = append(names, cobra.CompletionWithDesc(definition.Name+"=", definition.Help))
			}
			return names, cobra.ShellCompDirectiveNoSpace | cobra.ShellCompDirectiveNoFileComp
		},
	}, func(ctx context.Context, run adminaction.Invocation) (map[string]string, error) {
		overrides, err := settings.ParseAssignments(run.Arguments)
		if err != nil {
			return nil, err
		}
		return overrides, run.Client.SetSettings(ctx, overrides)
	}, func(output io.Writer, overrides map[string]string) {
		for _, name := range slices.Sorted(maps.Keys(overrides)) {
			cli.WriteRow(output, name+"="+overrides[name])
		}
	})
}

func newSettingsCommand() *cobra.Command {
	return adminaction.Bind(&cobra.Command{Use: "settings", Short: "List the settings with their values and defaults", Args: cobra.NoArgs},
		func(ctx context.Context, run adminaction.Invocation) ([]admin.Setting, error) {
			return run.Client.ListSettings(ctx)
		},
		func(output io.Writer, list []admin.Setting) {
			cli.WriteRow(output, "SETTING", "VALUE", "DEFAULT", "DESCRIPTION")
			for _, setting := range list {
				cli.WriteRow(output, setting.Name, setting.Value, setting.Default, setting.Help)
			}
		})
}
