package gateway_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
)

const quotaBytes = 1000

// withQuota returns a fixture with a new account, whose quota is quotaBytes.
func (f *fixture) withQuota(t *testing.T) *fixture {
	accountName := *f.bucket
	_, err := f.cluster.Admin.CreateAccount(t.Context(), accountName, admin.AccountLimits{QuotaBytes: quotaBytes})
	testcheck.RequireNoError(t, err)
	return f.withNewKey(t, accountName, admin.KeyScope{}).withNewBucket(t)
}

func waitForQuota(t *testing.T, write func() error) {
	t.Helper()
	devtest.WaitUntil(t, func(context.Context) error {
		if code := getErrorCode(write()); code != "QuotaExceeded" {
			return fmt.Errorf("the write has the error code %q, expected QuotaExceeded", code)
		}
		return nil
	})
}

func testVersionsCountTowardTheQuota(t *testing.T, f *fixture) {
	f = f.withQuota(t)
	f.setVersioning(t, types.BucketVersioningStatusEnabled)
	versionID := f.putVersion(t, "object", newContent(quotaBytes))
	f.addDeleteMarker(t, "object")
	customer := f.cluster.Client.WithCredentials(f.key)
	checkUpload := func(ctx context.Context) error { return customer.CheckUpload(ctx, *f.bucket, "other") }
	devtest.WaitUntil(t, func(ctx context.Context) error {
		if !errors.Is(checkUpload(ctx), client.ErrQuotaExceeded) {
			return errors.New("the noncurrent version does not fill the quota")
		}
		return nil
	})
	markerID := f.addDeleteMarker(t, "object")
	f.fetchHeaders(t, http.MethodDelete, "/object?versionId="+versionID, http.StatusNoContent)
	devtest.WaitUntil(t, checkUpload)

	waitForQuota(t, func() error {
		_, err := f.s3.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: f.bucket, Key: new("object")})
		return err
	})
	f.fetchHeaders(t, http.MethodDelete, "/object?versionId="+markerID, http.StatusNoContent)
}

func testRateLimitAdmitsTheCopyOfAnIdleAccount(t *testing.T, f *fixture) {
	accountName := *f.bucket
	f = f.withQuota(t)
	f.put(t, "source", nil)
	_, err := f.cluster.Admin.UpdateAccount(t.Context(), accountName, admin.AccountChanges{RequestsPerSecond: new(uint32(1))})
	testcheck.RequireNoError(t, err)
	f.checkStatus(t, f.newRequest(t, http.MethodPut, "/copy", nil, "X-Amz-Copy-Source", *f.bucket+"/source"), http.StatusOK)
}

func testMetadataCountsTowardTheQuota(t *testing.T, f *fixture) {
	f = f.withQuota(t)
	waitForRefusal := func() { waitForQuota(t, func() error { return f.tryPut(t, "empty", nil) }) }

	f.checkStatus(t, f.newRequest(t, http.MethodPut, "/object", nil,
		"X-Amz-Meta-Value", strings.Repeat("x", 2*quotaBytes)), http.StatusOK)
	waitForRefusal()
	f.checkStatus(t, f.newRequest(t, http.MethodDelete, "/object", nil), http.StatusNoContent)
	devtest.WaitUntil(t, func(context.Context) error { return f.tryPut(t, "empty", nil) })

	upload, err := f.s3.CreateMultipartUpload(t.Context(),
		&s3.CreateMultipartUploadInput{Bucket: f.bucket, Key: new("parts")})
	testcheck.RequireNoError(t, err)
	for index := range int32(30) {
		_, err := f.s3.UploadPart(t.Context(), &s3.UploadPartInput{
			Bucket: f.bucket, Key: upload.Key, UploadId: upload.UploadId, PartNumber: new(index + 1),
			Body: strings.NewReader(""),
		})
		if getErrorCode(err) != "QuotaExceeded" {
			testcheck.RequireNoError(t, err)
		}
	}
	waitForRefusal()
}
