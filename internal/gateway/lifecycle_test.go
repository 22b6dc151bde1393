package gateway_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/nimbara/nimbara/internal/base/testcheck"
)

func testLifecycleRulesAreStoredAndReported(t *testing.T, f *fixture) {
	ctx := t.Context()
	setRules := func(rules ...types.LifecycleRule) error {
		return getError(f.s3.PutBucketLifecycleConfiguration(ctx, &s3.PutBucketLifecycleConfigurationInput{
			Bucket: f.bucket, LifecycleConfiguration: &types.BucketLifecycleConfiguration{Rules: rules},
		}))
	}
	date := time.Date(2100, 1, 1, 0, 0, 0, 0, time.UTC)
	rule := types.LifecycleRule{
		ID: new("old logs"), Status: types.ExpirationStatusEnabled, Expiration: &types.LifecycleExpiration{Date: &date},
		Filter: &types.LifecycleRuleFilter{And: &types.LifecycleRuleAndOperator{
			Prefix: new("logs/"), ObjectSizeGreaterThan: new(int64(1)),
		}},
	}
	checkErrorCode(t, setRules(rule, rule), "InvalidArgument")
	transition := rule
	transition.Transitions = []types.Transition{{Days: new(int32(1)), StorageClass: types.TransitionStorageClassGlacier}}
	checkErrorCode(t, setRules(transition), "NotImplemented")
	readInput := &s3.GetBucketLifecycleConfigurationInput{Bucket: f.bucket}
	checkErrorCode(t, getError(f.s3.GetBucketLifecycleConfiguration(ctx, readInput)), "NoSuchLifecycleConfiguration")

	testcheck.RequireNoError(t, setRules(rule))
	stored, err := f.s3.GetBucketLifecycleConfiguration(ctx, readInput)
	testcheck.RequireNoError(t, err)
	checkEqual(t, "rules", stored.Rules, []types.LifecycleRule{rule})
	header := fmt.Sprintf(`expiry-date="%s", rule-id="old%%20logs"`, date.Format(http.TimeFormat))
	for content, expected := range map[string]string{"a": "", "ab": header} {
		f.put(t, "logs/object", []byte(content))
		output := f.checkContent(t, "logs/object", s3.GetObjectInput{}, []byte(content))
		checkEqual(t, "x-amz-expiration", aws.ToString(output.Expiration), expected)
	}
}

func testEveryWriteReportsItsExpiration(t *testing.T, f *fixture) {
	const rules = "<LifecycleConfiguration><Rule><ID>rule</ID><Status>Enabled</Status><Filter><Tag><Key>a</Key><Value>b</Value></Tag>" +
		"</Filter><Expiration><Date>2100-01-01T00:00:00Z</Date></Expiration></Rule></LifecycleConfiguration>"
	const expected = `expiry-date="Fri, 01 Jan 2100 00:00:00 GMT", rule-id="rule"`
	f.checkStatus(t, f.newRequest(t, http.MethodPut, "?lifecycle", []byte(rules)), http.StatusOK)
	upload, err := f.s3.CreateMultipartUpload(t.Context(),
		&s3.CreateMultipartUploadInput{Bucket: f.bucket, Key: new("object"), Tagging: new("a=b")})
	testcheck.RequireNoError(t, err)
	checkEqual(t, "the expiration of the completion", aws.ToString(f.completeEmptyUpload(t, upload.UploadId).Expiration), expected)
	for _, path := range []string{"/object", "/copy"} {
		response, err := f.HTTP.Do(f.newRequest(t, http.MethodPut, path, nil,
			"X-Amz-Copy-Source", *f.bucket+"/object", "X-Amz-Metadata-Directive", "REPLACE"))
		testcheck.RequireNoError(t, err)
		testcheck.RequireNoError(t, response.Body.Close())
		checkEqual(t, "the expiration of the copy to "+path, response.Header.Get("X-Amz-Expiration"), expected)
	}
	headers := f.fetchHeaders(t, http.MethodHead, "/object?versionId=null", http.StatusOK)
	checkEqual(t, "the expiration of the named version", headers.Get("X-Amz-Expiration"), expected)
}
