// Package objects defines the customer's commands: mb, rb, versioning, object-lock, lifecycle, ls, cp, cat, rm,
// retention, legal-hold, key and usage.
package objects

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/base/processlimit"
	"github.com/nimbara/nimbara/internal/model/config"
	"github.com/nimbara/nimbara/internal/operator/cli"
)

// NewCommands returns the object commands.
func NewCommands() []*cobra.Command {
	return []*cobra.Command{
		newMakeBucketCommand(),
		newRemoveBucketCommand(),
		newVersioningCommand(),
		newObjectLockCommand(),
		newLifecycleCommand(),
		newListCommand(),
		newCopyCommand(),
		newCatCommand(),
		newRemoveCommand(),
		newRetentionCommand(),
		newLegalHoldCommand(),
		newKeyCommand(),
		newUsageCommand(),
	}
}

// cancellationTimeout lets a canceled operation remove its temporary files. One that takes longer
// is blocked on a pipe or a device, which no context interrupts.
const cancellationTimeout = 5 * time.Second

// withClient runs operation with the client that $NIMBARA_CONFIG describes.
func withClient(ctx context.Context, operation func(*client.Client) error) error {
	options, err := client.LoadOptions()
	if err != nil {
		return err
	}
	if options.Credentials.AccessKey == "" || options.Credentials.SecretKey == "" {
		return fmt.Errorf("%s (from %s) has no access_key or no secret_key; \"nimbara admin key create\" issues them",
			os.Getenv(config.ClientVariable), config.ClientVariable)
	}
	options.Logger = cli.NewCommandLogger()
	debug.SetMemoryLimit(min(debug.SetMemoryLimit(-1), options.GetRuntimeMemoryLimit()))
	processlimit.DelayNextCollection()
	cluster, err := client.New(options)
	if err != nil {
		return err
	}
	results := make(chan error, 2)
	go func() { results <- operation(cluster) }()
	defer context.AfterFunc(ctx, func() {
		time.AfterFunc(cancellationTimeout, func() { results <- ctx.Err() })
	})()
	return errors.Join(<-results, cluster.Close())
}

func newBucketCommand(
	name, description string, operation func(context.Context, *client.Client, string) error,
) *cobra.Command {
	return &cobra.Command{
		Use:   name + " nimbara://BUCKET",
		Short: description,
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			bucket, err := parseBucketName(arguments[0])
			if err != nil {
				return err
			}
			return withClient(command.Context(), func(cluster *client.Client) error {
				return operation(command.Context(), cluster, bucket)
			})
		},
	}
}

func newMakeBucketCommand() *cobra.Command {
	var hasObjectLock bool
	command := newBucketCommand(
		"mb",
		"Create a bucket",
		func(ctx context.Context, cluster *client.Client, bucket string) error {
			var options client.BucketOptions
			if hasObjectLock {
				options.ObjectLock = &client.ObjectLock{}
			}
			_, err := cluster.CreateBucketWithOptions(ctx, bucket, options)
			return err
		},
	)
	command.Flags().BoolVar(&hasObjectLock, "object-lock", false, "enable versioning and object lock, permanently")
	return command
}

func newRemoveBucketCommand() *cobra.Command {
	return newBucketCommand(
		"rb",
		"Delete an empty bucket",
		func(ctx context.Context, cluster *client.Client, bucket string) error {
			return cluster.DeleteBucket(ctx, bucket)
		},
	)
}

func newCatCommand() *cobra.Command {
	var byteRange client.Range
	var options client.GetOptions
	command := &cobra.Command{
		Use:   "cat nimbara://BUCKET/KEY",
		Short: "Write an object to standard output",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			path, err := parseObjectPath(arguments[0])
			if err != nil {
				return err
			}
			if byteRange != (client.Range{}) {
				options.Range = &byteRange
			}
			return withClient(command.Context(), func(cluster *client.Client) error {
				return writeObject(command.Context(), cluster, path, options, command.OutOrStdout())
			})
		},
	}
	command.Flags().Int64Var(&byteRange.Offset, "offset", 0, "first byte; a negative value counts from the end")
	command.Flags().Int64Var(&byteRange.Length, "length", 0, "number of bytes (default: up to the end)")
	addVersionIDFlag(command, &options.VersionID, "read the version with this `ID`")
	return command
}

func writeObject(
	ctx context.Context, cluster *client.Client, path remotePath, options client.GetOptions, output io.Writer,
) error {
	reader, err := cluster.Get(ctx, path.bucket, path.key, options)
	if err != nil {
		return err
	}
	defer reader.Close()
	_, err = io.Copy(output, reader)
	return err
}
