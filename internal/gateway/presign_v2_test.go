package gateway

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha1" //nolint:gosec // Signature version 2 is defined as HMAC-SHA1.
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"net/url"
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
		request.Header.Add(headers[index], headers[index+1])
	}
	request.Header.SetHost(cmp.Or(string(request.Host()), "s3.test"))
	var presigned presignedV2
	parsedTarget, err := parseTarget(&request, "s3.test")
	if err == nil {
		presigned, err = extractPresignedV2(&request, parsedTarget)
	}
	if err == nil {
		_, err = presigned.verify(getExampleAccount, func() time.Time { return time.Unix(now, 0) })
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
		code := verifyExample(t, test.method, test.target, exampleExpires, test.headers...)
		if code != test.expectedCode {
			t.Errorf("%s %s with headers %v returned code %q, expected %q",
				test.method, test.target, test.headers, code, test.expectedCode)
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
		code := verifyExample(t, http.MethodGet, exampleURL+"&"+added.String(), exampleExpires)
		if code == "" && name != "" && !isEmptyHeader {
			t.Errorf("the URL was accepted with the added parameter %s", &added)
		}
	})
}

// signExample returns the authentication parameters for a request of the example account.
func signExample(method, amazonHeaders, resource string) string {
	digest := hmac.New(sha1.New, []byte(exampleSecretKey))
	_, _ = fmt.Fprintf(digest, "%s\n\n\n%d\n%s%s", method, exampleExpires, amazonHeaders, resource)
	return fmt.Sprintf("?AWSAccessKeyId=%s&Expires=%d&Signature=%s",
		exampleAccessKey, exampleExpires, url.QueryEscape(base64.StdEncoding.EncodeToString(digest.Sum(nil))))
}

func TestPresignedV2RefusesOtherRequestsWithTheSameStringToSign(t *testing.T) {
	const object, copySource = "http://s3.test/bucket/key", "X-Amz-Copy-Source"
	type request struct {
		target, query string
		headers       []string
	}
	for name, test := range map[string]struct {
		method, amazonHeaders, resource string
		intended, altered               request
	}{
		"upload ID merged into the part number": {
			http.MethodPut, "", "/bucket/key?partNumber=1&uploadId=a",
			request{object, "&partNumber=1&uploadId=a", nil}, request{object, "&partNumber=1%26uploadId%3Da", nil},
		},
		"copy source moved into a header name": {
			http.MethodPut, "x-amz-copy-source:bucket/a:b\n", "/bucket/key",
			request{object, "&x-amz-copy-source=bucket/a:b", nil}, request{object, "&x-amz-copy-source:bucket/a=b", nil},
		},
		"copy source split at a comma": {
			http.MethodPut, "x-amz-copy-source:bucket/a,b\n", "/bucket/key",
			request{object, "", []string{copySource, "bucket/a,b"}}, request{object, "", []string{copySource, "bucket/a", copySource, "b"}},
		},
		"copy source extended by a no-break space": {
			http.MethodPut, "x-amz-copy-source:bucket/a\n", "/bucket/key",
			request{object, "", []string{copySource, "bucket/a"}}, request{object, "", []string{copySource, "bucket/a\u00a0"}},
		},
	} {
		verify := func(sent request) string {
			return verifyExample(
				t,
				test.method,
				sent.target+signExample(test.method, test.amazonHeaders, test.resource)+sent.query,
				exampleExpires,
				sent.headers...)
		}
		intendedCode, alteredCode := verify(test.intended), verify(test.altered)
		if intendedCode != "" || alteredCode == "" {
			t.Errorf("%s: the intended request returned code %q and the altered one %q, expected none and a refusal",
				name, intendedCode, alteredCode)
		}
	}
}

func TestPresignedV2RefusesBothFormsOfAnAmbiguousQuery(t *testing.T) {
	const ambiguous = "AuthorizationQueryParametersError"
	for query, expectedCode := range map[string]string{
		"response-content-disposition=a&response-content-type=text/html":     ambiguous,
		"response-content-disposition=a%26response-content-type%3Dtext/html": ambiguous,
		"response-expires=0&tagging":                                         ambiguous,
		"response-expires=0%26tagging":                                       ambiguous,
		"uploadId=a&uploads":                                                 ambiguous,
		"response-content-disposition=a%26b%3Dc":                             "",
		"partNumber=1&uploadId=a":                                            "",
		"tagging&versionId=null":                                             "",
	} {
		signedQuery := strings.NewReplacer("%26", "&", "%3D", "=").Replace(query)
		target := "http://s3.test/bucket/key" + signExample(
			http.MethodGet, "", "/bucket/key?"+signedQuery,
		) + "&" + query
		if code := verifyExample(t, http.MethodGet, target, exampleExpires); code != expectedCode {
			t.Errorf("the query %s returned code %q, expected %q", query, code, expectedCode)
		}
	}
}
