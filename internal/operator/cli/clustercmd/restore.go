package clustercmd

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/operator/backup"
	"github.com/nimbara/nimbara/internal/operator/backup/archive"
	"github.com/nimbara/nimbara/internal/operator/clustersetup"
)

const trialInstructions = `This trial has its own certificate authority, so no process of the live cluster can connect to it.
It has the metadata of %[2]s, and no nodes. Once its coordinators run, use the admin bundle %[1]s:
  nimbara admin access unlock --yes
  nimbara admin status
Its directory contains the master key of the live cluster. Delete it after the trial.
`

const replaceInstructions = `Access is locked, except for the admin bundle %s. Once the coordinators run, use it to repeat
each revocation, key rotation, suspension and account deletion since %s
that is not listed above. Then:
  nimbara admin access unlock --yes
Garbage collection, audits and accounting stay paused. Once the nodes are online:
  nimbara admin reconcile
  nimbara admin at-risk --below 29
  nimbara admin set audit.paused=false gc.paused=false
  nimbara admin ledger resume --last-paid FILE
`

type restoreOptions struct {
	backupDirectory, outputDirectory, metricsListen, until string
	replacesCluster                                        bool
	backup.RestoreOptions
}

func newRestoreCommand(directory *string) *cobra.Command {
	var options restoreOptions
	command := &cobra.Command{
		Use:   "restore (--replace | --trial) --backup BACKUP --output OUTPUT [--until TIME]",
		Short: "Write a new bundle for each coordinator, with the metadata of a backup",
		Long: "Write a new bundle for each coordinator, with the metadata of a backup and the secrets in --dir.\n\n" +
			"With --replace, changes after the backup are lost, and the old coordinators stop for ever once they learn\n" +
			"of the new ones. With --trial, the live cluster is not affected.\n" +
			"--dir and the backup are not modified. Repeat the command to resume an interrupted restore.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return options.restoreCluster(command, *directory) },
	}
	command.Flags().BoolVar(&options.replacesCluster, "replace", false,
		"supersede the cluster of the backup, and take over its nodes")
	command.Flags().BoolVar(&options.IsTrial, "trial", false,
		"test the backup in a separate cluster without nodes, with its own certificate authority")
	command.Flags().BoolVar(&options.AcceptsExpiredBackup, "accept-expired-backup", false,
		"replace the cluster although the backup is older than gc.trash_retention, so that some objects may be unreadable")
	command.Flags().BoolVar(&options.AcceptsPartialPoint, "accept-partial-point", false,
		"also consider the points at which some shards had no leader, and restore an earlier state of only those")
	command.Flags().StringVar(&options.backupDirectory, "backup", "", "directory that \"nimbara admin backup\" wrote")
	command.Flags().StringVar(&options.until, "until", "",
		"restore a continuous backup to its last point up to this time, such as "+backup.TimeExamples+" (default: its newest point)")
	command.Flags().StringVar(
		&options.outputDirectory,
		"output",
		"",
		"empty or new directory for the secrets and the bundles; it replaces --dir in later commands",
	)
	command.Flags().StringToStringVar(
		&options.Members, "coordinator", nil, "NAME=HOST:PORT of a coordinator (repeat; default: those of the backup)",
	)
	command.Flags().StringToStringVar(&options.Zones, "zone", nil,
		"NAME=ZONE of a coordinator (repeat; default: its zone in the backup)")
	command.Flags().StringVar(&options.metricsListen, "metrics-listen", "", metricsListenHelp)
	command.Flags().Uint32Var(
		&options.AliasGap,
		"alias-gap",
		backup.DefaultAliasGap,
		"node aliases to skip; at least the number of nodes that joined after the backup",
	)
	command.Flags().Uint64Var((*uint64)(&options.PreviousIncarnation), "after-incarnation", 0,
		"cluster incarnation to supersede, if an earlier restore or override ran with a clock that was ahead")
	cobra.CheckErr(errors.Join(command.MarkFlagRequired("backup"), command.MarkFlagRequired("output")))
	return command
}

