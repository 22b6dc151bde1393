package dashboard

import (
	"cmp"
	"maps"
	"math"
	"net/http"
	"slices"
	"strings"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/operator/admin"
)

// maxExitRows bounds the exits on the overview. The node list has all of them.
const maxExitRows = 10

// unknownValue replaces a figure that could not be read.
const unknownValue = "Unknown"

type overviewView struct {
	admin.Status
	// Health is nil while segment health is unknown.
	Health     *healthView
	Storage    []tile
	Regions    []regionRow
	AllRegions regionRow
	Exits      []exitRow
}

type healthView struct {
	Tiles            []tile
	Histogram        histogramChart
	Backlog, Traffic timelineChart
}

// tile is one headline figure.
type tile struct {
	Label, Value, Detail string
	Severity             severity
	// Link is the page that explains Value, or empty.
	Link string
}

type regionRow struct {
	Name      string
	NodeCount int
	// OtherCount counts the nodes that are in no essential cell.
	OtherCount int
	// Cells is parallel to displayedStates.
	Cells []stateCell
}

// stateCell is the nodes of one state in a region, and their section of a bar of width 100.
type stateCell struct {
	State fleet.State
	// Count follows listMemberStates, so the counts of a row may overlap.
	Count int
	// IsEssential holds for the columns that a narrow screen shows.
	IsEssential   bool
	Offset, Width float64
}

type exitRow struct {
	admin.Member
	// Backlog is nil while no scan has counted the node's pieces.
	Backlog *admin.ExitBacklog
}

func (dashboard *Dashboard) serveOverview(response http.ResponseWriter, request *http.Request) {
	latest := dashboard.latest.Load()
	overview := latest.overview
	data := latest.newPage("Overview")
	data.Content = overviewView{
		Status:     overview.Status,
		Health:     newHealthView(overview, latest.history, data.IsOutdated),
		Storage:    append(listStorageTiles(overview.Status), newBackupTile(overview.Status)),
		Regions:    listRegions(overview.Members),
		AllRegions: sumRegions(overview.Members),
		Exits:      listExits(overview),
	}
	if request.URL.Query().Has("paused") {
		data.IsPaused = true
	} else {
		data.RefreshSeconds = int(pollInterval.Seconds())
	}
	writePage(response, http.StatusOK, "overview.html", data)
}

func newHealthView(overview admin.Overview, samples history, isOutdated bool) *healthView {
	segments, repair := overview.Segments, overview.Repair
	if segments == nil {
		return nil
	}
	values := *cmp.Or(overview.Settings, &settings.Values{})
	limits := thresholds{
		Urgent: settings.RepairUrgentThreshold.Get(values),
		Repair: settings.RepairThreshold.Get(values),
	}
	rate := unknownValue
	if bytesPerSecond := samples.getRepairRate(len(samples) - 1); !math.IsNaN(bytesPerSecond) {
		rate = formatRate(bytesPerSecond)
	}
	rateLimit := float64(repair.BandwidthLimit)
	rateDetail := "no cap"
	if overview.Settings == nil {
		rateDetail = "the cap is unknown"
	} else if repair.IsEmergency {
		rateDetail = "emergency cap " + formatRate(rateLimit)
	} else if rateLimit > 0 {
		rateDetail = "cap " + formatRate(rateLimit)
	}
	if repair.Queued > 0 && repair.Bottleneck != "" {
		rateDetail += "; bottleneck: " + repair.Bottleneck
	}
	timeToSafe := tile{Label: "Time to safe", Value: unknownValue, Detail: "the data is outdated"}
	if !isOutdated {
		timeToSafe.Value, timeToSafe.Detail = describeTimeToSafe(overview.Status, samples)
	}
	lowest := limits.classifyHealth(segments.MinHealth)
	lostSeverity := severityNone
	if segments.Unrecoverable > 0 {
		lostSeverity = severityCritical
	}
	lowestHealth := tile{
		Label: "Lowest health", Value: formatCount(segments.MinHealth), Severity: lowest,
		Detail: "a segment needs " + formatCount(ids.RequiredPieces) + " pieces",
	}
	injured := tile{
		Label: "Below threshold", Value: formatCount(segments.BelowThreshold), Severity: lowest,
		Detail: "of " + formatCount(segments.Total) + " segments", Link: "/at-risk",
	}
	unrecoverable := tile{
		Label: "Unrecoverable", Value: formatCount(segments.Unrecoverable), Severity: lostSeverity,
		Detail: "segments that cannot be read", Link: "/at-risk?lost",
	}
	// A figure that shows no damage is not yet true if the unreported nodes could change that.
	worstHealth := segments.MinHealth - overview.UnreportedNodes
	if overview.UnreportedNodes > 0 && segments.BelowThreshold == 0 && worstHealth < limits.Repair {
		markUnknown(overview.UnreportedNodes, &lowestHealth, &injured, &timeToSafe)
	}
	if overview.UnreportedNodes > 0 && segments.Unrecoverable == 0 && worstHealth < ids.RequiredPieces {
		markUnknown(overview.UnreportedNodes, &lowestHealth, &unrecoverable)
	}
	return &healthView{
		Tiles: []tile{
			lowestHealth, injured, unrecoverable,
			{
				Label: "Repair queue",
				Value: formatCount(repair.Queued),
				Detail: formatCount(repair.Deferred) + " deferred, " + formatCount(
					repair.SegmentsRepaired,
				) + " repaired",
			},
			{Label: "Repair rate", Value: rate, Detail: rateDetail},
			timeToSafe,
		},
		Histogram: newHistogramChart(segments.HealthHistogram, limits, overview.UnreportedNodes),
		Backlog:   newTimelineChart(samples, samples.getBacklog, 0, formatCount),
		Traffic:   newTimelineChart(samples, samples.getRepairRate, rateLimit, formatRate),
	}
}

