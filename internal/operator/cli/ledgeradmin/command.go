// Package ledgeradmin defines "nimbara admin ledger": periods, and the statements of
// node pay and customer charges.
package ledgeradmin

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/operator/cli"
	"github.com/nimbara/nimbara/internal/operator/cli/adminaction"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/ledgerpb"
)

// Period lasts from Start to End on the wall clock.
type Period struct {
	Number uint64    `json:"number"`
	Start  time.Time `json:"start"`
	End    time.Time `json:"end"`
	// Milliseconds is the metered time, which omits the time without a control leader.
	Milliseconds int64  `json:"milliseconds"`
	Intervals    uint64 `json:"intervals"`
	Closed       bool   `json:"closed"`
	Currency     string `json:"currency"`
	// Interrupted is set if a restore or an override occurred while the period was open.
	Interrupted bool `json:"interrupted,omitempty"`
	// Superseded is set if the period was paid before a restore, and has no statements.
	Superseded bool `json:"superseded,omitempty"`
}

// PeriodList has the periods oldest first. The last one is open.
type PeriodList struct {
	Paused  bool     `json:"paused"`
	Periods []Period `json:"periods"`
}

func newPeriod(period *ledgerpb.Period) Period {
	return Period{
		Number:       period.GetNumber(),
		Start:        time.UnixMilli(cmp.Or(period.GetStartWallTime(), period.GetStartTime())).UTC(),
		End:          time.UnixMilli(cmp.Or(period.GetEndWallTime(), period.GetEndTime())).UTC(),
		Milliseconds: period.GetEndTime() - period.GetStartTime(),
		Intervals:    period.GetIntervalCount(),
		Closed:       period.GetIsClosed(),
		Currency:     period.GetCurrency(),
		Interrupted:  period.GetInterruptedAt() != 0,
		Superseded:   period.GetIsSuperseded(),
	}
}

func (period Period) formatSummary() string {
	state := "open"
	switch {
	case period.Superseded:
		state = "superseded"
	case period.Closed:
		state = "closed"
	case period.Interrupted:
		state = "interrupted"
	}
	return fmt.Sprintf("Period %d (%s): %s to %s in %d intervals",
		period.Number, state, period.Start.Format(time.RFC3339), period.End.Format(time.RFC3339), period.Intervals)
}

// NewCommand returns the command to mount under "admin".
func NewCommand() *cobra.Command {
	periods := adminaction.Bind(
		&cobra.Command{Use: "periods", Short: "List the closed periods and the open one", Args: cobra.NoArgs},
		listPeriods,
		func(output io.Writer, list PeriodList) {
			for _, period := range list.Periods {
				cli.WriteRow(output, period.formatSummary())
			}
			if list.Paused {
				cli.WriteRow(output, "Accounting is paused by accounting.paused.")
			}
		},
	)
	return cli.NewGroup("ledger", "Show node pay and customer charges, and close periods", periods,
		newCloseCommand(), newAdjustCommand(), newResumeCommand(),
		newStatementCommand("nodes", "Show the pay of each node", ledgerpb.PartyKind_PARTY_KIND_NODE, nodeColumns),
		newStatementCommand("accounts", "Show the charge of each account", ledgerpb.PartyKind_PARTY_KIND_ACCOUNT,
			accountColumns))
}

func listPeriods(ctx context.Context, invocation adminaction.Invocation) (PeriodList, error) {
	response, err := callLeader(
		ctx, invocation.Router, &ledgerpb.ListPeriodsRequest{}, ledgerpb.LedgerClient.ListPeriods,
	)
	list := PeriodList{Paused: response.GetIsPaused(), Periods: []Period{}}
	for _, period := range response.GetPeriods() {
		list.Periods = append(list.Periods, newPeriod(period))
	}
	return list, err
}

func newCloseCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "close",
		Short: "Record a last interval and close the open period; this cannot be undone",
		Args:  cobra.NoArgs,
	}
	periodNumber := command.Flags().Uint64("period",
		0, "close only this period, so that a repeated command changes nothing (default: the open period)")
	return adminaction.Bind(command, func(ctx context.Context, invocation adminaction.Invocation) (Period, error) {
		// The request names the period, so that its retry does not close the next one.
		request := &ledgerpb.ClosePeriodRequest{PeriodNumber: *periodNumber}
		if request.PeriodNumber == 0 {
			list, err := listPeriods(ctx, invocation)
			if err != nil {
				return Period{}, err
			}
			request.PeriodNumber = max(1, uint64(len(list.Periods)))
		}
		period, err := callLeader(ctx, invocation.Router, request, ledgerpb.LedgerClient.ClosePeriod)
		return newPeriod(period), err
	}, func(output io.Writer, period Period) { cli.WriteRow(output, period.formatSummary()) })
}

func newStatementCommand(name, description string, kind ledgerpb.PartyKind, columns []column) *cobra.Command {
	command := &cobra.Command{Use: name, Short: description, Args: cobra.NoArgs}
	periodNumber := command.Flags().Uint64("period", 0, "number of the period (default: the open period)")
	asCSV := command.Flags().Bool("csv", false, "print CSV with a header row")
	adminaction.Bind(command, func(ctx context.Context, invocation adminaction.Invocation) (Statement, error) {
		statement, err := fetchStatement(ctx, invocation.Router, kind, *periodNumber)
		if err == nil && *asCSV {
			err = statement.writeCSV(command.OutOrStdout(), columns)
		}
		return statement, err
	}, func(output io.Writer, statement Statement) {
		if !*asCSV {
			statement.writeTable(output, columns)
		}
	})
	command.MarkFlagsMutuallyExclusive("csv", "json")
	return command
}

func callLeader[Request, Response any](ctx context.Context, coordinators *router.Router, request Request,
	method func(ledgerpb.LedgerClient, context.Context, Request, ...grpc.CallOption) (Response, error),
) (Response, error) {
	return router.CallMethod(ctx, coordinators, ids.ControlGroup, ledgerpb.NewLedgerClient, method, request)
}
