package gateway

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/valyala/fasthttp"
	"github.com/versity/versitygw/metrics"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"

	"github.com/nimbara/nimbara/client"
)

// fasthttp and versitygw take an empty, unparsable or missing value for no value, read one of
// several, and ignore what an operation does not use. A write would then lose its condition, its
// source or its body, and destroy data. checkWrite refuses those requests before they see them.

// writeHeader describes the headers with a prefix, which can change the meaning of a write.
type writeHeader struct {
	prefix string
	// isExact excludes the longer names.
	isExact bool
	// operations lists the writes that honor the header, unless isAlwaysAccepted. The others refuse it.
	operations       []string
	isAlwaysAccepted bool
	// mayBeEmpty is set if an empty value can only mean the default, or each of operations refuses it.
	mayBeEmpty bool
	// isAbsentIfEmpty lets any write have the header without a value.
	isAbsentIfEmpty bool
}

var (
	objectCreations = []string{metrics.ActionPutObject, metrics.ActionCopyObject, metrics.ActionCompleteMultipartUpload}
	copies          = []string{metrics.ActionCopyObject, metrics.ActionUploadPartCopy}
	// versionWrites change or delete the version that the request names.
	versionWrites = []string{
		metrics.ActionDeleteObject, metrics.ActionPutObjectTagging, metrics.ActionDeleteObjectTagging,
		metrics.ActionPutObjectRetention, metrics.ActionPutObjectLegalHold, metrics.ActionPutObjectAcl,
	}
)

// writeHeaders is searched in order, so specific prefixes precede general ones. Some SDKs send an
// unset option as an empty header. checkHeaders refuses any other value for an unsupported feature.
var writeHeaders = []writeHeader{
	{prefix: "if-match", operations: append([]string{metrics.ActionDeleteObject}, objectCreations...)},
	{prefix: "if-none-match", operations: objectCreations},
	{prefix: "if-"},
	{prefix: sizeConditionHeader, operations: []string{metrics.ActionDeleteObject}, isExact: true},
	{prefix: dateConditionHeader, operations: []string{metrics.ActionDeleteObject}, isExact: true},
	{prefix: "x-amz-if-"},
	{prefix: "content-range"},
	{prefix: "x-amz-rename-"},
	{prefix: "x-amz-copy-source-server-side-encryption-", isAlwaysAccepted: true, mayBeEmpty: true},
	{prefix: "x-amz-copy-source-range", operations: []string{metrics.ActionUploadPartCopy}},
	{prefix: "x-amz-copy-source-", operations: copies},
	// A client may name the source of a multipart copy when it creates the upload. Each part names it again.
	{prefix: "x-amz-copy-source", operations: append([]string{metrics.ActionCreateMultipartUpload}, copies...)},
	{prefix: "x-amz-mp-object-size", operations: []string{metrics.ActionCompleteMultipartUpload}},
	{prefix: "x-amz-checksum-algorithm", isAlwaysAccepted: true},
	{prefix: "x-amz-checksum-mode", isAlwaysAccepted: true},
	{prefix: "x-amz-checksum-type", isAlwaysAccepted: true},
	{prefix: "x-amz-checksum-", operations: slices.Collect(maps.Keys(checksumVerifiers)), mayBeEmpty: true},
	{prefix: "x-amz-tagging-directive", isAlwaysAccepted: true},
	{prefix: "x-amz-acl", isAlwaysAccepted: true, mayBeEmpty: true},
	{prefix: "x-amz-bucket-object-lock-enabled", isAlwaysAccepted: true, mayBeEmpty: true},
	{prefix: "x-amz-bypass-governance-retention", isAlwaysAccepted: true, mayBeEmpty: true},
	{prefix: "x-amz-grant-", isAlwaysAccepted: true, mayBeEmpty: true},
	{prefix: "x-amz-mfa", isAlwaysAccepted: true, mayBeEmpty: true},
	{prefix: "x-amz-object-lock-", isAbsentIfEmpty: true, operations: []string{
		metrics.ActionPutObject, metrics.ActionCopyObject, metrics.ActionCreateMultipartUpload,
	}},
	{prefix: "x-amz-object-ownership", isAlwaysAccepted: true, mayBeEmpty: true},
	{prefix: "x-amz-request-payer", isAlwaysAccepted: true, mayBeEmpty: true},
	{prefix: "x-amz-security-token", isAlwaysAccepted: true, mayBeEmpty: true},
	{prefix: "x-amz-server-side-encryption", isAlwaysAccepted: true, mayBeEmpty: true},
	{prefix: "x-amz-storage-class", isAlwaysAccepted: true, mayBeEmpty: true},
	{prefix: "x-amz-tagging", isAlwaysAccepted: true, mayBeEmpty: true},
	{prefix: "x-amz-website-redirect-location", isAlwaysAccepted: true, mayBeEmpty: true},
	{prefix: "content-md5", isAlwaysAccepted: true},
	{prefix: amazonHeaderPrefix, isAlwaysAccepted: true},
}

