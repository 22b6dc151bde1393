package ledgeradmin

import (
	"cmp"
	"encoding/csv"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/nimbara/nimbara/internal/operator/cli"
)

// column is one field of the table and of the CSV. A value of type string is text; others are numbers.
type column struct {
	name     string
	getValue func(Line) any
}

var (
	accountColumns = append(listCommonColumns("account", "segment_hours"),
		column{"account_id", func(line Line) any { return line.ID }},
		reasonsColumn)
	nodeColumns = append(listCommonColumns("node_id", "piece_hours"),
		column{"withheld", func(line Line) any { return line.Withheld }},
		column{"released", func(line Line) any { return line.Released }},
		column{"forfeited", func(line Line) any { return line.Forfeited }},
		column{"held", func(line Line) any { return line.Held }},
		column{"opening_balance", func(line Line) any { return line.OpeningBalance }},
		column{"closing_balance", func(line Line) any { return line.ClosingBalance }},
		column{"payout", func(line Line) any { return line.Payout }},
		column{"state", func(line Line) any { return line.State }},
		column{"owner", func(line Line) any { return line.Owner }},
		column{"payout_address", func(line Line) any { return line.PayoutAddress }},
		reasonsColumn)
	reasonsColumn = column{"adjustment_reasons", func(line Line) any { return line.joinReasons() }}
)

func listCommonColumns(partyName, itemHoursName string) []column {
	return []column{
		{partyName, func(line Line) any { return line.Name }},
		{"byte_hours", func(line Line) any { return line.ByteHours }},
		{itemHoursName, func(line Line) any { return line.ItemHours }},
		{"amount", func(line Line) any { return line.Amount }},
		{"download_bytes", func(line Line) any { return line.DownloadBytes }},
		{"billed_bytes", func(line Line) any { return line.BilledBytes }},
		{"adjustment", func(line Line) any { return line.Adjustment }},
	}
}

func (line Line) joinReasons() string {
	var reasons []string
	for _, adjustment := range line.Adjustments {
		reasons = append(reasons, adjustment.Reason)
	}
	return strings.Join(reasons, "; ")
}

func (statement Statement) writeTable(output io.Writer, columns []column) {
	cli.WriteRow(output, statement.Period.formatSummary()+"\n")
	cells := make([]any, len(columns))
	for index, column := range columns {
		cells[index] = strings.ToUpper(column.name)
	}
	cli.WriteRow(output, cells...)
	for _, line := range statement.Lines {
		for index, column := range columns {
			cells[index] = cmp.Or(fmt.Sprint(column.getValue(line)), "-")
		}
		cli.WriteRow(output, cells...)
	}
	cli.WriteRow(output, fmt.Sprintf("\nTotal amount: %s %s", statement.TotalAmount, statement.Period.Currency))
	if statement.TotalPayout != "" {
		cli.WriteRow(output, fmt.Sprintf("Total payout: %s %s", statement.TotalPayout, statement.Period.Currency))
	}
}

// currencyIndex is the position of the currency in a CSV row, on which existing scripts depend.
const currencyIndex = 8

func (statement Statement) writeCSV(output io.Writer, columns []column) error {
	header := []string{"period", "start", "end", "closed"}
	for _, column := range columns {
		header = append(header, column.name)
	}
	rows := [][]string{slices.Insert(header, currencyIndex, "currency")}
	period := statement.Period
	for _, line := range statement.Lines {
		row := []string{
			fmt.Sprint(period.Number), period.Start.Format(time.RFC3339Nano), period.End.Format(time.RFC3339Nano),
			fmt.Sprint(period.Closed),
		}
		for _, column := range columns {
			row = append(row, formatCell(column.getValue(line)))
		}
		rows = append(rows, slices.Insert(row, currencyIndex, formatCell(period.Currency)))
	}
	return csv.NewWriter(output).WriteAll(rows)
}

// formatCell prefixes an apostrophe to text that a spreadsheet would evaluate.
func formatCell(value any) string {
	if text, isText := value.(string); isText && strings.IndexAny(strings.TrimLeft(text, " "), "=+-@\t\r\n") == 0 {
		return "'" + text
	}
	return fmt.Sprint(value)
}
