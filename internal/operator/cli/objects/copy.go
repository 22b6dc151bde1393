package objects

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/rpc/admission"
)

const (
	defaultParallelism = 16
	maxParallelism     = 1024
	standardStream     = "-"
)

func newCopyCommand() *cobra.Command {
	var isRecursive bool
	var parallelism int
	var getOptions client.GetOptions
	command := &cobra.Command{
		Use:   "cp [-r] SOURCE DESTINATION",
		Short: "Upload, download or copy objects",
		Long: `Upload, download or copy objects. SOURCE, DESTINATION or both are
nimbara://BUCKET/KEY; the other is a local path, or - for standard input or output.

A DESTINATION that is a directory, a bucket or ends in / receives the base name of
SOURCE. With -r, the contents of SOURCE are copied into DESTINATION. Existing files
and objects are replaced atomically.`,
		Example: "  nimbara cp report.pdf nimbara://archive/2027/\n  nimbara cp -r nimbara://archive/2027 ./restored",
		Args:    cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			if parallelism < 1 || parallelism > maxParallelism {
				return fmt.Errorf("--parallel is %d, expected 1 to %d", parallelism, maxParallelism)
			}
			if arguments[0] == "" || arguments[1] == "" {
				return errors.New("SOURCE and DESTINATION must not be empty")
			}
			if !isRemote(arguments[0]) && !isRemote(arguments[1]) {
				return fmt.Errorf("neither %q nor %q is a %s path", arguments[0], arguments[1], scheme)
			}
			if isRecursive && (arguments[0] == standardStream || arguments[1] == standardStream) {
				return errors.New("-r cannot be combined with standard input or output")
			}
			if getOptions.VersionID != "" && !isRemote(arguments[0]) {
				return fmt.Errorf("--version-id needs a %s path as SOURCE, but that is %q", scheme, arguments[0])
			}
			return withClient(command.Context(), func(cluster *client.Client) error {
				copier := &copier{
					command:     command,
					cluster:     cluster,
					isRecursive: isRecursive,
					getOptions:  getOptions,
					progress:    startProgress(command.Context(), command.ErrOrStderr()),
				}
				defer copier.progress.stop()
				copier.transfers.SetLimit(parallelism)
				return copier.copyPaths(admission.WithRetries(command.Context()), arguments[0], arguments[1])
			})
		},
	}
	command.Flags().BoolVarP(
		&isRecursive, "recursive", "r", false, "copy all files under a directory, or all objects under KEY/",
	)
	command.Flags().IntVarP(&parallelism, "parallel", "p", defaultParallelism, "number of concurrent files")
	addVersionIDFlag(command, &getOptions.VersionID, "copy the version of SOURCE with this `ID`")
	command.MarkFlagsMutuallyExclusive("recursive", "version-id")
	return command
}

// copier runs one cp command. A recursive copy reports each failed file and continues.
type copier struct {
	command     *cobra.Command
	cluster     *client.Client
	isRecursive bool
	getOptions  client.GetOptions
	progress    *progress
	transfers   errgroup.Group
}

func (copier *copier) copyPaths(ctx context.Context, source, destination string) (err error) {
	var remoteSource, remoteDestination remotePath
	if isRemote(destination) {
		if remoteDestination, err = parseRemotePath(destination); err != nil {
			return err
		}
	}
	if !isRemote(source) {
		return copier.uploadPath(ctx, source, remoteDestination)
	}
	if remoteSource, err = parseRemotePath(source); err != nil {
		return err
	}
	switch {
	case !copier.isRecursive && remoteSource.isDirectory():
		return fmt.Errorf("%s is a prefix; use -r to copy the objects under it", remoteSource)
	case copier.isRecursive && isRemote(destination):
		return copier.copyPrefix(ctx, remoteSource.toDirectory(), remoteDestination.toDirectory())
	case copier.isRecursive:
		return copier.downloadPrefix(ctx, remoteSource.toDirectory(), destination)
	case isRemote(destination):
		return copier.copyObject(ctx, remoteSource, resolveDestination(remoteDestination, remoteSource.getBaseName()))
	default:
		return copier.downloadToPath(ctx, remoteSource, destination)
	}
}

func resolveDestination(destination remotePath, baseName string) remotePath {
	if destination.isDirectory() {
		return destination.appendName(baseName)
	}
	return destination
}