func (options *restoreOptions) restoreCluster(command *cobra.Command, directory string) error {
	if options.replacesCluster == options.IsTrial {
		return errors.New("pass either --replace, which supersedes the cluster and loses the changes after the backup, " +
			"or --trial, which tests the backup in a separate cluster")
	}
	if err := checkOptionalAddress("--metrics-listen", options.metricsListen); err != nil {
		return err
	}
	authority, err := clustersetup.LoadAuthority(directory)
	if err != nil {
		return err
	}
	options.WallTime = time.Now()
	output, err := backup.OpenOutput(options.outputDirectory, options.WallTime)
	if err != nil {
		return err
	}
	options.Interrupted = output.GetInterruptedAttempt()
	if command.Flags().Changed("until") {
		if options.Until, err = backup.ParseTime(options.until, options.WallTime.Local()); err != nil { //nolint:gosmopolitan // The operator types local time.
			return fmt.Errorf("--until: %w", err)
		}
	}
	options.TemporaryDirectory = output.FindExistingDirectory()
	restorer, err := backup.NewRestorer(command.Context(), options.backupDirectory, authority, options.RestoreOptions)
	if err != nil {
		return err
	}
	defer restorer.Close()
	options.printRestorePoint(command, restorer)
	for _, revocation := range restorer.ListLaterRevocations() {
		command.Printf("As later in the backup, %s.\n", revocation)
	}
	printZoneWarning(command, authority)
	for _, warning := range []string{restorer.GetPartialWarning(), restorer.GetExpiryWarning(), restorer.GetGenerationWarning()} {
		if warning != "" {
			command.PrintErrf("Warning: %s.\n", warning)
		}
	}
	if err := output.StageCoordinators(command.Context(), restorer); err != nil {
		return err
	}
	err = output.Complete(restorer, func(bundleDirectory, name string) error {
		bundle := newBundle(authority, pki.RoleCoordinator, name)
		bundle.MetricsListen = cmp.Or(options.metricsListen, bundle.MetricsListen)
		command.Printf("Move %s to the host of %s.\n", bundleDirectory, authority.Members[name])
		return authority.WriteBundle(bundleDirectory, bundle)
	})
	if err != nil {
		return err
	}
	adminDirectory := filepath.Join(options.outputDirectory, string(pki.RoleAdmin))
	adminBundle := newBundle(authority, pki.RoleAdmin, restorer.GetAdminName())
	if err := authority.WriteBundle(adminDirectory, adminBundle); err != nil {
		return err
	}
	instructions := replaceInstructions
	if options.IsTrial {
		instructions = trialInstructions
	}
	command.Printf(instructions, adminDirectory, restorer.GetBackupTime().Format(time.RFC3339))
	return authority.Save(options.outputDirectory)
}

func (options *restoreOptions) printRestorePoint(command *cobra.Command, restorer *backup.Restorer) {
	warnings := restorer.ListWarnings()
	for _, warning := range warnings {
		command.PrintErrf("Warning: %s.\n", warning)
	}
	kind := "restore point"
	if len(warnings) > 0 {
		kind = "last whole restore point"
	}
	pointTime := restorer.GetBackupTime()
	distance := fmt.Sprintf("%s ago", time.Since(pointTime).Round(time.Second))
	if !options.Until.IsZero() {
		distance = fmt.Sprintf("%s before %s", options.Until.Sub(pointTime).Round(time.Millisecond), archive.FormatTime(options.Until))
	}
	command.Printf("Restoring the %s of %s, %s.\n", kind, archive.FormatTime(pointTime), distance)
	if startedAt := options.Interrupted.WallTime; restorer.IsResumed() {
		command.Printf("This resumes the restore that began at %s.\n", archive.FormatTime(startedAt))
	} else if !startedAt.IsZero() {
		command.Printf("This discards the restore that began at %s, which has another restore point.\n", archive.FormatTime(startedAt))
	}
}
