package faults

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/lab/faults/history"
	"github.com/nimbara/nimbara/internal/lab/s3client"
	"github.com/nimbara/nimbara/internal/lab/testbed"
)

// store is the common part of the Go and the S3 API. A missing object has the size
// history.Absent and is no error.
type store interface {
	putObject(ctx context.Context, key string, content []byte) error
	putParts(ctx context.Context, key string, parts [][]byte) error
	// getObject returns the size of the object, and the bytes received even with an error.
	getObject(ctx context.Context, key string, selected *client.Range) (size int, content []byte, err error)
	headObject(ctx context.Context, key string) (size int, err error)
	listObjects(ctx context.Context, prefix string) (sizes map[string]int, err error)
	deleteObject(ctx context.Context, key string) error
}

// listPageSize makes the listing of a group of cold keys take several pages.
const listPageSize = 4

type goStore struct{ *client.Client }

func ignoreNotFound(err error) error {
	_, isMissingKey := errors.AsType[*types.NoSuchKey](err)
	_, isMissingHead := errors.AsType[*types.NotFound](err)
	if isMissingKey || isMissingHead || errors.Is(err, client.ErrObjectNotFound) {
		return nil
	}
	return err
}

func (s goStore) putObject(ctx context.Context, key string, content []byte) error {
	_, err := s.Put(ctx, testbed.Bucket, key, bytes.NewReader(content), int64(len(content)), client.PutOptions{})
	return err
}

func (s goStore) putParts(ctx context.Context, key string, parts [][]byte) error {
	uploadID, err := s.CreateUpload(ctx, testbed.Bucket, key, client.Attributes{}, client.Checksum{})
	if err != nil {
		return err
	}
	var completed []client.CompletedPart
	for index, content := range parts {
		part, err := s.PutPart(
			ctx,
			testbed.Bucket,
			key,
			uploadID,
			index+1,
			bytes.NewReader(content),
			int64(len(content)),
			client.PartOptions{},
		)
		if err != nil {
			return err
		}
		completed = append(completed, client.CompletedPart{Number: part.Number, ETag: part.ETag})
	}
	_, err = s.CompleteUpload(ctx, testbed.Bucket, key, uploadID, completed, client.CompleteOptions{})
	return err
}

func (s goStore) getObject(ctx context.Context, key string, selected *client.Range) (int, []byte, error) {
	reader, err := s.Get(ctx, testbed.Bucket, key, client.GetOptions{Range: selected})
	if err != nil {
		return history.Absent, nil, ignoreNotFound(err)
	}
	defer reader.Close()
	content, err := io.ReadAll(reader)
	return int(reader.Object.Size), content, err
}

func (s goStore) headObject(ctx context.Context, key string) (int, error) {
	object, err := s.Head(ctx, testbed.Bucket, key)
	return int(object.Size), ignoreNotFound(err)
}

func (s goStore) listObjects(ctx context.Context, prefix string) (map[string]int, error) {
	sizes := map[string]int{}
	for page, err := range s.ListPages(ctx, testbed.Bucket, client.ListOptions{Prefix: prefix, Limit: listPageSize}) {
		if err != nil {
			return nil, err
		}
		for _, object := range page.Objects {
			sizes[object.Key] = int(object.Size)
		}
	}
	return sizes, nil
}

func (s goStore) deleteObject(ctx context.Context, key string) error {
	return ignoreNotFound(s.Delete(ctx, testbed.Bucket, key, client.Conditions{}))
}

// s3Store never retries, because S3 may apply each attempt of a write.
type s3Store struct{ *s3.Client }

var s3Bucket = aws.String(testbed.Bucket)

func newS3Store(endpoint string, credentials client.Credentials) s3Store {
	return s3Store{s3client.NewSDKClient(endpoint, credentials.AccessKey, credentials.SecretKey)}
}

func (s s3Store) putObject(ctx context.Context, key string, content []byte) error {
	_, err := s.PutObject(ctx, &s3.PutObjectInput{Bucket: s3Bucket, Key: &key, Body: bytes.NewReader(content)})
	return err
}

func (s s3Store) putParts(ctx context.Context, key string, parts [][]byte) error {
	upload, err := s.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: s3Bucket, Key: &key})
	if err != nil {
		return err
	}
	var completed types.CompletedMultipartUpload
	for index, content := range parts {
		number := aws.Int32(int32(index + 1))
		part, err := s.UploadPart(
			ctx,
			&s3.UploadPartInput{
				Bucket:     s3Bucket,
				Key:        &key,
				UploadId:   upload.UploadId,
				PartNumber: number,
				Body:       bytes.NewReader(content),
			},
		)
		if err != nil {
			return err
		}
		completed.Parts = append(completed.Parts, types.CompletedPart{PartNumber: number, ETag: part.ETag})
	}
	_, err = s.CompleteMultipartUpload(
		ctx,
		&s3.CompleteMultipartUploadInput{
			Bucket:          s3Bucket,
			Key:             &key,
			UploadId:        upload.UploadId,
			MultipartUpload: &completed,
		},
	)
	return err
}

func (s s3Store) getObject(ctx context.Context, key string, selected *client.Range) (int, []byte, error) {
	input := &s3.GetObjectInput{Bucket: s3Bucket, Key: &key}
	if selected != nil && selected.Offset < 0 {
		input.Range = aws.String(fmt.Sprintf("bytes=%d", selected.Offset))
	} else if selected != nil {
		input.Range = aws.String(fmt.Sprintf("bytes=%d-%d", selected.Offset, selected.Offset+selected.Length-1))
	}
	output, err := s.GetObject(ctx, input)
	if err != nil {
		return history.Absent, nil, ignoreNotFound(err)
	}
	defer output.Body.Close()
	size := int(aws.ToInt64(output.ContentLength))
	if _, total, isRange := strings.Cut(aws.ToString(output.ContentRange), "/"); isRange {
		if size, err = strconv.Atoi(total); err != nil {
			return history.Absent, nil, err
		}
	}
	content, err := io.ReadAll(output.Body)
	return size, content, err
}

func (s s3Store) headObject(ctx context.Context, key string) (int, error) {
	output, err := s.HeadObject(ctx, &s3.HeadObjectInput{Bucket: s3Bucket, Key: &key})
	if err != nil {
		return history.Absent, ignoreNotFound(err)
	}
	return int(aws.ToInt64(output.ContentLength)), nil
}

func (s s3Store) listObjects(ctx context.Context, prefix string) (map[string]int, error) {
	sizes := map[string]int{}
	pages := s3.NewListObjectsV2Paginator(
		s.Client, &s3.ListObjectsV2Input{Bucket: s3Bucket, Prefix: &prefix, MaxKeys: aws.Int32(listPageSize)},
	)
	for pages.HasMorePages() {
		page, err := pages.NextPage(ctx)
		if err != nil {
			return nil, err
		}
		for _, object := range page.Contents {
			sizes[aws.ToString(object.Key)] = int(aws.ToInt64(object.Size))
		}
	}
	return sizes, nil
}

func (s s3Store) deleteObject(ctx context.Context, key string) error {
	_, err := s.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: s3Bucket, Key: &key})
	return err
}
