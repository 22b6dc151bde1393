// Package securityadmin defines "nimbara admin certificate", "access", "order-key", "secrets" and "log".
package securityadmin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/spf13/cobra"

	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/operator/cli"
	"github.com/nimbara/nimbara/internal/operator/cli/adminaction"
)

const (
	// defaultRotationGrace is the lifetime of a get order.
	defaultRotationGrace = time.Hour
	// unlockTimeout covers a start of the coordinators and the wait for the nodes' heartbeats.
	unlockTimeout = 2 * time.Minute
)

// NewCommands returns the commands to mount under "admin".
func NewCommands() []*cobra.Command {
	return []*cobra.Command{
		cli.NewGroup("certificate", "Revoke role certificates", newRevokeCommand(), newListCommand()),
		cli.NewGroup("access", "Admit customers again after a recovery or the loss of most nodes",
			newUnlockCommand(), newRecountCommand()),
		cli.NewGroup("order-key", "Rotate the key that authorizes access to pieces",
			newRotateCommand(), newRotationStatusCommand()),
		newSecretsCommand(), newLogCommand(),
	}
}

func newRevokeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "revoke --role ROLE --name NAME",
		Short: "Permanently refuse every certificate with this role and name, and close its connections",
		Args:  cobra.NoArgs,
	}
	role := command.Flags().String("role", "", fmt.Sprintf("one of %v", pki.Roles))
	name := command.Flags().String("name", "", "name of the process or operator")
	cobra.CheckErr(errors.Join(command.MarkFlagRequired("role"), command.MarkFlagRequired("name")))
	revoke := func(ctx context.Context, run adminaction.Invocation) ([]admin.Revocation, error) {
		revocations, connectedNames, err := run.Client.RevokeCertificate(ctx, pki.Role(*role), *name)
		if err == nil && !slices.Contains(connectedNames, *name) {
			command.PrintErrf(
				"Warning: %q is revoked, but no %s with that name has connected since the control leader "+
					"started. Check --role and --name. The names that have connected are %q.\n",
				*name,
				*role,
				connectedNames,
			)
		}
		return revocations, err
	}
	adminaction.Bind(command, revoke, writeRevocations)
	adminaction.SetDefaultTimeout(command, adminaction.RevocationTimeout)
	return command
}

func newListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the revoked certificates", Args: cobra.NoArgs}
	return adminaction.Bind(command, func(ctx context.Context, run adminaction.Invocation) ([]admin.Revocation, error) {
		return run.Client.ListRevocations(ctx)
	}, writeRevocations)
}

func writeRevocations(output io.Writer, revocations []admin.Revocation) {
	cli.WriteRow(output, "ROLE", "NAME", "REVOKED")
	for _, revocation := range revocations {
		cli.WriteRow(output, revocation.Role, revocation.Name, revocation.RevokedAt.Format(time.RFC3339))
	}
}

func newUnlockCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "unlock",
		Short: "Accept the access keys, join tokens and certificates again that are not revoked",
		Args:  cobra.NoArgs,
	}
	isConfirmed := command.Flags().Bool("yes", false, "confirm that you have repeated every lost revocation")
	var options admin.UnlockOptions
	command.Flags().BoolVar(&options.AreOldCoordinatorsStopped, "old-coordinators-stopped", false,
		"state that every coordinator of another history of this cluster is stopped, so that the unlock needs no quorum of nodes")
	adminaction.BindConfirmation(command, func(ctx context.Context, run adminaction.Invocation) (string, error) {
		if !*isConfirmed {
			return "", adminaction.NewUnconfirmedError(
				"each revocation, key rotation, activation of secrets, suspension and account deletion " +
					"that the restore or override has lost is undone, unless you have repeated it",
			)
		}
		if lock, err := run.Client.FetchAccessLock(ctx); lock == nil {
			return "Access was not locked, so nothing has changed. A restored cluster is locked until its first unlock.", err
		}
		return "Access is unlocked.", run.Client.UnlockAccess(ctx, options)
	})
	adminaction.SetDefaultTimeout(command, unlockTimeout)
	return command
}

