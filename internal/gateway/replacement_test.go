package gateway_test

import (
	"bytes"
	"io"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/gateway"
	"github.com/nimbara/nimbara/internal/gateway/gatewaytest"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
)

// TestReplacement covers requests whose part or object is replaced while they run.
func TestReplacement(t *testing.T) {
	shape := devtest.NewShape(42)
	shape.CoordinatorCount = 1
	cluster := devtest.Start(t, shape, nil)
	server := gatewaytest.Start(t, cluster, "http", func(settings *gateway.Config) {
		settings.StallTimeout = time.Hour
		settings.Client.SegmentSize = 4 * testSegmentSize
		settings.Client.MemoryLimit = 128 << 20 // The read-ahead is then at most 20 MiB.
	})
	for name, test := range map[string]func(*testing.T, *fixture){
		"CompletionCombinesTheListedParts": testCompletionCombinesTheListedParts,
		"DownloadFinishesItsVersion":       testDownloadFinishesItsVersion,
	} {
		t.Run(name, func(t *testing.T) { test(t, newFixture(t, cluster, server)) })
	}
}

// The completion lists a part that has yet to replace the stored one. BadDigest would show that the gateway
// has combined the stored part's checksum, which it would commit if the replacement preceded the commit.
func testCompletionCombinesTheListedParts(t *testing.T, f *fixture) {
	upload, err := f.s3.CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{
		Bucket: f.bucket, Key: new("object"),
		ChecksumAlgorithm: types.ChecksumAlgorithmCrc32, ChecksumType: types.ChecksumTypeFullObject,
	})
	testcheck.RequireNoError(t, err)
	uploadPart := func(content []byte) {
		_, err := f.s3.UploadPart(t.Context(), &s3.UploadPartInput{
			Bucket: f.bucket, Key: upload.Key, UploadId: upload.UploadId, PartNumber: aws.Int32(1),
			Body: bytes.NewReader(content),
		})
		testcheck.RequireNoError(t, err)
	}
	replacement := []byte("replacement")
	checksum := computeCRC32(replacement)
	completion := &s3.CompleteMultipartUploadInput{
		Bucket: f.bucket, Key: upload.Key, UploadId: upload.UploadId, ChecksumCRC32: &checksum,
		MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{
			{PartNumber: aws.Int32(1), ETag: new(computeETag(replacement)), ChecksumCRC32: &checksum},
		}},
	}

	uploadPart([]byte("original"))
	_, err = f.s3.CompleteMultipartUpload(t.Context(), completion)
	checkErrorCode(t, err, "InvalidPart")

	uploadPart(replacement)
	f.completeUpload(t, completion)
	f.checkContent(t, "object", s3.GetObjectInput{}, replacement)
}

// The object exceeds the gateway's read-ahead and the socket buffers, so lookups follow the overwrite.
func testDownloadFinishesItsVersion(t *testing.T, f *fixture) {
	content := newContent(48 << 20)
	f.put(t, "object", content)
	output, err := f.s3.GetObject(t.Context(), &s3.GetObjectInput{
		Bucket: f.bucket, Key: new("object"), Range: new("bytes=1000-"),
	})
	testcheck.RequireNoError(t, err)
	defer output.Body.Close()
	f.put(t, "object", nil)
	actual, err := io.ReadAll(output.Body)
	if expected := content[1000:]; err != nil || !bytes.Equal(actual, expected) {
		t.Fatalf("GET returned %d bytes and %v, expected %d bytes of the first version", len(actual), err, len(expected))
	}
}
