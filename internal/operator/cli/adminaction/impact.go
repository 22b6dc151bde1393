package adminaction

import (
	"fmt"

	"github.com/dustin/go-humanize"

	"github.com/nimbara/nimbara/internal/operator/admin"
)

// FormatImpact returns lines with two tab-separated columns. action is admin.Change.Action.
func FormatImpact(action string, impact admin.Impact) []string {
	var lines []string
	if impact.NodeCount > 0 {
		lines = append(lines,
			fmt.Sprintf("Nodes:\tthis would %s %d of %d nodes", action, impact.NodeCount, impact.ActiveNodeCount))
	} else {
		lines = append(lines, fmt.Sprintf("Nodes:\t0 of %d nodes are affected now", impact.ActiveNodeCount))
	}
	segments := impact.Segments
	if segments == nil {
		return append(lines, "Segments:\tnot counted")
	}
	lines = append(lines,
		fmt.Sprintf("Segments:\t%d of %d segments are affected; %d become injured and %d unreadable; lowest health %d",
			segments.Affected, segments.Total, segments.Injured, segments.Lost, segments.MinHealth))
	return append(lines, FormatRepairImpact(impact.Repair)...)
}

// FormatRepairImpact returns the lines of FormatImpact that concern traffic and space.
func FormatRepairImpact(repair *admin.RepairImpact) []string {
	duration := "repair.bandwidth_limit is not set"
	if repair.DurationSeconds != nil {
		duration = fmt.Sprintf(
			"%s at %s/s, of which %s for injured segments",
			admin.FormatSeconds(*repair.DurationSeconds),
			humanize.Bytes(uint64(repair.BandwidthLimit)),
			admin.FormatSeconds(*repair.SecondsToSafe),
		)
	}
	if emergencyLimit := humanize.Bytes(uint64(repair.EmergencyLimit)); repair.HasLargeBacklog {
		duration += fmt.Sprintf(" at the emergency limit of %s/s", emergencyLimit)
	} else if repair.EmergencyLimit > 0 {
		duration += fmt.Sprintf("; less because of the emergency limit of %s/s while a segment is urgent", emergencyLimit)
	}
	room := "enough"
	if !repair.HasRoom {
		room = "not enough"
	}
	room += fmt.Sprintf(": %s is usable", humanize.Bytes(repair.UsableBytes))
	if repair.SegmentsWithoutTargets > 0 {
		room += fmt.Sprintf(", and too few nodes can take the pieces of %d segments", repair.SegmentsWithoutTargets)
	}
	return []string{
		fmt.Sprintf("Repair:\t%s to read and %s to write; %s",
			humanize.Bytes(repair.ReadBytes), humanize.Bytes(repair.WrittenBytes), duration),
		"Room:\t" + room,
	}
}
