package objects

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/rpc/admission"
)

const (
	day = 24 * time.Hour
	// maxConcurrentLockChanges gives 2,000 changes a second at a round trip of 60 ms.
	maxConcurrentLockChanges = 256
)

func addBypassFlag(command *cobra.Command, bypassesGovernance *bool) {
	command.Flags().BoolVar(bypassesGovernance, "bypass-governance", false,
		"override a governance retention, if the access key has that permission")
}

func parseRetentionMode(text string) (client.RetentionMode, error) {
	mode := client.RetentionMode(strings.ToUpper(text))
	if mode != client.Governance && mode != client.Compliance {
		return "", fmt.Errorf("mode is %q, expected governance or compliance", text)
	}
	return mode, nil
}

func newObjectLockCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "object-lock nimbara://BUCKET [enable | governance|compliance DAYSd]",
		Short: "Show or permanently enable object lock in a versioned bucket, with or without a default retention",
		Args:  cobra.RangeArgs(1, 3),
		RunE: func(command *cobra.Command, arguments []string) error {
			name, err := parseBucketName(arguments[0])
			if err != nil {
				return err
			}
			return withClient(command.Context(), func(cluster *client.Client) error {
				if len(arguments) == 1 {
					return writeObjectLock(command.Context(), cluster, name, command.OutOrStdout())
				}
				lock, err := parseObjectLock(arguments[1:])
				if err != nil {
					return err
				}
				return cluster.SetObjectLock(command.Context(), name, lock)
			})
		},
	}
}

func parseObjectLock(arguments []string) (client.ObjectLock, error) {
	if len(arguments) == 1 {
		if arguments[0] != "enable" {
			return client.ObjectLock{}, fmt.Errorf("action is %q, expected enable, or a mode and a number of days", arguments[0])
		}
		return client.ObjectLock{}, nil
	}
	mode, modeError := parseRetentionMode(arguments[0])
	period, err := settings.ParseDuration(arguments[1])
	if err != nil || period <= 0 || period%day != 0 {
		err = fmt.Errorf("period is %q, expected 1d to 3650d", arguments[1])
	}
	return client.ObjectLock{DefaultMode: mode, DefaultDays: uint32(period / day)}, cmp.Or(modeError, err)
}

func writeObjectLock(ctx context.Context, cluster *client.Client, name string, output io.Writer) error {
	lock, err := cluster.GetObjectLock(ctx, name)
	switch {
	case err != nil:
	case lock == nil:
		_, err = fmt.Fprintln(output, "disabled")
	case lock.DefaultMode == "":
		_, err = fmt.Fprintln(output, "enabled")
	case lock.DefaultYears > 0:
		_, err = fmt.Fprintf(output, "%s %dy\n", strings.ToLower(string(lock.DefaultMode)), lock.DefaultYears)
	default:
		_, err = fmt.Fprintf(output, "%s %dd\n", strings.ToLower(string(lock.DefaultMode)), lock.DefaultDays)
	}
	return err
}

// lockChange changes the lock of one version.
type lockChange func(ctx context.Context, cluster *client.Client, path remotePath, versionID string) error

// addLockActions makes command print a part of a version's lock, or with further arguments change it.
func addLockActions(
	command *cobra.Command, formatLock func(client.Lock) string, parseChange func(arguments []string) (lockChange, error),
) {
	var versionID string
	isRecursive := command.Flags().BoolP("recursive", "r", false, "change the current versions of all objects under KEY/")
	addVersionIDFlag(command, &versionID, "use the version with this `ID`")
	command.MarkFlagsMutuallyExclusive("recursive", "version-id")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		ctx := command.Context()
		path, err := parseRemotePath(arguments[0])
		var change lockChange
		if err == nil && len(arguments) > 1 {
			change, err = parseChange(arguments[1:])
		}
		switch {
		case err != nil:
			return err
		case change == nil && *isRecursive:
			return errors.New("-r needs a change to make")
		}
		return withClient(ctx, func(cluster *client.Client) error {
			if *isRecursive {
				changedCount, err := changePrefix(ctx, cluster, path.toDirectory(), change)
				fmt.Fprintf(command.ErrOrStderr(), "Changed objects: %d\n", changedCount)
				return err
			}
			if change != nil {
				return change(ctx, cluster, path, versionID)
			}
			object, _, err := cluster.HeadVersion(ctx, path.bucket, path.key, versionID, 0)
			if err == nil {
				_, err = fmt.Fprintln(command.OutOrStdout(), formatLock(object.Lock))
			}
			return err
		})
	}
}

