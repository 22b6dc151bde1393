package dashboard

import (
	"cmp"
	"maps"
	"net/http"
	"slices"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/operator/admin"
)

// maxExitRows bounds the exits on the overview. The node list has all of them.
const maxExitRows = 10

type overviewView struct {
	admin.Status
	// Health is nil while segment health is unknown.
	Health    *healthView
	States    []fleet.State
	Regions   []regionRow
	NodeCount int
	Exits     []exitRow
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
}

type regionRow struct {
	Name      string
	NodeCount int
	// Cells is parallel to fleet.States.
	Cells []stateCell
}

// stateCell is the nodes of one state in a region, and their section of a bar of width 100.
type stateCell struct {
	State         fleet.State
	Count         int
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
	data := latest.newPage("Overview", overviewView{
		Status: overview.Status, Health: newHealthView(overview, latest.history), States: fleet.States,
		Regions: listRegions(overview.Members), NodeCount: len(overview.Members), Exits: listExits(overview),
	})
	if !request.URL.Query().Has("paused") {
		data.RefreshSeconds = int(pollInterval.Seconds())
	}
	writePage(response, http.StatusOK, "overview.html", data)
}

func newHealthView(overview admin.Overview, samples history) *healthView {
	segments, repair := overview.Segments, overview.Repair
	if segments == nil {
		return nil
	}
	values := *cmp.Or(overview.Settings, &settings.Values{})
	limits := thresholds{Urgent: settings.RepairUrgentThreshold.Get(values), Repair: settings.RepairThreshold.Get(values)}
	rate, rateLimit := samples.getRepairRate(len(samples)-1), float64(settings.RepairBandwidthLimit.Get(values))
	rateDetail := "no cap"
	if overview.Settings == nil {
		rateDetail = "the cap is unknown"
	} else if rateLimit > 0 {
		rateDetail = "cap " + formatRate(rateLimit)
	}
	timeToSafe, timeDetail := describeTimeToSafe(segments, repair, rate, settings.RepairPaused.Get(values))
	lowest := limits.classifyHealth(segments.MinHealth)
	lostSeverity := severityNone
	if segments.Unrecoverable > 0 {
		lostSeverity = severityCritical
	}
	return &healthView{
		Tiles: []tile{
			{"Lowest health", formatCount(segments.MinHealth), "a segment needs " + formatCount(ids.RequiredPieces) + " pieces", lowest},
			{"Below threshold", formatCount(segments.BelowThreshold), "of " + formatCount(segments.Total) + " segments", lowest},
			{"Unrecoverable", formatCount(segments.Unrecoverable), "segments that cannot be read", lostSeverity},
			{"Repair queue", formatCount(repair.Queued), formatCount(repair.Deferred) + " deferred, " + formatCount(repair.SegmentsRepaired) + " repaired", ""},
			{"Repair rate", formatRate(rate), rateDetail, ""},
			{"Time to safe", timeToSafe, timeDetail, ""},
		},
		Histogram: newHistogramChart(segments.HealthHistogram, limits),
		Backlog:   newTimelineChart(samples, func(index int) float64 { return float64(samples[index].belowThreshold) }, 0, formatCount),
		Traffic:   newTimelineChart(samples, samples.getRepairRate, rateLimit, formatRate),
	}
}

func listRegions(members []admin.Member) []regionRow {
	counts := map[string]map[fleet.State]int{}
	for _, member := range members {
		if counts[member.Region] == nil {
			counts[member.Region] = map[fleet.State]int{}
		}
		counts[member.Region][member.State]++
	}
	var rows []regionRow
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		row, offset := regionRow{Name: name}, 0.0
		for _, count := range counts[name] {
			row.NodeCount += count
		}
		for _, state := range fleet.States {
			cell := stateCell{State: state, Count: counts[name][state], Offset: offset}
			cell.Width = 100 * float64(cell.Count) / float64(row.NodeCount)
			row.Cells, offset = append(row.Cells, cell), offset+cell.Width
		}
		rows = append(rows, row)
	}
	return rows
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
		left, right := overview.ExitBacklogs[leftRow.Alias], overview.ExitBacklogs[rightRow.Alias]
		return cmp.Or(cmp.Compare(right.BlockedPieces, left.BlockedPieces), cmp.Compare(right.RemainingPieces, left.RemainingPieces))
	})
	return rows[:min(len(rows), maxExitRows)]
}
