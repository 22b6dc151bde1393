package dashboard

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/operator/admin"
)

// The plot areas, in the user units of the SVG elements in overview.html.
const (
	histogramWidth, histogramHeight = 810.0, 270.0
	timelineWidth, timelineHeight   = 400.0, 90.0

	barPitch = histogramWidth / (ids.TotalPieces + 1)
)

// severity is the CSS class of a value.
type severity string

const (
	severityNone     severity = "good"
	severityWarning  severity = "warning"
	severityUrgent   severity = "urgent"
	severityCritical severity = "critical"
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
	Bars                             []bar
	CountTicks, HealthTicks, Markers []tick
}

// newHistogramChart uses a logarithmic scale, on which one endangered segment stays
// visible beside a billion healthy ones.
func newHistogramChart(counts []uint64, limits thresholds) (chart histogramChart) {
	// A count of 1 is drawn half a decade above the axis.
	const baseDecades = 0.5
	decadeCount := max(1, math.Ceil(math.Log10(float64(slices.Max(counts)))))
	getHeight := func(decades float64) float64 {
		return math.Round(histogramHeight * (decades + baseDecades) / (decadeCount + baseDecades))
	}
	for health, count := range counts {
		if count > 0 {
			height := getHeight(math.Log10(float64(count)))
			chart.Bars = append(chart.Bars, bar{
				X: float64(health)*barPitch + 1, Y: histogramHeight - height, Height: height,
				Health: health, Count: count, Severity: limits.classifyHealth(health),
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
	newMarker := func(name string, health int) tick {
		return tick{float64(health) * barPitch, fmt.Sprintf("%s < %d", name, health)}
	}
	chart.Markers = []tick{newMarker("lost", ids.RequiredPieces), newMarker("urgent", limits.Urgent), newMarker("repair", limits.Repair)}
	return chart
}

type timelineChart struct {
	// Line and Area are SVG point lists.
	Line, Area string
	// Peak labels the top of the chart, and Span its left edge.
	Peak, Span string
	// Limit is nil if the chart has no limit line.
	Limit *tick
}

// newTimelineChart plots getValue for each index of samples. A limit of 0 is not drawn.
func newTimelineChart(samples history, getValue func(index int) float64, limit float64, format func(float64) string) (chart timelineChart) {
	if len(samples) < 2 {
		return chart
	}
	values := make([]float64, len(samples))
	for index := range samples {
		values[index] = getValue(index)
	}
	const headroom = 1.15
	peak, span := slices.Max(values), samples[len(samples)-1].time.Sub(samples[0].time).Seconds()
	getY := func(value float64) float64 { return timelineHeight * (1 - value/(headroom*max(peak, limit, 1))) }
	var line strings.Builder
	for index, value := range values {
		fmt.Fprintf(&line, "%.1f,%.1f ", timelineWidth*samples[index].time.Sub(samples[0].time).Seconds()/span, getY(value))
	}
	chart = timelineChart{Line: line.String(), Peak: format(peak), Span: admin.FormatSeconds(span)}
	chart.Area = fmt.Sprintf("%s%g,%g 0,%[3]g", chart.Line, timelineWidth, timelineHeight)
	if limit > 0 {
		chart.Limit = &tick{getY(limit), "cap " + format(limit)}
	}
	return chart
}
