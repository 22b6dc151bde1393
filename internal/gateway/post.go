package gateway

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/gofiber/fiber/v3"
	"github.com/valyala/fasthttp"
	"github.com/versity/versitygw/s3api/controllers"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"
	"golang.org/x/net/http/httpguts"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/model/objectlimit"
)

// handlePostObject uses only the fields of the form, because its policy covers no header.
func handlePostObject(_ controller, ctx fiber.Ctx) (*controllers.Response, error) {
	request := getRequest(ctx.RequestCtx())
	object, err := request.storeForm()
	if err != nil {
		return &controllers.Response{}, request.convertError(err)
	}
	request.reportExpiration(object.Expiration)
	location := request.getObjectURL(object.Key)
	response := &controllers.Response{
		MetaOpts: &controllers.MetaOptions{Status: http.StatusNoContent},
		Headers: map[string]*string{
			"ETag": quoteETag(object.ETag), "Location": &location, encryptionHeader: new(encryptionAlgorithm),
			versionIDHeader: omitZero(getCreatedVersionID(object)),
		},
	}
	if object.Checksum.Value != "" {
		response.Headers["X-Amz-Checksum-"+object.Checksum.Algorithm] = &object.Checksum.Value
		response.Headers["X-Amz-Checksum-Type"] = &object.Checksum.Type
	}
	fields := request.form.fields
	redirect, err := url.Parse(cmp.Or(fields["success_action_redirect"], fields["redirect"]))
	switch {
	case err == nil && redirect.IsAbs():
		query := fmt.Sprintf("bucket=%s&key=%s&etag=%s",
			request.target.bucket, url.QueryEscape(object.Key), url.QueryEscape(*quoteETag(object.ETag)))
		redirect.RawQuery = strings.TrimPrefix(redirect.RawQuery+"&"+query, "&")
		location = redirect.String()
		response.MetaOpts.Status = http.StatusSeeOther
	case fields["success_action_status"] == "200":
		response.MetaOpts.Status = http.StatusOK
	case fields["success_action_status"] == "201":
		response.MetaOpts.Status = http.StatusCreated
		response.Data = postResult{
			Location: location, Bucket: request.target.bucket, Key: request.escapeKey(object.Key), ETag: *quoteETag(object.ETag),
		}
	}
	return response, nil
}

// postResult has no namespace, as in S3.
type postResult struct {
	XMLName                     struct{} `xml:"PostResponse"`
	Location, Bucket, Key, ETag string
}

func (request *request) getObjectURL(key string) string {
	location := url.URL{
		Scheme: string(request.http.URI().Scheme()), Host: string(request.http.Host()),
		Path: strings.TrimSuffix(request.target.signedPath, "/") + "/" + key,
	}
	return location.String()
}

func (request *request) storeForm() (client.Object, error) {
	form := request.form
	name := objectName{bucket: request.target.bucket, key: form.fields["key"]}
	// The size is known only at the end. A lower bound already refuses a large file before it is stored.
	minSize := max(0, request.body.declaredSize-maxFormOverhead)
	if err := form.checkPolicy(name.bucket, minSize); err != nil && !isTooSmall(err) {
		return client.Object{}, err
	}
	options, err := request.parseFormOptions()
	if err := cmp.Or(err, checkBodySize(minSize)); err != nil {
		return client.Object{}, err
	}
	file := &countingReader{reader: form.file}
	body, err := newDigestReader(file, options.Checksum, "")
	if err != nil {
		return client.Object{}, err
	}
	options.Finalize = func(*client.PutOptions) error {
		return cmp.Or(form.checkPolicy(name.bucket, file.readCount), checkBodySize(file.readCount))
	}
	return request.putObject(name, body, client.UnknownSize, options)
}

func isTooSmall(err error) bool {
	refusal, isS3Error := errors.AsType[s3err.S3Error](err)
	return isS3Error && refusal.BaseError().Code == "EntityTooSmall"
}

type countingReader struct {
	reader    io.Reader
	readCount int64
}

func (counter *countingReader) Read(destination []byte) (int, error) {
	readCount, err := counter.reader.Read(destination)
	counter.readCount += int64(readCount)
	return readCount, err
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
		if !isContentHeader && !strings.HasPrefix(name, amazonHeaderPrefix) {
			continue
		}
		if !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(value) {
			return nil, newArgumentError("The field %.64q is not a valid header.", name)
		}
		headers.Add(name, value)
	}
	return headers, cmp.Or(
		checkHeaders(headers.All()), utils.ValidateWebsiteRedirectLocation(string(headers.Peek(redirectHeader))),
	)
}

func (request *request) parseFormOptions() (options client.PutOptions, err error) {
	headers, err := request.form.toHeaders()
	if err != nil {
		return options, err
	}
	checksums, checksumError := utils.ParseCalculatedChecksumFields(request.form.fields)
	for algorithm, value := range checksums {
		options.Checksum = client.Checksum{Algorithm: string(algorithm), Value: value}
	}
	options.Attributes, options.Lock, err = request.parseNewVersion(headers)
	if tagging := request.form.fields["tagging"]; err == nil && tagging != "" {
		options.Attributes.Tags, err = parseTagDocument([]byte(tagging), objectlimit.MaxTagCount)
	}
	return options, cmp.Or(err, checksumError)
}
