package gateway_test

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
)

func testMetadataCountsTowardTheQuota(t *testing.T, f *fixture) {
	const quotaBytes = 1000
	accountName := *f.bucket
	_, err := f.cluster.Admin.CreateAccount(t.Context(), accountName, admin.AccountLimits{QuotaBytes: quotaBytes})
	testcheck.RequireNoError(t, err)
	f = f.withNewKey(t, accountName, admin.KeyScope{}).withNewBucket(t)
	waitForRefusal := func() {
		devtest.WaitUntil(t, func(context.Context) error {
			if code := getErrorCode(f.tryPut(t, "empty", nil)); code != "QuotaExceeded" {
				return fmt.Errorf("an empty upload has the error code %q, expected QuotaExceeded", code)
			}
			return nil
		})
	}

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
