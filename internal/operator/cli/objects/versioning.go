package objects

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"strings"

	"github.com/spf13/cobra"

	"github.com/nimbara/nimbara/client"
)

func newVersioningCommand() *cobra.Command {
	actions := map[string]client.Versioning{"enable": client.VersioningEnabled, "suspend": client.VersioningSuspended}
	return &cobra.Command{
		Use:   "versioning nimbara://BUCKET [enable|suspend]",
		Short: "Show or change whether a bucket keeps overwritten and deleted versions",
		Args:  cobra.RangeArgs(1, 2),
		RunE: func(command *cobra.Command, arguments []string) error {
			name, err := parseBucketName(arguments[0])
			if err != nil {
				return err
			}
			if len(arguments) == 2 && actions[arguments[1]] == "" {
				return fmt.Errorf("action is %q, expected enable or suspend", arguments[1])
			}
			return withClient(command.Context(), func(cluster *client.Client) error {
				if len(arguments) == 2 {
					return cluster.SetVersioning(command.Context(), name, actions[arguments[1]])
				}
				bucket, err := cluster.GetBucket(command.Context(), name)
				if err != nil {
					return err
				}
				state := cmp.Or(strings.ToLower(string(bucket.Versioning)), "unversioned")
				_, err = fmt.Fprintln(command.OutOrStdout(), state)
				return err
			})
		},
	}
}

func addVersionIDFlag(command *cobra.Command, versionID *string, usage string) {
	addNonemptyFlag(command, "version-id", versionID, usage)
}

// addNonemptyFlag refuses an empty value, with which an unset shell variable would select the default.
func addNonemptyFlag(command *cobra.Command, name string, destination *string, usage string) {
	command.Flags().Func(name, usage, func(value string) error {
		if value == "" {
			return errors.New("the value is empty")
		}
		*destination = value
		return nil
	})
}

// listPages iterates over the current objects, or over all versions and delete markers.
func listPages(
	ctx context.Context, cluster *client.Client, bucket string, options client.ListOptions, includesVersions bool,
) iter.Seq2[client.ObjectPage, error] {
	if !includesVersions {
		return cluster.ListPages(ctx, bucket, options)
	}
	return func(yield func(client.ObjectPage, error) bool) {
		for page, err := range cluster.ListVersionPages(ctx, bucket, options) {
			if !yield(client.ObjectPage{Objects: page.Versions, CommonPrefixes: page.CommonPrefixes}, err) {
				return
			}
		}
	}
}
