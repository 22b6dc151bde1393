package ledgeradmin

import (
	"context"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"io"
	"math/big"
	"strings"
	"time"

	"github.com/nimbara/nimbara/internal/coordinator/accounting"
	"github.com/nimbara/nimbara/internal/operator/cli"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/ledgerpb"
)

// Statement is the totals of every node, or of every account, in one period.
type Statement struct {
	Period Period `json:"period"`
	Lines  []Line `json:"lines"`
	// TotalAmount is the sum of the rounded amounts of Lines.
	TotalAmount json.Number `json:"total_amount"`
}

// Line is the total of one node or account. Items are pieces or segments.
type Line struct {
	// Name is the node ID or the account name.
	Name             string      `json:"name"`
	ByteMilliseconds *big.Int    `json:"byte_milliseconds"`
	ByteHours        json.Number `json:"byte_hours"`
	ItemHours        json.Number `json:"item_hours"`
	Amount           json.Number `json:"amount"`
}

func formatQuotient(numerator *big.Int, denominator int64, fractionDigits int) json.Number {
	return json.Number(new(big.Rat).SetFrac(numerator, big.NewInt(denominator)).FloatString(fractionDigits))
}

func formatAmount(microunits *big.Int) json.Number { return formatQuotient(microunits, 1e6, 6) }

func formatHours(milliseconds *big.Int) json.Number {
	return formatQuotient(milliseconds, accounting.MillisecondsPerHour, 3)
}

// fetchStatement starts again if the period gains an interval between two pages.
func fetchStatement(ctx context.Context, coordinators *router.Router, kind ledgerpb.PartyKind, periodNumber uint64) (Statement, error) {
	request := &ledgerpb.GetStatementRequest{PeriodNumber: periodNumber, Kind: kind}
	var statement Statement
	var total *big.Int
	for {
		page, err := callLeader(ctx, coordinators, request, ledgerpb.LedgerClient.GetStatement)
		if err != nil {
			return Statement{}, err
		}
		if request.FirstId == 0 {
			statement, total = Statement{Period: newPeriod(page.Period), Lines: []Line{}}, new(big.Int)
		} else if page.Period.IntervalCount != statement.Period.Intervals {
			request.FirstId = 0
			continue
		}
		for _, line := range page.Lines {
			byteMilliseconds, microunits := accounting.DecodeInteger(line.Entry.GetByteMilliseconds()), accounting.GetMicrounits(line.Entry)
			total.Add(total, microunits)
			statement.Lines = append(statement.Lines, Line{
				Name: line.Name, ByteMilliseconds: byteMilliseconds, ByteHours: formatHours(byteMilliseconds),
				ItemHours: formatHours(accounting.DecodeInteger(line.Entry.GetItemMilliseconds())), Amount: formatAmount(microunits),
			})
		}
		if page.NextId == 0 {
			statement.TotalAmount = formatAmount(total)
			return statement, nil
		}
		request.PeriodNumber, request.FirstId = page.Period.Number, page.NextId
	}
}

// columnNames are the headings that depend on the party kind.
type columnNames struct{ party, itemHours string }

func (statement Statement) writeTable(output io.Writer, columns columnNames) {
	cli.WriteRow(output, statement.Period.formatSummary()+"\n")
	cli.WriteRow(output, strings.ToUpper(columns.party), "BYTE_HOURS", strings.ToUpper(columns.itemHours), statement.Period.Currency)
	for _, line := range statement.Lines {
		cli.WriteRow(output, line.Name, line.ByteHours, line.ItemHours, line.Amount)
	}
	cli.WriteRow(output, "total", "", "", statement.TotalAmount)
}

func (statement Statement) writeCSV(output io.Writer, columns columnNames) error {
	rows := [][]string{{"period", "start", "end", "closed", columns.party, "byte_hours", columns.itemHours, "amount", "currency"}}
	period := statement.Period
	for _, line := range statement.Lines {
		rows = append(rows, []string{
			fmt.Sprint(period.Number), period.Start.Format(time.RFC3339Nano), period.End.Format(time.RFC3339Nano), fmt.Sprint(period.Closed),
			escapeFormula(line.Name), line.ByteHours.String(), line.ItemHours.String(), line.Amount.String(), escapeFormula(period.Currency),
		})
	}
	return csv.NewWriter(output).WriteAll(rows)
}

// escapeFormula prefixes an apostrophe to text that a spreadsheet would evaluate.
func escapeFormula(text string) string {
	if strings.IndexAny(strings.TrimLeft(text, " "), "=+-@\t\r\n") == 0 {
		return "'" + text
	}
	return text
}
