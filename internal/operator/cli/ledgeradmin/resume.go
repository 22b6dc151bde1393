package ledgeradmin

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/operator/cli/adminaction"
	"github.com/nimbara/nimbara/proto/ledgerpb"
)

func newResumeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "resume (--last-paid FILE | --none-paid)",
		Short: "Resume accounting after a restore or an override, without listing any amount twice",
		Args:  cobra.NoArgs,
	}
	path := command.Flags().String("last-paid", "", `output of "ledger nodes --json" for the last period that you paid`)
	isNonePaid := command.Flags().Bool("none-paid", false,
		"confirm that you paid and invoiced no period that closed after the backup")
	command.MarkFlagsOneRequired("last-paid", "none-paid")
	command.MarkFlagsMutuallyExclusive("last-paid", "none-paid")
	return adminaction.BindConfirmation(command, func(ctx context.Context, run adminaction.Invocation) (string, error) {
		request := &ledgerpb.CloseInterruptedPeriodRequest{}
		if !*isNonePaid {
			content, err := os.ReadFile(*path)
			if err == nil {
				request, err = parsePaidStatement(content)
			}
			if err != nil {
				return "", fmt.Errorf("--last-paid %q: %w", *path, err)
			}
		}
		closed, err := run.Client.ResumeAccounting(ctx, request)
		switch {
		case closed == nil:
			return "Accounting has resumed. No period was interrupted.", err
		case closed.IsSuperseded:
			return fmt.Sprintf("Accounting has resumed with period %d.", request.LastPaidPeriod+1), err
		default:
			return fmt.Sprintf("Accounting has resumed. Period %d is closed, and is yet to be paid.",
				closed.Number), err
		}
	})
}

// paidStatement has the fields of Statement that a resumption needs.
type paidStatement struct {
	Period struct {
		Number uint64 `json:"number"`
		Closed bool   `json:"closed"`
	} `json:"period"`
	Lines       []paidLine                            `json:"lines"`
	TotalPayout json.Number                           `json:"total_payout"`
	Adjustments map[string]*ledgerpb.AdjustmentRecord `json:"recent_adjustments"`
}

type paidLine struct {
	Name           string      `json:"name"`
	Held           json.Number `json:"held"`
	ClosingBalance json.Number `json:"closing_balance"`
}

// parsePaidStatement converts the JSON form of a closed period's Statement of nodes.
func parsePaidStatement(content []byte) (*ledgerpb.CloseInterruptedPeriodRequest, error) {
	var statement paidStatement
	if err := json.Unmarshal(content, &statement); err != nil {
		return nil, err
	}
	if !statement.Period.Closed || statement.TotalPayout == "" || statement.Lines == nil {
		return nil, errors.New(`expected the output of "ledger nodes --json" for a closed period`)
	}
	request := &ledgerpb.CloseInterruptedPeriodRequest{
		LastPaidPeriod: statement.Period.Number,
		Adjustments:    statement.Adjustments,
	}
	for _, line := range statement.Lines {
		balance, err := parseNodeBalance(line)
		if err != nil {
			return nil, fmt.Errorf("node %.80q: %w", line.Name, err)
		}
		request.Nodes = append(request.Nodes, balance)
	}
	return request, nil
}

func parseNodeBalance(line paidLine) (*ledgerpb.CloseInterruptedPeriodRequest_NodeBalance, error) {
	var nodeID ids.NodeID
	if err := nodeID.UnmarshalText([]byte(line.Name)); err != nil {
		return nil, err
	}
	held, err := settings.ParsePrice(string(line.Held))
	if err != nil {
		return nil, fmt.Errorf("held is %q: %w", line.Held, err)
	}
	balance, err := parseAmount(string(line.ClosingBalance))
	if err != nil {
		return nil, fmt.Errorf("closing_balance is %q: %w", line.ClosingBalance, err)
	}
	return &ledgerpb.CloseInterruptedPeriodRequest_NodeBalance{NodeId: nodeID[:], Held: held, Balance: balance}, nil
}
