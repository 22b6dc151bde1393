package simulate

import (
	"errors"
	"fmt"
	"image/color"
	"os"
	"path/filepath"
	"slices"
	"time"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"

	"github.com/nimbara/nimbara/internal/lab/simulate/detection"
	"github.com/nimbara/nimbara/internal/lab/simulate/durability"
	"github.com/nimbara/nimbara/internal/lab/simulate/population"
)

// seriesColors are distinguishable with the common kinds of color blindness.
var seriesColors = [...]color.RGBA{{0, 114, 178, 255}, {0, 158, 115, 255}, {213, 94, 0, 255}}

// WritePlots writes detection.svg and storm.svg into directory.
func (result *Result) WritePlots(directory string) error {
	detectionPlot, detectionError := newDetectionPlot(result.Detection)
	stormPlot, stormError := newStormPlot(result.Durability[0].Storm)
	if err := errors.Join(detectionError, stormError, os.MkdirAll(directory, 0o755)); err != nil {
		return err
	}
	return errors.Join(detectionPlot.Save(9*vg.Inch, 6*vg.Inch, filepath.Join(directory, "detection.svg")),
		stormPlot.Save(9*vg.Inch, 4.5*vg.Inch, filepath.Join(directory, "storm.svg")))
}

func newPlot(title, horizontalLabel string) *plot.Plot {
	figure := plot.New()
	figure.Title.Text, figure.X.Label.Text, figure.Legend.Top = title, horizontalLabel, true
	grid := plotter.NewGrid()
	grid.Horizontal.Color, grid.Vertical.Color = color.Gray{Y: 225}, color.Gray{Y: 225}
	figure.Add(grid)
	return figure
}

func newDetectionPlot(rows []DetectionRow) (*plot.Plot, error) {
	figure := newPlot("Time to suspension, 99th percentile (simulated)",
		"Time since the pieces were dropped (trials end at 4 days; naive ones at 1 year)")
	var labels []string
	var targets plotter.XYs
	var measured, naive [len(nodeNames)]plotter.XYs
	for index, row := range slices.Backward(rows) {
		nodeIndex := index % len(nodeNames)
		if nodeIndex == len(nodeNames)-1 {
			targets = append(targets, plotter.XY{X: row.TargetSeconds, Y: float64(len(labels))})
			labels = append(labels, fmt.Sprintf("%d%% %s, %s", row.DroppedPercent, row.Selection, row.Response))
		}
		position := float64(len(labels)-1) + 0.2*float64(1-nodeIndex)
		measured[nodeIndex] = append(
			measured[nodeIndex], plotter.XY{X: max(1, row.SecondsToSuspension.P99), Y: position},
		)
		if row.NaiveSeconds != nil {
			naive[nodeIndex] = append(naive[nodeIndex], plotter.XY{X: max(1, row.NaiveSeconds.P99), Y: position})
		}
	}
	addSeries := func(name string, points plotter.XYs, style draw.GlyphStyle) error {
		scatter, err := plotter.NewScatter(points)
		if err == nil {
			scatter.GlyphStyle = style
			figure.Add(scatter)
			figure.Legend.Add(name, scatter)
		}
		return err
	}
	err := addSeries("target", targets, draw.GlyphStyle{Color: color.Black, Radius: 7, Shape: draw.PlusGlyph{}})
	for index, name := range nodeNames {
		err = errors.Join(
			err,
			addSeries(
				name+" node",
				measured[index],
				draw.GlyphStyle{Color: seriesColors[index], Radius: 3.5, Shape: draw.CircleGlyph{}},
			),
			addSeries(
				name+" node, naive sampling",
				naive[index],
				draw.GlyphStyle{Color: seriesColors[index], Radius: 3.5, Shape: draw.RingGlyph{}},
			),
		)
	}
	figure.NominalY(labels...)
	var ticks plot.ConstantTicks
	for _, tick := range []struct {
		label    string
		duration time.Duration
	}{
		{"1 min", time.Minute}, {"15 min", 15 * time.Minute}, {"3 h", 3 * time.Hour}, {"24 h", population.Day},
		{"4 days", detection.TrialLimit}, {"30 days", population.Month}, {"1 year", detection.NaiveTrialLimit},
	} {
		ticks = append(ticks, plot.Tick{Value: tick.duration.Seconds(), Label: tick.label})
	}
	figure.X.Scale = plot.LogScale{}
	figure.X.Tick.Marker = ticks
	figure.X.Max = 1.5 * detection.NaiveTrialLimit.Seconds()
	figure.Legend.Padding = 3
	figure.Legend.YOffs = -1.8 * vg.Inch
	figure.Y.Min = -0.6
	figure.Y.Max = float64(len(labels)) - 0.4
	return figure, err
}

// newStormPlot draws the lowest health and low quantiles of health over time.
func newStormPlot(storm durability.Storm) (*plot.Plot, error) {
	figure := newPlot(
		fmt.Sprintf("Segment health after the loss of %d nodes (simulated)", storm.LostNodes), "Hours since the loss",
	)
	figure.Y.Label.Text = "Healthy pieces"
	for index, series := range []struct {
		name     string
		fraction float64
	}{{"median", 0.5}, {"10th percentile", 0.1}, {"lowest in the sample", 0}} {
		points := make(plotter.XYs, len(storm.Timeline))
		for pointIndex, point := range storm.Timeline {
			points[pointIndex] = plotter.XY{
				X: point.Seconds / time.Hour.Seconds(),
				Y: float64(point.Histogram.GetQuantile(series.fraction)),
			}
		}
		line, err := plotter.NewLine(points)
		if err != nil {
			return nil, err
		}
		line.Color, line.Width = seriesColors[index], 2
		figure.Add(line)
		figure.Legend.Add(series.name, line)
	}
	figure.Y.Tick.Marker = plot.ConstantTicks{
		{
			Value: 29,
			Label: "29 required",
		},
		{Value: 35, Label: "35 floor"},
		{Value: 41, Label: "41"},
		{Value: 52, Label: "52"},
		{Value: 65, Label: "65"},
		{Value: 80, Label: "80"},
	}
	figure.Y.Min = min(figure.Y.Min, 27)
	figure.Y.Max = 80
	figure.Legend.Top = false
	return figure, nil
}
