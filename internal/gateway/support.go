package gateway

import (
	"bytes"
	"cmp"
	"iter"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/valyala/fasthttp"
	"github.com/versity/versitygw/s3err"
)

const (
	// Every object is encrypted with AES-256 under keys that the cluster manages,
	// which is what this header value requests.
	encryptionHeader    = "X-Amz-Server-Side-Encryption"
	encryptionAlgorithm = "AES256"
	storageClass        = "STANDARD"
)

// route classifies a request before versitygw routes it.
type route struct {
	// readsBucketConfiguration is set for a query such as GET /bucket?versioning.
	readsBucketConfiguration bool
	// hasObjectData is set for PutObject and UploadPart, whose bodies are streamed.
	hasObjectData bool
}

type resource struct {
	method   string
	isObject bool
}

// bucketConfigurations can be read, and are always absent or the default.
var bucketConfigurations = []string{"acl", "cors", "object-lock", "policy", "tagging", "versioning", "website"}

// supportedParameters lists the query parameters of each kind of request.
// versitygw ignores one that it does not know, so it would execute
// DELETE /bucket?metadataTable as DeleteBucket.
var supportedParameters = map[resource][]string{
	{http.MethodGet, false}: slices.Concat(bucketConfigurations, []string{
		"location", "uploads", "versions", "list-type", "prefix", "delimiter", "encoding-type", "marker", "start-after",
		"continuation-token", "fetch-owner", "key-marker", "upload-id-marker", "version-id-marker",
		"max-keys", "max-uploads", "max-buckets", "bucket-region",
	}),
	{http.MethodPost, false}: {"delete"},
	{http.MethodGet, true}: {
		"attributes",
		"tagging",
		"uploadId",
		"max-parts",
		"part-number-marker",
		"partNumber",
		"versionId",
	},
	{http.MethodHead, true}:   {"partNumber", "versionId"},
	{http.MethodPut, true}:    {"tagging", "uploadId", "partNumber", "versionId"},
	{http.MethodPost, true}:   {"uploads", "uploadId"},
	{http.MethodDelete, true}: {"tagging", "uploadId", "versionId"},
}

// parseRoute returns an S3 error for a request that names an unsupported operation.
func parseRoute(request *fasthttp.Request, domain string) (route, error) {
	key, err := parseKey(string(request.Host()), string(request.URI().PathOriginal()), domain)
	if err != nil {
		return route{}, err
	}
	target := resource{method: string(request.Header.Method()), isObject: key != ""}
	query := request.URI().QueryArgs()
	for name, value := range query.All() {
		if !isParameterAccepted(target, string(name), len(value) > 0) {
			return route{}, newNotImplementedError("%s with the query parameter %.64q", target.method, name)
		}
	}
	if err := cmp.Or(checkHeaders(query.All()), checkPartParameters(target, query)); err != nil {
		return route{}, err
	}
	if target == (resource{http.MethodPost, false}) && !query.Has("delete") {
		return route{}, newNotImplementedError("Uploading with an HTML form")
	}
	return route{
		readsBucketConfiguration: target == resource{http.MethodGet, false} &&
			slices.ContainsFunc(bucketConfigurations, query.Has),
		hasObjectData: target == resource{http.MethodPut, true} && !query.Has("tagging") &&
			len(request.Header.Peek("X-Amz-Copy-Source")) == 0,
	}, nil
}

// checkPartParameters refuses what versitygw would execute as another request: it truncates
// a part number to 32 bits, and takes a part without its upload for the whole object.
func checkPartParameters(target resource, query *fasthttp.Args) error {
	if target.method == http.MethodPut && query.Has("uploadId") != query.Has("partNumber") {
		return newAPIError(http.StatusBadRequest, "InvalidArgument", "A part needs both uploadId and partNumber.")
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

// parseKey returns the object key of a request, or "" if it names a bucket.
func parseKey(host, escapedPath, domain string) (string, error) {
	path, err := url.PathUnescape(escapedPath)
	if err != nil {
		return "", s3err.GetAPIError(s3err.ErrInvalidURI)
	}
	key := strings.TrimPrefix(path, "/")
	if bucket := getHostBucket(host, domain); bucket == "" {
		bucket, key, _ = strings.Cut(key, "/")
		if bucket == "" && key != "" {
			return "", s3err.GetAPIError(s3err.ErrInvalidURI)
		}
	}
	// The router trims slashes, and would apply the request to the bucket.
	if key != "" && strings.Trim(key, "/") == "" {
		return "", s3err.GetAPIError(s3err.ErrBadRequest)
	}
	return key, nil
}

// getHostBucket returns the bucket of a virtual-hosted request, or "".
func getHostBucket(host, domain string) string {
	if bucket, _, found := strings.Cut(host, "."+domain); found && domain != "" {
		return bucket
	}
	return ""
}

func isParameterAccepted(target resource, name string, hasValue bool) bool {
	if slices.Contains(supportedParameters[target], name) {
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
	{"x-amz-object-lock-", "Object lock", nil},
	{"x-amz-bucket-object-lock-enabled", "Object lock", []string{"false"}},
	{"x-amz-acl", "An ACL other than private", []string{"private", "bucket-owner-read", "bucket-owner-full-control"}},
	{"x-amz-grant-", "An ACL other than private", nil},
	{"x-amz-storage-class", "A storage class other than " + storageClass, []string{storageClass}},
	{"x-amz-write-offset-bytes", "Appending to an object", nil},
}

func findUnsupportedHeader(name []byte) *unsupportedHeader {
	for index := range unsupportedHeaders {
		prefix := unsupportedHeaders[index].prefix
		if len(name) >= len(prefix) && strings.EqualFold(string(name[:len(prefix)]), prefix) {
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
