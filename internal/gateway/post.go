package gateway

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"

	"github.com/gofiber/fiber/v3"
	"github.com/versity/versitygw/s3api/controllers"
	"github.com/versity/versitygw/s3err"

	"github.com/nimbara/nimbara/client"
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
	verifiedFile, err := addMD5Verification(file, form.fields["content-md5"])
	if err != nil {
		return client.Object{}, err
	}
	body, err := newDigestReader(verifiedFile, options.Checksum, form.fields["content-md5"])
	if err != nil {
		return client.Object{}, err
	}
	options.Finalize = func(*client.PutOptions) error {
		return cmp.Or(form.checkPolicy(name.bucket, file.readCount), checkBodySize(file.readCount), form.verifyBody())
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
