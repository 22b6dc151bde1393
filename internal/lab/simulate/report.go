package simulate

import (
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/nimbara/nimbara/internal/lab/simulate/detection"
	"github.com/nimbara/nimbara/internal/lab/simulate/population"
	"github.com/nimbara/nimbara/internal/operator/cli"
)

func formatSeconds(seconds float64) string {
	switch duration := time.Duration(seconds * float64(time.Second)); {
	case duration < 0:
		return "not reached"
	case duration < 2*time.Hour:
		return fmt.Sprintf("%.0f min", duration.Minutes())
	case duration < 3*population.Day:
		return fmt.Sprintf("%.1f h", duration.Hours())
	default:
		return fmt.Sprintf("%.1f d", duration.Hours()/24)
	}
}

func formatTrialSeconds(seconds float64, limit time.Duration) string {
	if seconds >= limit.Seconds() {
		return "over " + formatSeconds(limit.Seconds())
	}
	return formatSeconds(seconds)
}

func formatBytes(count float64) string { return humanize.SIWithDigits(count, 2, "B") }

// WriteText writes the result as tables.
func (result *Result) WriteText(output io.Writer) error {
	var text strings.Builder
	fmt.Fprintf(&text, "All figures are simulated (seed %d).\n", result.Seed)
	if result.Detection != nil {
		result.writeDetectionTables(&text)
	}
	result.writeDurabilityTables(&text)
	writer := cli.NewTable(output)
	if _, err := io.WriteString(writer, text.String()); err != nil {
		return err
	}
	return writer.Flush()
}

func (result *Result) writeDetectionTables(text *strings.Builder) {
	fmt.Fprintf(text, "\np99 of %d trials, from the loss of pieces:\n", result.TrialCount)
	text.WriteString("DROPPED\tRESPONSE\tNODE\tPIECES\tPAID FOR\tSUSPENDED\tTARGET\tMET\tNAIVE\n")
	for _, row := range result.Detection {
		naive := "-"
		if row.NaiveSeconds != nil {
			naive = formatTrialSeconds(row.NaiveSeconds.P99, detection.NaiveTrialLimit)
		}
		fmt.Fprintf(
			text,
			"%d%% %s\t%s\t%s\t%d\t%s\t%s\t%s\t%t\t%s\n",
			row.DroppedPercent,
			row.Selection,
			row.Response,
			row.Node,
			row.PieceCount,
			formatTrialSeconds(row.PaidSeconds.P99, detection.TrialLimit),
			formatTrialSeconds(row.SecondsToSuspension.P99, detection.TrialLimit),
			formatSeconds(row.TargetSeconds),
			row.MeetsTarget,
			naive,
		)
	}
	traffic := result.Traffic
	honest := result.Honest
	fmt.Fprintf(
		text,
		"\nAudit traffic with %d cheaters (%d suspended in %s): mean %s/s, peak %s/s\n",
		traffic.Cheaters,
		traffic.CheatersSuspended,
		formatSeconds(traffic.Seconds),
		formatBytes(traffic.MeanBytesPerSecond),
		formatBytes(traffic.PeakBytesPerSecond),
	)
	fmt.Fprintf(
		text,
		"Honest nodes: %.0f node-years, %d outages, %d failed challenges, highest score %.1f, %d suspended, %d disqualified\n",
		honest.NodeYears,
		honest.Outages,
		honest.FailedChallenges,
		honest.MaxScore,
		honest.Suspensions,
		honest.Disqualifications,
	)
	result.writeServiceTable(text)
}
