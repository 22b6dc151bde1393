package securityadmin

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/operator/cli"
	"github.com/nimbara/nimbara/internal/operator/cli/adminaction"
)

func newSecretsCommand() *cobra.Command {
	return cli.NewGroup("secrets", `Complete the rotation that "nimbara cluster rotate" has started`,
		newSecretsStatusCommand(), newActivateCommand(), newListKeysCommand(), newRevokeKeysCommand())
}

func newSecretsStatusCommand() *cobra.Command {
	command := &cobra.Command{Use: "status", Short: "Show what still depends on earlier secrets", Args: cobra.NoArgs}
	return adminaction.Bind(command, func(ctx context.Context, run adminaction.Invocation) (admin.SecretsStatus, error) {
		return run.Client.GetSecretsStatus(ctx)
	}, writeSecretsStatus)
}

func writeSecretsStatus(output io.Writer, status admin.SecretsStatus) {
	writeLine := func(format string, arguments ...any) { cli.WriteRow(output, fmt.Sprintf(format, arguments...)) }
	writeLine("Generation %d is active.", status.ActiveGeneration)
	for _, installed := range status.Coordinators {
		switch {
		case installed.Error != "":
			writeLine("Coordinator %s does not answer.", installed.Name)
		case status.HasPendingGeneration:
			writeLine("Coordinator %s has generation %d.", installed.Name, installed.Generation)
		}
	}
	switch {
	case status.ActivationError != "":
		writeLine("The new secrets cannot be activated yet: %s.", status.ActivationError)
	case status.HasPendingGeneration:
		writeLine(`Run "nimbara admin secrets activate".`)
	}
	if len(status.EarlyReleasePeers) > 0 {
		writeLine("%q run release v0.3.0, which accepts a coordinator of any generation: upgrade them.", status.EarlyReleasePeers)
	}
	if status.ActiveGeneration == 0 {
		return
	}
	writeLine("%d of %d shards are rewrapped, with %d keys so far. The cluster has %d segments.",
		status.RewrappedShardCount, status.ShardCount, status.RewrappedKeyCount, status.SegmentCount)
	if status.DamagedKeyCount > 0 {
		writeLine("%d segment keys are left unchanged, because their master key does not decrypt them.",
			status.DamagedKeyCount)
	}
	if status.HasOutdatedOrderKey {
		writeLine(`Earlier orders and tickets are still accepted: see "nimbara admin order-key status".`)
	}
	if status.OutdatedAccessKeyCount > 0 {
		writeLine(`%d access keys have an earlier secret: see "nimbara admin secrets list-keys".`,
			status.OutdatedAccessKeyCount)
	}
	if status.HasOutdatedWebhook {
		writeLine("The webhook has an earlier secret: set it again.")
	}
	if status.OutdatedNodeCount > 0 {
		writeLine("%d nodes still accept a coordinator of an earlier generation, because they have been offline since, or run "+
			`release v0.3.0 or earlier: see "nimbara admin nodes", and drain those that are not upgraded.`, status.OutdatedNodeCount)
	}
	if status.AreKeysReplaced && !status.IsRetired {
		writeLine("No key of an earlier generation remains.")
	}
	if status.IsRetired {
		writeLine("The earlier generations are retired.")
	}
}

func newActivateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "activate",
		Short: "Use the newest secrets of the coordinators, and refuse every earlier certificate",
		Args:  cobra.NoArgs,
	}
	var options admin.ActivationOptions
	command.Flags().DurationVar(&options.Grace, "grace", defaultRotationGrace,
		"time for which earlier orders and tickets are still accepted; a segment transfer that takes longer may fail")
	command.Flags().BoolVar(&options.DisconnectsOutdated, "disconnect-outdated", false,
		"proceed although workers, gateways, admins or viewers with earlier certificates are connected")
	adminaction.BindConfirmation(command, func(ctx context.Context, run adminaction.Invocation) (string, error) {
		generation, err := run.Client.ActivateSecrets(ctx, options)
		return fmt.Sprintf(`Generation %d is active. "nimbara admin secrets status" shows what remains.`, generation), err
	})
	adminaction.SetDefaultTimeout(command, adminaction.RevocationTimeout)
	return command
}

func newListKeysCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "list-keys", Short: "List the valid access keys whose secrets an earlier master key yields", Args: cobra.NoArgs,
	}
	return adminaction.Bind(command, func(ctx context.Context, run adminaction.Invocation) ([]admin.OutdatedKey, error) {
		return run.Client.ListOutdatedKeys(ctx)
	}, func(output io.Writer, keys []admin.OutdatedKey) {
		cli.WriteRow(output, "ACCESS KEY", "ACCOUNT")
		for _, key := range keys {
			cli.WriteRow(output, key.AccessKey, key.Account)
		}
	})
}

func newRevokeKeysCommand() *cobra.Command {
	command := &cobra.Command{Use: "revoke-keys", Short: "Revoke every access key of list-keys", Args: cobra.NoArgs}
	isConfirmed := command.Flags().Bool("yes", false, "confirm that customers who have no other key lose access")
	adminaction.BindConfirmation(command, func(ctx context.Context, run adminaction.Invocation) (string, error) {
		keys, err := run.Client.ListOutdatedKeys(ctx)
		if err != nil {
			return "", err
		}
		if !*isConfirmed {
			return "", adminaction.NewUnconfirmedError(fmt.Sprintf("%d access keys are revoked permanently", len(keys)))
		}
		return fmt.Sprintf("%d access keys are revoked.", len(keys)), run.Client.RevokeOutdatedKeys(ctx)
	})
	adminaction.SetDefaultTimeout(command, adminaction.RevocationTimeout)
	return command
}
