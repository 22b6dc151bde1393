package gateway_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
)

func testDotIsAValidKey(t *testing.T, f *fixture) {
	bug := testcheck.KnownBug{Name: "s3-6", Symptom: errors.New("the key is refused")}
	testcheck.ExpectFailure(t, bug, func() error {
		switch status, body := f.send(t, f.newRequest(t, http.MethodPut, "/.", []byte("content"))); status {
		case http.StatusOK:
			return nil
		case http.StatusBadRequest:
			return fmt.Errorf("%w: %s", bug.Symptom, body)
		default:
			return fmt.Errorf("PUT returned status %d: %s", status, body)
		}
	})
}

func testMetadataCountsTowardTheQuota(t *testing.T, f *fixture) {
	const quotaBytes = 1000
	accountName := *f.bucket
	_, err := f.cluster.Admin.CreateAccount(t.Context(), accountName, admin.AccountLimits{QuotaBytes: quotaBytes})
	testcheck.RequireNoError(t, err)
	f = f.withNewKey(t, accountName, admin.KeyScope{}).withNewBucket(t)
	// The one byte of content shows when a measurement has included the object.
	f.checkStatus(t, f.newRequest(t, http.MethodPut, "/object", []byte("x"),
		"X-Amz-Meta-Value", strings.Repeat("x", 2*quotaBytes)), http.StatusOK)
	devtest.WaitUntil(t, func(ctx context.Context) error {
		account, err := f.cluster.Admin.GetAccount(ctx, accountName)
		if err == nil && account.UsedBytes == 0 {
			return errors.New("used_bytes is 0, expected a measurement")
		}
		return err
	})

	bug := testcheck.KnownBug{Name: "accounts-8", Symptom: errors.New("an upload above the quota succeeded")}
	testcheck.ExpectFailure(t, bug, func() error {
		switch err := f.tryPut(t, "empty", nil); {
		case err == nil:
			return bug.Symptom
		case getErrorCode(err) == "QuotaExceeded":
			return nil
		default:
			return err
		}
	})
}
