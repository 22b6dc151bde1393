package gateway

import (
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/valyala/fasthttp"
	"github.com/versity/versitygw/auth"
	"github.com/versity/versitygw/s3err"
)

// The example of Amazon's documentation of query string authentication.
const (
	exampleAccessKey = "AKIAIOSFODNN7EXAMPLE"
	exampleSecretKey = "wJalrXUtnFEMI/K7MDENG/bPxRfiCYEXAMPLEKEY" //nolint:gosec // A published example.
	exampleExpires   = 1175139620
	exampleQuery     = "?AWSAccessKeyId=" + exampleAccessKey + "&Signature=NpgCjnDzrM%2BWFzoENXmpNDUsSn8%3D&Expires=1175139620"
	exampleURL       = "http://s3.test/johnsmith/photos/puppy.jpg" + exampleQuery
)

func getExampleAccount(accessKey string) (auth.Account, error) {
	if accessKey != exampleAccessKey {
		return auth.Account{}, auth.ErrNoSuchUser
	}
	return auth.Account{Access: accessKey, Secret: exampleSecretKey}, nil
}

// verifyExample returns the S3 error code, or "" if the signature is accepted.
func verifyExample(t *testing.T, method, target string, now int64, headers ...string) string {
	var request fasthttp.Request
	request.Header.SetMethod(method)
	request.SetRequestURI(target)
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	presigned, err := extractPresignedV2(&request, "s3.test")
	if err == nil {
		_, err = presigned.verify(getExampleAccount, time.Unix(now, 0))
	}
	refusal, isRefusal := errors.AsType[s3err.APIError](err)
	if err != nil && !isRefusal {
		t.Fatalf("%s %s returned %v, expected an S3 error", method, target, err)
	}
	return refusal.Code
}

func TestPresignedV2CoversTheWholeRequest(t *testing.T) {
	const mismatch, malformed = "SignatureDoesNotMatch", "AuthorizationQueryParametersError"
	for _, test := range []struct {
		method, target, expectedCode string
		headers                      []string
	}{
		{http.MethodGet, exampleURL, "", nil},
		{http.MethodGet, "http://johnsmith.s3.test/photos/puppy.jpg" + exampleQuery, "", []string{"Range", "bytes=0-1"}},
		{http.MethodGet, "http://other.s3.test/photos/puppy.jpg" + exampleQuery, mismatch, nil},
		{http.MethodDelete, exampleURL, mismatch, nil},
		{http.MethodGet, strings.Replace(exampleURL, "puppy", "kitten", 1), mismatch, nil},
		{http.MethodGet, exampleURL + "0", mismatch, nil},
		{http.MethodGet, exampleURL + "&tagging", mismatch, nil},
		{http.MethodGet, exampleURL + "&response-content-type=text/html", mismatch, nil},
		{http.MethodGet, exampleURL + "&x-amz-copy-source=a/b", mismatch, nil},
		{http.MethodGet, exampleURL, mismatch, []string{"X-Amz-Copy-Source", "a/b"}},
		{http.MethodGet, exampleURL + "&attributes", malformed, nil},
		{http.MethodGet, exampleURL + "&Expires=1", malformed, nil},
		{http.MethodGet, exampleURL + "&x-amz-meta-a=b%0Ac", malformed, nil},
		{http.MethodGet, exampleURL + "s", malformed, nil},
		{http.MethodGet, strings.Replace(exampleURL, exampleAccessKey, "UNKNOWN", 1), "InvalidAccessKeyId", nil},
	} {
		if code := verifyExample(t, test.method, test.target, exampleExpires, test.headers...); code != test.expectedCode {
			t.Errorf("%s %s with headers %v returned code %q, expected %q", test.method, test.target, test.headers, code, test.expectedCode)
		}
	}
	if code := verifyExample(t, http.MethodGet, exampleURL, exampleExpires+1); code != "AccessDenied" {
		t.Errorf("the expired URL returned code %q, expected AccessDenied", code)
	}
}

func FuzzPresignedV2RefusesAddedParameters(f *testing.F) {
	f.Add("uploadId", "1")
	f.Add("X-Amz-Acl", "")
	f.Fuzz(func(t *testing.T, name, value string) {
		var added fasthttp.Args
		added.Set(name, value)
		isEmptyHeader := value == "" && strings.HasPrefix(strings.ToLower(name), "content-")
		if code := verifyExample(t, http.MethodGet, exampleURL+"&"+added.String(), exampleExpires); code == "" && name != "" && !isEmptyHeader {
			t.Errorf("the URL was accepted with the added parameter %s", &added)
		}
	})
}