// checkWrite returns an S3 error unless selected honors all of request.
func checkWrite(request *fasthttp.Request, requested resource, selected route) error {
	return cmp.Or(
		checkWriteParameters(request.URI().QueryArgs(), requested, selected),
		checkWriteHeaders(&request.Header, selected),
		checkBodyFraming(&request.Header, selected),
	)
}

// getName returns the name of the operation in the S3 API.
func (route route) getName() string { return strings.TrimPrefix(route.operation, "s3_") }

func checkWriteParameters(query *fasthttp.Args, requested resource, selected route) error {
	for _, other := range routes[requested] {
		if selector := other.selector; selector != "" && selector != selected.selector && query.Has(selector) {
			return newArgumentError("The query parameters %s and %s exclude each other.", selected.selector, selector)
		}
	}
	// The AWS SDKs name their operation in x-id. It differs if they, or a proxy, dropped an empty value.
	if intended := query.Peek("x-id"); len(intended) > 0 && string(intended) != selected.getName() {
		return newArgumentError("x-id is %.64q, but the request has the form of %s.", intended, selected.getName())
	}
	versionID := string(query.Peek("versionId"))
	if versionID != "" && versionID != client.NullVersionID && !slices.Contains(versionWrites, selected.operation) {
		return s3err.GetInvalidArgumentErr(s3err.InvalidArgVersionId, versionID)
	}
	return nil
}

func checkWriteHeaders(headers *fasthttp.RequestHeader, selected route) error {
	seenNames := make([][]byte, 0, 16)
	for name, value := range headers.All() {
		index := slices.IndexFunc(writeHeaders, func(rule writeHeader) bool {
			return hasNamePrefix(name, rule.prefix) && (!rule.isExact || len(name) == len(rule.prefix))
		})
		if index < 0 || hasNamePrefix(name, metadataPrefix) {
			continue
		}
		switch rule := writeHeaders[index]; {
		case len(value) == 0 && rule.isAbsentIfEmpty:
		case !rule.isAlwaysAccepted && !slices.Contains(rule.operations, selected.operation):
			return newNotImplementedError("%s with the header %.64s", selected.getName(), name)
		case len(value) == 0 && rule.prefix == "content-md5":
			return s3err.GetInvalidDigestErr("")
		case len(value) == 0 && !rule.mayBeEmpty:
			return newArgumentError("The header %.64s is empty.", name)
		case slices.ContainsFunc(seenNames, func(seen []byte) bool { return bytes.EqualFold(seen, name) }):
			return newArgumentError("The header %.64s is repeated.", name)
		}
		seenNames = append(seenNames, name)
	}
	return nil
}

func checkBodyFraming(headers *fasthttp.RequestHeader, selected route) error {
	payload := string(headers.Peek(payloadHeader))
	switch {
	case hasHeader(headers, "X-Amz-Trailer") && !strings.HasSuffix(payload, "-TRAILER"):
		return newArgumentError("x-amz-trailer needs a payload encoding with a trailer, but that is %.64q.", payload)
	case !selected.hasObjectData():
		return nil
	case headers.ContentLength() == 0 && !hasDeclaredLength(headers):
		return s3err.GetAPIError(s3err.ErrMissingContentLength)
	case strings.HasPrefix(payload, "STREAMING-") && !utils.IsStreamingPayload(payload):
		return newNotImplementedError("The payload encoding %.64q", payload)
	}
	return nil
}

// hasDeclaredLength reads the headers as received, because fasthttp adds a missing length as 0.
func hasDeclaredLength(headers *fasthttp.RequestHeader) bool {
	for line := range bytes.Lines(headers.RawHeaders()) {
		if hasNamePrefix(line, "content-length:") {
			return true
		}
	}
	return false
}
