package dashboard

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/operator/admin"
)

// The plot areas in overview.html. The histogram's horizontal coordinates are percentages and
// its vertical ones pixels, so that its labels keep their size at every width.
const (
	histogramHeight = 250.0
	timelineWidth   = 400.0
	timelineHeight  = 90.0

	barPitch = 100.0 / (ids.TotalPieces + 1)
)

// severity is the CSS class of a value.
type severity string

const (
	severityNone     severity = "good"
	severityWarning  severity = "warning"
	severityUrgent   severity = "urgent"
	severityCritical severity = "critical"
	severityUnknown  severity = "unknown"
)

// thresholds are the health values below which each severity begins.
type thresholds struct{ Urgent, Repair int }

func (limits thresholds) classifyHealth(health int) severity {
	switch {
	case health < ids.RequiredPieces:
		return severityCritical
	case health < limits.Urgent:
		return severityUrgent
	case health < limits.Repair:
		return severityWarning
	default:
		return severityNone
	}
}

type bar struct {
	X, Y, Height float64
	Health       int
	Count        uint64
	Severity     severity
}

// tick is a labeled coordinate on an axis.
type tick struct {
	Offset float64
	Label  string
}

type histogramChart struct {
	Bars                    []bar
	CountTicks, HealthTicks []tick
	Markers                 []marker
}

// marker is a vertical line that starts at Top. Each has its own, so that no labels overlap.
type marker struct {
	tick
	Top float64
}

// newHistogramChart uses a logarithmic scale, on which one endangered segment stays
// visible beside a billion healthy ones. No bar has severityNone if unreportedCount failed nodes could change that.
func newHistogramChart(counts []uint64, limits thresholds, unreportedCount int) (chart histogramChart) {
	// A count of 1 is drawn half a decade above the axis.
	const baseDecades = 0.5
	decadeCount := max(1, math.Ceil(math.Log10(float64(slices.Max(counts)))))
	getHeight := func(decades float64) float64 {
		return math.Round(histogramHeight * (decades + baseDecades) / (decadeCount + baseDecades))
	}
	for health, count := range counts {
		if count > 0 {
			height := getHeight(math.Log10(float64(count)))
			barSeverity := limits.classifyHealth(health)
			if barSeverity == severityNone && health-unreportedCount < limits.Repair {
				barSeverity = severityUnknown
			}
			chart.Bars = append(chart.Bars, bar{
				X: float64(health) * barPitch, Y: histogramHeight - height, Height: height,
				Health: health, Count: count, Severity: barSeverity,
			})
		}
		if health%10 == 0 {
			chart.HealthTicks = append(chart.HealthTicks, tick{(float64(health) + 0.5) * barPitch, fmt.Sprint(health)})
		}
	}
	for decade := range int(decadeCount) + 1 {
		label := fmt.Sprintf("%.0f%s", math.Pow10(decade%3), []string{"", "k", "M", "G", "T", "P", "E"}[decade/3])
		chart.CountTicks = append(chart.CountTicks, tick{histogramHeight - getHeight(float64(decade)), label})
	}
	addMarker := func(name string, health int) {
		const lineHeight = 14
		chart.Markers = append(chart.Markers, marker{
			tick: tick{float64(health) * barPitch, fmt.Sprintf("%s < %d", name, health)},
			Top:  -lineHeight * float64(len(chart.Markers)+1),
		})
	}
	addMarker("lost", ids.RequiredPieces)
	addMarker("urgent", limits.Urgent)
	addMarker("repair", limits.Repair)
	return chart
}

type timelineChart struct {
	// Runs has one element for each period in which the value was known.
	Runs []timelineRun
	// Peak labels the top of the chart, and Span its left edge.
	Peak, Span string
	// Limit is nil if the chart has no limit line.
	Limit *tick
}

// timelineRun holds SVG point lists.
type timelineRun struct{ Line, Area string }

// newTimelineChart plots getValue for each index of samples, with a gap where it returns NaN.
// A limit of 0 is not drawn.
func newTimelineChart(
	samples history, getValue func(index int) float64, limit float64, format func(float64) string,
) timelineChart {
	if len(samples) < 2 {
		return timelineChart{}
	}
	values := make([]float64, len(samples))
	peak := 0.0
	for index := range samples {
		values[index] = getValue(index)
		if values[index] > peak {
			peak = values[index]
		}
	}
	const headroom = 1.15
	span := samples.getSpan().Seconds()
	getX := func(index int) float64 { return timelineWidth * samples[:index+1].getSpan().Seconds() / span }
	getY := func(value float64) float64 { return timelineHeight * (1 - value/(headroom*max(peak, limit, 1))) }
	chart := timelineChart{Peak: format(peak), Span: admin.FormatSeconds(span)}
	for index := 0; index < len(values); index++ {
		firstIndex := index
		var line strings.Builder
		for ; index < len(values) && !math.IsNaN(values[index]); index++ {
			fmt.Fprintf(&line, "%.1f,%.1f ", getX(index), getY(values[index]))
		}
		if index > firstIndex {
			baseline := fmt.Sprintf("%.1f,%g %.1f,%[2]g", getX(index-1), timelineHeight, getX(firstIndex))
			chart.Runs = append(chart.Runs, timelineRun{Line: line.String(), Area: line.String() + baseline})
		}
	}
	if limit > 0 {
		chart.Limit = &tick{getY(limit), "cap " + format(limit)}
	}
	return chart
}
