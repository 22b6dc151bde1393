package objects

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/nimbara/nimbara/client"
)

func newRemoveCommand() *cobra.Command {
	var isRecursive, includesVersions bool
	var versionID string
	command := &cobra.Command{
		Use:   "rm [-r] nimbara://BUCKET/KEY",
		Short: "Delete an object, or with -r all objects under KEY/",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			path, err := parseRemotePath(arguments[0])
			switch {
			case err != nil:
				return err
			case !isRecursive && path.key == "":
				return fmt.Errorf(
					"%s has no key; use -r to delete all objects in the bucket, or rb to delete the bucket", path,
				)
			case !isRecursive && includesVersions:
				return errors.New("--versions needs -r; use --version-id to delete one version")
			}
			return withClient(command.Context(), func(cluster *client.Client) error {
				if !isRecursive {
					deletion := client.Deletion{Key: path.key, VersionID: versionID}
					return cluster.DeleteObject(command.Context(), path.bucket, deletion).Err
				}
				deletedCount, err := removePrefix(command.Context(), cluster, path.toDirectory(), includesVersions)
				fmt.Fprintf(command.ErrOrStderr(), "Deleted objects: %d\n", deletedCount)
				return err
			})
		},
	}
	command.Flags().BoolVarP(
		&isRecursive, "recursive", "r", false, "delete all objects under KEY/, or in the bucket if KEY is empty",
	)
	command.Flags().BoolVar(
		&includesVersions, "versions", false, "with -r, permanently delete all versions and delete markers",
	)
	addVersionIDFlag(command, &versionID, "permanently delete the version or delete marker with this `ID`")
	command.MarkFlagsMutuallyExclusive("recursive", "version-id")
	return command
}

func removePrefix(
	ctx context.Context, cluster *client.Client, prefix remotePath, includesVersions bool,
) (deletedCount int, err error) {
	options := client.ListOptions{Prefix: prefix.key}
	for page, err := range listPages(ctx, cluster, prefix.bucket, options, includesVersions) {
		if err != nil {
			return deletedCount, err
		}
		deletions := make([]client.Deletion, len(page.Objects))
		for index, object := range page.Objects {
			deletions[index].Key = object.Key
			if includesVersions {
				deletions[index].VersionID = object.VersionID
			}
		}
		results, err := cluster.DeleteMany(ctx, prefix.bucket, deletions)
		for _, result := range results {
			if result == nil {
				deletedCount++
			} else if !errors.Is(result, client.ErrObjectNotFound) {
				err = result
			}
		}
		if err != nil {
			return deletedCount, err
		}
	}
	return deletedCount, nil
}
