package ledgeradmin

import (
	"context"
	"encoding/json"
	"math/big"

	"github.com/nimbara/nimbara/internal/coordinator/accounting"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/ledgerpb"
)

// Statement is the totals of every node, or of every account, in one period.
type Statement struct {
	Period Period `json:"period"`
	Lines  []Line `json:"lines"`
	// TotalAmount is the sum of the rounded amounts of Lines.
	TotalAmount json.Number `json:"total_amount"`
	// TotalPayout is set for nodes.
	TotalPayout json.Number `json:"total_payout,omitempty"`
	// Adjustments lets "ledger resume" recognize the adjustments that a backup lacks.
	Adjustments map[string]*ledgerpb.AdjustmentRecord `json:"recent_adjustments,omitempty"`
}

// Line is the total of one node or account. Items are pieces or segments.
type Line struct {
	// Name is the node ID or the account name.
	Name string `json:"name"`
	// ID is the node alias or the account ID. It tells a deleted account from a new one with its name.
	ID               uint64      `json:"id"`
	ByteMilliseconds *big.Int    `json:"byte_milliseconds"`
	ByteHours        json.Number `json:"byte_hours"`
	ItemHours        json.Number `json:"item_hours"`
	// DownloadBytes and BilledBytes are those of ledgerpb.Entry.
	DownloadBytes uint64 `json:"download_bytes"`
	BilledBytes   uint64 `json:"billed_bytes"`
	// Amount includes Adjustment, the sum of Adjustments.
	Amount      json.Number  `json:"amount"`
	Adjustment  json.Number  `json:"adjustment"`
	Adjustments []Adjustment `json:"adjustments,omitempty"`
	// Settlement is nil for an account.
	*Settlement
}

// Adjustment is an amount that an operator has added to a line.
type Adjustment struct {
	Amount json.Number `json:"amount"`
	Reason string      `json:"reason"`
	Author string      `json:"author"`
}

// Settlement says what to pay a node, and where.
// Payout = Line.Amount - Withheld + Released + OpeningBalance - ClosingBalance.
type Settlement struct {
	Withheld       json.Number `json:"withheld"`
	Released       json.Number `json:"released"`
	Forfeited      json.Number `json:"forfeited"`
	Held           json.Number `json:"held"`
	OpeningBalance json.Number `json:"opening_balance"`
	ClosingBalance json.Number `json:"closing_balance"`
	Payout         json.Number `json:"payout"`
	State          string      `json:"state"`
	Owner          string      `json:"owner"`
	PayoutAddress  string      `json:"payout_address"`
}

func formatAmount(microunits *big.Int) json.Number {
	return json.Number(accounting.FormatAmount(microunits))
}

func formatHours(milliseconds *big.Int) json.Number {
	return json.Number(accounting.FormatHours(milliseconds))
}

// fetchStatement starts again if the period gains an interval between two pages.
func fetchStatement(
	ctx context.Context, coordinators *router.Router, kind ledgerpb.PartyKind, periodNumber uint64,
) (Statement, error) {
	request := &ledgerpb.GetStatementRequest{PeriodNumber: periodNumber, Kind: kind}
	var period *ledgerpb.Period
	var lines []*ledgerpb.GetStatementResponse_Line
	for {
		page, err := callLeader(ctx, coordinators, request, ledgerpb.LedgerClient.GetStatement)
		if err != nil {
			return Statement{}, err
		}
		if request.FirstId == 0 {
			period = page.Period
			lines = nil
		} else if page.Period.IntervalCount != period.GetIntervalCount() {
			request.FirstId = 0
			continue
		}
		lines = append(lines, page.Lines...)
		if page.NextId == 0 {
			statement := newStatement(period, kind, lines)
			statement.Adjustments = page.Adjustments
			return statement, nil
		}
		request.PeriodNumber = page.Period.Number
		request.FirstId = page.NextId
	}
}

func newStatement(
	period *ledgerpb.Period, kind ledgerpb.PartyKind, lines []*ledgerpb.GetStatementResponse_Line,
) Statement {
	statement := Statement{Period: newPeriod(period), Lines: []Line{}}
	var totalAmount, totalPayout big.Int
	for _, message := range lines {
		line, amount := convertLine(message)
		totalAmount.Add(&totalAmount, amount)
		if kind == ledgerpb.PartyKind_PARTY_KIND_NODE {
			settlement := message.Entry.GetSettlement()
			payout := accounting.ComputePayout(message.Entry, settlement)
			line.Settlement = convertSettlement(settlement, payout)
			totalPayout.Add(&totalPayout, payout)
		}
		statement.Lines = append(statement.Lines, line)
	}
	statement.TotalAmount = formatAmount(&totalAmount)
	if kind == ledgerpb.PartyKind_PARTY_KIND_NODE {
		statement.TotalPayout = formatAmount(&totalPayout)
	}
	return statement
}

func convertLine(message *ledgerpb.GetStatementResponse_Line) (line Line, amount *big.Int) {
	entry := message.Entry
	byteMilliseconds := accounting.DecodeInteger(entry.GetByteMilliseconds())
	line = Line{
		Name:             message.Name,
		ID:               message.Id,
		ByteMilliseconds: byteMilliseconds,
		ByteHours:        formatHours(byteMilliseconds),
		ItemHours:        formatHours(accounting.DecodeInteger(entry.GetItemMilliseconds())),
		DownloadBytes:    entry.GetDownloadBytes(),
		BilledBytes:      entry.GetBilledBytes(),
	}
	for _, adjustment := range entry.GetAdjustments() {
		microunits := big.NewInt(adjustment.Microunits)
		line.Adjustments = append(line.Adjustments,
			Adjustment{formatAmount(microunits), adjustment.Reason, adjustment.Author})
	}
	amount = accounting.SumAdjustments(entry)
	line.Adjustment = formatAmount(amount)
	amount.Add(amount, accounting.GetMicrounits(entry))
	line.Amount = formatAmount(amount)
	return line, amount
}

// convertSettlement accepts the nil message of a period that closed before feature version 2.
func convertSettlement(message *ledgerpb.Settlement, payout *big.Int) *Settlement {
	return &Settlement{
		Withheld:       formatAmount(accounting.DecodeInteger(message.GetWithheld())),
		Released:       formatAmount(accounting.DecodeInteger(message.GetReleased())),
		Forfeited:      formatAmount(accounting.DecodeInteger(message.GetForfeited())),
		Held:           formatAmount(accounting.DecodeInteger(message.GetHeld())),
		OpeningBalance: formatAmount(accounting.DecodeSignedInteger(message.GetOpeningBalance())),
		ClosingBalance: formatAmount(accounting.DecodeSignedInteger(message.GetClosingBalance())),
		Payout:         formatAmount(payout),
		State:          message.GetState(),
		Owner:          message.GetOwner(),
		PayoutAddress:  message.GetPayoutAddress(),
	}
}
