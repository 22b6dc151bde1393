package gateway_test

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/nimbara/nimbara/internal/base/testcheck"
)

// uploadOnePart returns the completion of a new upload of "object".
func (f *fixture) uploadOnePart(t *testing.T, content []byte) *s3.CompleteMultipartUploadInput {
	upload, err := f.s3.CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{
		Bucket: f.bucket, Key: new("object"), ChecksumAlgorithm: types.ChecksumAlgorithmCrc32,
	})
	testcheck.RequireNoError(t, err)
	part, err := f.s3.UploadPart(t.Context(), &s3.UploadPartInput{
		Bucket: f.bucket, Key: upload.Key, UploadId: upload.UploadId, PartNumber: aws.Int32(1),
		Body: bytes.NewReader(content),
	})
	testcheck.RequireNoError(t, err)
	return &s3.CompleteMultipartUploadInput{
		Bucket: f.bucket, Key: upload.Key, UploadId: upload.UploadId,
		MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{
			{PartNumber: aws.Int32(1), ETag: part.ETag, ChecksumCRC32: part.ChecksumCRC32},
		}},
	}
}

func (f *fixture) completeUpload(t *testing.T, completion *s3.CompleteMultipartUploadInput) {
	t.Helper()
	_, err := f.s3.CompleteMultipartUpload(t.Context(), completion)
	testcheck.RequireNoError(t, err)
}

func testRepeatedCompletionMustBeEqual(t *testing.T, f *fixture) {
	type completion = s3.CompleteMultipartUploadInput
	original := f.uploadOnePart(t, []byte("content"))
	original.IfNoneMatch = new("*")
	f.completeUpload(t, original)
	for name, change := range map[string]func(*completion){
		"size":          func(input *completion) { input.MpuObjectSize = aws.Int64(999) },
		"checksum":      func(input *completion) { input.ChecksumCRC32 = new("AAAAAQ==") },
		"part checksum": func(input *completion) { input.MultipartUpload.Parts[0].ChecksumCRC32 = new("AAAAAQ==") },
		"part number":   func(input *completion) { input.MultipartUpload.Parts[0].PartNumber = aws.Int32(7) },
		"condition":     func(input *completion) { input.IfNoneMatch, input.IfMatch = nil, new("other") },
	} {
		changed := *original
		changed.MultipartUpload = &types.CompletedMultipartUpload{Parts: slices.Clone(original.MultipartUpload.Parts)}
		change(&changed)
		_, err := f.s3.CompleteMultipartUpload(t.Context(), &changed)
		checkEqual(t, "error code with another "+name, getErrorCode(err), "NoSuchUpload")
	}
	f.completeUpload(t, original)
}

func testAttributesDescribeOneVersion(t *testing.T, f *fixture) {
	f.completeUpload(t, f.uploadOnePart(t, newContent(1000)))
	var isFinished atomic.Bool
	var readers sync.WaitGroup
	defer readers.Wait()
	defer isFinished.Store(true)
	input := s3.GetObjectAttributesInput{
		Bucket: f.bucket, Key: new("object"), ObjectAttributes: []types.ObjectAttributes{"ObjectSize", "ObjectParts"},
	}
	for range 2 {
		readers.Go(func() {
			for !isFinished.Load() && !t.Failed() {
				output, err := f.s3.GetObjectAttributes(t.Context(), new(input))
				if err != nil {
					t.Errorf("GetObjectAttributes returned %v, expected success", err)
					return
				}
				checkEqual(t, "size of the only part", *output.ObjectParts.Parts[0].Size, *output.ObjectSize)
			}
		})
	}
	for index := range 30 {
		f.completeUpload(t, f.uploadOnePart(t, newContent(1+index)))
	}
	output, err := f.s3.GetObjectAttributes(t.Context(), new(input))
	testcheck.RequireNoError(t, err)
	checkEqual(t, "part count", aws.ToInt32(output.ObjectParts.TotalPartsCount), 1)
}

// Each copy races with one overwrite, so it needs at most two attempts. A new checksum makes it read the content.
func testSelfCopySurvivesAnOverwrite(t *testing.T, f *fixture) {
	content := newContent(1000)
	for range 20 {
		f.put(t, "object", content)
		result := make(chan error, 1)
		go func() {
			_, err := f.s3.CopyObject(t.Context(), &s3.CopyObjectInput{
				Bucket: f.bucket, Key: new("object"), CopySource: new(*f.bucket + "/object"),
				ChecksumAlgorithm: types.ChecksumAlgorithmSha256,
			}, func(options *s3.Options) { options.Retryer = aws.NopRetryer{} })
			result <- err
		}()
		f.put(t, "object", nil)
		testcheck.RequireNoError(t, <-result)
	}
}