// changePrefix continues after a version whose retention is stricter, and then fails at its end.
func changePrefix(ctx context.Context, cluster *client.Client, prefix remotePath, change lockChange) (int64, error) {
	var changedCount, refusedCount atomic.Int64
	changes, ctx := errgroup.WithContext(admission.WithRetries(ctx))
	changes.SetLimit(maxConcurrentLockChanges)
	var listingError error
	for page, err := range cluster.ListPages(ctx, prefix.bucket, client.ListOptions{Prefix: prefix.key}) {
		listingError = err
		for _, object := range page.Objects {
			changes.Go(func() error {
				err := change(ctx, cluster, remotePath{bucket: prefix.bucket, key: object.Key}, object.VersionID)
				if errors.Is(err, client.ErrObjectLocked) {
					refusedCount.Add(1)
					return nil
				}
				if err == nil {
					changedCount.Add(1)
				}
				return err
			})
		}
	}
	err := cmp.Or(changes.Wait(), listingError)
	if err == nil && refusedCount.Load() > 0 {
		err = fmt.Errorf("%d objects keep their retention: %w", refusedCount.Load(), client.ErrObjectLocked)
	}
	if err == nil && changedCount.Load() == 0 && prefix.key != "" {
		err = fmt.Errorf("no objects are under %s", prefix)
	}
	return changedCount.Load(), err
}

func newRetentionCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "retention [-r] nimbara://BUCKET/KEY [none | governance|compliance DURATION|DATE]",
		Short: "Show or change until when a version cannot be deleted, such as 30d or 2030-01-01T00:00:00Z",
		Args:  cobra.RangeArgs(1, 3),
	}
	var bypassesGovernance bool
	addBypassFlag(command, &bypassesGovernance)
	addLockActions(command, formatRetention, func(arguments []string) (lockChange, error) {
		retention, err := parseRetention(arguments, time.Now())
		return func(ctx context.Context, cluster *client.Client, path remotePath, versionID string) error {
			options := client.RetentionOptions{VersionID: versionID, BypassGovernance: bypassesGovernance}
			return cluster.SetRetention(ctx, path.bucket, path.key, retention, options)
		}, err
	})
	return command
}

func formatRetention(lock client.Lock) string {
	if lock.Retention.Mode == "" {
		return "none"
	}
	return strings.ToLower(string(lock.Retention.Mode)) + " " + lock.Retention.Until.Format(time.RFC3339Nano)
}

func parseRetention(arguments []string, now time.Time) (retention client.Retention, err error) {
	if len(arguments) == 1 {
		if arguments[0] != "none" {
			err = fmt.Errorf("retention is %q, expected none, or a mode and a duration or a date", arguments[0])
		}
		return retention, err
	}
	if retention.Mode, err = parseRetentionMode(arguments[0]); err != nil {
		return retention, err
	}
	if period, err := settings.ParseDuration(arguments[1]); err == nil {
		retention.Until = now.Add(period)
		return retention, nil
	}
	if retention.Until, err = time.Parse(time.RFC3339, arguments[1]); err != nil {
		err = fmt.Errorf("end is %q, expected a duration up to 3650d or a date such as 2030-01-01T00:00:00Z", arguments[1])
	}
	return retention, err
}

func newLegalHoldCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "legal-hold [-r] nimbara://BUCKET/KEY [on|off]",
		Short: "Show or change whether a version is kept regardless of its retention",
		Args:  cobra.RangeArgs(1, 2),
	}
	formatHold := func(lock client.Lock) string {
		return strings.ToLower(string(cmp.Or(lock.LegalHold, client.LegalHoldOff)))
	}
	addLockActions(command, formatHold, func(arguments []string) (lockChange, error) {
		hold := client.LegalHold(strings.ToUpper(arguments[0]))
		if hold != client.LegalHoldOn && hold != client.LegalHoldOff {
			return nil, fmt.Errorf("legal hold is %q, expected on or off", arguments[0])
		}
		return func(ctx context.Context, cluster *client.Client, path remotePath, versionID string) error {
			return cluster.SetLegalHold(ctx, path.bucket, path.key, versionID, hold)
		}, nil
	})
	return command
}
