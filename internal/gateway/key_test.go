package gateway_test

import (
	"net/http"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/nimbara/nimbara/internal/base/testcheck"
)

func testDotIsAValidKey(t *testing.T, f *fixture) {
	for _, key := range []string{".", "./", "/.", "a/.."} {
		content := []byte(key)
		f.put(t, key, content)
		_, err := f.cluster.Client.Head(t.Context(), *f.bucket, key)
		testcheck.RequireNoError(t, err)
		f.checkContent(t, key, s3.GetObjectInput{}, content)
		copyRequest := f.newRequest(t, http.MethodPut, "/copy", nil, "X-Amz-Copy-Source", *f.bucket+"/"+key)
		f.checkStatus(t, copyRequest, http.StatusOK)
		f.checkContent(t, "copy", s3.GetObjectInput{}, content)
		f.checkStatus(t, f.newRequest(t, http.MethodDelete, "/"+key, nil), http.StatusNoContent)
		f.checkGetError(t, key, s3.GetObjectInput{}, "NoSuchKey")
	}
}

func testInvalidKeysAndSourcesAreRefused(t *testing.T, f *fixture) {
	sources := []string{
		"%", "100%/a", "bucket/%ZZ", "bucket/%A/a", "bucket/%G1/", "bucket/%1", "bucket/%C3%", "bucket", "bucket/",
		"192.168.1.1/a", "2001:db8::1/a", "my-buc@k&()t/a",
	}
	for _, key := range []string{
		"..", "//", "../", "/..", "../.", "../../../.", "../../../a/b", "a/../../b/", "a/a/a/../../../../../b",
		"/a/../../b/../../c/../../../d",
	} {
		checkEqual(t, "error code of key "+key, getErrorCode(f.tryPut(t, key, nil)), "400")
		sources = append(sources, "bucket/"+key)
	}
	upload := f.uploadOnePart(t, nil)
	for _, source := range sources {
		_, err := f.s3.CopyObject(t.Context(), &s3.CopyObjectInput{
			Bucket: f.bucket, Key: upload.Key, CopySource: &source,
		})
		checkEqual(t, "error code of a copy from "+source, getErrorCode(err), "InvalidArgument")
		_, err = f.s3.UploadPartCopy(t.Context(), &s3.UploadPartCopyInput{
			Bucket: f.bucket, Key: upload.Key, CopySource: &source, UploadId: upload.UploadId, PartNumber: new(int32(1)),
		})
		checkEqual(t, "error code of a part from "+source, getErrorCode(err), "InvalidArgument")
	}
}
