package demo

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"os"
	"sync/atomic"
	"time"

	"github.com/nimbara/nimbara/internal/lab/s3client"
	"github.com/nimbara/nimbara/internal/lab/testbed"
	"github.com/nimbara/nimbara/internal/lab/workload"
)

const (
	maxFileCount = 1000
	maxFileSize  = 4 << 20
	concurrency  = 16
	// extraUploadInterval paces the uploads that continue during repair.
	extraUploadInterval = 100 * time.Millisecond
)

// fileSet numbers the uploaded objects. Object i has the content of file i modulo the file count.
type fileSet struct {
	directory fs.FS
	paths     []string
	totalSize int64
	// extraCount is the number of acknowledged objects beyond the first copy of each file.
	extraCount atomic.Int64
}

func listFiles(directory string) (*fileSet, error) {
	files := &fileSet{directory: os.DirFS(directory)}
	err := fs.WalkDir(files.directory, ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		info, err := entry.Info()
		if err == nil && info.Size() <= maxFileSize {
			files.paths = append(files.paths, path)
			files.totalSize += info.Size()
		}
		if len(files.paths) == maxFileCount {
			return fs.SkipAll
		}
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("list the files of %s: %w", directory, err)
	}
	if files.totalSize == 0 {
		return nil, fmt.Errorf("%s has no file of 1 to %d bytes", directory, maxFileSize)
	}
	return files, nil
}

func (files *fileSet) countExtraUploads() int { return int(files.extraCount.Load()) }

func (files *fileSet) readObject(index int) (key string, content []byte, err error) {
	path := files.paths[index%len(files.paths)]
	content, err = fs.ReadFile(files.directory, path)
	return fmt.Sprintf("copy-%d/%s", index/len(files.paths), path), content, err
}

func (files *fileSet) uploadObject(ctx context.Context, gateway *s3client.Client, index int) error {
	key, content, err := files.readObject(index)
	if err != nil {
		return err
	}
	return gateway.Put(ctx, testbed.Bucket, key, content)
}

func (files *fileSet) uploadAll(ctx context.Context, gateway *s3client.Client) error {
	return workload.ForEachIndex(len(files.paths), concurrency, func(index int) error {
		return files.uploadObject(ctx, gateway, index)
	})
}

// startUploads uploads further copies until stop is called. stop returns the first failure.
func (files *fileSet) startUploads(ctx context.Context, gateway *s3client.Client) (stop func() error) {
	stopped, result := make(chan struct{}), make(chan error, 1)
	go func() {
		for {
			if err := files.uploadObject(ctx, gateway, len(files.paths)+files.countExtraUploads()); err != nil {
				result <- fmt.Errorf("upload during repair: %w", err)
				return
			}
			files.extraCount.Add(1)
			select {
			case <-time.After(extraUploadInterval):
			case <-stopped:
				result <- nil
				return
			}
		}
	}()
	return func() error {
		close(stopped)
		return <-result
	}
}

func (files *fileSet) compareAll(ctx context.Context, gateway *s3client.Client) (objectCount int, err error) {
	objectCount = len(files.paths) + files.countExtraUploads()
	return objectCount, workload.ForEachIndex(objectCount, concurrency, func(index int) error {
		key, expected, err := files.readObject(index)
		if err != nil {
			return err
		}
		var actual bytes.Buffer
		if err := gateway.Get(ctx, testbed.Bucket, key, &actual); err != nil {
			return err
		}
		if !bytes.Equal(actual.Bytes(), expected) {
			return fmt.Errorf("object %s (%d bytes) differs from its source file (%d bytes)",
				key, actual.Len(), len(expected))
		}
		return nil
	})
}
