// Package backupadmin defines "nimbara admin backup".
package backupadmin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/nimbara/nimbara/internal/model/config"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/operator/backup"
	"github.com/nimbara/nimbara/internal/operator/backup/archive"
	"github.com/nimbara/nimbara/internal/operator/cli"
	"github.com/nimbara/nimbara/internal/operator/cli/adminaction"
	"github.com/nimbara/nimbara/internal/operator/clustersetup"
)

// The lower bounds of the limits keep a mistyped unit from removing the restore points.
const (
	minRetention = time.Minute
	minMaxSize   = 16 << 20
)

// NewCommand returns the command to mount under "admin".
func NewCommand() *cobra.Command {
	command := adminaction.Bind(&cobra.Command{
		Use:   "backup DIR [--continuous | --list]",
		Short: "Copy the metadata of the running cluster to a directory, once or continuously",
		Long: "Copy the metadata of the running cluster to an empty or new directory.\n\n" +
			"With --continuous, the command adds a restore point every 2 s until it is stopped.\n" +
			"Repeat the command with the same directory to resume either kind of backup.",
		Args: cobra.ExactArgs(1),
	}, func(ctx context.Context, invocation adminaction.Invocation) (backup.Manifest, error) {
		options := backup.CreateOptions{Directory: invocation.Arguments[0], AuthorityPEM: invocation.AuthorityPEM}
		return backup.Create(ctx, invocation.Router, options)
	}, writeManifestSummary)
	adminaction.SetDefaultTimeout(command, 6*time.Hour)

	flags := command.Flags()
	isContinuous := flags.Bool("continuous", false, "keep adding restore points, until SIGINT or SIGTERM")
	listsPoints := flags.Bool("list", false, "print the restore points in DIR; this needs no cluster")
	retention := flags.String("keep", "",
		"with --continuous, remove restore points that are this much older than the newest (default: gc.trash_retention)")
	maxSize := flags.String("max-size", "",
		"with --continuous, remove the oldest restore points while DIR is larger, such as 2TB (default: no limit)")
	command.MarkFlagsMutuallyExclusive("continuous", "list")
	command.MarkFlagsMutuallyExclusive("continuous", "timeout")
	command.MarkFlagsMutuallyExclusive("continuous", "json")
	createFullBackup := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		switch {
		case *isContinuous:
			limits, err := parseLimits(*retention, *maxSize)
			if err != nil {
				return err
			}
			return runContinuousBackup(command.Context(), arguments[0], limits)
		case *retention != "" || *maxSize != "":
			return errors.New("--keep and --max-size need --continuous")
		case *listsPoints:
			return printRestorePoints(command, arguments[0])
		default:
			return createFullBackup(command, arguments)
		}
	}
	return command
}

func writeManifestSummary(output io.Writer, manifest backup.Manifest) {
	var rowCount int64
	for _, dump := range manifest.Dumps {
		rowCount += dump.RowCount
	}
	if manifest.ResumedGroupCount > 0 {
		cli.WriteRow(output, fmt.Sprintf("Kept %d groups of the interrupted backup, and added their changes.", manifest.ResumedGroupCount))
	}
	cli.WriteRow(output, fmt.Sprintf("Wrote %d rows of %d groups. A restore also needs %s, which is not in the backup.",
		rowCount, len(manifest.Dumps), clustersetup.AuthorityFileName))
}

func parseLimits(retention, maxSize string) (limits archive.Limits, err error) {
	if retention != "" {
		if limits.Retention, err = settings.ParseDuration(retention); err != nil || limits.Retention < minRetention {
			return limits, fmt.Errorf("--keep is %q, expected a duration such as 36h or 30d, of at least %s", retention, minRetention)
		}
	}
	if maxSize != "" {
		if limits.MaxSize, err = settings.ParseBytes(maxSize); err != nil || limits.MaxSize < minMaxSize {
			return limits, fmt.Errorf("--max-size is %q, expected a size such as 2TB, of at least %s", maxSize, humanize.IBytes(minMaxSize))
		}
	}
	return limits, nil
}

func runContinuousBackup(ctx context.Context, directory string, limits archive.Limits) error {
	configuration, err := config.LoadAdmin()
	if err != nil {
		return err
	}
	coordinators, err := configuration.NewRouter()
	if err != nil {
		return err
	}
	defer coordinators.Close()
	dumpCoordinators, err := configuration.NewRouter()
	if err != nil {
		return err
	}
	defer dumpCoordinators.Close()
	return backup.RunContinuous(ctx, backup.ContinuousOptions{
		Directory: directory, AuthorityPEM: configuration.AuthorityPEM, Limits: limits,
		Coordinators: coordinators, DumpCoordinators: dumpCoordinators, Logger: cli.NewLogger(),
	})
}

func printRestorePoints(command *cobra.Command, directory string) error {
	listing, err := backup.ListRestorePoints(directory)
	if err != nil {
		return err
	}
	if asJSON, _ := command.Flags().GetBool("json"); asJSON { // Bind defines the flag.
		return cli.WriteJSON(command.OutOrStdout(), listing)
	}
	for _, warning := range listing.Warnings {
		command.PrintErrf("Warning: %s.\n", warning)
	}
	if len(listing.Spans) == 0 {
		return fmt.Errorf("backup %s: %w", directory, archive.ErrNoRestorePoint)
	}
	table := cli.NewTable(command.OutOrStdout())
	cli.WriteRow(table, "FIRST", "LAST", "POINTS", "NOTE")
	for _, span := range listing.Spans {
		note := "-"
		if span.FollowsRestore {
			note = "after a restore"
		}
		cli.WriteRow(table, archive.FormatTime(span.First), archive.FormatTime(span.Last), span.PointCount, note)
	}
	age := time.Since(listing.Spans[len(listing.Spans)-1].Last).Round(time.Second)
	cli.WriteRow(table, fmt.Sprintf("The newest restore point is %s old. The backup has %s.", age, humanize.Bytes(uint64(listing.SizeBytes))))
	return table.Flush()
}
