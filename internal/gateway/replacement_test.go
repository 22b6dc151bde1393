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

// TestReplacement covers the replacement of parts and objects, and the requests that overlap it.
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
		"WriteRefusesAListOfETags":         testWriteRefusesAListOfETags,
		"CopyNeverDropsItsRedirect":        testCopyNeverDropsItsRedirect,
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

func testWriteRefusesAListOfETags(t *testing.T, f *fixture) {
	f.put(t, "object", nil)
	key := new("object")
	list := new(computeETag(nil) + `, "other"`)
	_, err := f.s3.PutObject(t.Context(), &s3.PutObjectInput{Bucket: f.bucket, Key: key, IfMatch: list})
	checkErrorCode(t, err, "NotImplemented")
	_, err = f.s3.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: f.bucket, Key: key, IfMatch: list})
	checkErrorCode(t, err, "NotImplemented")
	_, err = f.s3.CopyObject(t.Context(), &s3.CopyObjectInput{
		Bucket: f.bucket, Key: key, CopySource: new(*f.bucket + "/object"),
		ChecksumAlgorithm: types.ChecksumAlgorithmSha256, IfMatch: list,
	})
	checkErrorCode(t, err, "NotImplemented")
}

func testCopyNeverDropsItsRedirect(t *testing.T, f *fixture) {
	f.put(t, "object", nil)
	input := &s3.CopyObjectInput{
		Bucket: f.bucket, Key: new("copy"), CopySource: new(*f.bucket + "/object"),
		ChecksumAlgorithm: types.ChecksumAlgorithmSha256, WebsiteRedirectLocation: new("/target"),
	}
	_, err := f.s3.CopyObject(t.Context(), input)
	testcheck.RequireNoError(t, err)
	output := f.checkContent(t, "copy", s3.GetObjectInput{}, nil)
	checkEqual(t, "redirect", aws.ToString(output.WebsiteRedirectLocation), "/target")

	input.Key = new("object")
	_, err = f.s3.CopyObject(t.Context(), input)
	checkErrorCode(t, err, "NotImplemented")
}