func (copier *copier) uploadPath(ctx context.Context, source string, destination remotePath) error {
	if source == standardStream {
		if destination.isDirectory() {
			return fmt.Errorf("%s has no object name, which standard input needs", destination)
		}
		return copier.uploadStream(ctx, copier.command.InOrStdin(), client.UnknownSize, destination)
	}
	info, err := os.Stat(source)
	switch {
	case err != nil:
		return err
	case !info.IsDir():
		return copier.uploadFile(ctx, source, resolveDestination(destination, filepath.Base(source)))
	case !copier.isRecursive:
		return fmt.Errorf("%s is a directory; use -r to copy its files", source)
	default:
		return copier.uploadDirectory(ctx, source, destination.toDirectory())
	}
}

func (copier *copier) uploadDirectory(ctx context.Context, directory string, destination remotePath) error {
	if _, err := copier.cluster.GetBucket(ctx, destination.bucket); err != nil {
		return err
	}
	// filepath.Join removes "NAME/.." even if NAME is a symbolic link.
	directory, err := filepath.EvalSymlinks(directory)
	if err != nil {
		return err
	}
	copier.progress.measureTotal(func(ctx context.Context) (sourceSize, error) {
		return measureDirectory(ctx, directory)
	})
	return copier.finishTransfers(
		fs.WalkDir(os.DirFS(directory), ".", func(name string, file fs.DirEntry, err error) error {
			path := filepath.Join(directory, filepath.FromSlash(name))
			switch {
			case err != nil:
				copier.progress.reportFailure(fmt.Errorf("read %s: %w", path, err))
			case file.Type().IsRegular():
				copier.startTransfer(ctx, func() error {
					return copier.uploadFile(ctx, path, destination.appendName(name))
				})
			case !file.IsDir():
				copier.progress.printLine(fmt.Sprintf("skipped %s: not a regular file", path))
			}
			return ctx.Err()
		}),
	)
}

func (copier *copier) copyPrefix(ctx context.Context, source, destination remotePath) error {
	// The listing would otherwise return the copies, without end.
	if source.bucket == destination.bucket &&
		(strings.HasPrefix(destination.key, source.key) || strings.HasPrefix(source.key, destination.key)) {
		return fmt.Errorf("%s and %s overlap", source, destination)
	}
	if _, err := copier.cluster.GetBucket(ctx, destination.bucket); err != nil {
		return err
	}
	return copier.transferObjects(ctx, source, func(name string, object client.Object) error {
		if object.Size == 0 && name == "" && destination.key == "" {
			copier.progress.fileCount.Add(1)
			return nil // The root of a bucket has no directory marker.
		}
		return copier.copyObject(ctx, source.appendName(name), destination.appendName(name))
	})
}

// transferObjects runs transfer for each object under prefix, with the rest of its key.
func (copier *copier) transferObjects(
	ctx context.Context, prefix remotePath, transfer func(name string, object client.Object) error,
) error {
	copier.progress.measureTotal(func(ctx context.Context) (sourceSize, error) {
		return measurePrefix(ctx, copier.cluster, prefix)
	})
	objectCount := 0
	for page, err := range copier.cluster.ListPages(ctx, prefix.bucket, client.ListOptions{Prefix: prefix.key}) {
		if err != nil {
			return copier.finishTransfers(err)
		}
		objectCount += len(page.Objects)
		for _, object := range page.Objects {
			copier.startTransfer(ctx, func() error {
				return transfer(strings.TrimPrefix(object.Key, prefix.key), object)
			})
		}
	}
	if objectCount == 0 && prefix.key != "" {
		return fmt.Errorf("no objects are under %s", prefix)
	}
	return copier.finishTransfers(ctx.Err())
}

func (copier *copier) startTransfer(ctx context.Context, transfer func() error) {
	copier.transfers.Go(func() error {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		err := transfer()
		if err != nil && ctx.Err() == nil {
			copier.progress.reportFailure(err)
			return nil
		}
		return err
	})
}

// finishTransfers waits for the transfers, and adds their failures to err.
func (copier *copier) finishTransfers(err error) error {
	if interruption := copier.transfers.Wait(); err == nil {
		err = interruption
	}
	if failureCount := copier.progress.failureCount.Load(); failureCount > 0 {
		return errors.Join(
			err,
			fmt.Errorf("%d of %d files were not copied", failureCount, failureCount+copier.progress.fileCount.Load()),
		)
	}
	return err
}
