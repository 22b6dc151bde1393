package gateway_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
)

func testOwnerIsNamedByItsAccount(t *testing.T, f *fixture) {
	f.put(t, "object", nil)
	upload, err := f.s3.CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{Bucket: f.bucket, Key: new("object")})
	testcheck.RequireNoError(t, err)
	for path, expectedCount := range map[string]int{
		"": 1, "?list-type=2": 0, "?list-type=2&fetch-owner=true": 1, "?versions": 1, "?uploads": 2,
		"?acl": 2, "/object?acl": 2, "/object?uploadId=" + *upload.UploadId: 2,
	} {
		body := f.checkStatus(t, f.newRequest(t, http.MethodGet, path, nil), http.StatusOK)
		nameCount := strings.Count(body, "</ID><DisplayName>"+devcluster.AccountName+"</DisplayName>")
		checkEqual(t, "count of the account's name in GET "+path, nameCount, expectedCount)
	}
	buckets, err := f.s3.ListBuckets(t.Context(), &s3.ListBucketsInput{})
	testcheck.RequireNoError(t, err)
	checkEqual(t, "owner of the buckets", *buckets.Owner.DisplayName, devcluster.AccountName)
}

func testBlockedPublicACLIsDenied(t *testing.T, f *fixture) {
	for isBlocked, expectedStatus := range map[bool]int{false: http.StatusNotImplemented, true: http.StatusForbidden} {
		testcheck.RequireNoError(t, getError(f.s3.PutPublicAccessBlock(t.Context(), &s3.PutPublicAccessBlockInput{
			Bucket: f.bucket, PublicAccessBlockConfiguration: &types.PublicAccessBlockConfiguration{BlockPublicAcls: &isBlocked},
		})))
		for _, acl := range []string{"public-read", "public-read-write", "authenticated-read"} {
			f.checkStatus(t, f.newRequest(t, http.MethodPut, "?acl", nil, "X-Amz-Acl", acl), expectedStatus)
			f.checkStatus(t, f.newRequest(t, http.MethodPut, "/object", []byte("content"), "X-Amz-Acl", acl), expectedStatus)
			f.checkStatus(t, f.newRequest(t, http.MethodPost, "/object?uploads", nil, "X-Amz-Acl", acl), expectedStatus)
		}
		f.checkAbsent(t, "object")
		f.checkStatus(t, f.newRequest(t, http.MethodPut, "/private", nil, "X-Amz-Acl", "private"), http.StatusOK)
	}
}

func testInvalidEncryptionHeadersAreRefused(t *testing.T, f *fixture) {
	const header = "X-Amz-Server-Side-Encryption"
	content := []byte("content")
	f.checkStatus(t, f.newRequest(t, http.MethodPut, "/object", content, header, "AES256"), http.StatusOK)
	for _, refused := range [][]string{
		{http.MethodGet, header, "AES256"},
		{http.MethodHead, header, "AES256"},
		{http.MethodPut, header, "unknown"},
		{http.MethodPut, header, "AES256", header + "-Customer-Algorithm", "AES256"},
		{http.MethodPut, header, "AES256", header + "-Aws-Kms-Key-Id", "key"},
		{http.MethodPut, header + "-Customer-Key", "key"},
	} {
		status, _ := f.send(t, f.newRequest(t, refused[0], "/object", nil, refused[1:]...))
		checkEqual(t, fmt.Sprint("status of ", refused), status, http.StatusBadRequest)
	}
	f.checkContent(t, "object", s3.GetObjectInput{}, content)
}
