package objects

import (
	"context"
	"crypto/md5"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"mime"
	"os"
	"path"
	"path/filepath"
	"strings"
	"time"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/base/asynchash"
)

func (copier *copier) uploadFile(ctx context.Context, source string, destination remotePath) error {
	file, err := os.Open(source)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	size := info.Size()
	if !info.Mode().IsRegular() {
		size = client.UnknownSize
	}
	return copier.uploadStream(ctx, file, size, destination)
}

func (copier *copier) uploadStream(ctx context.Context, body io.Reader, size int64, destination remotePath) error {
	var attributes client.Attributes
	if contentType := mime.TypeByExtension(path.Ext(destination.key)); contentType != "" {
		attributes.ContentHeaders = map[string]string{"Content-Type": contentType}
	}
	return copier.putObject(ctx, body, size, destination, client.PutOptions{Attributes: attributes})
}

// copyObject starts again if the source has changed during the copy.
func (copier *copier) copyObject(ctx context.Context, source, destination remotePath) (err error) {
	const maxAttemptCount = 8
	for range maxAttemptCount {
		err = copier.attemptCopy(ctx, source, destination)
		if !errors.Is(err, client.ErrObjectChanged) && !errors.Is(err, client.ErrPreconditionFailed) {
			return err
		}
	}
	return fmt.Errorf("%s changed during each of %d attempts to copy it: %w", source, maxAttemptCount, err)
}

func (copier *copier) attemptCopy(ctx context.Context, source, destination remotePath) error {
	startedAt := time.Now()
	reader, err := copier.cluster.Get(ctx, source.bucket, source.key, copier.getOptions)
	if err != nil {
		return err
	}
	defer reader.Close()
	options := client.PutOptions{Attributes: reader.Object.Attributes, StartedAt: startedAt}
	if reader.Object.Checksum.Type != "COMPOSITE" { // The copy has no parts.
		options.Checksum = reader.Object.Checksum
	}
	if source == destination {
		options.RequireUnchangedSource(reader.Object, copier.getOptions.VersionID)
	}
	return copier.putObject(ctx, reader, reader.Length, destination, options)
}

// putObject sets the ETag to the MD5 of body, which S3 tools compare with local files.
func (copier *copier) putObject(
	ctx context.Context, body io.Reader, size int64, destination remotePath, options client.PutOptions,
) error {
	copier.setSingleFileSize(size)
	digest := asynchash.NewWriter(md5.New())
	options.Finalize = func(options *client.PutOptions) error {
		options.ETag = hex.EncodeToString(digest.GetDigest())
		return nil
	}
	body = io.TeeReader(body, io.MultiWriter(digest, copier.progress))
	_, err := copier.cluster.Put(ctx, destination.bucket, destination.key, body, size, options)
	if err == nil {
		copier.progress.fileCount.Add(1)
	}
	return err
}

// downloadToPath writes to a path that the user chose, so it follows symbolic
// links, and writes to a descriptor, a device or a pipe directly.
func (copier *copier) downloadToPath(ctx context.Context, source remotePath, destination string) error {
	if destination == standardStream {
		return writeObject(ctx, copier.cluster, source, copier.getOptions, copier.command.OutOrStdout())
	}
	info, err := os.Stat(destination)
	switch {
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return err
	case err != nil && strings.HasSuffix(filepath.ToSlash(destination), "/"), err == nil && info.IsDir():
		return copier.downloadObject(ctx, source, destination, source.getBaseName())
	}
	directory, name, err := followLinks(destination)
	var stream *os.File
	switch {
	case err != nil:
		return err
	case isDescriptorDirectory(directory):
		stream, err = openDescriptor(directory, name)
	case info == nil || info.Mode().IsRegular():
		return copier.downloadObject(ctx, source, directory, name)
	default:
		stream, err = os.OpenFile(destination, os.O_WRONLY, 0)
	}
	if err != nil {
		return err
	}
	return errors.Join(writeObject(ctx, copier.cluster, source, copier.getOptions, stream), stream.Close())
}

func (copier *copier) downloadPrefix(ctx context.Context, source remotePath, directory string) error {
	return copier.transferObjects(ctx, source, func(name string, object client.Object) error {
		if object.Size == 0 && (name == "" || strings.HasSuffix(name, "/")) {
			copier.progress.fileCount.Add(1)
			return createDirectory(directory, strings.TrimSuffix(name, "/"))
		}
		return copier.downloadObject(ctx, source.appendName(name), directory, name)
	})
}

func (copier *copier) downloadObject(ctx context.Context, source remotePath, directory, name string) error {
	reader, err := copier.cluster.Get(ctx, source.bucket, source.key, copier.getOptions)
	if err != nil {
		return err
	}
	defer reader.Close()
	copier.setSingleFileSize(reader.Length)
	if err := writeFile(directory, name, io.TeeReader(reader, copier.progress)); err != nil {
		return fmt.Errorf("download %s to %s: %w", source, directory, err)
	}
	copier.progress.fileCount.Add(1)
	return nil
}
