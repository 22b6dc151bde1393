package admincmd

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/operator/cli"
	"github.com/nimbara/nimbara/internal/operator/cli/adminaction"
	"github.com/nimbara/nimbara/internal/operator/cli/keyformat"
)

func newAccountCommand() *cobra.Command {
	list := adminaction.Bind(&cobra.Command{Use: "list", Short: "List the accounts", Args: cobra.NoArgs},
		func(ctx context.Context, run adminaction.Invocation) ([]admin.Account, error) {
			return run.Client.ListAccounts(ctx)
		}, writeAccounts)
	show := adminaction.Bind(
		&cobra.Command{Use: "show NAME", Short: "Show an account with its keys and buckets", Args: cobra.ExactArgs(1)},
		func(ctx context.Context, run adminaction.Invocation) (admin.AccountDetails, error) {
			return run.Client.GetAccount(ctx, run.Arguments[0])
		},
		writeAccountDetails,
	)
	return cli.NewGroup(
		"account",
		"Manage customer accounts",
		newAccountCreateCommand(),
		newAccountLimitCommand(),
		list,
		show,
		newSuspensionCommand("suspend NAME", "Refuse every request of an account, and keep its data", true),
		newSuspensionCommand("resume NAME", "End the suspension of an account", false),
		newAccountDeleteCommand(),
		newAccountUndeleteCommand(),
	)
}

// addLimitFlags returns a function that reads the limits whose flags were given.
func addLimitFlags(command *cobra.Command) func() (admin.AccountChanges, error) {
	flags := command.Flags()
	quota := flags.String("quota", "0", "refuse uploads above this stored size, such as 500GB; 0 is unlimited")
	rate := flags.Uint32("rate", 0, "requests per second at each coordinator; 0 is unlimited")
	return func() (changes admin.AccountChanges, err error) {
		if flags.Changed("rate") {
			changes.RequestsPerSecond = rate
		}
		if flags.Changed("quota") {
			changes.QuotaBytes = new(int64)
			*changes.QuotaBytes, err = settings.ParseBytes(*quota)
		}
		return changes, err
	}
}

func newAccountCreateCommand() *cobra.Command {
	command := &cobra.Command{Use: "create NAME", Short: "Create an account", Args: cobra.ExactArgs(1)}
	readLimits := addLimitFlags(command)
	return adminaction.Bind(command, func(ctx context.Context, run adminaction.Invocation) (admin.Account, error) {
		limits, err := readLimits()
		if err != nil {
			return admin.Account{}, err
		}
		return run.Client.CreateAccount(ctx, run.Arguments[0], admin.AccountLimits{
			QuotaBytes:        *cmp.Or(limits.QuotaBytes, new(int64)),
			RequestsPerSecond: *cmp.Or(limits.RequestsPerSecond, new(uint32)),
		})
	}, writeAccount)
}

func newAccountLimitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "limit NAME",
		Short: "Change an account's quota or rate limit",
		Args:  cobra.ExactArgs(1),
	}
	readLimits := addLimitFlags(command)
	command.MarkFlagsOneRequired("quota", "rate")
	return adminaction.Bind(command, func(ctx context.Context, run adminaction.Invocation) (admin.Account, error) {
		limits, err := readLimits()
		if err != nil {
			return admin.Account{}, err
		}
		return run.Client.UpdateAccount(ctx, run.Arguments[0], limits)
	}, writeAccount)
}

func newSuspensionCommand(use, description string, isSuspended bool) *cobra.Command {
	command := &cobra.Command{Use: use, Short: description, Args: cobra.ExactArgs(1)}
	adminaction.Bind(command, func(ctx context.Context, run adminaction.Invocation) (admin.Account, error) {
		return run.Client.UpdateAccount(ctx, run.Arguments[0], admin.AccountChanges{Suspended: &isSuspended})
	}, writeAccount)
	adminaction.SetDefaultTimeout(command, adminaction.RevocationTimeout)
	return command
}

func writeAccount(output io.Writer, account admin.Account) {
	writeAccounts(output, []admin.Account{account})
}

func writeAccounts(output io.Writer, accounts []admin.Account) {
	cli.WriteRow(output, "ACCOUNT", "ID", "SUSPENDED", "USED", "QUOTA", "REQUESTS/S", "TRASH", "DELETING")
	for _, account := range accounts {
		quota := "unlimited"
		if account.QuotaBytes != 0 {
			quota = humanize.Bytes(uint64(account.QuotaBytes))
		}
		cli.WriteRow(output, account.Name, account.ID, formatBool(account.Suspended),
			humanize.Bytes(uint64(account.UsedBytes)), quota, formatLimit(account.RequestsPerSecond),
			humanize.Bytes(uint64(account.TrashBytes)), formatDeletion(account))
	}
}

func writeAccountDetails(output io.Writer, details admin.AccountDetails) {
	writeAccount(output, details.Account)
	cli.WriteRow(output)
	keyformat.WriteKeys(output, details.Keys)
	cli.WriteRow(output, "\nBuckets: "+cmp.Or(strings.Join(details.Buckets, ", "), "none"))
}

func newKeyCreateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "create ACCOUNT",
		Short: "Create an access key and print its secret",
		Args:  cobra.ExactArgs(1),
	}
	readScope := keyformat.AddScopeFlags(command)
	return adminaction.Bind(command, func(ctx context.Context, run adminaction.Invocation) (admin.Key, error) {
		scope, err := readScope()
		if err != nil {
			return admin.Key{}, err
		}
		return run.Client.CreateKey(ctx, run.Arguments[0], scope)
	}, keyformat.WriteNewKey)
}

func newKeyCommand() *cobra.Command {
	rotate := &cobra.Command{
		Use:   "rotate ACCESS_KEY",
		Short: "Create a key with the same scope, and let the old one expire",
		Args:  cobra.ExactArgs(1),
	}
	readGrace := keyformat.AddGraceFlag(rotate)
	adminaction.Bind(rotate, func(ctx context.Context, run adminaction.Invocation) (admin.Key, error) {
		duration, err := readGrace()
		if err != nil {
			return admin.Key{}, err
		}
		return run.Client.RotateKey(ctx, run.Arguments[0], duration)
	}, keyformat.WriteNewKey)

	revoke := adminaction.BindConfirmation(
		&cobra.Command{Use: "revoke ACCESS_KEY", Short: "Permanently disable a key and those that it created", Args: cobra.ExactArgs(1)},
		func(ctx context.Context, run adminaction.Invocation) (string, error) {
			return fmt.Sprintf("Revoked access key %s.", run.Arguments[0]), run.Client.RevokeKey(ctx, run.Arguments[0])
		},
	)
	adminaction.SetDefaultTimeout(rotate, adminaction.RevocationTimeout)
	adminaction.SetDefaultTimeout(revoke, adminaction.RevocationTimeout)
	list := adminaction.Bind(
		&cobra.Command{Use: "list ACCOUNT", Short: "List an account's keys", Args: cobra.ExactArgs(1)},
		func(ctx context.Context, run adminaction.Invocation) ([]admin.Key, error) {
			details, err := run.Client.GetAccount(ctx, run.Arguments[0])
			return details.Keys, err
		},
		keyformat.WriteKeys,
	)
	return cli.NewGroup("key", "Manage access keys", newKeyCreateCommand(), rotate, revoke, list)
}