func markUnknown(unreportedCount int, tiles ...*tile) {
	for _, unknown := range tiles {
		unknown.Value = unknownValue
		unknown.Detail = formatCount(unreportedCount) + " nodes have yet to report"
		unknown.Severity = severityWarning
	}
}

func listStorageTiles(status admin.Status) []tile {
	stored := tile{Label: "Stored", Value: unknownValue, Detail: "before erasure coding"}
	objects := tile{Label: "Objects", Value: unknownValue, Detail: "in all accounts"}
	used := tile{Label: "Used capacity", Value: unknownValue}
	free := tile{Label: "Free capacity", Value: unknownValue, Detail: "on healthy nodes"}
	if status.Segments != nil {
		stored.Value = formatBytes(status.Segments.StoredBytes)
	}
	if status.Objects != nil {
		objects.Value = formatCount(*status.Objects)
	}
	if status.Capacity != nil {
		used.Value = formatBytes(status.Capacity.UsedBytes)
		used.Detail = formatBytes(status.Capacity.TrashBytes) + " of it is trash"
		free.Value = formatBytes(status.Capacity.FreeBytes)
	}
	return []tile{stored, objects, used, free}
}

func newBackupTile(status admin.Status) tile {
	backup := tile{Label: "Last restore point", Value: unknownValue}
	switch {
	case status.Backup == nil:
	case status.Backup.AgeSeconds == nil:
		backup.Value = "None"
		backup.Detail = "the metadata has no backup"
	default:
		backup.Value = status.Backup.GetAge().String() + " ago"
		backup.Detail = "full backup"
		if status.Backup.IsContinuous {
			backup.Detail = "continuous backup"
		}
	}
	if slices.ContainsFunc(status.Alerts, func(alert admin.Alert) bool { return strings.HasPrefix(alert.Name, "backup_") }) {
		backup.Severity = severityWarning
	}
	return backup
}

func listRegions(members []admin.Member) (rows []regionRow) {
	statesByRegion := map[string][][]fleet.State{}
	for _, member := range members {
		statesByRegion[member.Region] = append(statesByRegion[member.Region], listMemberStates(member))
	}
	for _, name := range slices.Sorted(maps.Keys(statesByRegion)) {
		rows = append(rows, newRegionRow(name, statesByRegion[name]))
	}
	return rows
}

func sumRegions(members []admin.Member) regionRow {
	nodeStates := make([][]fleet.State, len(members))
	for index, member := range members {
		nodeStates[index] = listMemberStates(member)
	}
	return newRegionRow("", nodeStates)
}

// newRegionRow takes the result of listMemberStates for each node.
func newRegionRow(name string, nodeStates [][]fleet.State) regionRow {
	row := regionRow{Name: name, NodeCount: len(nodeStates), OtherCount: len(nodeStates)}
	offset := 0.0
	for _, state := range displayedStates {
		cell := stateCell{State: state, Offset: offset}
		cell.IsEssential = state == fleet.StateOnline || state == fleet.StateOffline
		for _, states := range nodeStates {
			if slices.Contains(states, state) {
				cell.Count++
			}
			// The bar shows a node that has two states by its reachability.
			if states[len(states)-1] == state {
				cell.Width += 100 / float64(row.NodeCount)
			}
		}
		if cell.IsEssential {
			row.OtherCount -= cell.Count
		}
		row.Cells = append(row.Cells, cell)
		offset += cell.Width
	}
	return row
}

// listExits returns the exits with the most blocked pieces, then the most remaining ones.
func listExits(overview admin.Overview) []exitRow {
	var rows []exitRow
	for _, member := range overview.Members {
		if member.Facts.HasAny(fleet.Exiting) && !member.Facts.IsFinal() {
			row := exitRow{Member: member}
			if backlog, found := overview.ExitBacklogs[member.Alias]; found {
				row.Backlog = &backlog
			}
			rows = append(rows, row)
		}
	}
	slices.SortStableFunc(rows, func(leftRow, rightRow exitRow) int {
		left := overview.ExitBacklogs[leftRow.Alias]
		right := overview.ExitBacklogs[rightRow.Alias]
		return cmp.Or(
			cmp.Compare(right.BlockedPieces, left.BlockedPieces),
			cmp.Compare(right.RemainingPieces, left.RemainingPieces),
		)
	})
	return rows[:min(len(rows), maxExitRows)]
}
