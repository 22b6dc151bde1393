package gateway_test

import (
	"bytes"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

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

func waitForNextSecond(t *testing.T) time.Time {
	second := time.Now().Unix()
	testcheck.WaitUntil(t, "the next second", func() bool { return time.Now().Unix() > second })
	return time.Unix(second+1, 0)
}

func testMultipartObjectHasInitiationDate(t *testing.T, f *fixture) {
	content := []byte("content")
	completion := f.uploadOnePart(t, content)
	duringUpload := waitForNextSecond(t)
	waitForNextSecond(t)
	f.completeUpload(t, completion)
	date := f.checkContent(t, "object", s3.GetObjectInput{IfModifiedSince: &duringUpload}, content).LastModified
	if !date.Before(duringUpload) {
		t.Errorf("Last-Modified is %s, expected the initiation before %s", date, duringUpload)
	}
	f.checkGetError(t, "object", s3.GetObjectInput{IfUnmodifiedSince: &duringUpload}, "PreconditionFailed")
	f.checkGetError(t, "object", s3.GetObjectInput{IfModifiedSince: date}, "NotModified")
	f.checkContent(t, "object", s3.GetObjectInput{IfUnmodifiedSince: date}, content)
}

func testObjectHasTheDateOfItsRequest(t *testing.T, f *fixture) {
	content := []byte("content")
	connection := f.sendExpectation(t, content)
	checkEqual(t, "interim status", readStatus(t, connection), http.StatusContinue)
	duringUpload := waitForNextSecond(t)
	_, err := connection.Write(content)
	testcheck.RequireNoError(t, err)
	checkEqual(t, "final status", readStatus(t, connection), http.StatusOK)
	if date := f.checkContent(t, "object", s3.GetObjectInput{}, content).LastModified; !date.Before(duringUpload) {
		t.Errorf("Last-Modified is %s, expected the start of the request before %s", date, duringUpload)
	}
}
