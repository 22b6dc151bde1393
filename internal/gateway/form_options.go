package gateway

import (
	"cmp"
	"net/http"
	"slices"
	"strings"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/valyala/fasthttp"
	"github.com/versity/versitygw/metrics"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"
	"golang.org/x/net/http/httpguts"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/model/objectlimit"
)

// A field with the name of a header is applied or refused like that header of PutObject. A page's other
// inputs have no effect.

// preconditionFields are the standard headers that decide whether or how a write takes effect.
var preconditionFields = []string{
	"content-md5", "content-range", "if-match", "if-none-match", "if-modified-since", "if-unmodified-since", "if-range",
}

// toHeaders returns the headers that the fields stand for.
func (form *uploadForm) toHeaders() (*fasthttp.RequestHeader, error) {
	headers := &fasthttp.RequestHeader{}
	headers.SetNoDefaultContentType(true)
	for name, value := range form.fields {
		if name == "acl" {
			name = "x-amz-acl"
		}
		isContentHeader := slices.Contains(contentHeaderNames, http.CanonicalHeaderKey(name))
		if !isContentHeader && !strings.HasPrefix(name, amazonHeaderPrefix) && !slices.Contains(preconditionFields, name) {
			continue
		}
		if !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(value) {
			return nil, newArgumentError("The field %.64q is not a valid header.", name)
		}
		headers.Add(name, value)
	}
	return headers, cmp.Or(
		checkHeaders(headers.All()),
		checkWriteHeaders(headers, route{operation: metrics.ActionPutObject}),
		utils.ValidateWebsiteRedirectLocation(string(headers.Peek(redirectHeader))),
	)
}

// parseChecksum returns a checksum without a value if the form names only an algorithm.
func (form *uploadForm) parseChecksum() (client.Checksum, error) {
	checksum := client.Checksum{Algorithm: strings.ToUpper(form.fields["x-amz-checksum-algorithm"])}
	values, err := utils.ParseCalculatedChecksumFields(form.fields)
	if err := cmp.Or(err, utils.IsChecksumAlgorithmValid(types.ChecksumAlgorithm(checksum.Algorithm))); err != nil {
		return checksum, err
	}
	for algorithm, value := range values {
		if checksum.Algorithm != "" && checksum.Algorithm != string(algorithm) {
			return checksum, s3err.GetAPIError(s3err.ErrMultipleChecksumHeaders)
		}
		checksum = client.Checksum{Algorithm: string(algorithm), Value: value}
	}
	return checksum, nil
}

func (request *request) parseFormOptions() (options client.PutOptions, err error) {
	fields := request.form.fields
	if owner := fields["x-amz-expected-bucket-owner"]; owner != "" && owner != request.getOwnerID() {
		return options, errAccessDenied
	}
	if fields["tagging"] != "" && fields["x-amz-tagging"] != "" {
		return options, newArgumentError("The fields tagging and x-amz-tagging exclude each other.")
	}
	headers, err := request.form.toHeaders()
	if err != nil {
		return options, err
	}
	var checksumError, conditionError error
	options.Checksum, checksumError = request.form.parseChecksum()
	options.Conditions, conditionError = parseWriteConditions(fields["if-match"], fields["if-none-match"])
	options.Attributes, options.Lock, err = request.parseNewVersion(headers)
	if err == nil && fields["tagging"] != "" {
		options.Attributes.Tags, err = parseTagDocument([]byte(fields["tagging"]), objectlimit.MaxTagCount)
	}
	return options, cmp.Or(err, checksumError, conditionError)
}
