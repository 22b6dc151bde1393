package gateway

import (
	"bytes"
	"cmp"
	"iter"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/valyala/fasthttp"
	"github.com/versity/versitygw/metrics"
	"github.com/versity/versitygw/s3err"
)

const (
	// Every object is encrypted with AES-256 under keys that the cluster manages,
	// which is what this header value requests.
	encryptionHeader    = "X-Amz-Server-Side-Encryption"
	encryptionAlgorithm = "AES256"
	storageClass        = "STANDARD"
)

// supportedParameters lists the query parameters of each kind of request, besides the selectors of its routes.
// Ignoring an unknown one would execute DELETE /bucket?metadataTable as DeleteBucket.
var supportedParameters = map[resource][]string{
	{http.MethodGet, false}: {
		"list-type", "prefix", "delimiter", "encoding-type", "marker", "start-after",
		"continuation-token", "fetch-owner", "key-marker", "upload-id-marker", "version-id-marker",
		"max-keys", "max-uploads", "max-buckets", "bucket-region",
	},
	{http.MethodGet, true}:    {"max-parts", "part-number-marker", "partNumber", "versionId"},
	{http.MethodHead, true}:   {"partNumber", "versionId"},
	{http.MethodPut, true}:    {"partNumber", "versionId"},
	{http.MethodDelete, true}: {"versionId"},
}

// checkParameters returns an S3 error for a query that names an unsupported operation or is ambiguous.
func checkParameters(target resource, query *fasthttp.Args) error {
	seenNames := make(map[string]bool)
	for name, value := range query.All() {
		if !isParameterAccepted(target, string(name), len(value) > 0) {
			return newNotImplementedError("%s with the query parameter %.64q", target.method, name)
		}
		// A signature covers the sorted values of a parameter, so it would not determine the first.
		if seenNames[string(name)] {
			return newArgumentError("The query parameter %.64q is repeated.", name)
		}
		seenNames[string(name)] = true
	}
	if target.isObject && query.Has("versionId") {
		if err := checkVersionID(string(query.Peek("versionId"))); err != nil {
			return err
		}
	}
	return cmp.Or(checkHeaders(query.All()), checkPartParameters(target, query))
}

// checkPartParameters refuses what would be executed as another request: versitygw truncates
// a part number to 32 bits, and a part without its upload has the form of a whole object.
func checkPartParameters(target resource, query *fasthttp.Args) error {
	if target.method == http.MethodPut && query.Has("uploadId") != query.Has("partNumber") {
		return newArgumentError("A part needs both uploadId and partNumber.")
	}
	if !query.Has("partNumber") {
		return nil
	}
	partNumber := string(query.Peek("partNumber"))
	if _, err := strconv.ParseInt(partNumber, 10, 32); err != nil {
		return s3err.GetInvalidArgumentErr(s3err.InvalidArgPartNumber, partNumber)
	}
	return nil
}

func isParameterAccepted(target resource, name string, hasValue bool) bool {
	isSelected := func(candidate route) bool { return candidate.selector == name && name != "" }
	if slices.Contains(supportedParameters[target], name) || slices.ContainsFunc(routes[target], isSelected) {
		return true
	}
	// versitygw refuses signature version 2 on a bucket with an explanation.
	if name == accessKeyParameter || name == signatureParameter || name == expiresParameter {
		return true
	}
	// These carry signatures and annotations, and never select an operation.
	if strings.HasPrefix(name, "x-") || strings.HasPrefix(name, "X-") {
		return true
	}
	// S3 selects operations with empty parameters. Others, such as cache busters
	// and response overrides, cannot make a read harmful.
	return hasValue && (target.method == http.MethodGet || target.method == http.MethodHead)
}

// unsupportedHeader refuses the headers with a prefix, except for acceptedValues.
type unsupportedHeader struct {
	prefix         string
	feature        string
	acceptedValues []string
}

var unsupportedHeaders = []unsupportedHeader{
	{"x-amz-server-side-encryption-", "Encryption with customer or KMS keys", nil},
	{"x-amz-copy-source-server-side-encryption-", "Encryption with customer keys", nil},
	{"x-amz-server-side-encryption", "Encryption with KMS keys", []string{encryptionAlgorithm}},
	{"x-amz-bucket-object-lock-enabled", "A value other than true or false", []string{"false", "true"}},
	{"x-amz-acl", "An ACL other than private", []string{"private", "bucket-owner-read", "bucket-owner-full-control"}},
	{"x-amz-grant-", "An ACL other than private", nil},
	{"x-amz-storage-class", "A storage class other than " + storageClass, []string{storageClass}},
	{"x-amz-write-offset-bytes", "Appending to an object", nil},
}

func hasNamePrefix(name []byte, prefix string) bool {
	return len(name) >= len(prefix) && strings.EqualFold(string(name[:len(prefix)]), prefix)
}

// hasHeader also finds a header with an empty value.
func hasHeader(headers *fasthttp.RequestHeader, name string) bool {
	return len(headers.PeekAll(name)) > 0
}

func findUnsupportedHeader(name []byte) *unsupportedHeader {
	for index := range unsupportedHeaders {
		if hasNamePrefix(name, unsupportedHeaders[index].prefix) {
			return &unsupportedHeaders[index]
		}
	}
	return nil
}

// checkHeaders returns an S3 error for a header or a query parameter that requests an unsupported feature.
func checkHeaders(headers iter.Seq2[[]byte, []byte]) error {
	for name, value := range headers {
		rule := findUnsupportedHeader(name)
		if rule != nil && len(value) > 0 &&
			!slices.ContainsFunc(rule.acceptedValues, func(accepted string) bool {
				return bytes.EqualFold(value, []byte(accepted))
			}) {
			return newNotImplementedError("%s (header %s)", rule.feature, name)
		}
	}
	return nil
}

// checkEncryptionHeaders returns an S3 error for headers that S3 refuses too, whichever encryption is supported.
func checkEncryptionHeaders(headers *fasthttp.RequestHeader, selected route) error {
	algorithm := string(headers.Peek(encryptionHeader))
	usesKMS := strings.HasPrefix(algorithm, "aws:kms")
	hasCustomerAlgorithm := len(headers.Peek(encryptionHeader+"-Customer-Algorithm")) > 0
	switch {
	case algorithm != "" && (selected.operation == metrics.ActionGetObject || selected.operation == metrics.ActionHeadObject):
		return newArgumentError("The header %s is not valid in a read.", encryptionHeader)
	case algorithm != "" && !usesKMS && !strings.EqualFold(algorithm, encryptionAlgorithm):
		return newArgumentError("The header %s is %.64q, expected %s.", encryptionHeader, algorithm, encryptionAlgorithm)
	case algorithm != "" && hasCustomerAlgorithm:
		return newArgumentError("The header %s excludes encryption with a customer's key.", encryptionHeader)
	case !usesKMS && len(headers.Peek(encryptionHeader+"-Aws-Kms-Key-Id")) > 0:
		return newArgumentError("A KMS key ID needs the algorithm aws:kms, but %s is %.64q.", encryptionHeader, algorithm)
	case !hasCustomerAlgorithm && len(headers.Peek(encryptionHeader+"-Customer-Key")) > 0:
		return newArgumentError("A customer's key needs the header %s-Customer-Algorithm.", encryptionHeader)
	default:
		return nil
	}
}