func newRotateCommand() *cobra.Command {
	command := &cobra.Command{Use: "rotate", Short: "Replace the order key without downtime", Args: cobra.NoArgs}
	grace := command.Flags().Duration("grace", defaultRotationGrace,
		"time for which the old key is still accepted; a segment transfer that takes longer may fail")
	rotateKey := func(ctx context.Context, run adminaction.Invocation) (admin.OrderKeyStatus, error) {
		return run.Client.RotateOrderKey(ctx, *grace)
	}
	return adminaction.Bind(command, rotateKey, writeOrderKeyStatus)
}

func newRotationStatusCommand() *cobra.Command {
	command := &cobra.Command{Use: "status", Short: "Show the progress of a rotation", Args: cobra.NoArgs}
	getStatus := func(ctx context.Context, run adminaction.Invocation) (admin.OrderKeyStatus, error) {
		return run.Client.GetOrderKeyStatus(ctx)
	}
	return adminaction.Bind(command, getStatus, writeOrderKeyStatus)
}

func writeOrderKeyStatus(output io.Writer, status admin.OrderKeyStatus) {
	cli.WriteRow(output, fmt.Sprintf("Generation %d signs new orders.", status.Generation))
	endTime := status.PhaseEndsAt.Format(time.RFC3339)
	switch status.Phase {
	case admin.RotationDistributing:
		cli.WriteRow(output, "Nodes are receiving the next key, which takes over at "+endTime+", once they have it.")
	case admin.RotationInGrace:
		cli.WriteRow(output, "The previous key is accepted until "+endTime+".")
	case admin.RotationComplete:
		cli.WriteRow(output, "No other key is accepted.")
	}
}

func newLogCommand() *cobra.Command {
	command := &cobra.Command{Use: "log", Short: "List the changes by admins, with their callers", Args: cobra.NoArgs}
	since := command.Flags().String("since", "30d", "list only changes of at most this age, such as 12h or 365d; "+
		"--caller has no default")
	caller := command.Flags().String("caller", "", "list only changes by the admin certificate with this name")
	listChanges := func(ctx context.Context, run adminaction.Invocation) ([]admin.LoggedChange, error) {
		var start time.Time
		if *caller == "" || command.Flags().Changed("since") {
			maxAge, err := settings.ParseDuration(*since)
			if err != nil || maxAge <= 0 {
				return nil, fmt.Errorf("--since is %q, expected a positive duration such as 12h or 365d", *since)
			}
			now, err := run.Client.GetWallTime(ctx)
			if err != nil {
				return nil, err
			}
			start = now.Add(-maxAge)
		}
		changes, err := run.Client.ListLoggedChanges(ctx, start)
		if err != nil || *caller == "" {
			return changes, err
		}
		callers := map[string]bool{}
		for _, change := range changes {
			callers[change.Caller] = true
		}
		if !callers[*caller] {
			command.PrintErrf("Warning: no change has the caller %q. Check --caller. The callers are %q.\n",
				*caller, slices.Sorted(maps.Keys(callers)))
		}
		return slices.DeleteFunc(changes, func(change admin.LoggedChange) bool { return change.Caller != *caller }), nil
	}
	return adminaction.Bind(command, listChanges, func(output io.Writer, changes []admin.LoggedChange) {
		cli.WriteRow(output, "TIME", "CALLER", "ADDRESS", "METHOD", "REQUEST AND OUTCOME")
		for _, change := range changes {
			details := strings.Map(replaceUnprintable, change.Request+" "+change.Outcome)
			cli.WriteRow(
				output, change.Time.Format(time.RFC3339), change.Caller, change.Address, change.Method, details,
			)
		}
	})
}

// replaceUnprintable keeps a caller's text from forging rows or controlling the terminal.
func replaceUnprintable(character rune) rune {
	if unicode.IsPrint(character) {
		return character
	}
	return unicode.ReplacementChar
}
