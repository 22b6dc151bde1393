package ledgeradmin

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"math/big"
	"strings"

	"github.com/spf13/cobra"

	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/operator/cli/adminaction"
	"github.com/nimbara/nimbara/proto/ledgerpb"
)

func newAdjustCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "adjust (--node NODE | --account NAME) --amount AMOUNT --reason TEXT",
		Short: "Add an amount to a node's pay or an account's charge in the open period",
		Args:  cobra.NoArgs,
	}
	flags := command.Flags()
	node := flags.String("node", "", "node ID, or a prefix that only one node has")
	account := flags.String("account", "", "account name")
	amount := flags.String("amount", "", "such as 12.50; a negative amount lowers the pay or the charge")
	reason := flags.String("reason", "", "text for the statement")
	id := flags.String("id", "", "unique text, so that a repeated command changes nothing (default: random)")
	command.MarkFlagsOneRequired("node", "account")
	command.MarkFlagsMutuallyExclusive("node", "account")
	cobra.CheckErr(command.MarkFlagRequired("amount"))
	cobra.CheckErr(command.MarkFlagRequired("reason"))
	return adminaction.BindConfirmation(command, func(ctx context.Context, run adminaction.Invocation) (string, error) {
		microunits, err := parseAmount(*amount)
		if err != nil {
			return "", fmt.Errorf("--amount %q: %w", *amount, err)
		}
		request := &ledgerpb.AddAdjustmentRequest{
			Id:         cmp.Or(*id, rand.Text()),
			Kind:       ledgerpb.PartyKind_PARTY_KIND_ACCOUNT,
			Name:       *account,
			Adjustment: &ledgerpb.Adjustment{Microunits: microunits, Reason: *reason},
		}
		if flags.Changed("node") {
			record, err := run.Client.GetNodeAudit(ctx, *node)
			if err != nil {
				return "", err
			}
			request.Kind = ledgerpb.PartyKind_PARTY_KIND_NODE
			request.Name = record.NodeID.String()
		}
		period, err := callLeader(ctx, run.Router, request, ledgerpb.LedgerClient.AddAdjustment)
		if err != nil {
			return "", fmt.Errorf("adjustment with --id %q: %w", request.Id, err)
		}
		return fmt.Sprintf("Period %d has the adjustment of %s %s for %s.",
			period.Number, formatAmount(big.NewInt(microunits)), period.Currency, request.Name), nil
	})
}

// parseAmount converts a price with an optional minus sign to microunits.
func parseAmount(text string) (int64, error) {
	magnitude, isNegative := strings.CutPrefix(text, "-")
	microunits, err := settings.ParsePrice(magnitude)
	if err != nil {
		return 0, err
	}
	if isNegative {
		return -int64(microunits), nil
	}
	return int64(microunits), nil
}
