package admincmd

import (
	"context"
	"fmt"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/operator/cli/adminaction"
)

func newAccountDeleteCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "delete NAME",
		Short: "Disable an account, and delete it after account.deletion_grace",
		Args:  cobra.ExactArgs(1),
	}
	purge := command.Flags().Bool("purge", false, "also delete all buckets and objects of the account")
	isConfirmed := command.Flags().Bool("yes", false, "confirm the deletion")
	adminaction.BindConfirmation(command, func(ctx context.Context, run adminaction.Invocation) (string, error) {
		name := run.Arguments[0]
		if !*isConfirmed {
			return "", refuseUnconfirmedDeletion(ctx, run.Client, name)
		}
		account, err := run.Client.StartAccountDeletion(ctx, name, *purge)
		if err != nil {
			return "", err
		}
		if !account.HasDeletionGrace {
			return fmt.Sprintf("Deleted account %s.", name), run.Client.WaitForAccountDeletion(ctx, name)
		}
		return fmt.Sprintf("Disabled account %s. It is deleted after %s, unless you run: nimbara admin account undelete %[1]s",
			name, formatExpiry(account.PurgeAt)), nil
	})
	adminaction.SetDefaultTimeout(command, 10*time.Minute)
	return command
}

func refuseUnconfirmedDeletion(ctx context.Context, client *admin.Client, name string) error {
	account, err := client.GetAccount(ctx, name)
	if err != nil {
		return err
	}
	return adminaction.NewUnconfirmedError(fmt.Sprintf(
		"the deletion of account %s, with %d keys, %d buckets and %s at the last accounting scan, cannot be undone "+
			"after account.deletion_grace, or at all while a coordinator runs a release without that setting",
		name, len(account.Keys), len(account.Buckets), humanize.Bytes(uint64(account.UsedBytes))))
}

func newAccountUndeleteCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "undelete NAME",
		Short: "Cancel the deletion of an account during its grace period",
		Args:  cobra.ExactArgs(1),
	}
	return adminaction.Bind(command, func(ctx context.Context, run adminaction.Invocation) (admin.Account, error) {
		return run.Client.UndeleteAccount(ctx, run.Arguments[0])
	}, writeAccount)
}

func formatDeletion(account admin.Account) string {
	if account.PurgeAt.IsZero() {
		return formatBool(account.Deleting)
	}
	if account.HasLockedVersions {
		return "locked until " + formatExpiry(account.PurgeAt)
	}
	return "after " + formatExpiry(account.PurgeAt)
}
