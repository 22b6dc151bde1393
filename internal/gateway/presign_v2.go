package gateway

import (
	"crypto/hmac"
	"crypto/sha1" //nolint:gosec // Signature version 2 is defined as HMAC-SHA1.
	"encoding/base64"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/valyala/fasthttp"
	"github.com/versity/versitygw/auth"
	"github.com/versity/versitygw/s3err"
)

// boto3 and s3cmd presign URLs with signature version 2 by default, and versitygw
// verifies only version 4. This file verifies such URLs for requests on objects.

const (
	accessKeyParameter = "AWSAccessKeyId"
	signatureParameter = "Signature"
	expiresParameter   = "Expires"
	amazonHeaderPrefix = "x-amz-"
)

// signedSubresources are the supported query parameters that version 2 signs, in
// signing order. Any other one is refused, because the URL's holder could add it.
var signedSubresources = []string{
	"partNumber",
	"response-cache-control",
	"response-content-disposition",
	"response-content-encoding",
	"response-content-language",
	"response-content-type",
	"response-expires",
	"tagging",
	"uploadId",
	"uploads",
	"versionId",
}

// presignedV2 is the authentication of a URL with signature version 2.
type presignedV2 struct {
	accessKey, signature string
	expiresAt            time.Time
	stringToSign         string
}

// extractPresignedV2 removes the authentication parameters from request, and turns
// the parameters that represent signed headers into those headers.
func extractPresignedV2(request *fasthttp.Request, target requestTarget) (presignedV2, error) {
	query := request.URI().QueryArgs()
	parameters := map[string]string{}
	for name, value := range query.All() {
		_, isRepeated := parameters[string(name)]
		if isRepeated || strings.ContainsFunc(string(name)+string(value), unicode.IsControl) {
			return presignedV2{}, newPresignError(
				"The query parameter %.64q is repeated or contains a control character.", name,
			)
		}
		parameters[string(name)] = string(value)
	}
	expires, err := strconv.ParseInt(parameters[expiresParameter], 10, 64)
	if err != nil {
		return presignedV2{}, newPresignError("Expires is %.64q, expected seconds since 1970.",
			parameters[expiresParameter])
	}
	for name, value := range parameters {
		switch lowerName := strings.ToLower(name); {
		case isAmbiguousParameter(name, value):
			return presignedV2{}, newPresignError(
				"Signature version 2 cannot distinguish the query parameter %.64q from others. Use version 4.", name,
			)
		case slices.Contains(signedSubresources, name):
			continue
		case lowerName == "content-type":
			request.Header.SetContentType(strings.Trim(value, " ")) // It replaces the default of an HTTP client.
		case strings.HasPrefix(lowerName, amazonHeaderPrefix), lowerName == "content-md5":
			if err := setParameterHeader(&request.Header, name, strings.Trim(value, " ")); err != nil {
				return presignedV2{}, err
			}
		case name != accessKeyParameter && name != signatureParameter && name != expiresParameter:
			return presignedV2{}, newPresignError(
				"Signature version 2 does not cover the query parameter %.64q. Use version 4.", name,
			)
		}
		query.Del(name)
	}
	if err := checkSplitValues(parameters); err != nil {
		return presignedV2{}, err
	}
	signedHeaders, err := formatSignedHeaders(&request.Header, expires)
	if err != nil {
		return presignedV2{}, err
	}
	return presignedV2{
		accessKey:    parameters[accessKeyParameter],
		signature:    parameters[signatureParameter],
		expiresAt:    time.Unix(expires, 0),
		stringToSign: signedHeaders + formatSignedResource(target, parameters),
	}, nil
}

// isAmbiguousParameter reports whether the parameter has the string to sign of other
// parameters. That string escapes no separator, so the holder of a URL could merge a
// subresource into the previous value, or a part of a header's value into its name.
func isAmbiguousParameter(name, value string) bool {
	if !slices.Contains(signedSubresources, name) {
		return strings.Contains(name, ":")
	}
	return slices.ContainsFunc(strings.Split(value, "&")[1:], func(field string) bool {
		embeddedName, _, _ := strings.Cut(field, "=")
		return slices.Contains(signedSubresources, embeddedName)
	})
}

// checkSplitValues refuses a subresource that follows a text value in the string to sign,
// because the signer may have signed it as a part of that value. partNumber is an integer.
func checkSplitValues(parameters map[string]string) error {
	textParameter := ""
	for _, name := range signedSubresources {
		value, found := parameters[name]
		if found && textParameter != "" {
			return newPresignError("Signature version 2 cannot distinguish the query parameter %q "+
				"from a part of the value of %q. Use version 4.", name, textParameter)
		}
		if value != "" && name != "partNumber" {
			textParameter = name
		}
	}
	return nil
}

func newPresignError(format string, arguments ...any) s3err.APIError {
	return newAPIError(http.StatusBadRequest, "AuthorizationQueryParametersError", fmt.Sprintf(format, arguments...))
}

func formatSignedHeaders(headers *fasthttp.RequestHeader, expires int64) (string, error) {
	amazonHeaders := map[string][]string{}
	for name, value := range headers.All() {
		if lowerName := strings.ToLower(string(name)); strings.HasPrefix(lowerName, amazonHeaderPrefix) {
			amazonHeaders[lowerName] = append(amazonHeaders[lowerName], string(value))
		}
	}
	text := fmt.Appendf(
		nil, "%s\n%s\n%s\n%d\n", headers.Method(), headers.Peek("Content-Md5"), headers.ContentType(), expires,
	)
	for _, name := range slices.Sorted(maps.Keys(amazonHeaders)) {
		// The signature covers the joined values, and the handlers read only the first.
		if len(amazonHeaders[name]) > 1 {
			return "", newPresignError("The header %.64q is repeated. Send its values in one header.", name)
		}
		text = fmt.Appendf(text, "%s:%s\n", name, amazonHeaders[name][0])
	}
	return string(text), nil
}

func formatSignedResource(target requestTarget, parameters map[string]string) string {
	resource := target.escapedPath
	separator := "?"
	if target.isVirtualHosted {
		resource = "/" + target.bucket + resource
	}
	for _, name := range signedSubresources {
		value, found := parameters[name]
		if !found {
			continue
		}
		resource = resource + separator + name
		separator = "&"
		if value != "" {
			resource += "=" + value
		}
	}
	return resource
}

// verify returns the account that signed the URL, or an S3 error. It calls getTime after getAccount,
// which may correct the clock.
func (presigned presignedV2) verify(
	getAccount func(accessKey string) (auth.Account, error), getTime func() time.Time,
) (auth.Account, error) {
	account, err := getAccount(presigned.accessKey)
	if errors.Is(err, auth.ErrNoSuchUser) {
		err = s3err.GetAPIError(s3err.ErrInvalidAccessKeyID)
	}
	if err != nil {
		return auth.Account{}, err
	}
	if getTime().After(presigned.expiresAt) {
		return auth.Account{}, s3err.GetAPIError(s3err.ErrExpiredPresignRequest)
	}
	digest := hmac.New(sha1.New, []byte(account.Secret))
	digest.Write([]byte(presigned.stringToSign))
	if !hmac.Equal([]byte(presigned.signature), base64.StdEncoding.AppendEncode(nil, digest.Sum(nil))) {
		return auth.Account{}, s3err.GetAPIError(s3err.ErrSignatureDoesNotMatch)
	}
	return account, nil
}
