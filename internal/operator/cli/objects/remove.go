package objects

import (
	"context"
	"errors"
	"fmt"
	"iter"

	"github.com/spf13/cobra"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/rpc/admission"
)

// deletionBatchSize is the number of objects that a recursive removal deletes together. A deletion costs one
// replicated command for each shard that it touches, and one page of a listing already touches all 128.
const deletionBatchSize = 16_000

func newRemoveCommand() *cobra.Command {
	var isRecursive, includesVersions bool
	var template client.Deletion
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
					template.Key = path.key
					return cluster.DeleteObject(command.Context(), path.bucket, template).Err
				}
				deletedCount, err := removePrefix(admission.WithRetries(command.Context()), cluster, path.toDirectory(), includesVersions, template)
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
	addVersionIDFlag(command, &template.VersionID, "permanently delete the version or delete marker with this `ID`")
	addBypassFlag(command, &template.BypassGovernance)
	command.MarkFlagsMutuallyExclusive("recursive", "version-id")
	return command
}

// removePrefix skips the versions that are locked, and fails at its end if there were any.
func removePrefix(
	ctx context.Context, cluster *client.Client, prefix remotePath, includesVersions bool, template client.Deletion,
) (deletedCount int, err error) {
	lockedCount := 0
	pages := listPages(ctx, cluster, prefix.bucket, client.ListOptions{Prefix: prefix.key}, includesVersions)
	for objects, err := range mergePages(pages, deletionBatchSize) {
		if err != nil {
			return deletedCount, err
		}
		deletions := make([]client.Deletion, len(objects))
		for index, object := range objects {
			deletions[index] = template
			deletions[index].Key = object.Key
			if includesVersions {
				deletions[index].VersionID = object.VersionID
			}
		}
		results, err := cluster.DeleteMany(ctx, prefix.bucket, deletions)
		for _, result := range results {
			switch {
			case result == nil:
				deletedCount++
			case errors.Is(result, client.ErrObjectLocked):
				lockedCount++
			case !errors.Is(result, client.ErrObjectNotFound):
				err = result
			}
		}
		if err != nil {
			return deletedCount, err
		}
	}
	if lockedCount > 0 {
		return deletedCount, fmt.Errorf("%d versions remain: %w", lockedCount, client.ErrObjectLocked)
	}
	return deletedCount, nil
}

// mergePages yields the objects of consecutive pages once there are at least minCount, and the remainder at the end
// or before an error.
func mergePages(pages iter.Seq2[client.ObjectPage, error], minCount int) iter.Seq2[[]client.Object, error] {
	return func(yield func([]client.Object, error) bool) {
		var objects []client.Object
		var listError error
		for page, err := range pages {
			if err != nil {
				listError = err
				break
			}
			objects = append(objects, page.Objects...)
			if len(objects) < minCount {
				continue
			}
			if !yield(objects, nil) {
				return
			}
			objects = nil
		}
		if len(objects) > 0 && !yield(objects, nil) {
			return
		}
		if listError != nil {
			yield(nil, listError)
		}
	}
}
