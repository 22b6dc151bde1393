package objects

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/operator/cli"
	"github.com/nimbara/nimbara/internal/operator/cli/keyformat"
)

// bindResult makes command print the result of call, as a table or with --json.
func bindResult[Result any](command *cobra.Command,
	call func(ctx context.Context, cluster *client.Client, arguments []string) (Result, error),
	writeRows func(io.Writer, Result),
) *cobra.Command {
	printsJSON := command.Flags().Bool("json", false, "print one JSON document")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return withClient(command.Context(), func(cluster *client.Client) error {
			result, err := call(command.Context(), cluster, arguments)
			if err != nil {
				return err
			}
			if *printsJSON {
				return cli.WriteJSON(command.OutOrStdout(), result)
			}
			table := cli.NewTable(command.OutOrStdout())
			writeRows(table, result)
			return table.Flush()
		})
	}
	return command
}

func newKeyCommand() *cobra.Command {
	create := &cobra.Command{Use: "create", Short: "Create a key with at most your key's rights", Args: cobra.NoArgs}
	readScope := keyformat.AddScopeFlags(create)
	bindResult(create, func(ctx context.Context, cluster *client.Client, _ []string) (client.Key, error) {
		scope, err := readScope()
		if err != nil {
			return client.Key{}, err
		}
		return cluster.CreateKey(ctx, scope)
	}, keyformat.WriteNewKey)

	rotate := &cobra.Command{
		Use: "rotate ACCESS_KEY", Short: "Create a key with the same scope, and let the old one expire", Args: cobra.ExactArgs(1),
	}
	readGrace := keyformat.AddGraceFlag(rotate)
	bindResult(rotate, func(ctx context.Context, cluster *client.Client, arguments []string) (client.Key, error) {
		grace, err := readGrace()
		if err != nil {
			return client.Key{}, err
		}
		return cluster.RotateKey(ctx, arguments[0], grace)
	}, keyformat.WriteNewKey)

	list := bindResult(&cobra.Command{Use: "list", Short: "List the keys that your key manages", Args: cobra.NoArgs},
		func(ctx context.Context, cluster *client.Client, _ []string) ([]client.Key, error) {
			return cluster.ListKeys(ctx)
		}, keyformat.WriteKeys)
	return cli.NewGroup("key", "Manage your account's access keys", create, list, rotate, newKeyRevokeCommand())
}

func newKeyRevokeCommand() *cobra.Command {
	type revocation struct {
		AccessKey string `json:"revoked"`
	}
	return bindResult(&cobra.Command{
		Use: "revoke ACCESS_KEY", Short: "Permanently disable a key and those that it created", Args: cobra.ExactArgs(1),
	}, func(ctx context.Context, cluster *client.Client, arguments []string) (revocation, error) {
		return revocation{arguments[0]}, cluster.RevokeKey(ctx, arguments[0])
	}, func(output io.Writer, result revocation) {
		cli.WriteRow(output, fmt.Sprintf("Revoked access key %s and the keys that it created.", result.AccessKey))
	})
}

func newUsageCommand() *cobra.Command {
	return bindResult(&cobra.Command{Use: "usage", Short: "Show your account's usage, quota and charges", Args: cobra.NoArgs},
		func(ctx context.Context, cluster *client.Client, _ []string) (client.Usage, error) {
			return cluster.GetUsage(ctx)
		}, writeUsage)
}

func writeUsage(output io.Writer, usage client.Usage) {
	quota := "unlimited"
	if usage.QuotaBytes != 0 {
		quota = humanize.Bytes(uint64(usage.QuotaBytes))
	}
	cli.WriteRow(output, "Account:", usage.Account)
	cli.WriteRow(output, "Stored:", humanize.Bytes(uint64(usage.UsedBytes)))
	cli.WriteRow(output, "Recently deleted:", humanize.Bytes(uint64(usage.TrashBytes)))
	cli.WriteRow(output, "Quota:", quota)
	cli.WriteRow(output)
	cli.WriteRow(output, "PERIOD", "FROM", "TO", "STATE", "BYTE-HOURS", "SEGMENT-HOURS", "DOWNLOADED", "BILLED", "AMOUNT")
	for _, charge := range usage.Charges {
		state := "open"
		if charge.IsClosed {
			state = "closed"
		}
		cli.WriteRow(output, charge.Period, charge.Start.Format(time.RFC3339), charge.End.Format(time.RFC3339), state,
			charge.ByteHours, charge.SegmentHours, humanize.Bytes(charge.DownloadBytes), humanize.Bytes(charge.BilledBytes),
			fmt.Sprint(charge.Amount, " ", charge.Currency))
	}
}
